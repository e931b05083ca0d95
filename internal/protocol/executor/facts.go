package executor

// This file reduces the state of a delivery to the input of policy.DecideAction.

import (
	"time"

	"github.com/nivara-health/quorate/internal/library/policy"
)

const (
	// retentionMarginDivisor leaves a quarter of the key retention for clock
	// error and, if the gateway ignores Not-After, for delayed requests.
	retentionMarginDivisor = 4
	// authorizationSlack is how long a send that a look-up has authorized may wait for a permit.
	authorizationSlack = 20 * time.Second
)

// collectHistory returns what any history may have done with d, seen from scope. The result permits no call.
func (w *window) collectHistory(d *delivery, scope uint64) policy.Facts {
	return policy.Facts{
		LostHistory: d.lostHistory, EarlierSend: d.earlierSend, WasSentInOtherScope: d.scope != scope,
		Reconciliation: w.scopes.classifyReconciliation(w.state, scope, w.getReconciliationStart(d)),
	}
}

// collectFacts returns the facts for a call that starts now, and the timeout within which a send must take effect.
func (w *window) collectFacts(d *delivery) (facts policy.Facts, sendTimeout time.Duration) {
	e, gateway := w.executor, w.limiter.gateway
	facts = w.collectHistory(d, w.scopes.current)
	facts.Gate, facts.IsStable = w.gate, d.sequence <= w.stableSequence
	facts.HasLease = e.hasSendLease() && e.isClockTrusted()
	facts.HasLookup, facts.IsMalformed = gateway.LookupURL != "", d.isMalformed
	facts.IsAfterStall = e.now.elapsed < e.stallTime+stallRecoveryPeriod

	unusedTime := d.unusedTime
	if sinceUnixNanos := w.getReconciliationStart(d); sinceUnixNanos != 0 && sinceUnixNanos < unusedTime.unixNanos {
		unusedTime = unusedTime.addDuration(time.Duration(sinceUnixNanos - unusedTime.unixNanos))
	}
	// If a clock was wrong when the intent was created or loaded, its age is unknown.
	if margin := time.Duration(gateway.KeyRetention) / retentionMarginDivisor; d.unusedTime.elapsed <= e.now.elapsed+margin/2 {
		sendTimeout = w.getSendTimeout(unusedTime.addDuration(w.getSafePeriod()))
		facts.IsKeyRetained = sendTimeout > 0
	}
	if last := &d.lastLookup; last.answer == policy.AnswerAbsent && last.scope == w.scopes.current && last.startTime.elapsed >= e.stallTime {
		validity := min(w.getSafePeriod(), 2*time.Duration(gateway.RequestTimeout)+authorizationSlack)
		if timeout := w.getSendTimeout(last.startTime.addDuration(validity)); timeout > 0 {
			facts.Answer, sendTimeout = policy.AnswerAbsent, timeout
		}
	}
	return facts, sendTimeout
}

// getSafePeriod returns how long after a time at which a key was unused a send of it may take effect.
func (w *window) getSafePeriod() time.Duration {
	retention := time.Duration(w.limiter.gateway.KeyRetention)
	return retention - retention/retentionMarginDivisor
}

// getSendTimeout returns the timeout of a send that must take effect by deadline, or 0 if that is too short.
func (w *window) getSendTimeout(deadline instant) time.Duration {
	remaining, requestTimeout := w.executor.now.getTimeUntil(deadline), time.Duration(w.limiter.gateway.RequestTimeout)
	if remaining < min(requestTimeout, w.getSafePeriod()/2) {
		return 0
	}
	return min(remaining, requestTimeout)
}

// getReconciliationStart returns the log time from which lost history may have sent the key of d, or 0.
func (w *window) getReconciliationStart(d *delivery) int64 {
	if sinceUnixNanos := w.state.FindReconciliationStart(d.sequence, d.reconcileSinceUnixNanos); sinceUnixNanos != 0 {
		return max(sinceUnixNanos, d.resendUnixNanos)
	}
	return 0
}

// advanceUnusedTime keeps an intent that was never sent from expiring at a gateway without a look-up.
// Only a later leader can have sent its key, and there was none when the lease began.
func (w *window) advanceUnusedTime(d *delivery) {
	if w.limiter.gateway.LookupURL != "" || d.earlierSend != policy.SendNone || w.getReconciliationStart(d) != 0 {
		return
	}
	if leaseStart := w.executor.lease.expiry.addDuration(-SendLeaseDuration); d.unusedTime.getTimeUntil(leaseStart) > 0 {
		d.unusedTime = leaseStart
	}
}
