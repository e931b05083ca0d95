package schema

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/sdk/limits"
)

func newIndexedManifest(change func(*wire.Manifest, *wire.TableIndex)) *wire.Manifest {
	text := &wire.Field{Number: 1, Name: "text", Kind: wire.FieldKind_FIELD_KIND_STRING}
	tags := &wire.Field{Number: 2, Name: "tags", Kind: wire.FieldKind_FIELD_KIND_STRING, Repeated: true}
	row := []*wire.Field{
		text, tags, {Number: 3, Name: "count", Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 32},
		{Number: 4, Name: "lines", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Repeated: true, Fields: []*wire.Field{text.CloneVT(), tags.CloneVT()}},
	}
	index := &wire.TableIndex{Name: "by_text", EntityType: "member", Table: "claims", KeyFields: []string{"text", "lines.text"}}
	manifest := &wire.Manifest{
		Module: "payer", Indexes: []*wire.TableIndex{index},
		EntityTypes: []*wire.EntityType{{Name: "member", Tables: []*wire.Table{{Name: "claims", Row: row}}}},
	}
	change(manifest, index)
	return manifest
}

func TestInvalidIndexIsRefusedByADeploymentOnly(t *testing.T) {
	for message, change := range map[string]func(*wire.Manifest, *wire.TableIndex){
		`has no table "other"`:                       func(_ *wire.Manifest, i *wire.TableIndex) { i.Table = "other" },
		"it has 0 key fields":                        func(_ *wire.Manifest, i *wire.TableIndex) { i.KeyFields = nil },
		"it has 10 key fields":                       func(_ *wire.Manifest, i *wire.TableIndex) { i.KeyFields = slices.Repeat(i.KeyFields, 5) },
		`"text.inner": the row has no such field`:    func(_ *wire.Manifest, i *wire.TableIndex) { i.KeyFields[0] = "text.inner" },
		`"lines": it is no string, integer or bool`:  func(_ *wire.Manifest, i *wire.TableIndex) { i.KeyFields[0] = "lines" },
		`"lines.text": it is in a second list`:       func(_ *wire.Manifest, i *wire.TableIndex) { i.KeyFields[0] = "tags" },
		`"lines.tags": it is in a second list`:       func(_ *wire.Manifest, i *wire.TableIndex) { i.KeyFields[1] = "lines.tags" },
		`filter on field "count": it has 0 values`:   func(_ *wire.Manifest, i *wire.TableIndex) { i.Filters = []*wire.IndexFilter{{Field: "count"}} },
		`tenant field "lines.text" is not the first`: func(_ *wire.Manifest, i *wire.TableIndex) { i.TenantField = "lines.text" },
		`tenant field "count" is not the first`:      func(_ *wire.Manifest, i *wire.TableIndex) { i.KeyFields[0], i.TenantField = "count", "count" },
		"name is declared twice":                     func(m *wire.Manifest, i *wire.TableIndex) { m.Indexes = append(m.Indexes, i) },
		"17 indexes, limit is 16": func(m *wire.Manifest, _ *wire.TableIndex) {
			m.Indexes = slices.Repeat(m.Indexes, limits.MaxIndexCount+1)
		},
	} {
		manifest := newIndexedManifest(change)
		_, err := Compile(manifest)
		require.NoError(t, err, message)
		require.ErrorContains(t, CheckCompatibility(&wire.Catalog{}, manifest), message)
	}
}

func TestIndexIDChangesOnlyWithItsKeys(t *testing.T) {
	getID := func(change func(*wire.Manifest, *wire.TableIndex)) uint64 {
		module, err := Compile(newIndexedManifest(change))
		require.NoError(t, err)
		return module.ListIndexes()[0].ID
	}
	id := getID(func(*wire.Manifest, *wire.TableIndex) {})
	require.Equal(t, "239e3f3dd7094ea7", fmt.Sprintf("%x", id), "stored entries and cursors have this ID")
	require.Equal(t, id, getID(func(m *wire.Manifest, i *wire.TableIndex) {
		m.EntityTypes[0].Tables[0].Row[0].Name, i.KeyFields[0], i.TenantField = "renamed", "renamed", "renamed"
	}))
	require.NotEqual(t, id, getID(func(_ *wire.Manifest, i *wire.TableIndex) { slices.Reverse(i.KeyFields) }))
	require.NotEqual(t, id, getID(func(m *wire.Manifest, _ *wire.TableIndex) { m.Module = "other" }))
	filterBy := func(value string) func(*wire.Manifest, *wire.TableIndex) {
		return func(_ *wire.Manifest, i *wire.TableIndex) {
			i.Filters = []*wire.IndexFilter{{Field: "text", Values: [][]byte{[]byte(value)}}}
		}
	}
	require.NotEqual(t, getID(filterBy("a\x00")), getID(filterBy("b\x00")))
}
