package core

import (
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

// CheckRoute returns the refusal that command would get from a stalled route if it were applied
// now, and otherwise the zero Result. It changes nothing. Check Err afterwards.
func (m *Machine) CheckRoute(command *wire.Command) Result {
	if !m.hasStalledRoute() {
		return Result{}
	}
	resolved, refusal := m.resolveActiveCall(&schema.Resolver{}, command)
	if refusal.Code != wire.Code_CODE_OK || resolved.isAllLocal {
		return Result{}
	}
	if refusal = m.admitAttempt(m.planRoute(&resolved, nil)); refusal.Code == wire.Code_CODE_OK {
		return Result{}
	}
	// A retry joins its attempt or gets its receipt, whatever the state of its route.
	if earlier, found := m.findEarlierResult(m.identifyCommand(command)); found && earlier.Code != wire.Code_CODE_CLOCK_SKEW {
		return Result{}
	}
	return refusal
}

func (m *Machine) hasStalledRoute() bool {
	for _, undecided := range m.holds.byRoute {
		if m.isStalled(undecided) {
			return true
		}
	}
	return false
}

// isStalled takes the undecided attempts of one route.
func (m *Machine) isStalled(undecided []*hold) bool {
	return len(undecided) > 0 && m.metadata.LogUnixNanos-undecided[0].Attempt.UnixNanos > stalledRouteNanos
}
