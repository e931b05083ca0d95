package schema

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
)

// A manifest describes a reference table as an entity type with one entity and one table, so that builds
// without reference tables accept it too. The common ID puts all reference tables on one partition.
const (
	ReferenceEntityID  = "reference"
	ReferenceTableName = "_rows"
	// MaxReferenceTableCount bounds the reference tables of one module.
	MaxReferenceTableCount = 16
)

// IsReferenceTable reports whether entityType describes a reference table.
func IsReferenceTable(entityType *wire.EntityType) bool {
	return len(entityType.GetTables()) > 0 && entityType.Tables[0].GetKind() == wire.TableKind_TABLE_KIND_REFERENCE
}

// IsReferenceEntity reports whether entity, "type:id", is one of the module's reference tables.
func IsReferenceEntity[Text string | []byte](m *Module, entity Text) bool {
	for _, candidate := range m.referenceEntities {
		if candidate == string(entity) {
			return true
		}
	}
	return false
}

func (m *Module) addReferenceTables() error {
	for _, entityType := range m.Manifest.EntityTypes {
		if !IsReferenceTable(entityType) {
			continue
		}
		if err := m.validateReferenceTable(entityType); err != nil {
			return fmt.Errorf("reference table %s: %w", entityType.Name, err)
		}
		m.referenceEntities = append(m.referenceEntities, placement.FormatEntity(entityType.Name, ReferenceEntityID))
	}
	if tableCount := len(m.referenceEntities); tableCount > MaxReferenceTableCount {
		return fmt.Errorf("module has %d reference tables, expected at most %d", tableCount, MaxReferenceTableCount)
	}
	return nil
}

func (m *Module) validateReferenceTable(entityType *wire.EntityType) error {
	if len(entityType.Tables) != 1 || entityType.Tables[0].Name != ReferenceTableName {
		return fmt.Errorf("has %d tables, expected only %s", len(entityType.Tables), ReferenceTableName)
	}
	for _, handler := range m.Manifest.Handlers {
		for _, entity := range handler.Entities {
			if entity.GetEntityType() == entityType.Name &&
				(len(handler.Entities) > 1 || entity.IdTemplate != ReferenceEntityID) {
				return fmt.Errorf("handler %s must declare it alone, with the ID %q", handler.Name, ReferenceEntityID)
			}
		}
	}
	return nil
}
