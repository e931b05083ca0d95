package modules

import (
	"maps"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
)

// ResolveTables returns the requested tables with the code hashes of the active versions that declare them,
// in the order that ReadPage requires. If it fails, the Result is the refusal. Check Err afterwards.
func (t *Table) ResolveTables(requested []*wire.ExportedTable) ([]*wire.ExportedTable, state.Result) {
	var tables []*wire.ExportedTable
	modules := slices.Sorted(maps.Keys(t.active))
	for _, table := range requested {
		index := slices.IndexFunc(modules, func(module string) bool {
			version := t.GetVersion(t.active[module].CodeHash)
			return version != nil && version.GetTables(table.EntityType)[table.Name] != nil
		})
		if index < 0 {
			return nil, state.NewRefusal(wire.Code_CODE_NOT_FOUND,
				"no active module version has the table %s/%s", table.EntityType, table.Name)
		}
		tables = append(tables, &wire.ExportedTable{
			EntityType: table.EntityType, Name: table.Name, CodeHash: t.active[modules[index]].CodeHash,
		})
	}
	slices.SortStableFunc(tables, func(a, b *wire.ExportedTable) int {
		return strings.Compare(a.EntityType+":", b.EntityType+":")
	})
	return tables, state.Result{}
}

// RowFields holds the fields of tables by "ENTITY_TYPE/TABLE".
type RowFields map[string][]*wire.Field

// GetRowFields takes a result of ResolveTables. Check Err afterwards.
func (t *Table) GetRowFields(tables []*wire.ExportedTable) RowFields {
	fields := RowFields{}
	for _, table := range tables {
		if version := t.GetVersion(table.CodeHash); version != nil {
			fields[table.EntityType+"/"+table.Name] = version.GetTables(table.EntityType)[table.Name].Row
		}
	}
	return fields
}
