package router

// A held request occupies a connection of an HTTP client. That is worthwhile during an election, but a
// partition without a quorum would take all of a client's connections, and so stall the healthy partitions.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// leaderlessHoldInterval separates the requests that are held for a partition whose election is overdue.
const leaderlessHoldInterval = 100 * time.Millisecond

// leaderlessState belongs to the router's loop.
type leaderlessState struct {
	// endTime is extended whenever a request has waited until its holdDeadline without a leader.
	endTime, nextHoldTime time.Duration
}

func (r *Router) getLeaderlessState(id group.ID) *leaderlessState {
	if r.leaderless[id] == nil {
		r.leaderless[id] = &leaderlessState{}
	}
	return r.leaderless[id]
}

// mayHold reports whether c, whose group has no leader, may wait for one.
func (r *Router) mayHold(c *call, now time.Duration) bool {
	state := r.getLeaderlessState(c.group.ID)
	if !c.isHeld && c.attemptCount == 0 && now < state.endTime && (c.request.GetCommand() != nil || c.request.GetQuery() != nil) {
		if now < state.nextHoldTime {
			return false
		}
		state.nextHoldTime = now + leaderlessHoldInterval
	}
	c.isHeld = true
	return true
}
