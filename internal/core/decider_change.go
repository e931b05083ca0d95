package core

// The decider holds no lock. A remote key that depends on a busy row of the decider has therefore changed whenever the
// attempt returns with its row. From protocol 3, the partition of that key then decides, and the busy row arrives locked.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/version"
)

// A change locks the busy entity, and exposes it to an outage of the new decider. It is therefore only for a request
// that starves: one with minObsoleteReadCount obsolete reads after starvationNanos, or with maxObsoleteReadCount.
const (
	starvationNanos      = 1000 * nanosPerMillisecond
	minObsoleteReadCount = 16
	maxObsoleteReadCount = 512
	// The decider of a run with more undeclared local reads does not change.
	maxDeciderReadCount = 256
)

// planRestart completes the outcome of a run of attempt that has missed a read.
func (r *handlerRunner) planRestart(attempt *corepb.Attempt, c *call, seed audit.Hash, outcome *corepb.Outcome) {
	if r.metadata.Version < version.Third {
		return
	}
	space := &r.scratch.workspace
	recent, obsoleteCount := attempt.Discovered[attempt.DeciderChange.GetReadCount():], 0
	for _, read := range recent {
		if space.isObsolete(read) {
			obsoleteCount++
		}
	}
	isStarving := obsoleteCount >= maxObsoleteReadCount ||
		obsoleteCount >= minObsoleteReadCount && r.metadata.LogUnixNanos-attempt.FirstRun.GetUnixNanos() >= starvationNanos
	switch {
	case attempt.DeciderChange == nil && isStarving && len(space.localReads) <= maxDeciderReadCount:
		handlerSeed := r.getHandlerSeed(c, seed)
		outcome.DeciderReads = space.localReads
		outcome.DeciderChange = &corepb.DeciderChange{
			ReadCount: uint32(len(attempt.Discovered) + len(space.localReads) + 1), HandlerSeed: handlerSeed[:],
		}
	case attempt.DeciderChange != nil && (obsoleteCount > 1 || len(recent) > maxUndeclaredReadCount):
		// The change has not helped, and each further restart would lock the busy entity.
		*outcome = corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}
	default:
		outcome.DeciderChange = attempt.DeciderChange
	}
}

// recordLocalRead takes an undeclared read of a local entity, which another decider would have to be brought.
func (w *workspace) recordLocalRead(key, end []byte, limit uint32) {
	if !w.call.mayChangeDecider || len(w.localReads) > maxDeciderReadCount {
		return
	}
	read := &corepb.Read{Key: bytes.Clone(key), End: bytes.Clone(end), Limit: limit}
	if !slices.ContainsFunc(w.localReads, func(other *corepb.Read) bool { return isSameRead(other, read) }) {
		w.localReads = append(w.localReads, read)
	}
}

// isObsolete reports whether a discovered read was fetched for the last run in vain.
func (w *workspace) isObsolete(read *corepb.Read) bool {
	entity := getRowEntity(read.Key)
	switch {
	case read.IsLookahead || entity == referenceOwnerEntity || w.runner.locator.isLocal(entity):
		return false
	case bytes.Equal(read.Key, makeLockKey(entity)):
		return !slices.ContainsFunc(w.entities, func(touched touchedEntity) bool { return touched.name == entity })
	}
	return !slices.ContainsFunc(w.usedReads, func(used *corepb.Read) bool { return isSameRead(used, read) })
}
