// Package guest is the untyped half of the SDK: a compiled module, its
// manifest, and the seam to the host. In Wasm the host is the sandbox; in a
// native build it is an interface that sdktest implements.
package guest

import (
	"errors"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/rawfield"
)

// Rejection codes that the SDK produces.
const (
	CodeHandlerError = "handler_error"
	CodeHandlerPanic = "handler_panic"
)

// HandlerKind has the numbers of the manifest.
type HandlerKind uint8

// The kinds of handler.
const (
	KindCommand HandlerKind = iota + 1
	KindQuery
	KindCallback
)

// Program is a validated module.
type Program struct {
	Name             string
	Handlers         []Handler
	EntityTypes      []EntityType
	Effects          []Effect
	Targets          []Target
	Imports          []Import
	Dropped          []string
	Required         []string
	Expiries         []TableExpiry
	ExpiringKeyTypes []string
	Jobs             []Job
	Indexes          []Index
}

// Handler is a command, query or callback. A callback has no Request, Result or Entities.
type Handler struct {
	Name            string
	Kind            HandlerKind
	Request, Result *codec.Plan
	Entities        []EntityDeclaration
	// HiddenFromClients is true if only a send or a call can run the command.
	HiddenFromClients bool
	// Exported is true if other modules can call the handler.
	Exported bool
	Calls    []CallDeclaration
	// RejectedTarget is the Name of the Target whose rejections the command receives, or empty.
	RejectedTarget string
	// TenantField is a dotted path in Request, or empty.
	TenantField   string
	RequiredRoles []string
	// ReadCaller is never called. It is set with RequiredRoles, so that the linker keeps the import.
	ReadCaller func(*Call) []string
	// Run decodes request, calls the author's function and encodes its result.
	Run func(call *Call, request []byte) ([]byte, error)
}

// EntityDeclaration names an entity and its rows by templates over a request.
type EntityDeclaration struct {
	EntityType, IDTemplate string
	Rows                   []RowDeclaration
}

// RowDeclaration names a row by a template over a request.
type RowDeclaration struct{ Table, KeyTemplate string }

// EntityType lists the tables of one type of entity.
type EntityType struct {
	Name    string
	Tables  []Table
	Timers  []string
	Effects []Effect
}

// TableKind has the numbers of the manifest.
type TableKind uint8

// The kinds of table.
const (
	KindKeyed TableKind = iota + 1
	KindRecord
	KindReference
)

// Table is the schema of one table.
type Table struct {
	Kind TableKind
	Name string
	Row  *codec.Plan
}

// Effect is the schema of one effect. Callback is a handler's name, or empty.
type Effect struct {
	Name, Gateway, Callback string
	LostPaymentHandler      string
	Payload                 *codec.Plan
	// AppliedUpdate is nil unless the callback declares one.
	AppliedUpdate *RowUpdate
	// These are 0 unless the callback receives each status of a payment that finishes later.
	LookupAfterNanos, ReturnPeriodNanos uint64
}

// RowUpdate is what a callback does before, and usually instead of, its function.
type RowUpdate struct {
	Rows                    []RowDeclaration
	Conditions, Assignments []string
}

// CallbackRequest is the request of a callback handler.
type CallbackRequest struct {
	Payload  []byte `quorate:"1,payload"`
	Key      string `quorate:"2,key"`
	Applied  bool   `quorate:"3,applied"`
	Detail   string `quorate:"4,detail"`
	EntityID string `quorate:"5,entity_id"`
	Body     []byte `quorate:"6,body"`
	// These are empty unless the payment is tracked.
	Status         string `quorate:"7,status"`
	PreviousStatus string `quorate:"8,previous_status"`
}

// ReadCallbackRequest returns three fields of an encoded CallbackRequest, which they alias.
func ReadCallbackRequest(encoded []byte) (entityID string, payload []byte, isApplied bool) {
	for offset := 0; offset < len(encoded); {
		tag, value, end := rawfield.ReadField(encoded, offset)
		switch offset = end; tag {
		case 1<<3 | rawfield.WireBytes:
			payload = encoded[end-int(value) : end]
		case 3<<3 | rawfield.WireVarint:
			isApplied = value != 0
		case 5<<3 | rawfield.WireBytes:
			entityID = asString(encoded[end-int(value) : end])
		}
	}
	return entityID, payload, isApplied
}

// Rejection is an error with a code that clients can act on.
type Rejection struct {
	Code    string
	Message string
}

func (r *Rejection) Error() string { return r.Code + ": " + r.Message }

// Invoke runs the handler and converts its error or panic to a Rejection.
func (h *Handler) Invoke(call *Call, request []byte) (result []byte, rejection *Rejection) {
	hasReturned := false
	defer func() {
		if !hasReturned {
			rejection = convertPanic(recover()).makeRepresentable()
		}
	}()
	result, err := h.Run(call, request)
	if err != nil {
		rejection = ConvertError(err).makeRepresentable()
	}
	hasReturned = true
	return result, rejection
}

// ConvertError returns the Rejection in the chain of err, or a handler_error.
func ConvertError(err error) *Rejection {
	rejection, isRejection := errors.AsType[*Rejection](err)
	if isRejection && rejection.Code != "" {
		return rejection
	}
	return &Rejection{CodeHandlerError, err.Error()}
}

// abortSignal is the panic value of Abort.
type abortSignal struct{ message string }

// Abort ends the running handler with the rejection handler_error.
func Abort(message string) { panic(abortSignal{message}) }

func convertPanic(value any) *Rejection {
	switch value := value.(type) {
	case abortSignal:
		return &Rejection{CodeHandlerError, value.message}
	case string:
		return describePanic(value)
	case error:
		return describePanic(value.Error())
	}
	return describePanic("the panic value is neither a string nor an error")
}
