// Package schema validates manifests, converts values between JSON and their
// canonical binary form, and resolves the entities that a request declares.
//
// Every function is pure. Errors name a field and its fault, never its value.
package schema

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Limits of a manifest.
const (
	MaxManifestBytes = 1 << 20
	MaxNameBytes     = 64
	// MaxDepth bounds the nesting of structs.
	MaxDepth = 16
	// MaxFieldCount bounds the fields of one struct.
	MaxFieldCount = 256
	// MaxEntityDeclarations bounds the entities of one handler.
	MaxEntityDeclarations = 16
	// MaxRowDeclarations bounds the rows of one entity declaration.
	MaxRowDeclarations = 64
	MaxTemplateBytes   = 256
	// MaxTemplateFields bounds the distinct fields in one handler's templates.
	MaxTemplateFields = 16
)

var namePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.-]*$`)

// Module is a validated manifest. It is immutable and safe for concurrent use.
type Module struct {
	Manifest *wire.Manifest

	handlers NameIndex[Handler]
	effects  NameIndex[wire.Effect]
	targets  map[string]*Target
	jobs     map[string]*Job
	// updates is indexed by effect. updateErr describes those that it omits.
	updates   NameIndex[AppliedUpdate]
	updateErr error
	// requirementErr describes the invalid tenant fields and roles. Earlier releases accept those, so only a deployment fails.
	requirementErr error
	// expiries is empty if expiryErr is set.
	expiries  []*TableExpiry
	expiryErr error
	// indexErr describes the declarations that indexes omits.
	indexes  []*Index
	indexErr error
	// importIndexes is indexed by "module/handler".
	importIndexes map[string]int
	// tables is indexed by entity type, then by table name.
	tables NameIndex[NameIndex[wire.Table]]
	// referenceEntities has the entity, "type:id", of each reference table.
	referenceEntities []string
}

// Compile validates manifest, which must not change afterwards.
func Compile(manifest *wire.Manifest) (*Module, error) {
	if err := checkManifestSize(manifest.SizeVT()); err != nil {
		return nil, err
	}
	if err := validateName(manifest.GetModule()); err != nil {
		return nil, fmt.Errorf("module: %w", err)
	}
	module := &Module{Manifest: manifest}
	for _, entityType := range manifest.EntityTypes {
		if err := module.addEntityType(entityType); err != nil {
			return nil, fmt.Errorf("entity type %.64q: %w", entityType.GetName(), err)
		}
	}
	if err := module.addImports(); err != nil {
		return nil, err
	}
	for index, handler := range manifest.Handlers {
		if err := module.addHandler(index, handler); err != nil {
			return nil, fmt.Errorf("handler %.64q: %w", handler.GetName(), err)
		}
	}
	for _, effect := range manifest.Effects {
		if err := module.addEffect(effect); err != nil {
			return nil, fmt.Errorf("effect %.64q: %w", effect.GetName(), err)
		}
	}
	module.addIndexes()
	if err := module.addJobs(); err != nil {
		return nil, err
	}
	if err := errors.Join(module.addTargets(), module.addReferenceTables(), validateDropped(manifest)); err != nil {
		return nil, err
	}
	module.addExpiries()
	return module, nil
}

// GetHandler returns the named handler, or nil.
func (m *Module) GetHandler(name string) *Handler { return m.handlers.GetValue(name) }

// GetEffect returns the named effect, or nil.
func (m *Module) GetEffect(name string) *wire.Effect { return m.effects.GetValue(name) }

// GetTableIndex returns the tables of entityType, or nil.
func (m *Module) GetTableIndex(entityType string) *NameIndex[wire.Table] {
	return m.tables.GetValue(entityType)
}

// GetEntityTables returns the tables of the type of entity, or nil.
func (m *Module) GetEntityTables(entity string) *NameIndex[wire.Table] {
	length := 0
	for length < len(entity) && entity[length] != ':' {
		length++
	}
	return m.tables.GetValue(entity[:length])
}

// GetTables returns the tables of entityType by name, for reading.
func (m *Module) GetTables(entityType string) map[string]*wire.Table {
	if tables := m.GetTableIndex(entityType); tables != nil {
		return tables.byName
	}
	return nil
}

// HasEntityType reports whether the module declares entityType.
func (m *Module) HasEntityType(entityType string) bool { return m.tables.GetValue(entityType) != nil }

func (m *Module) addEntityType(entityType *wire.EntityType) error {
	if err := validateNewName(&m.tables, entityType.GetName()); err != nil {
		return err
	}
	tables := &NameIndex[wire.Table]{}
	for _, table := range entityType.Tables {
		err := validateNewName(tables, table.GetName())
		if err == nil {
			_, err = compileStruct(table.Row, 1)
		}
		if err != nil {
			return fmt.Errorf("table %.64q: %w", table.GetName(), err)
		}
		tables.addValue(table.Name, table)
	}
	m.tables.addValue(entityType.Name, tables)
	return nil
}

func (m *Module) addHandler(index int, declaration *wire.Handler) error {
	if err := validateNewName(&m.handlers, declaration.GetName()); err != nil {
		return err
	}
	request, err := compileStruct(declaration.Request, 1)
	if err != nil {
		return fmt.Errorf("request: %w", err)
	}
	if _, err := compileStruct(declaration.Result, 1); err != nil {
		return fmt.Errorf("result: %w", err)
	}
	handler := &Handler{Handler: declaration, Index: index, request: request}
	switch declaration.Kind {
	case wire.HandlerKind_HANDLER_KIND_COMMAND, wire.HandlerKind_HANDLER_KIND_QUERY:
		if err := handler.compileEntities(m); err != nil {
			return err
		}
	case wire.HandlerKind_HANDLER_KIND_CALLBACK:
		// A callback runs on its intent's entity.
	default:
		return fmt.Errorf("kind %d is unknown", declaration.Kind)
	}
	if err := handler.compileRequirements(); err != nil {
		m.requirementErr = errors.Join(m.requirementErr, fmt.Errorf("handler %q: %w", declaration.Name, err))
	}
	m.handlers.addValue(declaration.Name, handler)
	return nil
}

func (m *Module) addEffect(effect *wire.Effect) error {
	if err := validateNewName(&m.effects, effect.GetName()); err != nil {
		return err
	}
	if err := validateName(effect.Gateway); err != nil {
		return fmt.Errorf("gateway: %w", err)
	}
	if _, err := compileStruct(effect.Payload, 1); err != nil {
		return fmt.Errorf("payload: %w", err)
	}
	if callback := m.handlers.GetValue(effect.Callback); effect.Callback != "" &&
		(callback == nil || callback.Kind != wire.HandlerKind_HANDLER_KIND_CALLBACK) {
		return fmt.Errorf("callback %.64q is not a callback handler", effect.Callback)
	}
	if handler := m.handlers.GetValue(effect.LostPaymentHandler); effect.LostPaymentHandler != "" &&
		(handler == nil || !handler.HiddenFromClients || len(handler.Entities) != 1) {
		return fmt.Errorf("lost-payment handler %.64q is not a hidden command with one entity", effect.LostPaymentHandler)
	}
	m.effects.addValue(effect.Name, effect)
	m.addUpdate(effect)
	return nil
}

func validateName(name string) error {
	if len(name) > MaxNameBytes || !namePattern.MatchString(name) {
		return fmt.Errorf("name must match %s and have at most %d bytes", namePattern, MaxNameBytes)
	}
	return nil
}

func validateNewName[V any](declared *NameIndex[V], name string) error {
	if declared.GetValue(name) != nil {
		return errors.New("name is declared twice")
	}
	return validateName(name)
}
