package core

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/core/holds"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
)

var stepOverduePeerRefused = probe.NewStep("core.refuse_overdue_peer")

// CheckRoute returns the refusal that command would get from a stalled route if it were applied
// now, and otherwise the zero Result. Each Result.FullRoute in fullRoutes counts as still full.
// It changes nothing. Check Err afterwards.
func (m *Machine) CheckRoute(command *wire.Command, fullRoutes []string) state.Result {
	if len(fullRoutes) == 0 && !m.holds.HasStalledRoute() {
		return state.Result{}
	}
	var resolved runner.Call
	if m.calls.ResolveActiveCall(&resolved, &schema.Resolver{}, command) != nil || resolved.IsAllLocal {
		return state.Result{}
	}
	var refusal state.Result
	if route := planRoute(nil, &m.locator, &resolved, nil); slices.Contains(fullRoutes, holds.FormatRoute(route)) {
		refusal = m.holds.RefuseAttempt(route)
	} else if refusal = m.holds.AdmitAttempt(route, false); refusal.Code == wire.Code_CODE_OK {
		return state.Result{}
	}
	// A retry joins its attempt or gets its receipt, whatever the state of its route.
	if m.HasEarlierResult(command) {
		return state.Result{}
	}
	return refusal
}

// HasEarlierResult reports whether dedup would answer command, which then needs no lock and no route. Check Err afterwards.
func (m *Machine) HasEarlierResult(command *wire.Command) bool {
	earlier, found := m.dedup.FindEarlierResult(m.scratch.IdentifyCommand(command))
	return found && earlier.Code != wire.Code_CODE_CLOCK_SKEW
}

// findOverduePeer returns why no attempt may be passed along the rest of a route, or nil. Only the partition
// that sends to a dead one can identify it: a home sees thousands of routes, each with one stalled attempt.
func (co *coordinator) findOverduePeer(remainingRoute []uint32) *wire.Rejection {
	for _, peer := range co.entry.OverduePeers {
		if slices.Contains(remainingRoute, peer) {
			stepOverduePeerRefused.Record()
			return &wire.Rejection{
				Message: fmt.Sprintf("partition %d does not acknowledge the transactions of partition %d", peer, co.partition),
			}
		}
	}
	return nil
}
