package executor

import (
	"net/http"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/policy"
)

// maxDetailBytes leaves room for a legacy sentence in wire.EffectResult.Detail.
const maxDetailBytes = 200

func limitDetail(detail string) string {
	return strings.ToValidUTF8(detail[:min(len(detail), maxDetailBytes)], "")
}

// delivery is a pending intent in memory.
type delivery struct {
	sequence, leafIndex uint64
	key, entity         string
	body                []byte
	trace               *wire.TraceContext
	// evictedBytes is the size of body while that is not in memory, and otherwise 0.
	evictedBytes int
	isReloaded   bool
	isMalformed  bool
	// isTracked is true if the gateway may accept the intent now and decide later.
	isTracked bool
	// unusedTime is a time before which no kept history has sent the key.
	unusedTime instant
	// reconcileSinceUnixNanos is that of the wire.Intent.
	reconcileSinceUnixNanos int64
	// resendUnixNanos is 0, or the log time at which an operator found that no history had applied the key.
	resendUnixNanos int64

	// sendDeadline is the elapsed time after which no send with an unknown outcome can take effect.
	sendDeadline time.Duration

	earlierSend policy.EarlierSend
	// scope is that of every send that may have had an effect, or wire.ScopeUnrecorded if it is unknown.
	scope       uint64
	lostHistory policy.ReasonSet
	lastLookup  lookup

	failures  failureHistory
	retryTime time.Duration
	// needsNewConnection is true once that of a verdict was.
	needsNewConnection bool
}

// lookup is the latest look-up of a delivery.
type lookup struct {
	startTime instant
	scope     uint64
	// answer is policy.AnswerAbsent from the reply until the next send with an unknown outcome.
	answer policy.Answer
}

// startCall spends one permit on d.
func (w *window) startCall(d *delivery) {
	e, gateway := w.executor, w.limiter.gateway
	isBodyLoaded := w.reloadBody(d)
	e.readClocks()
	if !isBodyLoaded {
		w.limiter.releasePermit(&callReport{})
		d.retryTime = e.now.elapsed + maxBackoff
		w.retries.addDelivery(d)
		return
	}
	// An event refutes the finding behind a resend, unless a look-up shows that it is about the resend itself.
	if d.isTracked && d.resendUnixNanos != 0 && e.outbox.HasPaymentEvent(gateway.Name, d.key) {
		d.lostHistory |= policy.NewReasonSet(wire.ReviewReason_REVIEW_REASON_NOT_CONFIRMED)
	}
	w.advanceUnusedTime(d)
	facts, sendTimeout := w.collectFacts(d)
	call := Call{Gateway: gateway, Scope: w.scopes.current, Key: d.key}
	switch action, reasons := policy.DecideAction(facts); action {
	case policy.Send:
		stepSent.Record()
		call.Body, call.Timeout, call.SendByUnixNanos, d.scope = d.body, sendTimeout, e.lease.expiry.unixNanos, call.Scope
		call.NeedsNewConnection = d.needsNewConnection
		w.scopes.recordSend(d.sequence)
	case policy.LookUp:
		call.IsLookup, call.Timeout, call.ExpectedBodyBytes = true, time.Duration(gateway.RequestTimeout), len(d.body)
		d.lastLookup = lookup{startTime: e.now, scope: call.Scope}
	case policy.Review:
		w.limiter.releasePermit(&callReport{})
		w.requestReview(d, reasons, "")
		return
	default:
		w.limiter.releasePermit(&callReport{})
		w.due = append(w.due, d)
		w.evictBody(d)
		return
	}
	call.NotAfterUnixNanos = e.now.unixNanos + int64(call.Timeout)
	w.transmitCall(d, call)
}

// attempt is a call for one delivery. Its methods run off the loop, and read only the delivery's immutable fields.
type attempt struct {
	window   *window
	delivery *delivery
	report   callReport
	// finishSpan is nil unless the call has a span.
	finishSpan func(status int, isFailure bool)
}

func (a *attempt) classifyReply(reply *Reply) verdict {
	return classifyReply(&a.window.limiter.outcome, reply, a.delivery, a.report.isLookup)
}

