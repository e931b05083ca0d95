package schema

// Compile accepts a manifest with an invalid update, and ignores that update. A release without updates accepts the
// manifest too, and may have staged it. Builds and deployments refuse it with CheckCompatibility.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/sdk/rowupdate"
)

// AppliedUpdate replaces the callback of an effect for an applied intent whose entity has EntityType.
type AppliedUpdate struct {
	*rowupdate.Update
	EntityType string
	// IsInCallback is that of wire.RowUpdate.
	IsInCallback bool
}

var updateKinds = map[wire.FieldKind]rowupdate.Kind{
	wire.FieldKind_FIELD_KIND_BOOL: rowupdate.KindBool, wire.FieldKind_FIELD_KIND_INT: rowupdate.KindInt,
	wire.FieldKind_FIELD_KIND_UINT: rowupdate.KindUint, wire.FieldKind_FIELD_KIND_STRING: rowupdate.KindString,
}

// GetAppliedUpdate returns the valid update of the named effect, or nil.
func (m *Module) GetAppliedUpdate(effect string) *AppliedUpdate { return m.updates.GetValue(effect) }

// addUpdate requires that effect is valid otherwise.
func (m *Module) addUpdate(effect *wire.Effect) {
	if effect.AppliedUpdate == nil {
		return
	}
	update, err := m.compileUpdate(effect)
	if err != nil {
		m.updateErr = errors.Join(m.updateErr, fmt.Errorf("update of effect %q: %w", effect.Name, err))
		return
	}
	m.updates.addValue(effect.Name, update)
}

func (m *Module) compileUpdate(effect *wire.Effect) (*AppliedUpdate, error) {
	ownerIndex := slices.IndexFunc(m.Manifest.EntityTypes, func(entityType *wire.EntityType) bool {
		return slices.Contains(entityType.Effects, effect.Name)
	})
	if ownerIndex < 0 || effect.Callback == "" {
		return nil, errors.New("the effect has no entity type or no callback")
	}
	entityType, declared := m.Manifest.EntityTypes[ownerIndex].Name, effect.AppliedUpdate
	if len(declared.Rows) > rowupdate.MaxRowCount {
		return nil, fmt.Errorf("the update has %d rows, expected 1 to %d", len(declared.Rows), rowupdate.MaxRowCount)
	}
	declaration := rowupdate.Declaration{
		Payload: listUpdateFields(effect.Payload), Conditions: declared.Conditions, Assignments: declared.Assignments,
	}
	for _, row := range declared.Rows {
		table := m.GetTableIndex(entityType).GetValue(row.GetTable())
		if table == nil || table.Kind == wire.TableKind_TABLE_KIND_REFERENCE {
			return nil, fmt.Errorf("entity type %s has no table %.64q", entityType, row.GetTable())
		}
		declaration.Rows = append(declaration.Rows, rowupdate.Row{
			Table: table.Name, KeyTemplate: row.KeyTemplate, IsRecord: table.Kind == wire.TableKind_TABLE_KIND_RECORD,
			Fields: listUpdateFields(table.Row),
		})
	}
	update, err := rowupdate.Compile(&declaration)
	return &AppliedUpdate{update, entityType, declared.IsInCallback}, err
}

func listUpdateFields(fields []*wire.Field) (converted []rowupdate.Field) {
	for _, field := range fields {
		if !field.Repeated {
			converted = append(converted, rowupdate.Field{Name: field.Name, Number: field.Number, Kind: updateKinds[field.Kind], BitSize: field.BitSize})
		}
	}
	return converted
}
