package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxRetryBurst retries may be sent to a partition before one request succeeds there.
	maxRetryBurst = 256
	// retryRefillInterval earns one retry without any success.
	retryRefillInterval = 10 * time.Millisecond
	// A successful retry earns more than one, so that the waiting calls drain at a growing rate. After
	// an outage they drain within three round trips, and the backlog handles any excess over the capacity.
	overloadRetriesPerSuccess = 2
	outageRetriesPerSuccess   = 16
)

// partitionPacer holds the calls of one partition that may not be sent yet.
type partitionPacer struct {
	// overloadBudget follows a CodeOverloaded that a lock or a route has caused, and outageBudget any other
	// code. They are separate so that a locked entity does not delay the retries after a failover.
	overloadBudget, outageBudget      retryBudget
	backlog, batchBacklog             backlog
	reservedSlots, reservedBatchSlots slotPool
	outages                           outageTracker
}

func (p *partitionPacer) getBudget(code Code) *retryBudget {
	if code == CodeOverloaded {
		return &p.overloadBudget
	}
	return &p.outageBudget
}

func (p *partitionPacer) recordSuccess(attemptCount int) {
	p.overloadBudget.recordSuccess(attemptCount, overloadRetriesPerSuccess)
	p.outageBudget.recordSuccess(attemptCount, outageRetriesPerSuccess)
}

// retryBudget paces a partition's retries by its successes. With backoff alone
// they grow with the number of calls, until refusing them takes the node's CPU.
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
	b.waiting = appendCall(b.waiting, pending, 2)
	b.mutex.Unlock()
	b.earnRetries(0)
}

// recordSuccess earns one retry for a first attempt, and retriesPerSuccess for a later one.
func (b *retryBudget) recordSuccess(attemptCount int, retriesPerSuccess int32) {
	switch {
	case b.spentCount.Load() == 0:
	case attemptCount == 1:
		b.earnRetries(1)
	default:
		b.earnRetries(retriesPerSuccess)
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
		next.resume()
	}
}

func (b *retryBudget) refillBudget() {
	b.mutex.Lock()
	b.isRefillScheduled = false
	b.mutex.Unlock()
	b.earnRetries(1)
}

// appendCall bounds queue, whose reader drops finished calls only at the front. Each unfinished one has a slot,
// of one of the priorityCount priorities that share queue.
func appendCall(queue []*call, pending *call, priorityCount int) []*call {
	if len(queue) >= priorityCount*(2*cap(pending.client.slots)+cap(pending.getPacer().reservedSlots)) {
		queue = slices.DeleteFunc(queue, (*call).hasFinished)
	}
	return append(queue, pending)
}

func (c *call) hasFinished() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isFinished
}
