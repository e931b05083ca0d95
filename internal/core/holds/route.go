package holds

// A home bounds its undecided attempts on each route, so that a dead partition strands few locks and delays no other route.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

// maxIdleRouteCount routes stay indexed without an attempt, so that the next attempt on one allocates nothing.
const maxIdleRouteCount = 256

// homeRoute has the undecided attempts of this home on one route, in the order of their numbers.
type homeRoute struct {
	key   string
	holds []*Hold
	// activeIndex is the route's index in routeTable.active, unless holds is empty.
	activeIndex int
}

type routeTable struct {
	byPartitions map[string]*homeRoute
	// active has the routes with an attempt, in no order.
	active []*homeRoute
}

func appendRouteKey(buffer []byte, route []uint32) []byte {
	for _, partition := range route {
		buffer = append(buffer, byte(partition>>8), byte(partition))
	}
	return buffer
}

func (t *routeTable) findRoute(route []uint32) *homeRoute {
	return t.byPartitions[string(appendRouteKey(make([]byte, 0, 2*limits.MaxEntityCount), route))]
}

func (t *routeTable) listHolds(route []uint32) []*Hold {
	if found := t.findRoute(route); found != nil {
		return found.holds
	}
	return nil
}

func (t *routeTable) appendHold(added *Hold) {
	route := t.findRoute(added.Attempt.Route)
	if route == nil {
		route = &homeRoute{key: FormatRoute(added.Attempt.Route)}
		t.byPartitions[route.key] = route
	}
	if len(route.holds) == 0 {
		route.activeIndex, t.active = len(t.active), append(t.active, route)
	}
	added.route, route.holds = route, append(route.holds, added)
}

func (t *routeTable) deleteHold(removed *Hold) {
	route := removed.route
	index := slices.Index(route.holds, removed)
	if route.holds = slices.Delete(route.holds, index, index+1); len(route.holds) > 0 {
		return
	}
	last := t.active[len(t.active)-1]
	t.active[route.activeIndex], last.activeIndex = last, route.activeIndex
	if t.active = t.active[:len(t.active)-1]; len(t.byPartitions) > len(t.active)+maxIdleRouteCount {
		delete(t.byPartitions, route.key)
	}
}

// AdmitAttempt returns a refusal if route may not take another attempt now. A restart
// ignores a stall, which may be an attempt that waits for it.
func (t *Table) AdmitAttempt(route []uint32, isRestart bool) state.Result {
	undecided := t.routes.listHolds(route)
	if (isRestart || !t.isStalled(undecided)) && len(undecided) < MaxAttemptsPerRoute && t.homeCount < maxAttemptsPerHome {
		return state.Result{}
	}
	return t.RefuseAttempt(route)
}

// RefuseAttempt returns the refusal of AdmitAttempt.
func (t *Table) RefuseAttempt(route []uint32) state.Result {
	stepRouteRefused.Record()
	undecided := t.routes.listHolds(route)
	refusal := state.NewRefusal(wire.Code_CODE_OVERLOADED,
		"%d transactions over partitions %v are undecided", len(undecided), slices.Clone(route))
	if !t.isStalled(undecided) && t.homeCount < maxAttemptsPerHome {
		refusal.FullRoute = FormatRoute(route)
	}
	return refusal
}

// FormatRoute returns the Result.FullRoute of route.
func FormatRoute(route []uint32) string { return string(appendRouteKey(nil, route)) }

// CountFreeAttempts returns how many more attempts fullRoute, a Result.FullRoute, admits.
func (t *Table) CountFreeAttempts(fullRoute string) int {
	if route := t.routes.byPartitions[fullRoute]; route != nil {
		return MaxAttemptsPerRoute - len(route.holds)
	}
	return MaxAttemptsPerRoute
}

// IsSendShareFull reports whether the sent commands of module have half of the undecided attempts that route
// admits. Once the home has half of its own limit, they get one on each route. The rest is left to clients.
func (t *Table) IsSendShareFull(module string, route []uint32) bool {
	attemptCount := 0
	for _, held := range t.routes.listHolds(route) {
		if held.Attempt.Send != nil && held.Attempt.Command.Module == module {
			attemptCount++
		}
	}
	return attemptCount >= MaxAttemptsPerRoute/2 || attemptCount > 0 && t.homeCount >= maxAttemptsPerHome/2
}

// HasStalledRoute reports whether any route would refuse a first attempt because of its age.
func (t *Table) HasStalledRoute() bool {
	for _, route := range t.routes.active {
		if t.isStalled(route.holds) {
			return true
		}
	}
	return false
}

// IsExpiryContended reports whether an attempt of expiry of this home has had to restart, and is not stalled at unixNanos.
// Further steps would only compete with it for the same locks.
func (t *Table) IsExpiryContended(unixNanos int64) bool {
	return slices.ContainsFunc(t.routes.active, func(route *homeRoute) bool {
		return slices.ContainsFunc(route.holds, func(held *Hold) bool {
			attempt := held.Attempt
			return attempt.Expiry != nil && attempt.RestartCount > 0 && unixNanos-attempt.UnixNanos < StalledRouteNanos+state.GetAttemptDelayNanos(t.metadata)
		})
	})
}

// isStalled takes the undecided attempts of one route.
func (t *Table) isStalled(undecided []*Hold) bool {
	index := slices.IndexFunc(undecided, func(held *Hold) bool { return !held.IsOvertaken })
	return index >= 0 && t.metadata.LogUnixNanos-undecided[index].Attempt.UnixNanos > StalledRouteNanos+state.GetAttemptDelayNanos(t.metadata)
}

// MarkOvertaken takes the removed hold of an attempt of this home whose handler has run. The earlier ones on its route then wait
// for a lock, not for a partition, and must not cause the refusal of commands on other entities.
func (t *Table) MarkOvertaken(decided *Hold) {
	if !version.StalledRoutes.AppliesAt(t.metadata.Version) {
		return
	}
	for _, held := range decided.route.holds {
		if held.Attempt.Number > decided.Attempt.Number {
			return
		}
		if !held.IsOvertaken {
			held.IsOvertaken = true
			t.storeHold(held)
		}
	}
}
