package flow

import "time"

// IsDelayingRequests reports whether requests of normal priority have used half of the wait at which they are refused.
func (c *Controller[R]) IsDelayingRequests(now time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wait, _ := c.estimateWait(PriorityNormal, now)
	return wait > waitBudget/2
}
