package core

// The decider holds no lock, and the other partitions release theirs at each restart. A remote key that depends on a busy
// row has therefore changed whenever the attempt returns with its row. From protocol 3, every partition of a request
// that starves in this way keeps its entities locked from the end of one attempt to the arrival of the next.
//
// That attempt reads all rows again, so no answer depends on a retained lock. Unlike a hold, it may therefore expire.

import (
	"slices"

	"github.com/nivara-health/quorate/sdk/limits"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// A request starves if it has minObsoleteReadCount obsolete reads after starvationNanos, or maxObsoleteReadCount.
const (
	starvationNanos      = 1000 * state.NanosPerMillisecond
	minObsoleteReadCount = 16
	maxObsoleteReadCount = 512
	// maxRetainingRestartCount lets a request discover all its undeclared reads twice.
	maxRetainingRestartCount = 2 * (limits.MaxUndeclaredReadCount + limits.MaxEntityCount)
)

// planRetention takes the outcome of the last run, which has missed a read of attempt, on the decider.
func (co *coordinator) planRetention(attempt *corepb.Attempt, outcome *corepb.Outcome) {
	switch {
	case !version.LockPriorities.AppliesAt(co.metadata.Version):
	case attempt.LockRetention.GetRestartCount() >= maxRetainingRestartCount:
		// The locks have not helped, and must not block the busy entity for longer.
		*outcome = corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}
	case attempt.LockRetention != nil || co.isStarving(attempt):
		outcome.RetainsLocks = true
		co.holds.RetainLocks(attempt, co.runner.ListLocalEntities())
	}
}

func (co *coordinator) isStarving(attempt *corepb.Attempt) bool {
	obsoleteCount := co.runner.CountObsoleteReads(attempt.Discovered)
	return obsoleteCount >= maxObsoleteReadCount ||
		obsoleteCount >= minObsoleteReadCount && co.metadata.LogUnixNanos-attempt.FirstRun.GetUnixNanos() >= starvationNanos
}

func (co *coordinator) expireRetainedLocks() {
	for _, id := range co.holds.ListExpiredLocks() {
		co.runUnlockedCallbacks(co.holds.UnlockRetained(id))
	}
}

// releaseUnusedLocks follows the end of an attempt on its home. It releases the retained locks that no attempt will take over.
func (co *coordinator) releaseUnusedLocks(ended *corepb.Attempt, outcome *corepb.Outcome, result state.Result) {
	release := &corepb.Outcome{Home: uint32(co.partition), Number: ended.Number, Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}
	if !outcome.RetainsLocks {
		// The attempt may have ended before it had reached every partition.
		release.Number = ended.LockRetention.GetAttemptNumber()
	}
	next := co.holds.FindHold(holds.AttemptID{Home: co.partition, Number: result.PendingAttempt})
	for _, partition := range ended.Route[1:] {
		switch {
		case next != nil && slices.Contains(next.Attempt.Route, partition):
		case group.ID(partition) == co.partition:
			co.applyOutcome(release, nil)
		default:
			co.channels.SendOutcome(group.ID(partition), release, false)
		}
	}
}
