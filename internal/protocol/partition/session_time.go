package partition

// A session token holds the latest time at which a handler ran for the session. A request waits until this replica's
// clock has reached it. The replica never adopts that time, so a forged one delays only the request that carries it.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// maxSessionLead is the lead of a run clock over its leader's clock, and that of this clock over another.
	maxSessionLead = 2 * maxClockLead
	// The requests that wait for their session's time take at most a quarter of the bytes, and of the count, that flow admits.
	maxClockWaiterBytes = 16 << 20
	minClockWaiterBytes = 4 << 10
)

// awaitSessionTime reports whether r, which may not run yet, now waits or has been refused.
func (p *Partition) awaitSessionTime(r *request) bool {
	sessionUnixNanos := r.session.GetUnixNanos()
	mayRunHandler := r.GetQuery().GetSessionConsistency() || p.leader != nil && (r.GetQuery() != nil || r.GetCommand() != nil)
	if !mayRunHandler || sessionUnixNanos <= p.machine.GetRunUnixNanos() {
		return false
	}
	unixNanos, isTrusted := p.config.ReadTrustedClock()
	unixNanos = p.timeFloor.adjustReading(unixNanos)
	lead, byteCount := time.Duration(sessionUnixNanos-unixNanos), max(r.byteCount, minClockWaiterBytes)
	switch {
	case !isTrusted:
		p.refuseUntrustedClock(r)
	case lead <= 0:
		p.timeFloor.raiseTo(unixNanos, p.loop.GetElapsed()) // The clock may step back before the run.
		return false
	case lead > maxSessionLead:
		p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "the session token's time is %v ahead of the clock of node %d, limit is %v; wait, or begin a new session",
			lead.Round(time.Millisecond), p.config.NodeID, maxSessionLead)
	case p.clockWaiterBytes+byteCount > maxClockWaiterBytes:
		p.requests.answer(r, newCapacityRefusal(lead))
	default:
		p.clockWaiterBytes += byteCount
		p.loop.PostAfter(lead, func() {
			if p.clockWaiterBytes -= byteCount; !r.IsAnswered() {
				p.dispatchRequest(r)
			}
		})
	}
	return true
}

// refuseUntrustedClock answers r. After a follower's refusal, the router asks the leader.
func (p *Partition) refuseUntrustedClock(r *request) {
	p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "the clock of node %d is not trusted", p.config.NodeID)
}
