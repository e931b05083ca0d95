package sdktest

import (
	"slices"

	"github.com/nivara-health/quorate/sdk"
)

// trackedIntent is an intent that has a status, and may get another.
type trackedIntent struct {
	Intent
	status sdk.EffectStatus
}

// nextStatuses has the statuses that a cluster can deliver after each one that can have a successor.
var nextStatuses = map[sdk.EffectStatus][]sdk.EffectStatus{
	"":                 {sdk.EffectAccepted, sdk.EffectApplied, sdk.EffectDeclined},
	sdk.EffectAccepted: {sdk.EffectApplied, sdk.EffectDeclined, sdk.EffectReturned},
	sdk.EffectApplied:  {sdk.EffectReturned, sdk.EffectFinal},
	sdk.EffectFinal:    {sdk.EffectReturned},
}

// GetTrackedIntents returns the intents of effects with OnUpdate that are accepted, or applied and not final.
func (h *Harness) GetTrackedIntents() (intents []Intent) {
	for _, tracked := range h.trackedIntents {
		if tracked.status != sdk.EffectFinal {
			intents = append(intents, tracked.Intent)
		}
	}
	return intents
}

// Accept delivers the update that the gateway has accepted intent, like [Harness.DeliverUpdate].
func (h *Harness) Accept(intent Intent) error {
	h.t.Helper()
	return h.DeliverUpdate(intent, sdk.EffectAccepted, "", []byte(`{"status":"accepted"}`))
}

// Return delivers the update that an accepted, applied or final payment has come back, like [Harness.DeliverUpdate].
func (h *Harness) Return(intent Intent, detail string) error {
	h.t.Helper()
	return h.DeliverUpdate(intent, sdk.EffectReturned, detail, []byte(`{"status":"returned"}`))
}

// Finalize delivers the update that the return period of an applied payment has ended, like [Harness.DeliverUpdate].
func (h *Harness) Finalize(intent Intent) error {
	h.t.Helper()
	return h.DeliverUpdate(intent, sdk.EffectFinal, "", []byte(`{"status":"applied"}`))
}

// DeliverUpdate delivers a status to the OnUpdate handler of intent. If that returns an error, nothing has changed.
// It fails the test if a cluster would never deliver status after the intent's present one.
func (h *Harness) DeliverUpdate(intent Intent, status sdk.EffectStatus, detail string, body []byte) error {
	h.t.Helper()
	if !intent.isTracked || h.requireEffect(intent).LookupAfterNanos == 0 {
		h.t.Fatalf("sdktest: effect %q needs OnUpdate in this version and in the one that has emitted intent %q", intent.Effect, intent.Key)
	}
	index := slices.IndexFunc(h.trackedIntents, func(tracked trackedIntent) bool { return tracked.Intent == intent })
	var previous sdk.EffectStatus
	if index >= 0 {
		previous = h.trackedIntents[index].status
	} else if !slices.Contains(h.pendingIntents, intent) {
		h.t.Fatalf("sdktest: intent %q has finished", intent.Key)
	}
	if !slices.Contains(nextStatuses[previous], status) {
		h.t.Fatalf("sdktest: intent %q has the status %q, which %q cannot follow", intent.Key, previous, status)
	}
	answer := Answer{Applied: status == sdk.EffectApplied, Detail: detail, Body: body}
	if err := h.runCallback(intent, answer, status, previous); err != nil {
		return err
	}
	switch {
	case index >= 0 && nextStatuses[status] == nil:
		h.trackedIntents = slices.Delete(h.trackedIntents, index, index+1)
	case index >= 0:
		h.trackedIntents[index].status = status
	case nextStatuses[status] != nil:
		h.trackedIntents = append(h.trackedIntents, trackedIntent{intent, status})
	}
	h.pendingIntents = slices.DeleteFunc(h.pendingIntents, func(pending Intent) bool { return pending == intent })
	return nil
}
