package executor

import (
	"container/heap"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/wire"
)

const (
	// retentionMarginDivisor leaves a quarter of the key retention for clock
	// error and, if the gateway ignores Not-After, for delayed requests.
	retentionMarginDivisor = 4
	// authorizationSlack is how long a send that a look-up has authorized may wait for a permit.
	authorizationSlack = 20 * time.Second
	// The backoff doubles between these bounds; each delay is 50% to 100% of it.
	minBackoff = 100 * time.Millisecond
	maxBackoff = 30 * time.Second
	// maxIsolatedErrors is the count of errors specific to one intent after which it needs review.
	maxIsolatedErrors = 12
)

// delivery is a pending intent in memory.
type delivery struct {
	sequence, leafIndex uint64
	key                 string
	body                []byte
	isMalformed         bool
	createdTime         instant

	// mayBeApplied is true once a send by any leader may have had an effect.
	mayBeApplied bool
	// isAuthorized is true from a look-up that found nothing until the next send with an unknown outcome.
	isAuthorized bool
	lookupTime   instant

	failureCount int
	retryTime    time.Duration
	// isolatedErrorCount counts error statuses that other intents did not share.
	isolatedErrorCount int
	// observedSuccessCount is limiter.successCount at the previous failure.
	observedSuccessCount uint64
}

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
func (w *window) startCall(d *delivery, reconcileSinceUnixNanos int64) {
	e, gateway := w.executor, w.limiter.gateway
	e.readClocks()
	call := Call{Gateway: gateway, Key: d.key, Timeout: w.getSendTimeout(d, reconcileSinceUnixNanos)}
	switch {
	case !e.dispatcher.config.IsClockTrusted():
		// Checked after the reading, so that no step of the clock comes between the two.
		w.limiter.releasePermit(signalNeutral, &Reply{})
		w.due = append(w.due, d)
		return
	case d.isMalformed:
		w.cancelCall(d, "the payload cannot be encoded as JSON")
		return
	case call.Timeout > 0:
		stepSent.Record()
		call.Body = d.body
	case gateway.LookupURL == "":
		w.cancelCall(d, "the gateway may have expired the key and has no lookup_url")
		return
	default:
		call.IsLookup, call.Timeout = true, time.Duration(gateway.RequestTimeout)
		d.isAuthorized, d.lookupTime = false, e.now
	}
	call.NotAfterUnixNanos = e.now.unixNanos + int64(call.Timeout)
	isLookup := call.IsLookup
	e.dispatcher.config.Client.StartCall(call, func(reply Reply) {
		var result verdict
		if isLookup {
			result = classifyLookupReply(&reply, d.key, d.body)
		} else {
			result = classifySendReply(&reply)
		}
		if result.signal != signalSuccess && !result.isAbsent {
			result.failure = describeFailure(&reply, isLookup)
		}
		w.limiter.releasePermit(result.signal, &reply)
		e.postCompletion(completion{w, d, result})
	})
}

func (w *window) cancelCall(d *delivery, reason string) {
	w.limiter.releasePermit(signalNeutral, &Reply{})
	w.resolveDelivery(d, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, reason)
}

func (w *window) handleVerdict(d *delivery, result verdict) {
	if result.failure != "" {
		w.lastError = CallError{UnixNanos: w.executor.now.unixNanos, Text: result.failure}
	}
	switch {
	case result.outcome != wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED:
		w.resolveDelivery(d, result.outcome, result.detail)
	case result.isAbsent:
		d.isAuthorized = true
		w.authorized = append(w.authorized, d)
	default:
		w.retryDelivery(d, result)
	}
}

func (w *window) retryDelivery(d *delivery, result verdict) {
	if result.mayBeApplied {
		d.mayBeApplied, d.isAuthorized = true, false
	}
	// An outage or a misconfiguration fails every intent, and must move none to review.
	successCount := w.limiter.successCount.Load()
	if result.errorStatus != 0 && (result.isReplayed || d.failureCount > 0 && successCount != d.observedSuccessCount) {
		d.isolatedErrorCount++
	}
	d.observedSuccessCount = successCount
	if d.isolatedErrorCount >= maxIsolatedErrors {
		detail := fmt.Sprintf("the gateway keeps answering status %d for this key", result.errorStatus)
		w.resolveDelivery(d, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, detail)
		return
	}
	stepRetried.Record()
	backoff := min(minBackoff<<min(d.failureCount, 16), maxBackoff)
	delay := backoff/2 + time.Duration(w.executor.loop.GetRandom().Int64N(int64(backoff/2)))
	d.failureCount++
	d.retryTime = w.executor.now.elapsed + delay + min(result.retryAfter, maxBackoff)
	heap.Push(&w.delayed, d)
}

func (w *window) resolveDelivery(d *delivery, outcome wire.EffectOutcome, detail string) {
	if outcome == wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW {
		w.limiter.logger.Warn("intent needs review", "key", d.key, "reason", detail)
	}
	w.byteCount -= len(d.body)
	w.resultCount++
	w.executor.addResult(&wire.EffectResult{
		Gateway: w.limiter.gateway.Name, Sequence: d.sequence, Key: d.key, Outcome: outcome, Detail: detail,
	})
}
