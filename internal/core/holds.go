package core

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/placement"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
)

// Bounds on the undecided attempts of one home, and so on its locks.
const (
	maxAttemptsPerHome  = 4096
	maxAttemptsPerRoute = 256
	// A route whose oldest attempt is older than stalledRouteNanos admits no
	// more, so that a dead partition strands only what was in flight.
	stalledRouteNanos = 250 * nanosPerMillisecond
	maxListedLocks    = 100
)

var stepRouteRefused = probe.NewStep("core.refuse_stalled_route")

type attemptID struct {
	home   group.ID
	number uint64
}

func getAttemptID(attempt *corepb.Attempt) attemptID {
	return attemptID{group.ID(attempt.Route[0]), attempt.Number}
}

// hold is this partition's part in an undecided attempt. It ends only with
// the attempt's outcome, never with a timeout.
type hold struct {
	*corepb.Hold
	identity requestIdentity
}

// holdTable indexes the stored holds.
type holdTable struct {
	byAttempt      map[attemptID]*hold
	lockedEntities map[string]struct{}
	// The remaining fields cover the attempts whose home is this partition.
	byDedupKey map[dedupKey]*hold
	// byRoute lists attempts in the order of their numbers.
	byRoute   map[string][]*hold
	homeCount int
}

func formatRoute(route []uint32) string {
	encoded := make([]byte, 0, 2*maxEntityCount)
	for _, partition := range route {
		encoded = append(encoded, byte(partition>>8), byte(partition))
	}
	return string(encoded)
}

func (m *Machine) loadHolds() {
	m.holds = holdTable{
		byAttempt:      map[attemptID]*hold{},
		lockedEntities: map[string]struct{}{},
		byDedupKey:     map[dedupKey]*hold{},
		byRoute:        map[string][]*hold{},
	}
	for _, stored := range readAll[corepb.Hold](m, holdPrefix) {
		if len(stored.GetAttempt().GetRoute()) == 0 {
			m.recordFault(fmt.Errorf("a stored hold of partition %d has no route", m.config.Partition))
			return
		}
		m.indexHold(&hold{stored, m.identifyCommand(stored.Attempt.Command)})
	}
}

// IsLocked reports whether an undecided attempt holds entity.
func (m *Machine) IsLocked(entity string) bool {
	_, locked := m.holds.lockedEntities[entity]
	return locked
}

func (m *Machine) addHold(added *hold) {
	id := getAttemptID(added.Attempt)
	m.writeRecord(m.buildSequenceKey(holdPrefix, id.home, id.number), added.Hold)
	m.indexHold(added)
}

func (m *Machine) indexHold(added *hold) {
	table, id := &m.holds, getAttemptID(added.Attempt)
	table.byAttempt[id] = added
	for _, entity := range added.LockedEntities {
		table.lockedEntities[entity] = struct{}{}
	}
	if id.home != m.config.Partition {
		return
	}
	route := formatRoute(added.Attempt.Route)
	table.byRoute[route] = append(table.byRoute[route], added)
	table.homeCount++
	if len(added.Attempt.Command.Id) > 0 {
		table.byDedupKey[added.identity.dedupKey] = added
	}
}

func (m *Machine) removeHold(removed *hold) {
	table, id := &m.holds, getAttemptID(removed.Attempt)
	m.store.Delete(m.buildSequenceKey(holdPrefix, id.home, id.number))
	delete(table.byAttempt, id)
	for _, entity := range removed.LockedEntities {
		delete(table.lockedEntities, entity)
	}
	if id.home != m.config.Partition {
		return
	}
	route := formatRoute(removed.Attempt.Route)
	table.byRoute[route] = slices.DeleteFunc(table.byRoute[route], func(other *hold) bool { return other == removed })
	if len(table.byRoute[route]) == 0 {
		delete(table.byRoute, route)
	}
	table.homeCount--
	if len(removed.Attempt.Command.Id) > 0 {
		delete(table.byDedupKey, removed.identity.dedupKey)
	}
}

// admitAttempt returns a refusal if route may not take another attempt now.
func (m *Machine) admitAttempt(route []uint32) Result {
	undecided := m.holds.byRoute[formatRoute(route)]
	if !m.isStalled(undecided) && len(undecided) < maxAttemptsPerRoute && m.holds.homeCount < maxAttemptsPerHome {
		return Result{}
	}
	stepRouteRefused.Record()
	return refuse(wire.Code_CODE_OVERLOADED, "%d transactions over partitions %v are undecided", len(undecided), route)
}

func (m *Machine) listLockedEntityTypes() []string {
	entities := slices.Sorted(maps.Keys(m.holds.lockedEntities))
	entityTypes := entities[:min(len(entities), maxListedLocks)]
	for index, entity := range entityTypes {
		entityTypes[index], _ = placement.ParseEntity(entity)
	}
	return entityTypes
}
