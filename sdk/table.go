package sdk

import (
	"reflect"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
)

// MaxKeyBytes bounds a row key.
const MaxKeyBytes = limits.MaxKeyBytes

// Row counts of one [Table.Scan].
const (
	DefaultScanLimit = 100
	MaxScanLimit     = limits.MaxScanRowCount
)

// UnknownFields must be embedded in every struct that is stored in a row. It
// carries the fields that a later version of the module added from Get to Put,
// so that a rollback erases nothing. Update a row by changing the value that
// Get returned: a new struct literal replaces the whole row.
type UnknownFields = codec.UnknownFields

// Table holds rows of type Row for each entity, ordered by the bytes of their keys.
type Table[Row any] struct{ binding }

// NewTable declares a table of entityType. The name is permanent. Assign the result to a package-level variable.
func NewTable[Row any](entityType *EntityType, name string) *Table[Row] {
	return &Table[Row]{entityType.addTable(name, guest.KindKeyed, reflect.TypeFor[Row]())}
}

// Declare names a row that a handler reads, for [EntityType.Declare] or a [RowUpdate].
func (t *Table[Row]) Declare(keyTemplate string) RowDeclaration {
	return RowDeclaration{t.entityType, t.compiled.Name, keyTemplate, t}
}

// Get returns a row, or the zero Row and false. It sees the handler's own writes.
func (t *Table[Row]) Get(ctx *Context, entityID, key string) (row Row, found bool) {
	found = ctx.call.Get(&t.compiled, entityID, key, unsafe.Pointer(&row))
	return row, found
}

// Put creates or replaces a row.
func (t *Table[Row]) Put(ctx *Context, entityID, key string, row Row) {
	ctx.call.Put(&t.compiled, entityID, key, unsafe.Pointer(&row))
}

// Delete removes a row if it exists.
func (t *Table[Row]) Delete(ctx *Context, entityID, key string) {
	ctx.call.Delete(t.compiled.EntityPrefix, entityID, t.compiled.Name, key)
}

// Range selects the keys that satisfy all of its fields. The zero Range selects the first page of all keys.
type Range struct {
	Prefix string
	// Start is inclusive. End is exclusive, and unbounded if empty.
	Start, End string
	// Limit is the page size, at most MaxScanLimit; 0 selects DefaultScanLimit.
	Limit int
}

// Entry is a row with its key.
type Entry[Row any] struct {
	Key string
	Row Row
}

// Page is the result of [Table.Scan].
type Page[Row any] struct {
	Entries []Entry[Row]
	// NextStart is the Range.Start of the next page, or empty after the last row.
	NextStart string
}

// Scan returns one page of an entity's rows in ascending key order. It sees the handler's own writes.
func (t *Table[Row]) Scan(ctx *Context, entityID string, keys Range) Page[Row] {
	encoded, rowCount, nextStart := t.scanRows(ctx, entityID, keys)
	page := Page[Row]{Entries: make([]Entry[Row], rowCount), NextStart: nextStart}
	for index := range page.Entries {
		entry := &page.Entries[index]
		var value []byte
		entry.Key, value, encoded = guest.CutRow(encoded)
		t.compiled.DecodeRow(value, unsafe.Pointer(&entry.Row))
	}
	return page
}

// Record is a table with at most one row for each entity.
type Record[Row any] struct{ binding }

// NewRecord declares a record of entityType. It is stored as a table whose only key is empty.
func NewRecord[Row any](entityType *EntityType, name string) *Record[Row] {
	return &Record[Row]{entityType.addTable(name, guest.KindRecord, reflect.TypeFor[Row]())}
}

// Declare states that a handler reads the record, for [EntityType.Declare] or a [RowUpdate].
func (r *Record[Row]) Declare() RowDeclaration {
	return RowDeclaration{r.entityType, r.compiled.Name, "", r}
}

// Get returns the entity's row, or the zero Row and false. It sees the handler's own writes.
func (r *Record[Row]) Get(ctx *Context, entityID string) (row Row, found bool) {
	found = ctx.call.Get(&r.compiled, entityID, "", unsafe.Pointer(&row))
	return row, found
}

// Put creates or replaces the entity's row.
func (r *Record[Row]) Put(ctx *Context, entityID string, row Row) {
	ctx.call.Put(&r.compiled, entityID, "", unsafe.Pointer(&row))
}

// Delete removes the entity's row if it exists.
func (r *Record[Row]) Delete(ctx *Context, entityID string) {
	ctx.call.Delete(r.compiled.EntityPrefix, entityID, r.compiled.Name, "")
}

// scanRows returns encoded rows, of which the first rowCount form the page.
func (b *binding) scanRows(ctx *Context, entityID string, keys Range) (encoded []byte, rowCount int, nextStart string) {
	start, end, limit := keys.resolveBounds("table", b.compiled.Name)
	if end != "" && start >= end {
		return nil, 0, ""
	}
	// The row after the page supplies nextStart.
	encoded = ctx.call.Scan(b.compiled.EntityPrefix, entityID, b.compiled.Name, start, end, min(limit+1, MaxScanLimit))
	var key string
	remaining := encoded
	for ; len(remaining) > 0 && rowCount < limit; rowCount++ {
		key, _, remaining = guest.CutRow(remaining)
	}
	if rowCount == MaxScanLimit {
		// A full page leaves no room for that row, so a second scan starts at the last key.
		_, _, remaining = guest.CutRow(ctx.call.Scan(b.compiled.EntityPrefix, entityID, b.compiled.Name, key, end, 2))
	}
	if len(remaining) > 0 {
		nextStart, _, _ = guest.CutRow(remaining)
	}
	return encoded, rowCount, nextStart
}

// resolveBounds takes the table or index that is scanned. An empty end is unbounded.
func (r Range) resolveBounds(kind, name string) (start, end string, limit int) {
	if r.Limit < 0 || r.Limit > MaxScanLimit {
		guest.Abort(`Range.Limit for ` + kind + ` "` + name + `" is out of range, expected 0 to 1000`)
	}
	if limit = r.Limit; limit == 0 {
		limit = DefaultScanLimit
	}
	start, end = max(r.Start, r.Prefix), getPrefixEnd(r.Prefix)
	if end == "" || r.End != "" && r.End < end {
		end = r.End
	}
	return start, end, limit
}

// getPrefixEnd returns the least key above every key with prefix, or "" if there is none.
func getPrefixEnd(prefix string) string {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return prefix[:index] + string([]byte{prefix[index] + 1})
		}
	}
	return ""
}
