package core

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/probe"
)

// Bounds on the undecided attempts of one home, and so on its locks.
const (
	maxAttemptsPerHome  = 4096
	maxAttemptsPerRoute = 256
	// A route whose oldest attempt is older than stalledRouteNanos admits no
	// more, so that a dead partition strands only what was in flight.
	stalledRouteNanos = 250 * state.NanosPerMillisecond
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

// HoldTable indexes the stored holds.
type HoldTable struct {
	byAttempt      map[attemptID]*hold
	lockedEntities map[string]*hold
	// byDedupKey, byRoute and homeCount cover the attempts whose home is this partition.
	byDedupKey map[dedupKey]*hold
	// byRoute lists attempts in the order of their numbers.
	byRoute   map[string][]*hold
	homeCount int
	// retained holds the locks that ended attempts have left to their successors, in order of attempt ID.
	retained []*hold

	partition group.ID
	metadata  *corepb.Metadata
	scratch   *scratchSlot
	store     *state.Store
}

func formatRoute(route []uint32) string {
	encoded := make([]byte, 0, 2*maxEntityCount)
	for _, partition := range route {
		encoded = append(encoded, byte(partition>>8), byte(partition))
	}
	return string(encoded)
}

func (t *HoldTable) loadHolds() {
	t.byAttempt, t.lockedEntities = map[attemptID]*hold{}, map[string]*hold{}
	t.byDedupKey, t.byRoute = map[dedupKey]*hold{}, map[string][]*hold{}
	for _, stored := range state.ReadAll[corepb.Hold](t.store, state.HoldPrefix) {
		if len(stored.GetAttempt().GetRoute()) == 0 {
			t.store.RecordFault(fmt.Errorf("a stored hold of partition %d has no route", t.partition))
			return
		}
		if stored.ExpiryUnixNanos != 0 {
			t.indexRetainedLocks(&hold{Hold: stored})
		} else {
			t.indexHold(&hold{stored, t.scratch.identifyCommand(stored.Attempt.Command)})
		}
	}
}

// IsLocked reports whether an undecided attempt holds entity.
func (t *HoldTable) IsLocked(entity string) bool {
	_, locked := t.lockedEntities[entity]
	return locked
}

// IsLockedBySend reports whether an undecided attempt of a sent command holds entity.
func (t *HoldTable) IsLockedBySend(entity string) bool {
	holder := t.lockedEntities[entity]
	return holder != nil && holder.Attempt.Send != nil
}

func (t *HoldTable) addHold(added *hold) {
	t.storeHold(added)
	t.indexHold(added)
}

func (t *HoldTable) storeHold(held *hold) {
	id := getAttemptID(held.Attempt)
	t.store.WriteRecord(t.scratch.BuildSequenceKey(state.HoldPrefix, id.home, id.number), held.Hold)
}

func (t *HoldTable) indexHold(added *hold) {
	id := getAttemptID(added.Attempt)
	t.byAttempt[id] = added
	for _, entity := range added.LockedEntities {
		t.lockedEntities[entity] = added
	}
	if id.home != t.partition {
		return
	}
	route := formatRoute(added.Attempt.Route)
	t.byRoute[route] = append(t.byRoute[route], added)
	t.homeCount++
	if len(added.Attempt.Command.Id) > 0 {
		t.byDedupKey[added.identity.dedupKey] = added
	}
}

func (t *HoldTable) removeHold(removed *hold) {
	id := getAttemptID(removed.Attempt)
	t.store.Delete(t.scratch.BuildSequenceKey(state.HoldPrefix, id.home, id.number))
	delete(t.byAttempt, id)
	for _, entity := range removed.LockedEntities {
		delete(t.lockedEntities, entity)
	}
	if id.home != t.partition {
		return
	}
	route := formatRoute(removed.Attempt.Route)
	t.byRoute[route] = slices.DeleteFunc(t.byRoute[route], func(other *hold) bool { return other == removed })
	if len(t.byRoute[route]) == 0 {
		delete(t.byRoute, route)
	}
	t.homeCount--
	if len(removed.Attempt.Command.Id) > 0 {
		delete(t.byDedupKey, removed.identity.dedupKey)
	}
}

// admitAttempt returns a refusal if route may not take another attempt now. A restart
// ignores a stall, which may be an attempt that waits for it.
func (t *HoldTable) admitAttempt(route []uint32, isRestart bool) state.Result {
	undecided := t.byRoute[formatRoute(route)]
	if (isRestart || !t.isStalled(undecided)) && len(undecided) < maxAttemptsPerRoute && t.homeCount < maxAttemptsPerHome {
		return state.Result{}
	}
	stepRouteRefused.Record()
	return state.NewRefusal(wire.Code_CODE_OVERLOADED,
		"%d transactions over partitions %v are undecided", len(undecided), route)
}

func (t *HoldTable) listLockedEntityTypes() []string {
	entities := slices.Sorted(maps.Keys(t.lockedEntities))
	entityTypes := entities[:min(len(entities), maxListedLocks)]
	for index, entity := range entityTypes {
		entityTypes[index], _ = placement.ParseEntity(entity)
	}
	return entityTypes
}
