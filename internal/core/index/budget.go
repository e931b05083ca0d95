package index

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

// entryOverheadBytes is charged for each changed entry beside its key, so that a budget covers about 50,000 short ones.
const entryOverheadBytes = 256

// chargeEntries follows the changes that the write of one row has made to index.
//
// A run's limits cover only the indexes that its version declares. An index that is retired, or that a rollout has only
// begun to build, is therefore dropped once it has cost a log entry twice as much as one run may remove. If it is needed, it is built again.
func (t *Table) chargeEntries(index *storedIndex, entryCount, byteCount int) {
	if !version.IndexWriteBudgets.AppliesAt(t.metadata.Version) {
		return
	}
	budget := &t.entry.Budget
	budget.ChargeBytes(budget.Class, byteCount+entryCount*entryOverheadBytes)
	if index.Status.RetiredUnixNanos == 0 && index.Status.Phase == wire.IndexPhase_INDEX_PHASE_READY {
		return
	}
	if budget.UnusedIndexEntryCount += entryCount; entryCount > 0 && budget.UnusedIndexEntryCount > 2*limits.MaxRemovedIndexEntryCount {
		index.setPhase(wire.IndexPhase_INDEX_PHASE_DROPPING)
		t.storeState(index)
	}
}
