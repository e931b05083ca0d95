// Package sdk is what the author of a Quorate module imports.
//
// A module is a main package that declares entity types, tables and effects,
// lists its handlers in a [Module], and calls [Register] from an init function.
// A handler is a plain function from a request struct to a result struct. Its
// writes and intents commit atomically, or not at all if it returns an error.
//
// Every field of a request, result, row or payload has a tag with a permanent
// number and a JSON name:
//
//	MemberID string `quorate:"1,member_id"`
//	Cursor   string `quorate:"2,cursor,optional"`
//	Quantity int64  `quorate:"3,quantity,nonzero"`
//
// A field is a bool, integer, float, string, []byte, tagged struct, or a slice
// of these. Requests must contain every field that is not optional. A handler
// reads an absent field as zero, so "nonzero" makes an integer or string optional and refuses a stated 0 or "". The tag
// "-" skips a field, and an embedded struct without a tag adds its fields to
// the outer struct. Package sdktest runs handlers in ordinary Go tests.
package sdk

import (
	"errors"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// Module is the unit of deployment.
type Module struct {
	Name string
	// EntityTypes lists every entity type that the handlers use. Each brings its tables, indexes and effects.
	EntityTypes []*EntityType
	// ReferenceTables lists every reference table that the handlers use.
	ReferenceTables []AnyReferenceTable
	// Handlers lists the results of [Command], [Query] and [Effect.Callback].
	Handlers []Handler
	// Targets lists every command that the handlers send, also through a [Timer].
	Targets []AnyTarget
	// Jobs lists every result of [NewJob].
	Jobs []AnyJob
	// Imports lists every handler of another module that the handlers call.
	Imports []AnyImport
	// Dropped lists the permanent names of earlier versions whose data this version abandons, such as
	// "table account/balances". A deployment that omits one is refused, with the text to add. Keep every entry.
	Dropped []string
	// Required lists permanent names of this version, written as in Dropped, without which an earlier version
	// would misread or corrupt its data. Once it has been deployed, a rollback to a version that lacks one is refused.
	Required []string
	// ExpiringEffectKeys lists the entity types that forget a business key which ends with a date, YYYY-MM-DD, once the expiry
	// floor has passed that date and the time of its result. Emitting such a key with a date below the floor fails.
	ExpiringEffectKeys []*EntityType
}

// Register makes module the one that this binary exports. Call it once, from
// an init function of the main package. The build reports an invalid module.
func Register(module *Module) { guest.Register(module.Compile) }

// Compile validates the module and returns its executable form. [Register] and sdktest call it.
func (m *Module) Compile() (*guest.Program, error) {
	builder := programBuilder{
		program: guest.Program{Name: m.Name, Dropped: m.Dropped, Required: m.Required}, usedNames: map[string]bool{},
	}
	if err := builder.addModule(m); err != nil {
		return nil, wrapError("module", m.Name, err)
	}
	return &builder.program, nil
}

type programBuilder struct {
	program   guest.Program
	usedNames map[string]bool
}

func (b *programBuilder) addModule(module *Module) error {
	if err := codec.ValidateName(module.Name); err != nil {
		return err
	}
	if len(module.Handlers) == 0 {
		return errors.New("Module.Handlers is empty")
	}
	for _, entityType := range module.EntityTypes {
		if err := b.addEntityType(entityType); err != nil {
			return wrapError("entity type", entityType.name, err)
		}
	}
	for _, table := range module.ReferenceTables {
		if err := b.addReferenceTable(table.getEntityType()); err != nil {
			return wrapError("reference table", table.getEntityType().name, err)
		}
	}
	if err := b.addJobs(module.Jobs); err != nil {
		return err
	}
	for _, handler := range module.Handlers {
		if err := b.addHandler(handler); err != nil {
			return wrapError("handler", handler.compiled.Name, err)
		}
	}
	for _, target := range module.Targets {
		if err := b.addTarget(target); err != nil {
			return err
		}
	}
	if err := b.addExpiringKeys(module.ExpiringEffectKeys); err != nil {
		return err
	}
	return b.addImports(module.Imports)
}

// reserveName checks that name is valid and is not yet used in namespace.
func (b *programBuilder) reserveName(namespace, name string) error {
	if b.usedNames[namespace+" "+name] {
		return errors.New("the name is used twice")
	}
	b.usedNames[namespace+" "+name] = true
	return codec.ValidateName(name)
}

func (b *programBuilder) addEntityType(entityType *EntityType) error {
	if err := b.reserveName("entity", entityType.name); err != nil {
		return err
	}
	if entityType.err != nil {
		return entityType.err
	}
	for _, table := range entityType.tables {
		if err := b.reserveName("table "+entityType.name, table.Name); err != nil {
			return wrapError("table", table.Name, err)
		}
	}
	for _, timer := range entityType.timers {
		if err := b.reserveName("timer "+entityType.name, timer); err != nil {
			return wrapError("timer", timer, err)
		}
	}
	for _, effect := range entityType.effects {
		if err := b.reserveName("effect", effect.Name); err != nil {
			return wrapError("effect", effect.Name, err)
		}
		if err := codec.ValidateName(effect.Gateway); err != nil {
			return wrapError("gateway of effect", effect.Name, err)
		}
	}
	if err := b.addIndexes(entityType); err != nil {
		return err
	}
	b.program.EntityTypes = append(b.program.EntityTypes, guest.EntityType{
		Name: entityType.name, Tables: entityType.tables, Timers: entityType.timers, Effects: entityType.effects,
	})
	b.program.Effects = append(b.program.Effects, entityType.effects...)
	return nil
}

func (b *programBuilder) addHandler(handler Handler) error {
	if err := b.reserveName("handler", handler.compiled.Name); err != nil {
		return err
	}
	if handler.err != nil {
		return handler.err
	}
	if err := b.checkReferenceDeclarations(handler.compiled.Entities); err != nil {
		return err
	}
	for _, entity := range handler.compiled.Entities {
		if !b.usedNames["entity "+entity.EntityType] {
			return errors.New(`entity type "` + entity.EntityType + `" is missing from Module.EntityTypes`)
		}
	}
	if handler.bindUpdate != nil {
		var err error
		if handler.compiled, err = handler.bindUpdate(&b.program, handler); err != nil {
			return err
		}
	}
	if handler.conflictingJob != "" {
		if err := b.bindIDConflict(handler.conflictingJob, &handler.compiled); err != nil {
			return err
		}
	}
	b.program.Handlers = append(b.program.Handlers, handler.compiled)
	if handler.expiry != nil {
		return b.addExpiry(handler.expiry)
	}
	if handler.completedJob != "" {
		return b.bindCompletion(handler.completedJob, handler.compiled.Name)
	}
	if handler.effectName != "" {
		return b.bindToEffect(handler.effectName, &handler.compiled, handler.settlement)
	}
	return nil
}

func (b *programBuilder) bindToEffect(effectName string, handler *guest.Handler, settlement Settlement) error {
	for index := range b.program.Effects {
		effect := &b.program.Effects[index]
		if effect.Name != effectName {
			continue
		}
		role, bound := "callback", &effect.Callback
		if handler.Kind != guest.KindCallback {
			role, bound = "lost-payment handler", &effect.LostPaymentHandler
		}
		if *bound != "" {
			return errors.New(`effect "` + effectName + `" already has the ` + role + ` "` + *bound + `"`)
		}
		if *bound = handler.Name; handler.Kind == guest.KindCallback {
			effect.LookupAfterNanos, effect.ReturnPeriodNanos = uint64(settlement.LookupAfter), uint64(settlement.ReturnPeriod)
		}
		return nil
	}
	return errors.New(`the entity type of effect "` + effectName + `" is missing from Module.EntityTypes`)
}

// wrapError prefixes err with the declaration that caused it. The SDK avoids fmt, which enlarges every module.
func wrapError(kind, name string, err error) error {
	return errors.New(kind + ` "` + name + `": ` + err.Error())
}
