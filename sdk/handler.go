package sdk

import (
	"errors"
	"reflect"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// Handler is a command, query or callback of a [Module].
type Handler struct {
	compiled guest.Handler
	// effectName is set for a callback and for a lost-payment handler.
	effectName string
	// effectEntityType is set for a callback.
	effectEntityType string
	// bindUpdate is set by UpdateWhenApplied. As a function, it keeps its code out of the modules without an update.
	bindUpdate func(*guest.Program, Handler) (guest.Handler, error)
	// settlement is set by OnUpdate.
	settlement Settlement
	// expiry is set for an expiry handler.
	expiry *guest.TableExpiry
	// completedJob is set for a job's completion handler.
	completedJob string
	// conflictingJob is set by OnIDConflict.
	conflictingJob string
	err            error
}

// Empty is the result of a handler that returns no data.
type Empty struct{}

// Rejection is the error that [Reject] returns. It has the string fields Code and Message.
type Rejection = guest.Rejection

// Reject returns an error that discards the handler's writes and intents, and
// reaches the client with code and message. It may be wrapped. Any other error
// has the same effect with the code "handler_error".
func Reject(code, message string) error { return &Rejection{Code: code, Message: message} }

// Command declares a handler that may write rows and emit intents.
//
// The entity home deduplicates the command and issues its receipt; its
// declaration can never change. The handler runs on the partition of the last
// entity, so declare the most contended entity last. Beyond home, declarations
// affect only speed: the runtime fetches whatever else the handler reads.
func Command[Request, Result any](
	name string, function func(*Context, Request) (Result, error), home EntityDeclaration, others ...EntityDeclaration,
) Handler {
	return newHandler(name, guest.KindCommand, function, append([]EntityDeclaration{home}, others...))
}

// Query declares a handler that only reads. Its entities are declared as for [Command].
func Query[Request, Result any](
	name string, function func(*Context, Request) (Result, error), home EntityDeclaration, others ...EntityDeclaration,
) Handler {
	return newHandler(name, guest.KindQuery, function, append([]EntityDeclaration{home}, others...))
}

func newHandler[Request, Result any](
	name string, kind guest.HandlerKind, function func(*Context, Request) (Result, error), entities []EntityDeclaration,
) Handler {
	handler := Handler{compiled: guest.Handler{Name: name, Kind: kind}}
	handler.err = handler.setSignature(reflect.TypeFor[Request](), reflect.TypeFor[Result](), entities)
	requestPlan, resultPlan := handler.compiled.Request, handler.compiled.Result
	guest.DefineStruct(requestPlan, "", "")
	guest.DefineStruct(resultPlan, "", "")
	handler.compiled.Run = func(call *guest.Call, encoded []byte) ([]byte, error) {
		var request Request
		if !guest.Decode(requestPlan, encoded, unsafe.Pointer(&request)) {
			return nil, errors.New("the request does not match the handler's request type")
		}
		result, err := function((*Context)(call.GetContextAddress()), request)
		if err != nil {
			return nil, err
		}
		return call.EncodeResult(resultPlan, unsafe.Pointer(&result)), nil
	}
	return handler
}

func (h *Handler) setSignature(requestType, resultType reflect.Type, entities []EntityDeclaration) (err error) {
	if h.compiled.Request, err = codec.NewPlan(requestType); err != nil {
		return errors.New("request: " + err.Error())
	}
	if h.compiled.Result, err = codec.NewPlan(resultType); err != nil {
		return errors.New("result: " + err.Error())
	}
	for _, entity := range entities {
		if entity.call != nil {
			if err := h.addCall(*entity.call); err != nil {
				return err
			}
			continue
		}
		compiled, err := entity.compile()
		if err != nil {
			return wrapError("entity", entity.entityType, err)
		}
		h.compiled.Entities = append(h.compiled.Entities, compiled)
	}
	return nil
}

// EntityDeclaration is the result of [EntityType.Declare] or [Import.Declare].
type EntityDeclaration struct {
	entityType, idTemplate string
	rows                   []RowDeclaration
	// call, if set, is the only field.
	call *guest.CallDeclaration
}

// RowDeclaration is the result of [Table.Declare] or [Record.Declare].
type RowDeclaration struct {
	entityType, table, keyTemplate string
	source                         rowSource
}

// compile leaves the templates unchecked: the build and sdktest check them, outside the Wasm binary.
func (d EntityDeclaration) compile() (guest.EntityDeclaration, error) {
	compiled := guest.EntityDeclaration{EntityType: d.entityType, IDTemplate: d.idTemplate}
	for _, row := range d.rows {
		if row.entityType != d.entityType {
			return compiled, errors.New(`table "` + row.table + `" belongs to entity type "` + row.entityType + `"`)
		}
		compiled.Rows = append(compiled.Rows, guest.RowDeclaration{Table: row.table, KeyTemplate: row.keyTemplate})
	}
	return compiled, nil
}
