package executor

import (
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	// The backoff doubles between these bounds; each delay is 50% to 100% of it.
	minBackoff = 100 * time.Millisecond
	maxBackoff = 30 * time.Second
	// An intent needs review once the weights of its own failures reach reviewThreshold: after 12 error
	// answers, or 40 missing answers and 429s, which an overloaded gateway gives to any intent by chance.
	reviewThreshold = 120
	errorWeight     = reviewThreshold / 12
	overloadWeight  = reviewThreshold / 40
)

// failureHistory separates the failures that an intent causes from those of an
// outage or a misconfiguration, which fail every intent and must move none to review.
type failureHistory struct {
	// throttledCount of the count failures were 429s.
	count, throttledCount int
	// status, startTime and endTime describe the latest failed call.
	status             int
	startTime, endTime time.Duration
	// isOwn is true if that failure was about the key, or if its status has recurred after another intent's success.
	isOwn     bool
	ownWeight int
}

// isGatewayWorking reports whether a call that started after the latest failure has succeeded.
// One that merely overlapped the failed call may have succeeded before an outage began.
func (h *failureHistory) isGatewayWorking(lastSuccess successMark) bool {
	return h.count > 0 && lastSuccess.count > 0 && lastSuccess.startTime >= h.endTime
}

// entitySymptom is a status with which a call for an entity has failed.
type entitySymptom struct {
	entity string
	status int
}

// recordFailure accepts an overlapping success as evidence if isEntityFailing: if
// another intent of the same entity has failed by itself with the same status.
func (h *failureHistory) recordFailure(result *verdict, evidence *gatewayEvidence, isOutageLikely, isEntityFailing bool) {
	lastSuccess := evidence.selectComparableSuccess(result)
	isAmongSuccesses, isSameStatus := h.isGatewayWorking(lastSuccess), h.count > 0 && h.status == result.status
	isAmongSuccesses = isAmongSuccesses || isEntityFailing && isSameStatus && lastSuccess.count > 0 && lastSuccess.startTime >= h.startTime
	// A status that an outage gives too needs a new success each time. Any other needs one in all, until new intents fail too.
	staysOwn := h.isOwn && isSameStatus && !isOutageLikely && !isOutageStatus(result.status) &&
		evidence.firstFailureStartTime <= lastSuccess.startTime
	h.isOwn = result.isAboutKey || staysOwn || isAmongSuccesses && isSameStatus
	switch {
	case result.signal == signalUnreachable && result.status == 0, !h.isOwn && !isAmongSuccesses:
	case result.signal == signalThrottled && evidence.isRateLimited(result.endTime):
	case result.status == 0 || result.status == http.StatusRequestTimeout || result.signal == signalThrottled:
		h.ownWeight += overloadWeight
	default:
		h.ownWeight += errorWeight
	}
	if result.status == http.StatusTooManyRequests {
		h.throttledCount++
	}
	h.count, h.status, h.startTime, h.endTime = h.count+1, result.status, result.startTime, result.endTime
}

func isOutageStatus(status int) bool {
	switch status {
	case 0, http.StatusUnauthorized, http.StatusRequestTimeout, http.StatusTooManyRequests,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	default:
		return false
	}
}

// isSuspect reports whether the next failure is more likely the intent's own than one of chance.
func (h *failureHistory) isSuspect() bool { return h.isOwn || h.count >= 2 }

func (h *failureHistory) needsReview() bool { return h.ownWeight >= reviewThreshold }

// drawBackoff requires a recorded failure. 429s back off separately, since a backlog collects many of them by chance.
func (h *failureHistory) drawBackoff(random *rand.Rand) time.Duration {
	count := h.count - h.throttledCount
	if h.status == http.StatusTooManyRequests {
		count = h.throttledCount
	}
	backoff := min(minBackoff<<min(count-1, 16), maxBackoff)
	return backoff/2 + time.Duration(random.Int64N(int64(backoff/2)))
}
