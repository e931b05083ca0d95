package executor

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// retentionMarginDivisor leaves a quarter of the key retention for clock
	// error and, if the gateway ignores Not-After, for delayed requests.
	retentionMarginDivisor = 4
	// authorizationSlack is how long a send that a look-up has authorized may wait for a permit.
	authorizationSlack = 20 * time.Second
	// maxDetailBytes bounds wire.EffectResult.Detail.
	maxDetailBytes = 256
)

// delivery is a pending intent in memory.
type delivery struct {
	sequence, leafIndex uint64
	key, entity         string
	body                []byte
	// evictedBytes is the size of body while that is not in memory, and otherwise 0.
	evictedBytes int
	isMalformed  bool
	// createdTime is a time before which no kept history has sent the key.
	createdTime instant
	// reconcileSinceUnixNanos is that of the wire.Intent.
	reconcileSinceUnixNanos int64
	// resendUnixNanos is 0, or the log time at which an operator found that no history had applied the key.
	resendUnixNanos int64

	// mayBeApplied is true once a send by any leader may have had an effect.
	mayBeApplied bool
	// scope is that of every send that may have had an effect, or wire.ScopeUnrecorded if it is unknown.
	scope uint64
	// isBoundToScope is true once a send was refused by a status that a retrying proxy can give after an applied copy.
	isBoundToScope bool
	// reviewReason, unless it is empty, is why lost history forbids every send.
	reviewReason string
	// isForeign is true if the latest call was a look-up that cannot authorize a send:
	// it was outside that scope, or the payment may have been made under another key.
	isForeign bool
	// isAuthorized is true from a look-up that found nothing until the next send with an unknown outcome.
	isAuthorized bool
	lookupTime   instant

	failures  failureHistory
	retryTime time.Duration
}

func (d *delivery) getForeignReason() string { return cmp.Or(d.reviewReason, foreignScopeReason) }

// getSendTimeout returns how long from now a send of d cannot apply it a second
// time, or 0 if that is too short and d needs a look-up or a review.
func (w *window) getSendTimeout(d *delivery, reconcileSinceUnixNanos int64) time.Duration {
	gateway, e := w.limiter.gateway, w.executor
	requestTimeout, retention := time.Duration(gateway.RequestTimeout), time.Duration(gateway.KeyRetention)
	margin := retention / retentionMarginDivisor
	safePeriod := retention - margin
	// The real retention may be below the configured one, so any doubt is worth a look-up.
	isOutcomeUnknown := d.mayBeApplied || reconcileSinceUnixNanos != 0 || e.now.elapsed < e.stallTime+stallRecoveryPeriod

	var remaining time.Duration
	switch {
	case d.isForeign:
	case d.isAuthorized && d.lookupTime.elapsed >= e.stallTime:
		remaining = e.now.getTimeUntil(d.lookupTime.addDuration(min(safePeriod, 2*requestTimeout+authorizationSlack)))
	case isOutcomeUnknown && gateway.LookupURL != "":
	case d.createdTime.elapsed > e.now.elapsed+margin/2:
		// A clock was wrong when the intent was created or loaded, so its age is unknown.
	default:
		unusedTime := d.createdTime
		if reconcileSinceUnixNanos != 0 && reconcileSinceUnixNanos < unusedTime.unixNanos {
			unusedTime = unusedTime.addDuration(time.Duration(reconcileSinceUnixNanos - unusedTime.unixNanos))
		}
		remaining = e.now.getTimeUntil(unusedTime.addDuration(safePeriod))
	}
	if remaining < min(requestTimeout, safePeriod/2) {
		return 0
	}
	return min(remaining, requestTimeout)
}

// startCall spends one permit on d.
func (w *window) startCall(d *delivery, state *wire.OutboxState) {
	e, gateway := w.executor, w.limiter.gateway
	isBodyLoaded := w.reloadBody(d)
	e.readClocks()
	reconcileSinceUnixNanos := state.FindReconciliationStart(d.sequence, d.reconcileSinceUnixNanos)
	if reconcileSinceUnixNanos != 0 {
		reconcileSinceUnixNanos = max(reconcileSinceUnixNanos, d.resendUnixNanos)
	}
	d.isForeign = d.reviewReason != "" || w.scopes.isForeign(d, state, reconcileSinceUnixNanos)
	call := Call{Gateway: gateway, Scope: w.scopes.current, Key: d.key}
	if gateway.LookupURL == "" && !d.mayBeApplied && !d.isBoundToScope && reconcileSinceUnixNanos == 0 {
		// Only a later leader can have sent the key, and there was none when the lease began.
		if leaseStart := e.lease.expiry.addDuration(-SendLeaseDuration); d.createdTime.getTimeUntil(leaseStart) > 0 {
			d.createdTime = leaseStart
		}
	}
	call.Timeout = w.getSendTimeout(d, reconcileSinceUnixNanos)
	switch {
	case !e.hasSendLease() || !e.isClockTrusted():
		w.limiter.releasePermit(&callReport{})
		w.due = append(w.due, d)
		return
	case !isBodyLoaded:
		w.limiter.releasePermit(&callReport{})
		d.retryTime = e.now.elapsed + maxBackoff
		w.retries.addDelivery(d)
		return
	case d.isMalformed:
		w.cancelCall(d, "the payload cannot be encoded as JSON")
		return
	case call.Timeout > 0:
		stepSent.Record()
		call.Body, call.SendByUnixNanos, d.scope = d.body, e.lease.expiry.unixNanos, call.Scope
		w.scopes.recordSend(d.sequence)
	case gateway.LookupURL == "" && d.isForeign:
		w.cancelCall(d, d.getForeignReason())
		return
	case gateway.LookupURL == "":
		w.cancelCall(d, "the gateway may have expired the key and has no lookup_url")
		return
	default:
		call.IsLookup, call.Timeout = true, time.Duration(gateway.RequestTimeout)
		d.isAuthorized, d.lookupTime = false, e.now
	}
	call.NotAfterUnixNanos = e.now.unixNanos + int64(call.Timeout)
	w.transmitCall(d, call)
}