func (a *attempt) finishCall(result *verdict) {
	result.startTime, result.endTime = a.report.startTime, a.window.limiter.loop.GetElapsed()
	a.report.signal, a.report.failure, a.report.status = result.signal, result.failure, result.status
	a.report.isRefusal = result.signal == signalFailure && result.outcome == wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW
	if a.finishSpan != nil {
		a.finishSpan(result.status, result.failure != "" || result.isCancelled)
	}
	a.window.limiter.releasePermit(&a.report)
	a.window.executor.postCompletion(completion{a.window, a.delivery, *result})
}

func (w *window) transmitCall(d *delivery, call Call) {
	e := w.executor
	started := attempt{window: w, delivery: d, report: callReport{
		isLookup: call.IsLookup, wasThrottled: d.failures.status == http.StatusTooManyRequests,
		entity: d.entity, isRetry: d.failures.count > 0, isSuspect: d.failures.isSuspect(), startTime: e.now.elapsed,
	}}
	started.startSpan(e.dispatcher.config.Tracer, &call)
	if sender := w.limiter.bulkSender; sender != nil && sender.addSend(&started, &call, e.now) {
		return
	}
	single := started
	e.dispatcher.config.Client.StartCall(call, func(reply Reply) {
		result := single.classifyReply(&reply)
		single.finishCall(&result)
	})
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
	case result.reviewReasons != 0:
		w.requestReview(d, result.reviewReasons, result.detail)
	case result.isCancelled:
		w.due = append(w.due, d)
	case result.getAnswer() != policy.AnswerNone:
		w.handleAnswer(d, result)
	default:
		w.retryDelivery(d, result)
	}
}

// handleAnswer takes a result that states what the gateway has under the key of d, in the scope of that call.
func (w *window) handleAnswer(d *delivery, result *verdict) {
	callScope := d.scope
	if result.isLookup {
		callScope = d.lastLookup.scope
	}
	facts := w.collectHistory(d, callScope)
	facts.Answer = result.getAnswer()
	switch action, reasons := policy.DecideAction(facts); action {
	case policy.Settle:
		w.resolveDelivery(d, result)
	case policy.Review:
		w.requestReview(d, reasons, "")
	default:
		d.lastLookup.answer = facts.Answer
		w.authorized = append(w.authorized, d)
	}
}

func (w *window) retryDelivery(d *delivery, result *verdict) {
	e := w.executor
	if result.mayBeApplied {
		d.earlierSend, d.lastLookup = policy.SendUnknown, lookup{}
		d.sendDeadline = max(d.sendDeadline, result.startTime+time.Duration(w.limiter.gateway.RequestTimeout)+notAfterMargin)
	} else if result.bindsToScope {
		d.earlierSend = max(d.earlierSend, policy.SendRefused)
	}
	d.needsNewConnection = d.needsNewConnection || result.needsNewConnection
	evidence := w.limiter.getEvidence()
	symptom := entitySymptom{d.entity, result.status}
	d.failures.recordFailure(result, &evidence, w.limiter.isOutageLikely(), w.ownSymptom != nil && *w.ownSymptom == symptom)
	if d.failures.isOwn {
		w.ownSymptom = &symptom
	}
	if d.failures.needsReview() {
		w.requestReview(d, policy.NewReasonSet(wire.ReviewReason_REVIEW_REASON_REPEATED_FAILURES), result.failure)
		return
	}
	stepRetried.Record()
	d.retryTime = e.now.elapsed + d.failures.drawBackoff(e.loop.GetRandom()) + min(result.retryAfter, maxBackoff)
	w.retries.recordSignal(d, result.signal, e.now.elapsed)
	w.retries.addDelivery(d)
	w.evictBody(d)
}

func (w *window) resolveDelivery(d *delivery, result *verdict) {
	w.releaseBody(d)
	w.resultCount++
	resolved := &wire.EffectResult{
		Gateway: w.limiter.gateway.Name, Sequence: d.sequence, Key: d.key, Outcome: result.outcome,
		Detail:        limitDetail(result.detail),
		ReviewReasons: result.reviewReasons.ListReasons(),
		ResponseBody:  result.body,
	}
	w.executor.addResult(resolved)
}
