package client

// Partitions that share saturated processors get equal shares of them, whatever their demand. The whole excess would then
// wait in the backlog of the busiest one. So a congested partition's calls wait until they are nearly as old as the client's
// oldest. A partition that answers at its usual speed takes nothing from the others, and never waits.
//
// The nodes play no part: an order by the time in a command's ID would reward backdating, and let one client's flood
// delay all others. See journal/overload-fairness.md.

import (
	"sync"
	"time"
)

const (
	// maxQueueingDelay is the latency above a partition's lowest up to which an answer shows spare capacity.
	maxQueueingDelay = 30 * time.Millisecond
	// minAgeShare is below 1, so that several partitions can be due at once.
	minAgeShare = 0.75
	// oldestCallLifetime keeps the calls of a partition that has stopped answering from delaying others.
	oldestCallLifetime = time.Second
)

// congestionDetector follows the latency of one partition's receipts.
type congestionDetector struct {
	// minLatency is the lowest through target.
	target                  *node
	minLatency, lastLatency time.Duration
	lastFastTime            time.Time
	// isCongested is true after a whole round trip without a fast receipt, so cross-partition commands alone do not set it.
	isCongested bool
}

func (d *congestionDetector) recordReceipt(target *node, attemptStart, now time.Time) {
	if d.lastLatency = now.Sub(attemptStart); target != d.target || d.lastLatency < d.minLatency {
		d.target, d.minLatency = target, d.lastLatency
	}
	if d.lastLatency <= d.minLatency+maxQueueingDelay {
		d.lastFastTime = now
	}
	d.isCongested = attemptStart.After(d.lastFastTime)
}

// oldestCall describes the oldest call of one priority that waits for a partition that gives receipts. It is safe for concurrent use.
type oldestCall struct {
	mutex sync.Mutex
	// owner is nil if no such call waits.
	owner                 *backlog
	startTime, expiryTime time.Time
}

// recordFirstCall follows a receipt for source, whose first waiting call is first, or nil.
func (o *oldestCall) recordFirstCall(source *backlog, first *call, now time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case first == nil && o.owner == source:
		o.owner = nil
	case first != nil && (o.owner == nil || o.owner == source || first.startTime.Before(o.startTime) || now.After(o.expiryTime)):
		o.owner, o.startTime, o.expiryTime = source, first.startTime, now.Add(oldestCallLifetime)
	}
}

// getMinAge returns the age below which the calls of congested wait.
func (o *oldestCall) getMinAge(congested *backlog, now time.Time) time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.owner == nil || o.owner == congested || now.After(o.expiryTime) {
		return 0
	}
	return time.Duration(minAgeShare * float64(now.Sub(o.startTime)))
}
