package feed

import (
	"slices"

	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

// getRowFields returns the fields of table, which version declares, with those that later versions have added.
// A version preserves them when it writes a row, after a rollback or in a transaction that spans a deployment.
// A consumer replaces the whole row, so it would otherwise lose values that the cluster still has.
func (c *Converter) getRowFields(version *schema.Module, entityType []byte, table *wire.Table) []*wire.Field {
	if c.ListLaterVersions == nil {
		return table.Row
	}
	fields, isCached := c.rowFields[table]
	if !isCached {
		fields = table.CloneVT().Row
		for _, later := range c.ListLaterVersions(version) {
			fields = addMissingFields(fields, later.GetTables(string(entityType))[table.Name].GetRow())
		}
		if c.rowFields == nil {
			c.rowFields = map[*wire.Table][]*wire.Field{}
		}
		c.rowFields[table] = fields
	}
	return fields
}

// addMissingFields modifies fields. Each added field is optional, so that only a row which has it shows it.
// Deployment keeps the name and type of a field number equal in all versions.
func addMissingFields(fields, laterFields []*wire.Field) []*wire.Field {
	for _, later := range laterFields {
		index := slices.IndexFunc(fields, func(field *wire.Field) bool { return field.Number == later.Number })
		if index >= 0 {
			fields[index].Fields = addMissingFields(fields[index].Fields, later.Fields)
			continue
		}
		added := later.CloneVT()
		added.Optional, fields = true, append(fields, added)
	}
	return fields
}
