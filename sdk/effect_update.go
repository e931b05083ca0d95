package sdk

import (
	"errors"
	"reflect"
	"time"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
)

// EffectStatus is how far a payment that finishes later has come.
type EffectStatus string

// A payment has each status at most once, and ends with EffectDeclined, EffectReturned or EffectFinal, unless an operator
// confirms a return after EffectFinal.
const (
	// EffectAccepted means that the gateway has taken the payment, and will decide later. A payment can skip it.
	EffectAccepted EffectStatus = "accepted"
	// EffectApplied means that the money has moved. It can still be returned.
	EffectApplied EffectStatus = "applied"
	// EffectDeclined means that the gateway will not pay. It never follows EffectApplied.
	EffectDeclined EffectStatus = "declined"
	// EffectReturned means that the money has come back. It follows EffectAccepted, EffectApplied or, after a review, EffectFinal.
	EffectReturned EffectStatus = "returned"
	// EffectFinal means that Settlement.ReturnPeriod has passed without a return. It always follows EffectApplied.
	EffectFinal EffectStatus = "final"
)

// Settlement has the periods of a payment that finishes later. Each is between 1 second and 10 years.
// An intent keeps those of the version that has emitted it.
type Settlement struct {
	// LookupAfter is how long an accepted payment waits for an event before it is looked up, and then again.
	LookupAfter time.Duration
	// ReturnPeriod is how long an applied payment can be returned. Include the time that the gateway takes to report a return.
	ReturnPeriod time.Duration
}

// EffectUpdate is a new status of an intent.
type EffectUpdate[Payload any] struct {
	// EntityID identifies the intent's entity.
	EntityID string `quorate:"5,entity_id"`
	// Key is the idempotency key that the gateway received.
	Key     string       `quorate:"2,key"`
	Payload Payload      `quorate:"1,payload"`
	Status  EffectStatus `quorate:"7,status"`
	// PreviousStatus is that of the last update that has committed for the intent, or empty.
	PreviousStatus EffectStatus `quorate:"8,previous_status"`
	Detail         string       `quorate:"4,detail"`
	// Body is as in [EffectResult].
	Body []byte `quorate:"6,body"`
}

// updateRequest has the field numbers of guest.CallbackRequest.
type updateRequest[Payload any] struct {
	EffectUpdate[Payload]
	Applied bool `quorate:"3,applied"`
}

// OnUpdate declares that the effect's payments finish later, and the handler that receives each new status once, in order.
// It takes the place of [Effect.Callback], and has the same rules. No later status is delivered until it has committed.
func (e *Effect[Payload]) OnUpdate(name string, settlement Settlement, function func(*Context, EffectUpdate[Payload]) error) Handler {
	requestPlan, err := codec.NewPlan(reflect.TypeFor[updateRequest[Payload]]())
	guest.DefineStruct(requestPlan, "", "")
	if min(settlement.LookupAfter, settlement.ReturnPeriod) < limits.MinSettlementNanos ||
		max(settlement.LookupAfter, settlement.ReturnPeriod) > limits.MaxSettlementNanos {
		err = errors.New("Settlement.LookupAfter and Settlement.ReturnPeriod must each be between 1 second and 10 years")
	}
	run := func(call *guest.Call, encoded []byte) ([]byte, error) {
		var request updateRequest[Payload]
		if !guest.Decode(requestPlan, encoded, unsafe.Pointer(&request)) {
			return nil, errPayloadMismatch
		}
		ctx, update := (*Context)(call.GetContextAddress()), request.EffectUpdate
		// An intent of a version with a Callback, or from before protocol 4, has one result and no status.
		switch {
		case update.Status != "":
		case !request.Applied:
			update.Status = EffectDeclined
		default:
			update.Status = EffectApplied
			if err := function(ctx, update); err != nil {
				return nil, err
			}
			update.Status, update.PreviousStatus = EffectFinal, EffectApplied
		}
		return nil, function(ctx, update)
	}
	return Handler{
		compiled:   guest.Handler{Name: name, Kind: guest.KindCallback, Run: run},
		effectName: e.compiled.Name, effectEntityType: e.entityType, settlement: settlement, err: err,
	}
}
