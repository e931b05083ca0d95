package runner

import (
	"bytes"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// These methods describe the last run of a Runner, until the next.

// GetConsumedFuel returns the fuel of the last run, or of all the runs of the last attempt.
func (r *Runner) GetConsumedFuel() uint64 { return r.workspace.consumedFuel }

// ResetConsumedFuel precedes work that may end without a run.
func (r *Runner) ResetConsumedFuel() { r.workspace.consumedFuel = 0 }

// GetLockedEntity returns a copy of the entity whose lock has ended the last run, or "".
func (r *Runner) GetLockedEntity() string { return r.workspace.lockedEntity }

// CountObsoleteReads counts the discovered reads that were fetched for the last run in vain.
func (r *Runner) CountObsoleteReads(discovered []*corepb.Read) (obsoleteCount int) {
	for _, read := range discovered {
		if r.workspace.isObsolete(read) {
			obsoleteCount++
		}
	}
	return obsoleteCount
}

// isObsolete reports whether a discovered read was fetched for the last run in vain.
func (w *Workspace) isObsolete(read *corepb.Read) bool {
	entity := state.GetRowEntity(read.Key)
	switch {
	case read.IsLookahead || entity == state.ReferenceOwnerEntity || w.runner.locator.IsLocal(entity):
		return false
	case bytes.Equal(read.Key, state.MakeLockKey(entity)):
		return !slices.ContainsFunc(w.entities, func(touched touchedEntity) bool { return touched.name == entity })
	}
	return !slices.ContainsFunc(w.usedReads, func(used *corepb.Read) bool { return isSameRead(used, read) })
}

// ListLocalEntities returns copies of the names of the local entities that the last run has accessed.
func (r *Runner) ListLocalEntities() (names []string) {
	for _, entity := range r.workspace.entities {
		if entity.local && !entity.isReferenceCopy {
			names = append(names, strings.Clone(entity.name))
		}
	}
	return names
}

// HasCandidate reports whether SetCandidate has been called.
func (r *Runner) HasCandidate() bool { return r.candidate != nil }
