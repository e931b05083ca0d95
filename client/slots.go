package client

// A call holds a slot from its start to its end. All partitions share Config.MaxInFlight of them. Each also has an equal
// share of as many more, so a partition that is overloaded or down cannot block the calls of another.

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
	if c.slotPool = c.client.slots; c.slotPool.tryAcquire() {
		return nil
	}
	var reserved slotPool
	if hasPartition {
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
		case <-time.After(c.client.config.OverloadTimeout):
			if !c.overloadStart.IsZero() && isAtCapacity() && time.Since(c.overloadStart) >= c.getMaxOverloadWait() {
				return errBacklogged
			}
		case <-ctx.Done():
			return &Error{Code: CodeOverloaded, Message: "the client has Config.MaxInFlight unfinished requests", cause: ctx.Err()}
		}
	}
}
