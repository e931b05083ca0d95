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

// minObsoleteReadCount lets a key change once by chance, since a change of the decider locks its entities.
const minObsoleteReadCount = 2

// planDeciderChange follows a run of attempt that has missed a read. It returns the change for the restart, or nil.
func (r *handlerRunner) planDeciderChange(attempt *corepb.Attempt, c *call, seed audit.Hash) *corepb.DeciderChange {
	space := &r.scratch.workspace
	if r.metadata.Version < version.Third {
		return nil
	}
	recent, obsoleteCount := attempt.Discovered[attempt.DeciderChange.GetReadCount():], 0
	for _, read := range recent {
		if space.isObsolete(read) {
			obsoleteCount++
		}
	}
	switch {
	case obsoleteCount >= minObsoleteReadCount:
		handlerSeed := r.getHandlerSeed(c, seed)
		return &corepb.DeciderChange{ReadCount: uint32(len(attempt.Discovered) + 1), HandlerSeed: handlerSeed[:]}
	case len(recent) > maxUndeclaredReadCount:
		return nil // Reads of the last entity are not limited, and only its own partition has them without a restart.
	}
	return attempt.DeciderChange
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
