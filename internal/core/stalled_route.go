package core

import (
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

// CheckRoute returns the refusal that command would get from a stalled route if it were applied
// now, and otherwise the zero Result. It changes nothing. Check Err afterwards.
func (m *Machine) CheckRoute(command *wire.Command) Result {
	if !m.holds.hasStalledRoute() {
		return Result{}
	}
	resolved, refusal := m.modules.resolveActiveCall(&schema.Resolver{}, command)
	if refusal.Code != wire.Code_CODE_OK || resolved.isAllLocal {
		return Result{}
	}
	if refusal = m.holds.admitAttempt(m.locator.planRoute(&resolved, nil)); refusal.Code == wire.Code_CODE_OK {
		return Result{}
	}
	// A retry joins its attempt or gets its receipt, whatever the state of its route.
	earlier, found := m.dedup.findEarlierResult(m.scratch.identifyCommand(command))
	if found && earlier.Code != wire.Code_CODE_CLOCK_SKEW {
		return Result{}
	}
	return refusal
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
	return len(undecided) > 0 && t.metadata.LogUnixNanos-undecided[0].Attempt.UnixNanos > stalledRouteNanos
}
