package holds

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// Retained locks outlast an attempt until its successor arrives. That reads all rows again, so they may expire.

// LockRetentionNanos is the lifetime of a retained lock.
const LockRetentionNanos = 1000 * state.NanosPerMillisecond

// RetainLocks locks entities, which must be unlocked, for the successor of ended.
func (t *Table) RetainLocks(ended *corepb.Attempt, entities []string) {
	retained := &Hold{Hold: &corepb.Hold{
		Attempt: &corepb.Attempt{
			Route: slices.Clone(ended.Route), Number: ended.Number, Priority: bytes.Clone(ended.Priority), UnixNanos: t.metadata.LogUnixNanos,
		},
		LockedEntities: entities, ExpiryUnixNanos: t.metadata.LogUnixNanos + LockRetentionNanos,
	}}
	t.store.WriteRecord(t.buildRetentionKey(getAttemptID(ended)), retained.Hold)
	t.indexRetainedLocks(retained)
}

// buildRetentionKey differs from the key of the attempt's hold, which a home that also decides has too.
func (t *Table) buildRetentionKey(id AttemptID) []byte {
	return append(t.buffers.BuildSequenceKey(state.HoldPrefix, id.Home, id.Number), 0)
}

func (t *Table) findRetainedLocks(id AttemptID) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.retained, id, func(retained *Hold, id AttemptID) int {
		other := getAttemptID(retained.Attempt)
		return cmp.Or(cmp.Compare(other.Home, id.Home), cmp.Compare(other.Number, id.Number))
	})
}

func (t *Table) indexRetainedLocks(retained *Hold) {
	index, _ := t.findRetainedLocks(getAttemptID(retained.Attempt))
	t.retained = slices.Insert(t.retained, index, retained)
	for _, entity := range retained.LockedEntities {
		t.lockedEntities[entity] = retained
	}
}

// UnlockRetained returns the entities that the attempt with id had retained, if any. The caller runs their callbacks.
func (t *Table) UnlockRetained(id AttemptID) []string {
	index, isFound := t.findRetainedLocks(id)
	if !isFound {
		return nil
	}
	entities := t.retained[index].LockedEntities
	t.retained = slices.Delete(t.retained, index, index+1)
	t.store.Delete(t.buildRetentionKey(id))
	for _, entity := range entities {
		delete(t.lockedEntities, entity)
	}
	return entities
}

// ListExpiredLocks returns the attempts whose retained locks have expired, in order.
func (t *Table) ListExpiredLocks() (ids []AttemptID) {
	for _, retained := range t.retained {
		if retained.ExpiryUnixNanos <= t.metadata.LogUnixNanos {
			ids = append(ids, getAttemptID(retained.Attempt))
		}
	}
	return ids
}
