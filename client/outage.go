package client

// The calls of an outage queue before those that begin after it. That wait is not excess load, so it extends
// Config.OverloadTimeout. The extension shrinks as the queue would, so an overload is soon refused as quickly as before.

import (
	"sync"
	"time"
)

// drainDurationFactor is the time in which a queue drains at 90% of the capacity, as a multiple of the outage's duration.
const drainDurationFactor = 10

// outageTracker follows the outages of one partition. It is safe for concurrent use.
type outageTracker struct {
	mutex           sync.Mutex
	lastSuccessTime time.Time
	drainEndTime    time.Time
}

func (o *outageTracker) recordSuccess() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lastSuccessTime = time.Now()
}

// recordFailure takes the start of a call that has met an outage. A saturated partition fails some attempts too,
// but succeeds between them.
func (o *outageTracker) recordFailure(callStartTime time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	duration := min(time.Since(callStartTime), time.Since(o.lastSuccessTime))
	if endTime := time.Now().Add(drainDurationFactor * duration); endTime.After(o.drainEndTime) {
		o.drainEndTime = endTime
	}
}

// getQueueDelay returns the wait for capacity that outages can explain.
func (o *outageTracker) getQueueDelay() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return max(time.Until(o.drainEndTime), 0) / drainDurationFactor
}
