package schema

// As with a declared update, Compile ignores invalid index declarations, because a release without them may have
// staged the manifest. Builds and deployments refuse them with CheckCompatibility.

import (
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// Index is a valid wire.TableIndex.
type Index = rowindex.Index

// ListIndexes returns the declarations, for reading.
func (m *Module) ListIndexes() []*Index { return m.indexes }

// FindIndex returns nil unless the version declares an index with name.
func (m *Module) FindIndex(name string) *Index {
	for _, index := range m.indexes {
		if index.Name == name {
			return index
		}
	}
	return nil
}

func (m *Module) addIndexes() {
	if indexCount := len(m.Manifest.Indexes); indexCount > limits.MaxIndexCount {
		m.indexErr = fmt.Errorf("the module has %d indexes, limit is %d", indexCount, limits.MaxIndexCount)
		return
	}
	for _, declared := range m.Manifest.Indexes {
		if err := m.addIndex(declared); err != nil {
			m.indexErr = errors.Join(m.indexErr, fmt.Errorf("index %.64q: %w", declared.GetName(), err))
		}
	}
}

func (m *Module) addIndex(declared *wire.TableIndex) error {
	table := m.GetTables(declared.GetEntityType())[declared.GetTable()]
	switch err := validateName(declared.GetName()); {
	case err != nil:
		return err
	case table == nil || table.Kind == wire.TableKind_TABLE_KIND_REFERENCE:
		return fmt.Errorf("entity type %.64q has no table %.64q", declared.EntityType, declared.Table)
	case m.FindIndex(declared.Name) != nil:
		return errors.New("name is declared twice")
	}
	declaration := rowindex.Declaration{
		Module: m.Manifest.Module, Name: declared.Name, EntityType: declared.EntityType, Table: declared.Table,
		Row: listIndexFields(table.Row), KeyFields: declared.KeyFields, TenantField: declared.TenantField,
	}
	for _, filter := range declared.Filters {
		converted := rowindex.Filter{Field: filter.GetField()}
		for _, value := range filter.GetValues() {
			converted.Values = append(converted.Values, string(value))
		}
		declaration.Filters = append(declaration.Filters, converted)
	}
	index, err := rowindex.Compile(&declaration)
	if err == nil {
		m.indexes = append(m.indexes, index)
	}
	return err
}

func listIndexFields(fields []*wire.Field) (converted []rowindex.Field) {
	for _, field := range fields {
		converted = append(converted, rowindex.Field{
			Name: field.Name, Number: field.Number, Kind: uint8(field.Kind), IsList: field.Repeated, Fields: listIndexFields(field.Fields),
		})
	}
	return converted
}
