package core

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

var stepOverduePeerRefused = probe.NewStep("core.refuse_overdue_peer")

// CheckRoute returns the refusal that command would get from a stalled route if it were applied
// now, and otherwise the zero Result. It changes nothing. Check Err afterwards.
func (m *Machine) CheckRoute(command *wire.Command) state.Result {
	if !m.holds.hasStalledRoute() {
		return state.Result{}
	}
	resolved, refusal := m.calls.resolveActiveCall(&schema.Resolver{}, command)
	if refusal.Code != wire.Code_CODE_OK || resolved.isAllLocal {
		return state.Result{}
	}
	if refusal = m.holds.admitAttempt(planRoute(&m.locator, &resolved, nil), false); refusal.Code == wire.Code_CODE_OK {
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
	earlier, found := m.dedup.findEarlierResult(m.scratch.identifyCommand(command))
	return found && earlier.Code != wire.Code_CODE_CLOCK_SKEW
}

// findOverduePeer returns why no attempt may be passed along the rest of a route, or nil. Only the partition
// that sends to a dead one can identify it: a home sees thousands of routes, each with one stalled attempt.
func (m *Machine) findOverduePeer(remainingRoute []uint32) *wire.Rejection {
	for _, peer := range m.entry.OverduePeers {
		if slices.Contains(remainingRoute, peer) {
			stepOverduePeerRefused.Record()
			return &wire.Rejection{
				Message: fmt.Sprintf("partition %d does not acknowledge the transactions of partition %d", peer, m.partition),
			}
		}
	}
	return nil
}

func (t *HoldTable) hasStalledRoute() bool {
	for _, undecided := range t.byRoute {
		if t.isStalled(undecided) {
			return true
		}
	}
	return false
}

// isStalled takes the undecided attempts of one route.
func (t *HoldTable) isStalled(undecided []*hold) bool {
	index := slices.IndexFunc(undecided, func(held *hold) bool { return !held.IsOvertaken })
	return index >= 0 && t.metadata.LogUnixNanos-undecided[index].Attempt.UnixNanos > stalledRouteNanos
}

// markOvertaken takes an attempt of this home whose handler has run. The earlier ones on its route then wait
// for a lock, not for a partition, and must not cause the refusal of commands on other entities.
func (t *HoldTable) markOvertaken(decided *corepb.Attempt) {
	if !version.StalledRoutes.AppliesAt(t.metadata.Version) {
		return
	}
	for _, held := range t.byRoute[formatRoute(decided.Route)] {
		if held.Attempt.Number > decided.Number {
			return
		}
		if !held.IsOvertaken {
			held.IsOvertaken = true
			t.storeHold(held)
		}
	}
}
