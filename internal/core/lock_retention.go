package core

// The decider holds no lock, and the other partitions release theirs at each restart. A remote key that depends on a busy
// row has therefore changed whenever the attempt returns with its row. From protocol 3, every partition of a request
// that starves in this way keeps its entities locked from the end of one attempt to the arrival of the next.
//
// That attempt reads all rows again, so no answer depends on a retained lock. Unlike a hold, it may therefore expire.

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// A request starves if it has minObsoleteReadCount obsolete reads after starvationNanos, or maxObsoleteReadCount.
const (
	starvationNanos      = 1000 * state.NanosPerMillisecond
	minObsoleteReadCount = 16
	maxObsoleteReadCount = 512
	lockRetentionNanos   = 1000 * state.NanosPerMillisecond
	// maxRetainingRestartCount lets a request discover all its undeclared reads twice.
	maxRetainingRestartCount = 2 * (maxUndeclaredReadCount + maxEntityCount)
)

// planRetention takes the outcome of the last run, which has missed a read of attempt, on the decider.
func (m *Machine) planRetention(attempt *corepb.Attempt, outcome *corepb.Outcome) {
	switch {
	case !version.LockPriorities.AppliesAt(m.metadata.Version):
	case attempt.LockRetention.GetRestartCount() >= maxRetainingRestartCount:
		// The locks have not helped, and must not block the busy entity for longer.
		*outcome = corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}
	case attempt.LockRetention != nil || m.isStarving(attempt):
		outcome.RetainsLocks = true
		m.holds.retainLocks(attempt, m.scratch.workspace.listLocalEntities())
	}
}

func (m *Machine) isStarving(attempt *corepb.Attempt) bool {
	obsoleteCount := 0
	for _, read := range attempt.Discovered {
		if m.scratch.workspace.isObsolete(read) {
			obsoleteCount++
		}
	}
	return obsoleteCount >= maxObsoleteReadCount ||
		obsoleteCount >= minObsoleteReadCount && m.metadata.LogUnixNanos-attempt.FirstRun.GetUnixNanos() >= starvationNanos
}

// isObsolete reports whether a discovered read was fetched for the last run in vain.
func (w *workspace) isObsolete(read *corepb.Read) bool {
	entity := state.GetRowEntity(read.Key)
	switch {
	case read.IsLookahead || entity == referenceOwnerEntity || w.runner.locator.IsLocal(entity):
		return false
	case bytes.Equal(read.Key, state.MakeLockKey(entity)):
		return !slices.ContainsFunc(w.entities, func(touched touchedEntity) bool { return touched.name == entity })
	}
	return !slices.ContainsFunc(w.usedReads, func(used *corepb.Read) bool { return isSameRead(used, read) })
}

// listLocalEntities returns copies of the names of the local entities that the last run has accessed.
func (w *workspace) listLocalEntities() (names []string) {
	for _, entity := range w.entities {
		if entity.local && !entity.isReferenceCopy {
			names = append(names, strings.Clone(entity.name))
		}
	}
	return names
}

// retainLocks locks entities, which must be unlocked, for the successor of ended.
func (t *HoldTable) retainLocks(ended *corepb.Attempt, entities []string) {
	retained := &hold{Hold: &corepb.Hold{
		Attempt: &corepb.Attempt{
			Route: slices.Clone(ended.Route), Number: ended.Number, Priority: bytes.Clone(ended.Priority), UnixNanos: t.metadata.LogUnixNanos,
		},
		LockedEntities: entities, ExpiryUnixNanos: t.metadata.LogUnixNanos + lockRetentionNanos,
	}}
	t.store.WriteRecord(t.buildRetentionKey(getAttemptID(ended)), retained.Hold)
	t.indexRetainedLocks(retained)
}

// buildRetentionKey differs from the key of the attempt's hold, which a home that also decides has too.
func (t *HoldTable) buildRetentionKey(id attemptID) []byte {
	return append(t.scratch.BuildSequenceKey(state.HoldPrefix, id.home, id.number), 0)
}

func (t *HoldTable) findRetainedLocks(id attemptID) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.retained, id, func(retained *hold, id attemptID) int {
		other := getAttemptID(retained.Attempt)
		return cmp.Or(cmp.Compare(other.home, id.home), cmp.Compare(other.number, id.number))
	})
}

func (t *HoldTable) indexRetainedLocks(retained *hold) {
	index, _ := t.findRetainedLocks(getAttemptID(retained.Attempt))
	t.retained = slices.Insert(t.retained, index, retained)
	for _, entity := range retained.LockedEntities {
		t.lockedEntities[entity] = retained
	}
}

// unlockRetained returns the entities that the attempt with id had retained, if any. The caller runs their callbacks.
func (t *HoldTable) unlockRetained(id attemptID) []string {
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

func (m *Machine) expireRetainedLocks() {
	for _, retained := range slices.Clone(m.holds.retained) {
		if retained.ExpiryUnixNanos <= m.metadata.LogUnixNanos {
			m.runUnlockedCallbacks(m.holds.unlockRetained(getAttemptID(retained.Attempt)))
		}
	}
}

// releaseUnusedLocks follows the end of an attempt on its home. It releases the retained locks that no attempt will take over.
func (m *Machine) releaseUnusedLocks(ended *corepb.Attempt, outcome *corepb.Outcome, result state.Result) {
	release := &corepb.Outcome{Home: uint32(m.partition), Number: ended.Number, Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}
	if !outcome.RetainsLocks {
		// The attempt may have ended before it had reached every partition.
		release.Number = ended.LockRetention.GetAttemptNumber()
	}
	next := m.holds.byAttempt[attemptID{m.partition, result.PendingAttempt}]
	for _, partition := range ended.Route[1:] {
		switch {
		case next != nil && slices.Contains(next.Attempt.Route, partition):
		case group.ID(partition) == m.partition:
			m.applyOutcome(release, nil)
		default:
			m.channels.sendMessage(group.ID(partition), &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Outcome{Outcome: release}})
		}
	}
}
