package schema

// As with a declared update, Compile ignores invalid expiry declarations, because a release without them may have
// staged the manifest. Builds and deployments refuse them with CheckCompatibility.

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/protofield"
)

// TableExpiry is a valid wire.TableExpiry.
type TableExpiry struct {
	*wire.TableExpiry
	Handler *Handler
	// timeTag is 0 if TimeField is empty.
	timeTag uint64
}

// ReadUnixSeconds returns the time of an encoded row, or 0 if it has none.
func (e *TableExpiry) ReadUnixSeconds(row []byte) int64 {
	for offset := 0; 0 <= offset && offset < len(row); {
		tag, value, end := protofield.Read(row, offset)
		if tag == e.timeTag {
			return protowire.DecodeZigZag(value)
		}
		offset = end
	}
	return 0
}

// HasExpiry reports whether the version reads the expiry floor.
func (m *Module) HasExpiry() bool { return len(m.expiries) > 0 }

// ListExpiries returns the declarations, for reading.
func (m *Module) ListExpiries() []*TableExpiry { return m.expiries }

// FindExpiry returns nil unless the table has an expiry handler.
func (m *Module) FindExpiry(entityType, table string) *TableExpiry {
	for _, expiry := range m.expiries {
		if expiry.EntityType == entityType && expiry.Table == table {
			return expiry
		}
	}
	return nil
}

