package client

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxRetryBurst retries may be sent to a partition before one request succeeds there.
	maxRetryBurst = 256
	// retryRefillInterval earns one retry without any success.
	retryRefillInterval = 10 * time.Millisecond
)

// retryBudget paces, by a partition's successes, its retries after a CodeOverloaded that a lock or a route has caused.
// With backoff alone they grow with the backlog, until refusing them takes the node's CPU.
type retryBudget struct {
	// spentCount counts the retries that have not been earned back. It is written under mutex.
	spentCount atomic.Int32

	mutex sync.Mutex
	// waiting is in order of arrival. It is not empty only while the budget is spent.
	waiting           []*call
	isRefillScheduled bool
}

// startRetry begins the next attempt of pending now, or once the budget allows it.
func (b *retryBudget) startRetry(pending *call) {
	b.mutex.Lock()
	b.waiting = append(b.waiting, pending)
	b.mutex.Unlock()
	b.earnRetries(0)
}

// recordSuccess earns two retries for a successful one, so that a backlog drains at a growing rate.
func (b *retryBudget) recordSuccess(attemptCount int) {
	if b.spentCount.Load() > 0 {
		b.earnRetries(int32(min(attemptCount, 2)))
	}
}

func (b *retryBudget) earnRetries(count int32) {
	var released []*call
	b.mutex.Lock()
	spentCount := max(b.spentCount.Load()-count, 0)
	for len(b.waiting) > 0 {
		next := b.waiting[0]
		// After Close, the attempt fails at once and ends the call.
		if !next.hasFinished() {
			if spentCount >= maxRetryBurst && next.client.getClosedError() == nil {
				break
			}
			spentCount++
			released = append(released, next)
		}
		b.waiting[0], b.waiting = nil, b.waiting[1:]
	}
	b.spentCount.Store(spentCount)
	if len(b.waiting) > 0 && !b.isRefillScheduled {
		b.isRefillScheduled = true
		time.AfterFunc(retryRefillInterval, b.refillBudget)
	}
	b.mutex.Unlock()
	for _, next := range released {
		next.startAttempt(nil)
	}
}

func (b *retryBudget) refillBudget() {
	b.mutex.Lock()
	b.isRefillScheduled = false
	b.mutex.Unlock()
	b.earnRetries(1)
}

func (c *call) hasFinished() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isFinished
}
