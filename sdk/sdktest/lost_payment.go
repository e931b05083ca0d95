package sdktest

import (
	"strings"
	"unsafe"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

var lostPaymentCaller = &sdk.Caller{Subject: "quorate:lost-payment"}

// ReportLostPayment runs the lost-payment handler of the named effect, as a cluster
// does after a restore that has lost history. After an error of the handler, nothing has changed.
//
// The effect's pending intents count as emitted since the loss. A cluster sends none of them without an operator's review.
// Unless the handler's result has SendsHeld, they are declined, as that operator would. With SendsHeld they stay pending, and
// the test acts as the operator: call [Harness.Apply] for one with the lost payment's key and payload, and [Harness.Decline]
// for the others of the handler's entity or of the payment's subject, which a cluster refuses to send.
//
// If the effect has OnUpdate, the payment becomes the last of [Harness.GetTrackedIntents], with the status accepted.
func ReportLostPayment[Payload any](h *Harness, effectName string, payment sdk.LostPayment[Payload]) error {
	h.t.Helper()
	declaredHandler := h.getHandler(h.requireEffect(Intent{Effect: effectName}).LostPaymentHandler)
	if declaredHandler == nil {
		h.t.Fatalf("sdktest: effect %q has no lost-payment handler", effectName)
		return nil
	}
	handler := *declaredHandler
	handler.Kind = guest.KindCallback // It may access only its entity.
	requireType[sdk.LostPayment[Payload]](h, handler.Request)
	declared, _ := expandDeclarations(&handler, unsafe.Pointer(&payment)) // Deploy has checked the templates.
	if err := declared.validate(); err != nil {
		return sdk.Reject("invalid_request", err.Error())
	}
	held := h.GetPendingIntents()
	encoded, err := h.invoke(&handler, lostPaymentCaller, declared, handler.Request.Append(nil, unsafe.Pointer(&payment)))
	if effect := h.requireEffect(Intent{Effect: effectName}); err == nil && effect.LookupAfterNanos != 0 {
		entityType, entityID, _ := strings.Cut(declared.entities[0], ":")
		h.trackedIntents = append(h.trackedIntents, trackedIntent{Intent{
			Effect: effect.Name, Gateway: effect.Gateway, EntityType: entityType, EntityID: entityID, Key: payment.Key,
			payload: string(effect.Payload.Append(nil, unsafe.Pointer(&payment.Payload))), isTracked: true, caller: lostPaymentCaller,
		}, sdk.EffectAccepted})
	}
	var result sdk.LostPaymentResult
	handler.Result.Decode(encoded, unsafe.Pointer(&result))
	for _, intent := range held {
		if err == nil && !result.SendsHeld && intent.Effect == effectName {
			err = h.Decline(intent, "never sent: it was emitted before the module knew of a lost payment")
		}
	}
	return err
}
