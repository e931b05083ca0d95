package ledger

// This file tells a lost lineage from one that was never written. The writes of an epoch are in this order: its first
// segment, its lineage, its marker, and then any segment that continues the first. Older releases write no marker.

import (
	"context"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/group"
)

func getLineageMarkerPrefix(partition group.ID) string {
	return getPartitionPrefix(partition) + "markers/"
}

// writeLineageMarker requires that the location durably has the lineage of epochID.
func (a *Archive) writeLineageMarker(ctx context.Context, partition group.ID, epochID uint64) error {
	return a.store.Write(ctx, fmt.Sprintf("%s%016x", getLineageMarkerPrefix(partition), epochID), nil)
}

// checkLineageIsNotLost returns an error if the lineage of epochID was written and cannot be read.
func (a *Archive) checkLineageIsNotLost(ctx context.Context, partition group.ID, epochID uint64) error {
	markedIDs, err := a.listNumbers(ctx, getLineageMarkerPrefix(partition), "")
	wasWritten := slices.Contains(markedIDs, epochID)
	if err == nil && !wasWritten {
		wasWritten, err = a.hasConsecutiveSegments(ctx, getEpochPrefix(partition, epochID))
	}
	if wasWritten {
		_, err = a.readEpochLineage(ctx, partition, epochID)
	}
	return err
}
