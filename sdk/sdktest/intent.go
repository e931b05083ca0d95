package sdktest

import (
	"reflect"
	"slices"
	"unsafe"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// Intent is a committed call of Effect.Emit.
type Intent struct {
	Effect, Gateway      string
	EntityType, EntityID string
	BusinessKey          string
	// Key stands for the idempotency key. It is unique and stable, but not the key that a cluster computes.
	Key string

	payload string
	caller  *sdk.Caller
	// isTracked is true if the effect had OnUpdate when it was emitted.
	isTracked bool
}

// GetPendingIntents returns the intents whose result has not been delivered, oldest first.
func (h *Harness) GetPendingIntents() []Intent { return slices.Clone(h.pendingIntents) }

// GetPayload decodes the payload of intent. It fails the test if the effect has another Payload type.
func GetPayload[Payload any](h *Harness, intent Intent) (payload Payload) {
	h.t.Helper()
	plan := h.requireEffect(intent).Payload
	requireType[Payload](h, plan)
	if !plan.Decode([]byte(intent.payload), unsafe.Pointer(&payload)) {
		h.t.Fatalf("sdktest: the payload of effect %q does not match type %v", intent.Effect, plan.Type)
	}
	return payload
}

// Apply delivers the result that the gateway applied intent. If the callback returns an error, the intent stays pending.
func (h *Harness) Apply(intent Intent) error {
	h.t.Helper()
	return h.DeliverAnswer(intent, Answer{Applied: true, Body: []byte(`{"status":"applied"}`)})
}

// Decline delivers the result that the gateway declined intent, like [Harness.Apply].
func (h *Harness) Decline(intent Intent, detail string) error {
	h.t.Helper()
	return h.DeliverAnswer(intent, Answer{Detail: detail, Body: []byte(`{"status":"declined"}`)})
}

// Answer holds the fields of an sdk.EffectResult that come from the gateway.
type Answer struct {
	Applied bool
	Detail  string
	Body    []byte
}

// DeliverAnswer delivers a result with a body of the test's choice, like [Harness.Apply].
func (h *Harness) DeliverAnswer(intent Intent, answer Answer) error {
	h.t.Helper()
	if intent.isTracked {
		status := sdk.EffectDeclined
		if answer.Applied {
			status = sdk.EffectApplied
		}
		return h.DeliverUpdate(intent, status, answer.Detail, answer.Body)
	}
	index := slices.Index(h.pendingIntents, intent)
	if index < 0 {
		h.t.Fatalf("sdktest: intent %q is not pending", intent.Key)
	}
	err := h.runCallback(intent, answer, "", "")
	if err == nil {
		h.pendingIntents = slices.Delete(h.pendingIntents, index, index+1)
	}
	return err
}

// runCallback commits the callback of intent, if it has one. The statuses are empty unless intent is tracked.
func (h *Harness) runCallback(intent Intent, answer Answer, status, previous sdk.EffectStatus) error {
	h.t.Helper()
	if callback := h.getHandler(h.requireEffect(intent).Callback); callback != nil {
		request := guest.CallbackRequest{
			Payload: []byte(intent.payload), Key: intent.Key, EntityID: intent.EntityID,
			Applied: answer.Applied, Detail: answer.Detail, Body: answer.Body, Status: string(status), PreviousStatus: string(previous),
		}
		plan, err := codec.NewPlan(reflect.TypeOf(request))
		if err != nil {
			return err
		}
		declared := declarations{entities: []string{intent.EntityType + ":" + intent.EntityID}}
		host, _, err := h.runTransaction(callback, intent.caller, declared, plan.Append(nil, unsafe.Pointer(&request)))
		if err != nil {
			return err
		}
		host.commit()
	}
	return nil
}

func (h *Harness) findEffect(name string) (guest.Effect, bool) {
	for _, effect := range h.program.Effects {
		if effect.Name == name {
			return effect, true
		}
	}
	return guest.Effect{}, false
}

func (h *Harness) requireEffect(intent Intent) guest.Effect {
	h.t.Helper()
	effect, found := h.findEffect(intent.Effect)
	if !found {
		h.t.Fatalf("sdktest: module %q has no effect %q", h.program.Name, intent.Effect)
	}
	return effect
}
