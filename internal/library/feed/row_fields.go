package feed

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// getRowFields returns the fields of table, which version declares, with those of the module's other versions.
// A version preserves them when it writes a row, whether it has dropped them or a later version has added them.
// A consumer replaces the whole row, so it would otherwise lose values that the cluster still has.
func (c *Converter) getRowFields(version *schema.Module, entityType []byte, table *wire.Table) []*wire.Field {
	if c.ListVersions == nil {
		return table.Row
	}
	fields, isCached := c.rowFields[table]
	if !isCached {
		fields = table.CloneVT().Row
		for _, other := range c.ListVersions(version.Manifest.Module) {
			fields = addMissingFields(fields, other.GetTables(string(entityType))[table.Name].GetRow())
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
func addMissingFields(fields, otherFields []*wire.Field) []*wire.Field {
	for _, other := range otherFields {
		index := slices.IndexFunc(fields, func(field *wire.Field) bool { return field.Number == other.Number })
		if index >= 0 {
			fields[index].Fields = addMissingFields(fields[index].Fields, other.Fields)
			continue
		}
		added := other.CloneVT()
		added.Optional, fields = true, append(fields, added)
	}
	return fields
}

// hasUndeclaredField reports whether encoded, or a struct within it, has a field number that fields lacks.
func hasUndeclaredField(fields []*wire.Field, encoded []byte) bool {
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return false // The conversion reports malformed data.
		}
		index := slices.IndexFunc(fields, func(field *wire.Field) bool { return field.Number == uint32(number) })
		if index < 0 {
			return true
		}
		if field := fields[index]; field.Kind == wire.FieldKind_FIELD_KIND_STRUCT && wireType == protowire.BytesType {
			if content, _ := protowire.ConsumeBytes(encoded[protowire.SizeTag(number):]); hasUndeclaredField(field.Fields, content) {
				return true
			}
		}
		encoded = encoded[length:]
	}
	return false
}
