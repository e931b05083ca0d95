package schema

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// CheckCompatibility returns an error if candidate is invalid, or if deploying it could break a retry,
// a stored row or a pending intent of any version in catalog, or a client or send of an active one.
func CheckCompatibility(catalog *wire.Catalog, candidate *wire.Manifest) error {
	module, err := Compile(candidate)
	if err != nil {
		return err
	}
	if err = errors.Join(validateRequired(candidate), validateSettlements(candidate), module.updateErr, module.requirementErr, module.expiryErr, module.indexErr); err != nil {
		return err
	}
	for _, deployed := range catalog.GetModules() {
		for _, version := range deployed.Versions {
			if deployed.Name == candidate.Module {
				err = module.checkEarlierVersion(version.Manifest, bytes.Equal(version.CodeHash, deployed.ActiveCodeHash))
			} else {
				err = module.checkOwnership(version.Manifest)
			}
			if err != nil {
				return fmt.Errorf("incompatible with version %.6x of module %s: %w", version.CodeHash, deployed.Name, err)
			}
		}
	}
	return checkModules(catalog, candidate, checkOrphans)
}

// CheckRollback is CheckCompatibility for a version in catalog. Every later version has been checked
// against it, and their pending intents and sends fall back on their own code.
func CheckRollback(catalog *wire.Catalog, candidate *wire.Manifest) error {
	return checkModules(catalog, candidate, func(deployed *wire.CatalogModule, target *wire.Manifest) error {
		return cmp.Or(checkRequiredNames(deployed, target), checkRevertedRename(deployed, target), checkTimeFieldsKept(deployed, target))
	})
}

// checkModules applies checkOwnModule to the candidate's module, and checks its sends against every other one.
func checkModules(
	catalog *wire.Catalog, candidate *wire.Manifest, checkOwnModule func(*wire.CatalogModule, *wire.Manifest) error,
) (err error) {
	for _, deployed := range catalog.GetModules() {
		if deployed.Name == candidate.Module {
			err = cmp.Or(checkOwnModule(deployed, candidate), checkExpiryKept(deployed, candidate))
		} else {
			err = checkSends(candidate, deployed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Module) checkOwnership(other *wire.Manifest) error {
	for _, entityType := range other.GetEntityTypes() {
		if m.HasEntityType(entityType.Name) {
			return fmt.Errorf("entity type %s belongs to that module", entityType.Name)
		}
	}
	for _, effect := range other.GetEffects() {
		if m.GetEffect(effect.Name) != nil {
			return fmt.Errorf("effect %s belongs to that module", effect.Name)
		}
	}
	return nil
}

func (m *Module) checkEarlierVersion(earlier *wire.Manifest, isActive bool) error {
	for _, handler := range earlier.GetHandlers() {
		if current := m.GetHandler(handler.Name); current != nil {
			check := checkHandler
			if current.IsJobVisit {
				check = checkJobVisit
			}
			if err := check(handler, current.Handler, isActive); err != nil {
				return fmt.Errorf("handler %s: %w", handler.Name, err)
			}
		}
	}
	for _, entityType := range earlier.GetEntityTypes() {
		for _, table := range entityType.Tables {
			if err := checkFields(table.Row, m.GetTables(entityType.Name)[table.Name].GetRow(), false); err != nil {
				return fmt.Errorf("table %s of entity type %s: %w", table.Name, entityType.Name, err)
			}
		}
	}
	for _, effect := range earlier.GetEffects() {
		if err := checkFields(effect.Payload, m.GetEffect(effect.Name).GetPayload(), false); err != nil {
			return fmt.Errorf("effect %s: payload: %w", effect.Name, err)
		}
	}
	return m.checkRowAddresses(earlier)
}

func checkHandler(earlier, current *wire.Handler, isActive bool) error {
	if earlier.Kind != current.Kind {
		return fmt.Errorf("kind changes from %v to %v", earlier.Kind, current.Kind)
	}
	if earlier.Kind == wire.HandlerKind_HANDLER_KIND_CALLBACK {
		return nil
	}
	// Dedup records are scoped to the home, and hash the request's binary form.
	if earlierHome, home := formatHome(earlier), formatHome(current); earlierHome != home {
		return fmt.Errorf("home changes from %s to %s", earlierHome, home)
	}
	if err := checkFields(earlier.Request, current.Request, isActive); err != nil {
		return fmt.Errorf("request: %w", err)
	}
	return nil
}

func formatHome(handler *wire.Handler) string {
	return handler.Entities[0].EntityType + ":" + handler.Entities[0].IdTemplate
}

// checkFields allows fields to be added and dropped. A number keeps its name and type for good.
func checkFields(earlierFields, currentFields []*wire.Field, isActiveRequest bool) error {
	for _, current := range currentFields {
		wasRequired := false
		for _, earlier := range earlierFields {
			if earlier.Number != current.Number && earlier.Name != current.Name {
				continue
			}
			if err := checkField(earlier, current, isActiveRequest); err != nil {
				return prefixPath(current.Name, err)
			}
			wasRequired = !earlier.Optional
		}
		if isActiveRequest && !current.Optional && !wasRequired {
			return prefixPath(current.Name, errors.New("is newly required; declare it optional"))
		}
	}
	return nil
}

func checkField(earlier, current *wire.Field, isActiveRequest bool) error {
	switch {
	case earlier.Name != current.Name:
		return fmt.Errorf("reuses number %d of field %s", current.Number, earlier.Name)
	case earlier.Number != current.Number:
		return fmt.Errorf("number changes from %d to %d", earlier.Number, current.Number)
	case FormatType(earlier) != FormatType(current):
		return fmt.Errorf("type changes from %s to %s", FormatType(earlier), FormatType(current))
	default:
		return checkFields(earlier.Fields, current.Fields, isActiveRequest)
	}
}
