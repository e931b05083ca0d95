package sdk

import (
	"reflect"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// EntityType is a type of entity, such as "member". An entity owns rows and is
// the unit of placement and locking. Entities whose IDs agree up to the first
// '/' are on the same partition.
type EntityType struct {
	name    string
	tables  []guest.Table
	effects []guest.Effect
	timers  []string
	indexes []*guest.Index
	// err is the first error among the declarations of its tables and effects.
	err error
}

// NewEntityType declares an entity type. The name is permanent. Assign the
// result to a package-level variable and list it in [Module.EntityTypes].
func NewEntityType(name string) *EntityType { return &EntityType{name: name} }

// Declare names an entity that a handler uses, and the rows that it reads there.
//
// A template is literal text with placeholders for required string fields of the request:
// "{member_id}", "{outer.inner}", or "{service_date:4}" for the first 4 bytes.
func (e *EntityType) Declare(idTemplate string, rows ...RowDeclaration) EntityDeclaration {
	return EntityDeclaration{entityType: e.name, idTemplate: idTemplate, rows: rows}
}

// binding ties a table or an effect to its entity type and codec.
type binding struct {
	compiled   guest.Binding
	entityType string
	owner      *EntityType
}

func (e *EntityType) addTable(name string, kind guest.TableKind, rowType reflect.Type) binding {
	plan, err := codec.NewRowPlan(rowType)
	e.recordError("table", name, err)
	e.tables = append(e.tables, guest.Table{Name: name, Kind: kind, Row: plan})
	return binding{guest.NewBinding(e.name, name, plan), e.name, e}
}

func (e *EntityType) addEffect(name, gateway string, payloadType reflect.Type) binding {
	plan, err := codec.NewPlan(payloadType)
	e.recordError("effect", name, err)
	e.effects = append(e.effects, guest.Effect{Name: name, Gateway: gateway, Payload: plan})
	return binding{guest.NewBinding(e.name, name, plan), e.name, e}
}

func (e *EntityType) recordError(kind, name string, err error) {
	if err != nil && e.err == nil {
		e.err = wrapError(kind, name, err)
	}
}

// inlineHostCalls never runs. The compiler inlines a function of package guest
// into a module's instantiation of a generic method only if this package has inlined it too.
func inlineHostCalls(call *guest.Call) {
	call.Put(nil, "", "", nil)
	call.Emit(nil, "", "", nil)
	call.EncodeResult(nil, nil)
}

var _ = inlineHostCalls
