package executor

// A gateway that queues calls beyond its capacity answers none in time, and their retries keep its queue full. So a node whose calls
// time out lowers its concurrency to what the gateway has lately answered in half of the request timeout. Timeouts alone prove
// nothing: an outage, lost responses and intents that hang by themselves cause them too, but leave the other answers quick.

import (
	"math"
	"net/http"
	"time"
)

const (
	// minCongestedConcurrency keeps a few hanging calls from blocking all others.
	minCongestedConcurrency = 8
	// Congestion needs more than one timeout for answersPerTimeout answers.
	answersPerTimeout = 8
	// After a period without a timeout, the concurrency grows by one part in congestionGrowthDivisor.
	congestionGrowthDivisor = 16
)

// callCounts describes the calls that have ended in one period. A quick answer takes less than a quarter of the request timeout.
type callCounts struct{ quickCount, slowCount, timeoutCount int }

// congestionWindow bounds the calls that one node has in flight.
type congestionWindow struct {
	requestTimeout time.Duration
	// concurrency is math.MaxInt32 until the first congestion.
	concurrency int
	// A period lasts half of requestTimeout. previous begins at previousStartTime, and ends at currentStartTime.
	previous, current                   callCounts
	previousStartTime, currentStartTime time.Duration
}

func newCongestionWindow(requestTimeout time.Duration) congestionWindow {
	return congestionWindow{requestTimeout: requestTimeout, concurrency: math.MaxInt32}
}

// recordCall takes the number of calls that are still in flight.
func (w *congestionWindow) recordCall(report *callReport, inFlightCount int, now time.Duration) {
	latency := now - report.startTime
	switch status := report.status; {
	case status == http.StatusRequestTimeout || status == http.StatusGatewayTimeout ||
		status == 0 && report.signal == signalFailure && latency >= w.requestTimeout/2:
		w.current.timeoutCount++
		w.lowerConcurrency(now)
	case status == 0 || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError:
	case latency >= w.requestTimeout/4:
		w.current.slowCount++
	default:
		// That doubles a window in use with each round trip.
		if w.current.quickCount++; inFlightCount >= w.concurrency/2 {
			w.concurrency++
		}
	}
}

func (w *congestionWindow) lowerConcurrency(now time.Duration) {
	quickCount, slowCount := w.previous.quickCount+w.current.quickCount, w.previous.slowCount+w.current.slowCount
	if slowCount <= quickCount || (w.previous.timeoutCount+w.current.timeoutCount)*answersPerTimeout <= quickCount+slowCount {
		return
	}
	periodCount := max(2*(now-w.previousStartTime).Seconds()/w.requestTimeout.Seconds(), 1)
	w.concurrency = min(w.concurrency, max(int(float64(quickCount+slowCount)/periodCount), minCongestedConcurrency))
}

// runTick ends the current period if it is due.
func (w *congestionWindow) runTick(inFlightCount int, now time.Duration) {
	if now-w.currentStartTime < w.requestTimeout/2 {
		return
	}
	if w.current.timeoutCount == 0 && inFlightCount >= w.concurrency/2 {
		w.concurrency += max(w.concurrency/congestionGrowthDivisor, 1)
	}
	w.previous, w.current, w.previousStartTime, w.currentStartTime = w.current, callCounts{}, w.currentStartTime, now
}
