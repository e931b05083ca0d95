// Package rowindex derives the keys of an sdk.Index from an encoded row, and the bounds of a scan from a cursor. The
// runtime and package sdktest share it, so that they cannot differ. Modules do not import it.
//
// Keys are declared fields, and not the result of a function of the module. They thus depend on no version's code: any
// write maintains them, and an index changes only if its declaration does. Replays depend on these keys, so they change
// only with a protocol version.
package rowindex

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/limits"
)

// Field is a field of a row, at any depth.
type Field struct {
	Name   string
	Number uint32
	// Kind has the numbers of the manifest.
	Kind   uint8
	IsList bool
	Fields []Field
}

// Filter passes a row whose Field has one of Values, each encoded as a part of a key.
type Filter struct {
	Field  string
	Values []string
}

// Declaration is an sdk.Index with the schema of its table.
type Declaration struct {
	Module, Name, EntityType, Table string
	Row                             []Field
	KeyFields                       []string
	Filters                         []Filter
	TenantField                     string
}

// Index is a compiled Declaration. It is immutable.
type Index struct {
	Name, EntityType, Table string
	// ID is a hash of the names above, of the module's, and of whatever decides a row's keys. Renaming a field keeps it.
	ID uint64

	isOpenToTenants bool
	// listNumbers leads from the row to the index's only list, or is empty.
	listNumbers []uint32
	keys        []fieldPath
	filters     []compiledFilter
}

// fieldPath leads to a value from the row or, if isInList is set, from an element of the list. It is empty for an element itself.
type fieldPath struct {
	numbers  []uint32
	kind     codec.Kind
	isInList bool
}

type compiledFilter struct {
	fieldPath
	// values is sorted.
	values []string
}

// Compile validates declaration.
func Compile(declaration *Declaration) (*Index, error) {
	keyFields := declaration.KeyFields
	if len(keyFields) == 0 || max(len(keyFields), len(declaration.Filters)) > limits.MaxIndexFieldCount {
		return nil, fmt.Errorf("it has %d key fields and %d filters, expected 1 to %d and at most %[3]d",
			len(keyFields), len(declaration.Filters), limits.MaxIndexFieldCount)
	}
	index := &Index{Name: declaration.Name, EntityType: declaration.EntityType, Table: declaration.Table}
	for _, name := range keyFields {
		path, err := index.resolvePath(declaration.Row, name)
		if err != nil {
			return nil, fmt.Errorf("key field %.64q: %w", name, err)
		}
		index.keys = append(index.keys, path)
	}
	for _, filter := range declaration.Filters {
		path, err := index.resolvePath(declaration.Row, filter.Field)
		if err == nil && (len(filter.Values) == 0 || len(filter.Values) > limits.MaxIndexFilterValueCount) {
			err = fmt.Errorf("it has %d values, expected 1 to %d", len(filter.Values), limits.MaxIndexFilterValueCount)
		}
		if err != nil {
			return nil, fmt.Errorf("filter on field %.64q: %w", filter.Field, err)
		}
		index.filters = append(index.filters, compiledFilter{path, slices.Compact(slices.Sorted(slices.Values(filter.Values)))})
	}
	index.isOpenToTenants = declaration.TenantField != ""
	if index.isOpenToTenants && (declaration.TenantField != keyFields[0] || index.keys[0].kind != codec.KindString) {
		return nil, fmt.Errorf("tenant field %.64q is not the first key field, or is no string", declaration.TenantField)
	}
	index.ID = index.computeID(declaration.Module)
	return index, nil
}

// resolvePath also sets the index's list.
func (i *Index) resolvePath(fields []Field, name string) (path fieldPath, err error) {
	for part := range strings.SplitSeq(name, ".") {
		found := slices.IndexFunc(fields, func(field Field) bool { return field.Name == part })
		if found < 0 {
			return path, errors.New("the row has no such field")
		}
		field := &fields[found]
		path.numbers, path.kind, fields = append(path.numbers, field.Number), codec.Kind(field.Kind), field.Fields
		if !field.IsList {
			continue
		}
		if path.isInList || i.listNumbers != nil && !slices.Equal(i.listNumbers, path.numbers) {
			return path, errors.New("it is in a second list, and an index can use only one")
		}
		i.listNumbers, path.numbers, path.isInList = path.numbers, nil, true
	}
	if !slices.Contains([]codec.Kind{codec.KindString, codec.KindInt, codec.KindUint, codec.KindBool}, path.kind) {
		return path, errors.New("it is no string, integer or bool")
	}
	return path, nil
}

func (i *Index) computeID(module string) uint64 {
	text := fmt.Appendf(nil, "%s/%s %s/%s %d", module, i.Name, i.EntityType, i.Table, i.listNumbers)
	for _, key := range i.keys {
		text = fmt.Appendf(text, " key %d %d %t", key.numbers, key.kind, key.isInList)
	}
	for _, filter := range i.filters {
		text = fmt.Appendf(text, " filter %d %d %t %x", filter.numbers, filter.kind, filter.isInList, filter.values)
	}
	hash := sha256.Sum256(text)
	return binary.BigEndian.Uint64(hash[:])
}