// attempt is a call for one delivery. Its methods run off the loop, and read only the delivery's immutable fields.
type attempt struct {
	window   *window
	delivery *delivery
	report   callReport
}

func (a *attempt) classifyReply(reply *Reply) verdict {
	return classifyReply(&a.window.limiter.outcome, reply, a.delivery, a.report.isLookup)
}

func (a *attempt) finishCall(result *verdict) {
	result.startTime, result.endTime = a.report.startTime, a.window.limiter.loop.GetElapsed()
	a.report.signal, a.report.failure, a.report.status = result.signal, result.failure, result.status
	a.report.isRefusal = result.signal == signalFailure && result.outcome == wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW
	a.window.limiter.releasePermit(&a.report)
	a.window.executor.postCompletion(completion{a.window, a.delivery, *result})
}

func (w *window) transmitCall(d *delivery, call Call) {
	e := w.executor
	started := attempt{window: w, delivery: d, report: callReport{
		isLookup: call.IsLookup, wasThrottled: d.failures.status == http.StatusTooManyRequests,
		entity: d.entity, isRetry: d.failures.count > 0, isSuspect: d.failures.isSuspect(), startTime: e.now.elapsed,
	}}
	if sender := w.limiter.bulkSender; sender != nil && sender.addSend(&started, &call, e.now) {
		return
	}
	if w.limiter.bulkSender == nil && e.dispatcher.delegator.addSend(&started, &call) {
		return
	}
	single := started
	e.dispatcher.config.Client.StartCall(call, func(reply Reply) {
		result := single.classifyReply(&reply)
		single.finishCall(&result)
	})
}

func (w *window) cancelCall(d *delivery, reason string) {
	w.limiter.releasePermit(&callReport{})
	w.requestReview(d, reason)
}

func (w *window) handleVerdict(d *delivery, result *verdict) {
	w.isUnreachable = result.signal == signalUnreachable
	if result.failure != "" {
		w.lastError = CallError{UnixNanos: w.executor.now.unixNanos, Text: result.failure}
	}
	switch {
	case result.signal == signalFailure && w.limiter.isOutageLikely():
		// A gateway that refuses every body has an outage.
		w.retryDelivery(d, result)
	case result.outcome == wire.EffectOutcome_EFFECT_OUTCOME_DECLINED && d.reviewReason != "":
		// Lost history may have paid by other means, which the module would repeat after a decline.
		w.requestReview(d, d.reviewReason)
	case result.outcome != wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED:
		w.resolveDelivery(d, result)
	case result.isCancelled:
		w.due = append(w.due, d)
	case result.isAbsent && d.isForeign:
		w.requestReview(d, d.getForeignReason())
	case result.isAbsent:
		d.isAuthorized = true
		w.authorized = append(w.authorized, d)
	default:
		w.retryDelivery(d, result)
	}
}

func (w *window) retryDelivery(d *delivery, result *verdict) {
	e := w.executor
	d.isBoundToScope = d.isBoundToScope || result.bindsToScope
	if result.mayBeApplied {
		d.mayBeApplied, d.isAuthorized = true, false
	}
	evidence := w.limiter.getEvidence()
	symptom := entitySymptom{d.entity, result.status}
	d.failures.recordFailure(result, &evidence, w.limiter.isOutageLikely(), w.ownSymptom != nil && *w.ownSymptom == symptom)
	if d.failures.isOwn {
		w.ownSymptom = &symptom
	}
	if d.failures.needsReview() {
		w.requestReview(d, "calls for this key keep failing; "+result.failure)
		return
	}
	stepRetried.Record()
	d.retryTime = e.now.elapsed + d.failures.drawBackoff(e.loop.GetRandom()) + min(result.retryAfter, maxBackoff)
	w.retries.recordSignal(d, result.signal, e.now.elapsed)
	w.retries.addDelivery(d)
	w.evictBody(d)
}

func (w *window) requestReview(d *delivery, reason string) {
	w.resolveDelivery(d, &verdict{outcome: wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, detail: reason})
}

func (w *window) resolveDelivery(d *delivery, result *verdict) {
	if result.outcome == wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW {
		w.limiter.logger.Warn("intent needs review", "key", d.key, "reason", result.detail)
	}
	w.byteCount -= len(d.body)
	w.resultCount++
	resolved := &wire.EffectResult{
		Gateway: w.limiter.gateway.Name, Sequence: d.sequence, Key: d.key, Outcome: result.outcome,
		Detail: strings.ToValidUTF8(result.detail[:min(len(result.detail), maxDetailBytes)], ""),
	}
	if w.executor.outbox.HasKeyScopes() {
		resolved.ResponseBody = result.body
	}
	w.executor.addResult(resolved)
}
