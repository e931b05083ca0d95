package sdk

import (
	"slices"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

// LostPayment is a request that the gateway applied, and that the cluster's
// history lacks or has with another payload, as after a restore.
type LostPayment[Payload any] struct {
	// Key is the idempotency key that the gateway received.
	Key string `quorate:"1,key"`
	// Payload is what the gateway applied.
	Payload Payload `quorate:"2,payload"`
}

// LostPaymentResult says what else a lost payment covers.
type LostPaymentResult struct {
	// SendsHeld lets an operator resend the effect's intents that other entities have emitted since the loss. Set it only if
	// whatever the lost payment covered would get the same key or subject again. The unfinished intents of the handler's
	// entity are never sent, whatever its value: unless the gateway has applied them, an operator declines them.
	SendsHeld bool `quorate:"1,sends_held"`
	// ReplacesEarlier is ignored from protocol 4, which always acts as if it were set.
	ReplacesEarlier bool `quorate:"2,replaces_earlier"`
	// SubjectFields are the names, as in their tags, of the payload's top-level fields that together say what it
	// pays for. An intent of the effect with the same values under another key, of any entity and at any later
	// time, is then never sent; an operator settles it. Strings are compared without their letter case and padding.
	SubjectFields []string `quorate:"3,subject_fields"`
}

// LostPaymentHandler declares the handler that books a lost payment of the
// effect, so that the module never pays for the same things again.
//
// It commits once for each lost payment, after an operator's release and before the gateway is called again. It may
// access only entity, whose templates name fields as in "{payload.provider_id}".
// Its caller has no role, so the work that it causes cannot run a handler that has RequireRole.
// While it returns an error, or if the effect has no such handler, payments are
// held until the same intent is emitted again or an operator decides.
//
// For an effect with [Effect.OnUpdate], its run stands for the status EffectAccepted, and OnUpdate receives the later ones.
// entity must then be the one that has emitted the payment.
func (e *Effect[Payload]) LostPaymentHandler(
	name string, function func(*Context, LostPayment[Payload]) (LostPaymentResult, error), entity EntityDeclaration,
) Handler {
	runAndCheck := func(ctx *Context, lost LostPayment[Payload]) (LostPaymentResult, error) {
		result, err := function(ctx, lost)
		for _, fieldName := range result.SubjectFields {
			if !slices.ContainsFunc(e.compiled.Plan.Fields, func(field codec.Field) bool { return field.Name == fieldName }) {
				return result, Reject("invalid_subject_field", "SubjectFields has "+fieldName+", which is no field of the payload")
			}
		}
		return result, err
	}
	handler := Command(name, runAndCheck, entity).HideFromClients()
	handler.effectName = e.compiled.Name
	return handler
}
