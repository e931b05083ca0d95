package client

// A call waits for capacity for at most Config.OverloadTimeout, and then ends as CodeOverloaded.
// Any failure that excess load does not explain exempts it, so an outage only delays its calls, and an unknown outcome
// is still resolved. An outageTracker extends the wait of the calls behind those. See journal/overload-timeout.md.
// A batch command is exempt too: its caller would only repeat it, so the wait is its back-pressure.

import "time"

// isExcessLoad is false for a refusal that may follow from an outage, such as that of a stalled route.
func (e *Error) isExcessLoad() bool {
	return e.Code == CodeOverloaded && (e.isAtCapacity || e.retryDelay > 0)
}

// beginWait follows history.recordFailure, and requires the mutex. It reports whether the call may wait for another attempt.
func (c *call) beginWait() (mayWait bool) {
	if c.history.hasOtherFailure || c.isBatch {
		return true
	}
	if c.overloadStart.IsZero() {
		c.overloadStart = time.Now()
	}
	c.isWaitingForCapacity = true
	return c.startOverloadTimer()
}

// getMaxOverloadWait omits an extension that would overflow.
func (c *call) getMaxOverloadWait() time.Duration {
	timeout := c.client.config.OverloadTimeout
	return max(timeout, timeout+c.getPacer().outages.getQueueDelay())
}

// startOverloadTimer requires the mutex.
func (c *call) startOverloadTimer() (hasTimeLeft bool) {
	remaining := c.getMaxOverloadWait() - time.Since(c.overloadStart)
	switch {
	case c.isFinished:
	case c.overloadTimer == nil:
		c.overloadTimer = time.AfterFunc(remaining, c.endWait)
	case remaining > 0:
		c.overloadTimer.Reset(remaining)
	}
	return remaining > 0
}

// endWait leaves an attempt that has begun to its node. In a lasting overload, every attempt begins just before it.
func (c *call) endWait() {
	c.mutex.Lock()
	history, isLast := c.history, c.isWaitingForCapacity && !c.startOverloadTimer() && c.markFinished()
	c.mutex.Unlock()
	if isLast {
		c.done(nil, history.getFinalError(nil))
	}
}

// resume begins the attempt for which the call has waited.
func (c *call) resume() {
	c.mutex.Lock()
	c.isWaitingForCapacity = false
	c.mutex.Unlock()
	c.startAttempt()
}
