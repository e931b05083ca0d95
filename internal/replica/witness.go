package replica

// A replica that waits for its admission may be the only one that can confirm a snapshot, without which
// no admission commits. It needs no membership for that: the snapshot's position is committed, so
// a log that holds the position is committed up to it. The log itself does not change.

import (
	"github.com/nivara-health/quorate/internal/storage"
)

// ApplyWithoutMembership implements snapshot.Host.
func (h snapshotHost) ApplyWithoutMembership(committed storage.Position) (isReachable bool) {
	r := h.replica
	if !r.recovery.IsAwaitingAdmission() || r.isReplacingState || r.recovery.IsRebuildPending() ||
		r.dispatched.Index == 0 || !hasEntry(r.config.Log, committed.Index, committed.Term) {
		return false
	}
	if r.dispatched.Index < committed.Index && len(r.dispatches.batches) == 0 && len(r.writes) == 0 {
		// No entry after the dispatched one is compacted.
		entries, _ := raftStorage{r.config.Log, r}.Entries(r.dispatched.Index+1, committed.Index+1, maxApplyingBytes)
		r.postBatch(dispatchedBatch{}, entries, false)
	}
	return true
}
