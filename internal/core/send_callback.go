package core

// From protocol 2, a callback shares the budget of its module's sends. One that is throttled,
// or that the runtime has ended, stays in the outbox, and the send queue holds a reference to it.

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
)

// deferThrottledCallback reports whether the callback must wait for
// its module's throttle or for another entry's budget, and then queues it.
func (c *callbackRunner) deferThrottledCallback(intent *wire.Intent, module string, failure *wire.SendFailure) bool {
	if !c.mustDeferCallback(module, failure) {
		return false
	}
	intent.State = wire.IntentState_INTENT_STATE_CALLBACK_PENDING
	c.outboxes.InsertIntent(intent)
	c.queueCallback(intent, module, failure)
	return true
}

func (c *callbackRunner) mustDeferCallback(module string, failure *wire.SendFailure) bool {
	budget := &c.entry.Budget
	return budget.IsSpent(budget.GetCallbackClass()) || sendqueue.IsThrottled(c.metadata, sendqueue.BudgetKey{Module: module, IsRetry: failure != nil})
}

func (c *callbackRunner) queueCallback(intent *wire.Intent, module string, failure *wire.SendFailure) {
	c.sends.QueueSend(c.sends.NewCallbackReference(outbox.GetIntentKey(intent), module, failure))
}

// settleCallback charges a callback's run, and schedules a retry if the runtime has rejected it.
func (c *callbackRunner) settleCallback(
	intent *wire.Intent, module string, failure *wire.SendFailure, outcome *corepb.Outcome,
) {
	if !sendqueue.HasSubqueues(c.metadata) {
		return
	}
	c.sends.Budget.ChargeFuel(c.metadata, sendqueue.BudgetKey{Module: module, IsRetry: failure != nil}, c.runner.GetConsumedFuel())
	c.entry.Budget.ChargeRun(c.entry.Budget.GetCallbackClass(), outcome, c.runner.GetConsumedFuel())
	if rejection := outcome.Rejection; execution.IsRuntimeRejection(rejection.GetCode()) {
		c.sends.ScheduleRetry(c.sends.NewCallbackReference(outbox.GetIntentKey(intent), module, failure), rejection)
	}
}

// refuseHeldEffects returns outcome, of the callback of intent, unless it emits an effect for a caller that is held.
func (c *callbackRunner) refuseHeldEffects(intent *wire.Intent, outcome *corepb.Outcome) *corepb.Outcome {
	if len(outcome.Intents) == 0 {
		return outcome
	}
	err := c.sends.Callers.CheckCaller(intent.Caller, cmp.Or(sendqueue.GetOriginTime(intent.CausePeriods), intent.CreatedUnixNanos))
	if err == nil {
		return outcome
	}
	return &corepb.Outcome{
		Status: corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED, UnixNanos: outcome.UnixNanos,
		Rejection: &wire.Rejection{Code: execution.RejectionHandlerError, Message: err.Error()},
	}
}

// resumeCallback runs the callback that reference names, unless it has committed meanwhile, or those that an unlock has left.
func (c *callbackRunner) resumeCallback(reference *corepb.Send) {
	intent := &wire.Intent{}
	switch {
	case reference.IntentKey[0] == state.CallbackPrefix:
		c.runPendingCallbacks(state.GetRowEntity(reference.IntentKey))
	case !c.store.ReadRecord(reference.IntentKey, intent) || c.store.Err() != nil:
	case intent.State == wire.IntentState_INTENT_STATE_NEEDS_REVIEW: // It has, and a later status of its payment has this key.
	case c.holds.IsLocked(intent.Entity):
		c.sends.AwaitUnlock(reference, intent.Entity, sendqueue.MinConflictDelayNanos)
	default:
		c.sends.EndWait(reference.Command.Id)
		c.outboxes.RemoveIntent(intent)
		c.tryCallback(intent, reference.Failure)
	}
}
