package sdk

import (
	"errors"
	"reflect"
	"strings"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/internal/indexkey"
)

// Indexable is a *[Table] or a *[Record].
type Indexable[Row any] interface{ getBinding(*Row) binding }

func (t *Table[Row]) getBinding(*Row) binding  { return t.binding }
func (r *Record[Row]) getBinding(*Row) binding { return r.binding }

// Index orders the rows of one table, of all entities, by some of their fields.
// The runtime changes it in the commit that changes a row. It enforces no uniqueness.
type Index[Row any] struct{ indexBinding }

type indexBinding struct {
	// binding is that of the table.
	binding
	name     string
	declared *guest.Index
	keyKinds []codec.Kind
}

// NewIndex declares an index of table. Assign the result to a package-level variable.
//
// Each of keyFields is a string, integer or bool field of Row, named as in its tag, or "outer.inner". They may pass through
// one list, as "lines.code" does, and the row then has a key for each element. A deployment builds a new or changed index.
func NewIndex[Row any](table Indexable[Row], name string, keyFields ...string) *Index[Row] {
	index := &Index[Row]{indexBinding{binding: table.getBinding(nil), name: name}}
	index.declare(keyFields)
	return index
}

func (i *indexBinding) declare(keyFields []string) {
	i.declared = &guest.Index{Name: i.name, EntityType: i.entityType, Table: i.compiled.Name, KeyFields: keyFields}
	for _, field := range keyFields {
		i.keyKinds = append(i.keyKinds, i.findKind(field))
	}
	i.owner.indexes = append(i.owner.indexes, i.declared)
}

// findKind returns 0 for an unknown field, which the build and sdktest report.
func (i *indexBinding) findKind(path string) (kind codec.Kind) {
	plan := i.compiled.Plan
	for name := range strings.SplitSeq(path, ".") {
		if plan == nil || plan.GetField(name) == nil {
			return 0
		}
		kind, plan = plan.GetField(name).Kind, plan.GetField(name).Struct
	}
	return kind
}

// FilterRows omits the rows whose field has none of values. After several calls a row must pass each.
// A filter on a field of the list omits elements.
func (i *Index[Row]) FilterRows(field string, values ...any) *Index[Row] {
	i.addFilter(field, values)
	return i
}

func (i *indexBinding) addFilter(field string, values []any) {
	filter, kind := guest.IndexFilter{Field: field}, i.findKind(field)
	for _, value := range values {
		part, isValid := appendKeyPart(nil, kind, value)
		if !isValid {
			i.owner.recordError("index", i.name, errors.New(`the row has no field "`+field+`" of the type of the filter's values`))
		}
		filter.Values = append(filter.Values, string(part))
	}
	i.declared.Filters = append(i.declared.Filters, filter)
}

// RequireTenant lets a caller with a tenant scan the keys whose first field, which field must name, is that tenant.
// Any other scan by such a caller, of this or of another index, ends its query with the rejection "forbidden".
func (i *Index[Row]) RequireTenant(field string) *Index[Row] {
	i.declared.TenantField = field
	return i
}

// MakeKey takes the values of the first key fields, and returns a Prefix, Start or End for a [Range].
// As an End it excludes, and as a Start it includes, all keys that begin with values.
func (i *Index[Row]) MakeKey(values ...any) string { return i.makeKey(values) }

func (i *indexBinding) makeKey(values []any) string {
	if len(values) > len(i.keyKinds) {
		guest.Abort(`MakeKey has more values than index "` + i.name + `" has key fields`)
	}
	var key []byte
	for index, value := range values {
		var isValid bool
		if key, isValid = appendKeyPart(key, i.keyKinds[index], value); !isValid {
			guest.Abort(`MakeKey has a value that does not fit key field "` + i.declared.KeyFields[index] + `" of index "` + i.name + `"`)
		}
	}
	return string(key)
}

func appendKeyPart(key []byte, kind codec.Kind, part any) (_ []byte, isValid bool) {
	switch value := reflect.ValueOf(part); {
	case kind == codec.KindString && value.Kind() == reflect.String:
		return indexkey.AppendString(key, value.String()), true
	case kind == codec.KindBool && value.Kind() == reflect.Bool:
		return indexkey.AppendBool(key, value.Bool()), true
	case kind == codec.KindInt && value.CanInt():
		return indexkey.AppendInt(key, value.Int()), true
	case kind == codec.KindUint && value.CanUint():
		return indexkey.AppendUint(key, value.Uint()), true
	case kind == codec.KindUint && value.CanInt() && value.Int() >= 0: // An untyped constant is an int.
		return indexkey.AppendUint(key, uint64(value.Int())), true
	}
	return key, false
}

// IndexEntry is a row with its entity and its key in the table.
type IndexEntry[Row any] struct {
	EntityID, Key string
	Row           Row
}

// IndexPage is the result of [Index.Scan].
type IndexPage[Row any] struct {
	Entries []IndexEntry[Row]
	// NextCursor continues the scan, or is empty after the last entry. Large rows end a page before its limit.
	NextCursor string
}

// Scan returns one page of the rows of all partitions, in ascending order of index key, entity ID and row key.
// cursor is empty, or the NextCursor of the previous page. The rows do not count as accessed entities.
//
// Only a query can scan. It fails as unavailable, and never sees a partial page, while a partition is down or
// builds the index. All scans and reads of one query see one snapshot of all partitions.
func (i *Index[Row]) Scan(ctx *Context, keys Range, cursor string) IndexPage[Row] {
	start, end, limit := keys.resolveBounds("index", i.name)
	var page IndexPage[Row]
	var encoded []byte
	page.NextCursor, _, encoded = guest.CutRow(ctx.call.ScanIndex(i.name, start, end, cursor, limit))
	page.Entries = make([]IndexEntry[Row], guest.CountRows(encoded))
	for index := range page.Entries {
		entry := &page.Entries[index]
		position, value, remaining := guest.CutRow(encoded)
		entry.EntityID, entry.Key = indexkey.SplitPosition(position, len(i.keyKinds))
		i.compiled.DecodeRow(value, unsafe.Pointer(&entry.Row))
		encoded = remaining
	}
	return page
}

func (b *programBuilder) addIndexes(entityType *EntityType) error {
	for _, index := range entityType.indexes {
		if err := b.reserveName("index", index.Name); err != nil {
			return wrapError("index", index.Name, err)
		}
		b.program.Indexes = append(b.program.Indexes, *index)
	}
	return nil
}
