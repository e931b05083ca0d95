package core

// From protocol 2, a callback shares the budget of its module's sends. One that is throttled,
// or that the runtime has ended, stays in the outbox, and the send queue holds a reference to it.

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/wire"
)

// newCallbackReference requires that intent is in the outbox.
func (q *SendQueue) newCallbackReference(intent *wire.Intent, module string, failure *wire.SendFailure) *corepb.Send {
	now := q.metadata.LogUnixNanos
	return &corepb.Send{
		DueUnixNanos: now, Command: &wire.Command{Id: makeSentID(q.entry.deriveSeed(), now)},
		SenderModule: module, ReceiverModule: module, IntentKey: getIntentKey(intent), Failure: failure,
	}
}

// deferThrottledCallback reports whether the callback must wait for its module's throttle, and then queues it.
func (m *Machine) deferThrottledCallback(intent *wire.Intent, callback *call, failure *wire.SendFailure) bool {
	module := callback.version.Manifest.Module
	if !isThrottled(m.metadata, budgetKey{module, failure != nil}) {
		return false
	}
	intent.State = wire.IntentState_INTENT_STATE_CALLBACK_PENDING
	m.outboxes.insertIntent(intent)
	m.sends.queueSend(m.sends.newCallbackReference(intent, module, failure))
	return true
}

// settleCallback charges a callback's run, and schedules a retry if the runtime ended it with rejection.
func (m *Machine) settleCallback(
	intent *wire.Intent, callback *call, failure *wire.SendFailure, rejection *wire.Rejection,
) {
	if !hasSubqueues(m.metadata) {
		return
	}
	module := callback.version.Manifest.Module
	m.sends.budget.chargeFuel(m.metadata, budgetKey{module, failure != nil}, m.scratch.workspace.consumedFuel)
	if execution.IsRuntimeRejection(rejection.GetCode()) {
		m.sends.scheduleRetry(m.sends.newCallbackReference(intent, module, failure), rejection)
	}
}

// resumeCallback runs the callback that reference names, unless it has committed meanwhile.
func (m *Machine) resumeCallback(reference *corepb.Send) {
	intent := &wire.Intent{}
	switch {
	case !m.store.readRecord(reference.IntentKey, intent) || m.Err() != nil:
	case m.holds.IsLocked(intent.Entity):
		m.sends.postponeSend(reference, minConflictDelayNanos, maxConflictDelayNanos)
	default:
		m.outboxes.removeIntent(intent)
		m.tryCallback(intent, reference.Failure)
	}
}