// ListExpiringNames returns, in order, the FormatTableName of each table with an expiry handler, and the FormatEffectKeyName of each
// entity type whose effect keys expire.
func (m *Module) ListExpiringNames() (names []string) {
	for _, expiry := range m.expiries {
		names = append(names, FormatTableName(expiry.EntityType, expiry.Table))
	}
	for _, entityType := range m.Manifest.ExpiringKeyTypes {
		if m.HasExpiringKeys(entityType) {
			names = append(names, FormatEffectKeyName(entityType))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// FormatTableName returns the expiring name of a table.
func FormatTableName(entityType, table string) string { return entityType + "/" + table }

// FormatEffectKeyName returns the expiring name of the effect keys of entityType.
func FormatEffectKeyName(entityType string) string { return entityType + "/" }

// IsEffectKeyName reports whether name is a result of FormatEffectKeyName.
func IsEffectKeyName(name string) bool { return strings.HasSuffix(name, "/") }

// HasExpiringKeys reports whether the keys with a date that m emits for entityType can expire.
func (m *Module) HasExpiringKeys(entityType string) bool {
	return m.Manifest.HasDatedKeys && m.HasExpiry() && slices.Contains(m.Manifest.ExpiringKeyTypes, entityType)
}

// FindIgnoredExpiry returns the first of names whose table m has without an expiry handler, or with another time field than
// active expires it by, or "". Such a version would take an expired row for one that has never existed.
func (m *Module) FindIgnoredExpiry(names []string, active *Module) string {
	for _, name := range names {
		entityType, table, _ := strings.Cut(name, "/")
		declared := m.FindExpiry(entityType, table)
		if declared == nil && m.GetTables(entityType)[table] != nil {
			return name
		}
		if declared != nil && m != active {
			if current := active.FindExpiry(entityType, table); current != nil && isOtherTimeField(declared.TableExpiry, current.TableExpiry) {
				return name
			}
		}
	}
	return ""
}

// isOtherTimeField reports whether later deletes rows by a time that earlier does not compare with the floor.
func isOtherTimeField(earlier, later *wire.TableExpiry) bool {
	return later.TimeField != "" && later.TimeField != earlier.TimeField
}

// HasSameTimeFields reports whether m and other take the times of the same tables from the same fields.
func (m *Module) HasSameTimeFields(other *Module) bool {
	isMissingIn := func(module *Module) func(*TableExpiry) bool {
		return func(expiry *TableExpiry) bool {
			found := module.FindExpiry(expiry.EntityType, expiry.Table)
			return expiry.timeTag != 0 && (found == nil || found.timeTag != expiry.timeTag)
		}
	}
	return !slices.ContainsFunc(m.expiries, isMissingIn(other)) && !slices.ContainsFunc(other.expiries, isMissingIn(m))
}

func (m *Module) addExpiries() {
	for _, declared := range m.Manifest.Expiries {
		if err := m.addExpiry(declared); err != nil {
			m.expiryErr = errors.Join(m.expiryErr, fmt.Errorf("expiry of table %.64q: %w", declared.GetTable(), err))
		}
	}
	for _, entityType := range m.Manifest.ExpiringKeyTypes {
		if !m.HasEntityType(entityType) {
			m.expiryErr = errors.Join(m.expiryErr, fmt.Errorf("Module.ExpiringEffectKeys has %.64q, which is no entity type of the module", entityType))
		}
	}
	if len(m.Manifest.ExpiringKeyTypes) > 0 && len(m.Manifest.Expiries) == 0 {
		m.expiryErr = errors.New("Module.ExpiringEffectKeys is set, but no table has an expiry handler")
	}
	if m.expiryErr != nil {
		m.expiries = nil
	}
}

func (m *Module) addExpiry(declared *wire.TableExpiry) error {
	table, handler := m.GetTables(declared.GetEntityType())[declared.GetTable()], m.GetHandler(declared.GetHandler())
	switch {
	case table == nil || table.Kind == wire.TableKind_TABLE_KIND_REFERENCE:
		return fmt.Errorf("entity type %.64q has no such table", declared.GetEntityType())
	case handler == nil || handler.Kind != wire.HandlerKind_HANDLER_KIND_CALLBACK:
		return fmt.Errorf("%.64q is not an expiry handler", declared.Handler)
	case m.FindExpiry(declared.EntityType, declared.Table) != nil:
		return errors.New("it is declared twice")
	}
	expiry := &TableExpiry{TableExpiry: declared, Handler: handler}
	for _, field := range table.Row {
		if field.Name == declared.TimeField && field.Kind == wire.FieldKind_FIELD_KIND_INT && field.BitSize == 64 && !field.Repeated {
			expiry.timeTag = uint64(field.Number)*protofield.Number + protofield.Varint
		}
	}
	if declared.TimeField != "" && expiry.timeTag == 0 {
		return fmt.Errorf("time field %.64q is not a top-level int64 field of the row", declared.TimeField)
	}
	m.expiries = append(m.expiries, expiry)
	return nil
}

// checkExpiryKept does not ask whether an operator has set a floor, since one can do so while target is being activated.
func checkExpiryKept(deployed *wire.CatalogModule, target *wire.Manifest) error {
	for _, version := range deployed.Versions {
		if len(version.Manifest.GetExpiries()) > 0 && len(target.Expiries) == 0 {
			return fmt.Errorf("module %s cannot run a version without an expiry handler: version %.6x has one, so its rows may have "+
				"expired, and a version that ignores the expiry floor would repeat their commands", deployed.Name, version.CodeHash)
		}
		for _, expiry := range version.Manifest.GetExpiries() {
			if findDeclaredExpiry(target, expiry) == nil && newNameSet(target).stored["table "+expiry.EntityType+"/"+expiry.Table] {
				return fmt.Errorf("module %s cannot run a version without an expiry handler for table %s/%s: version %.6x has one, so those rows "+
					"may have expired, and a version that ignores that would repeat their commands; to keep the remaining rows, let the handler return Keep",
					deployed.Name, expiry.EntityType, expiry.Table, version.CodeHash)
			}
		}
	}
	return nil
}

// checkTimeFieldsKept compares the target of a rollback with the later versions, of whose time fields it knows nothing.
func checkTimeFieldsKept(deployed *wire.CatalogModule, target *wire.Manifest) error {
	for _, version := range slices.Backward(deployed.Versions) {
		if proto.Equal(version.Manifest, target) {
			break
		}
		for _, expiry := range version.Manifest.GetExpiries() {
			if declared := findDeclaredExpiry(target, expiry); declared != nil && isOtherTimeField(declared, expiry) {
				return fmt.Errorf("module %s cannot roll back to a version that ignores time field %s of table %s/%s: version %.6x expires its rows "+
					"by that field; deploy a corrected version instead", deployed.Name, expiry.TimeField, expiry.EntityType, expiry.Table, version.CodeHash)
			}
		}
	}
	return nil
}

// findDeclaredExpiry returns the declaration of manifest for the table of other, or nil.
func findDeclaredExpiry(manifest *wire.Manifest, other *wire.TableExpiry) *wire.TableExpiry {
	for _, expiry := range manifest.Expiries {
		if expiry.EntityType == other.EntityType && expiry.Table == other.Table {
			return expiry
		}
	}
	return nil
}
