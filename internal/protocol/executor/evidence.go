package executor

import (
	"net/http"
	"time"
)

const (
	// rateLimitMemory is how long one success after a 429 shows that 429s come from a rate limit.
	rateLimitMemory = 2 * time.Minute
	// maxThrottleBalance is how many calls the comparison of 429s with successes remembers.
	maxThrottleBalance = 8
)

// successMark summarizes calls that a gateway has served.
type successMark struct {
	count uint64
	// startTime is the latest elapsed time at which one of them started.
	startTime time.Duration
}

func (m *successMark) addCall(startTime time.Duration) {
	m.count, m.startTime = m.count+1, max(m.startTime, startTime)
}

// gatewayEvidence is what all the calls of a node show about a gateway.
type gatewayEvidence struct {
	// calls and sends were answered with an outcome, or accepted. lookups may also have found nothing.
	calls, sends, lookups successMark
	// throttledCalls are the calls whose intent's previous failure was a 429.
	throttledCalls successMark
	// throttleBalance is the count of recent 429s less that of recent successes.
	throttleBalance int
	// firstFailureStartTime is the latest start of a call that was the first failure of its intent.
	firstFailureStartTime time.Duration
}

func (e *gatewayEvidence) recordCall(report *callReport) {
	if report.isLookup && report.signal != signalFailure && (report.status == http.StatusOK || report.status == http.StatusNotFound) {
		e.lookups.addCall(report.startTime)
	}
	switch {
	case report.signal.isPositive():
		e.calls.addCall(report.startTime)
		if !report.isLookup {
			e.sends.addCall(report.startTime)
		}
		if report.wasThrottled {
			e.throttledCalls.addCall(report.startTime)
		}
		e.throttleBalance = max(e.throttleBalance-1, -maxThrottleBalance)
	case report.signal == signalThrottled:
		e.throttleBalance = min(e.throttleBalance+1, maxThrottleBalance)
	case report.signal == signalFailure && !report.isRetry:
		e.firstFailureStartTime = max(e.firstFailureStartTime, report.startTime)
	}
}

// selectComparableSuccess returns the calls that an outage or a misconfiguration with the symptom of result would fail too.
func (e *gatewayEvidence) selectComparableSuccess(result *verdict) successMark {
	switch {
	case !result.isLookup:
		return e.sends
	case result.status != 0 && result.status < http.StatusInternalServerError:
		return e.lookups // A wrong lookup_url fails no send.
	}
	return e.calls
}

// isRateLimited reports whether intents succeed after a 429, so that one says nothing about its intent.
func (e *gatewayEvidence) isRateLimited(now time.Duration) bool {
	return e.throttledCalls.count > 0 && now-e.throttledCalls.startTime < rateLimitMemory
}
