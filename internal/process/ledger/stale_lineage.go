package ledger

// A lineage is the only object that each segment rewrites, and no backend has conditional writes. It is older than its
// epoch's segments after a crash between the two writes, a late write, or a rekey that overlaps a write. Segments never
// change, so they decide where a stale lineage would select another history.

import (
	"context"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// checkUnconfirmedTruncation is isUnconfirmedTruncationOf for lineages that may be stale. earlier may be nil.
func (a *Archive) checkUnconfirmedTruncation(ctx context.Context, partition group.ID, lineage, earlier *Lineage) (bool, error) {
	if earlier == nil || lineage.firstUnconfirmedEpochID == 0 || lineage.RestoreTime != earlier.RestoreTime {
		return false, nil
	}
	last, err := a.findLastSegment(ctx, getEpochPrefix(partition, earlier.GetEpochID()))
	updated := *earlier
	updated.LastIndex = max(earlier.LastIndex, last.lastIndex)
	if err != nil || !lineage.isUnconfirmedTruncationOf(&updated) {
		return false, err
	}
	if last, err = a.findLastSegment(ctx, getEpochPrefix(partition, lineage.GetEpochID())); err != nil {
		return false, err
	}
	index := slices.IndexFunc(lineage.Epochs, func(epoch *corepb.Epoch) bool { return epoch.Id == lineage.firstUnconfirmedEpochID })
	if index < 0 || last.lastIndex <= lineage.LastIndex {
		return true, nil
	}
	return a.checkUnconfirmed(ctx, partition, lineage, lineage.Epochs[index])
}
