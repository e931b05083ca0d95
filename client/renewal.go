package client

// A cold start makes every earlier command ID too_old, since the history that it ran in may be lost.
// A command that provably never ran therefore takes a new ID (journal/command-id-renewal.md).

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"
)

const (
	// commandIDLead stamps an ID ahead of the cluster's clock. A partition refuses all commands until its
	// clock passes the fence of a cold start, so an ID that is still ahead on arrival is past the fence.
	// One that arrives later costs a retry (wire.Request.HasRenewableId).
	// With the permitted clock skew of 250 ms, it stays within the 1 s by which an ID may be ahead.
	commandIDLead = 500 * time.Millisecond
	// minCommandIDLead is the lead below which an ID is renewed.
	minCommandIDLead = 250 * time.Millisecond
	// maxAnswerMargin is the time within which a node answers. See enterAnswerMargin.
	maxAnswerMargin = 2 * time.Second
)

// renewal is the state of a call whose ID the client may replace. The call's mutex guards it.
type renewal struct {
	isAllowed bool
	// store is Command.IDStore.
	store IDStore
	// isStoring is true while store writes. The call does not finish then, so that it reports the stored ID.
	isStoring bool
	// deferredCause is the cancellation that arrived while isStoring.
	deferredCause error
	// isInMargin is set by enterAnswerMargin.
	isInMargin bool
}

// enterAnswerMargin runs at margin before the timeout. A command that provably never ran gets no further retry: a timeout
// during one would make its outcome unknown, and its ID could then not be renewed, or be reported as ahead of the cluster.
func (c *call) enterAnswerMargin(margin time.Duration) {
	expire := func() { c.cancel(context.DeadlineExceeded) }
	c.mutex.Lock()
	c.renewal.isInMargin = true
	endsNow := !c.isSent && c.mustEndEarly()
	if !c.isFinished {
		c.timeout = time.AfterFunc(margin, expire)
	}
	c.mutex.Unlock()
	if endsNow {
		expire()
	}
}

func (c *call) isInAnswerMargin() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.renewal.isInMargin
}

// mustEndEarly requires the mutex.
func (c *call) mustEndEarly() bool {
	return c.renewal.isInMargin && (c.renewal.isAllowed || c.history.isSkewed()) && c.history.attemptCount > 0 && !c.history.mayHaveExecuted()
}

func (h *attemptHistory) isSkewed() bool {
	return h.lastFailure != nil && h.lastFailure.Code == CodeClockSkew
}

// GetTime returns the time with which id was stamped.
func (id CommandID) GetTime() time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> 16))
}

// renewStaleID replaces the ID if that is safe and due. It returns false if the attempt must wait for store.
// The request's ID aliases history.id. No stream still encodes it, since each attempt was answered or never sent.
func (c *call) renewStaleID() (isReady bool) {
	if !c.renewal.isAllowed {
		return true
	}
	if c.history.id.GetTime().Sub(c.client.clock.getTime()) >= minCommandIDLead {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// After clock_skew the leader's clock is behind, and must catch up with one ID.
	switch {
	case c.history.mayHaveExecuted() || c.isFinished || c.history.isSkewed():
		return true
	case c.renewal.store == nil:
		c.history.id = c.client.NewCommandID()
		return true
	}
	c.renewal.isStoring = true
	go c.storeNewID()
	return false
}

func (c *call) storeNewID() {
	id := c.client.NewCommandID()
	err := c.renewal.store.ReplaceID(id)
	c.mutex.Lock()
	if err == nil {
		c.history.id = id
	} else {
		c.history.recordFailure(newError(CodeUnavailable, "Command.IDStore failed"))
	}
	cause := cmp.Or(err, c.renewal.deferredCause)
	c.renewal.isStoring = false
	c.mutex.Unlock()
	if cause != nil {
		c.cancel(cause)
		return
	}
	c.routeAttempt()
}
