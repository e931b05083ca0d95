package core

// From protocol 2, a callback shares the budget of its module's sends. One that is throttled,
// or that the runtime has ended, stays in the outbox, and the send queue holds a reference to it.

import (
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// newCallbackReference requires that intent is in the outbox.
func (q *SendQueue) newCallbackReference(intent *wire.Intent, module string, failure *wire.SendFailure) *corepb.Send {
	now := q.metadata.LogUnixNanos
	return &corepb.Send{
		DueUnixNanos: now, Command: &wire.Command{Id: state.MakeSentID(q.entry.DeriveSeed(), now)},
		SenderModule: module, ReceiverModule: module, IntentKey: getIntentKey(intent), Failure: failure,
	}
}

// deferThrottledCallback reports whether the callback must wait for
// its module's throttle or for another entry's budget, and then queues it.
func (c *callbackRunner) deferThrottledCallback(intent *wire.Intent, module string, failure *wire.SendFailure) bool {
	if budget := &c.entry.Budget; !budget.IsSpent(budget.GetCallbackClass()) &&
		!isThrottled(c.metadata, budgetKey{module, failure != nil}) {
		return false
	}
	intent.State = wire.IntentState_INTENT_STATE_CALLBACK_PENDING
	c.outboxes.insertIntent(intent)
	c.sends.queueSend(c.sends.newCallbackReference(intent, module, failure))
	return true
}

// settleCallback charges a callback's run, and schedules a retry if the runtime has rejected it.
func (c *callbackRunner) settleCallback(
	intent *wire.Intent, module string, failure *wire.SendFailure, outcome *corepb.Outcome,
) {
	if !hasSubqueues(c.metadata) {
		return
	}
	c.sends.budget.chargeFuel(c.metadata, budgetKey{module, failure != nil}, c.runner.GetConsumedFuel())
	c.entry.Budget.ChargeRun(c.entry.Budget.GetCallbackClass(), outcome, c.runner.GetConsumedFuel())
	if rejection := outcome.Rejection; execution.IsRuntimeRejection(rejection.GetCode()) {
		c.sends.scheduleRetry(c.sends.newCallbackReference(intent, module, failure), rejection)
	}
}

// resumeCallback runs the callback that reference names, unless it has committed meanwhile.
func (c *callbackRunner) resumeCallback(reference *corepb.Send) {
	intent := &wire.Intent{}
	switch {
	case !c.store.ReadRecord(reference.IntentKey, intent) || c.store.Err() != nil:
	case c.holds.IsLocked(intent.Entity):
		c.sends.postponeSend(reference, minConflictDelayNanos, maxConflictDelayNanos)
	default:
		c.outboxes.removeIntent(intent)
		c.tryCallback(intent, reference.Failure)
	}
}
