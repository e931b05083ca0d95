package ledger

import (
	"context"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
)

// AdvanceLineages follows a rekey, which may have written an older lineage over a leader's.
func (a *Archive) AdvanceLineages(ctx context.Context) error {
	partitions, err := a.listPartitions(ctx)
	for _, partition := range partitions {
		epochIDs, err := a.listNumbers(ctx, getLineagePrefix(partition), "")
		for _, epochID := range epochIDs {
			// A write here can revert a leader's too, but that leader's segment is then in the next listing.
			for hasWritten := true; hasWritten && err == nil; {
				hasWritten, err = a.advanceLineage(ctx, partition, epochID)
			}
		}
		if err != nil {
			return err
		}
	}
	return err
}

// advanceLineage rewrites a lineage that ends before its epoch's segments.
func (a *Archive) advanceLineage(ctx context.Context, partition group.ID, epochID uint64) (hasWritten bool, _ error) {
	last, err := a.findLastSegment(ctx, getEpochPrefix(partition, epochID))
	if err != nil {
		return false, err
	}
	lineage, err := a.readEpochLineage(ctx, partition, epochID)
	// checkIdentity recognizes an archive of the first release by a LastIndex of 0.
	if err != nil || lineage.LastIndex == 0 || lineage.LastIndex >= last.lastIndex {
		return false, err
	}
	name, record := getLineageName(partition, epochID), &ledgerpb.Lineage{}
	encoded, err := a.readEncodedLineage(ctx, name)
	if err == nil {
		err = record.UnmarshalVT(encoded)
	}
	for _, epoch := range lineage.Epochs {
		if err == nil && epoch.Id == record.FirstUnconfirmedEpoch {
			var isUnconfirmed bool
			if isUnconfirmed, err = a.checkUnconfirmed(ctx, partition, lineage, epoch); !isUnconfirmed {
				record.FirstUnconfirmedEpoch = 0
			}
		}
	}
	if err != nil {
		return false, err
	}
	record.LastIndex = max(record.LastIndex, last.lastIndex)
	return true, a.store.Write(ctx, name, wire.Marshal(record))
}
