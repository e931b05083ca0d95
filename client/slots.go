package client

// A call holds a slot from its start to its end. All partitions share Config.MaxInFlight of them. Each also has an equal
// share of as many more, so a partition that is overloaded or down cannot block the calls of another.
// Batch commands wait long for their slots, so they have a second set of both.

import (
	"context"
	"time"
)

// slotPool holds one element for each slot in use. A nil pool has no slot.
type slotPool chan struct{}

func (p slotPool) tryAcquire() bool {
	select {
	case p <- struct{}{}:
		return true
	default:
		return false
	}
}

// acquireSlot sets c.slotPool. If hasPartition is false, only a shared slot will do.
func (c *call) acquireSlot(ctx context.Context, start time.Time, hasPartition bool) *Error {
	if err := ctx.Err(); err != nil {
		return &Error{Code: CodeUnavailable, Message: "request was not sent", cause: err}
	}
	var reserved slotPool
	if c.slotPool = c.client.slots; c.isBatch {
		c.slotPool = c.client.batchSlots
	}
	if c.slotPool.tryAcquire() {
		return nil
	}
	if hasPartition && c.isBatch {
		reserved = c.getPacer().reservedBatchSlots
	} else if hasPartition {
		reserved = c.getPacer().reservedSlots
	}
	if reserved.tryAcquire() {
		c.slotPool = reserved
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(c.client.config.RequestTimeout))
	defer cancel()
	isAtCapacity := func() bool { return hasPartition && c.getBacklog().isActive.Load() }
	for {
		var overloadCheck <-chan time.Time
		if !c.isBatch {
			overloadCheck = time.After(c.client.config.OverloadTimeout)
		}
		// A wait for the slots of a partition at capacity is part of the wait for that capacity.
		if !isAtCapacity() {
			c.overloadStart = time.Time{}
		} else if c.overloadStart.IsZero() {
			c.overloadStart = time.Now()
		}
		select {
		case c.slotPool <- struct{}{}:
			return nil
		case reserved <- struct{}{}:
			c.slotPool = reserved
			return nil
		case <-overloadCheck:
			if !c.overloadStart.IsZero() && isAtCapacity() && time.Since(c.overloadStart) >= c.getMaxOverloadWait() {
				return errBacklogged
			}
		case <-ctx.Done():
			return &Error{Code: CodeOverloaded, Message: "the client has Config.MaxInFlight unfinished requests", cause: ctx.Err()}
		}
	}
}
