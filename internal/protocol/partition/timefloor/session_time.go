package timefloor

// A session token holds the latest time at which a handler ran for the session. A request waits until this replica's
// clock has reached it. The replica never adopts that time, so a forged one delays only the request that carries it.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

const (
	// The requests that wait for their session's time take at most a quarter of the bytes, and of the count, that flow admits.
	maxClockWaiterBytes = 16 << 20
	minClockWaiterBytes = 4 << 10
)

// AwaitSessionTime reports whether r, which may not run yet, now waits or has been refused.
func (f *Floor) AwaitSessionTime(r *request.Request) bool {
	sessionUnixNanos := r.Session.GetUnixNanos()
	mayRunHandler := r.GetQuery().GetSessionConsistency() || f.IsLeading() && (r.GetQuery() != nil || r.GetCommand() != nil)
	if !mayRunHandler || sessionUnixNanos <= f.GetMachine().GetRunUnixNanos() {
		return false
	}
	unixNanos, isTrusted := f.ReadTrustedClock()
	unixNanos = f.AdjustReading(unixNanos)
	lead, byteCount := time.Duration(sessionUnixNanos-unixNanos), max(r.ByteCount, minClockWaiterBytes)
	switch {
	case !isTrusted:
		f.RefuseUntrustedClock(r)
	case lead <= 0:
		f.raiseTo(unixNanos, f.Loop.GetElapsed()) // The clock may step back before the run.
		return false
	case lead > request.MaxSessionLead:
		f.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "the session token's time is %v ahead of the clock of node %d, limit is %v; wait, or begin a new session",
			lead.Round(time.Millisecond), f.NodeID, request.MaxSessionLead)
	case f.clockWaiterBytes+byteCount > maxClockWaiterBytes:
		f.Requests.Answer(r, request.NewCapacityRefusal(lead))
	default:
		f.clockWaiterBytes += byteCount
		f.Loop.PostAfter(lead, func() {
			if f.clockWaiterBytes -= byteCount; !r.IsAnswered() {
				f.DispatchRequest(r)
			}
		})
	}
	return true
}

// RefuseUntrustedClock answers r. After a follower's refusal, the router asks the leader.
func (f *Floor) RefuseUntrustedClock(r *request.Request) {
	f.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "the clock of node %d is not trusted", f.NodeID)
}
