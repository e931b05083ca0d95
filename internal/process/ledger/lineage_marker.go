package ledger

// This file tells a lost lineage from one that was never written. The writes of an epoch are in this order: its first
// segment, its lineage, its marker, and then any segment that continues the first. Older releases write no marker,
// so any segment of theirs may have had a lineage.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

func getLineageMarkerPrefix(partition group.ID) string {
	return getPartitionPrefix(partition) + "markers/"
}

// writeLineageMarker requires that the location durably has the lineage of epochID.
func (a *Archive) writeLineageMarker(ctx context.Context, partition group.ID, epochID uint64) error {
	return a.store.Write(ctx, fmt.Sprintf("%s%016x", getLineageMarkerPrefix(partition), epochID), nil)
}

// checkLineageIsNotLost returns an error if the lineage of epochID may have been written, and cannot be read.
func (a *Archive) checkLineageIsNotLost(ctx context.Context, partition group.ID, epochID uint64) error {
	markedIDs, err := a.listNumbers(ctx, getLineageMarkerPrefix(partition), "")
	isRequired := slices.Contains(markedIDs, epochID)
	if err == nil && !isRequired {
		isRequired, err = a.hasConsecutiveSegments(ctx, getEpochPrefix(partition, epochID))
	}
	if err == nil && !isRequired {
		isRequired, err = a.hasSegmentOfOlderRelease(ctx, getEpochPrefix(partition, epochID))
	}
	if !isRequired {
		return err
	}
	if _, err = a.readEpochLineage(ctx, partition, epochID); errors.Is(err, blobstore.ErrNotFound) {
		return fmt.Errorf("%w; copy it back or, to omit that epoch's commands, move %s out of the archive",
			err, getEpochPrefix(partition, epochID))
	}
	return err
}

func (a *Archive) hasSegmentOfOlderRelease(ctx context.Context, epochPrefix string) (bool, error) {
	for extent, err := range a.scanSegments(ctx, epochPrefix, 0) {
		if err != nil {
			return false, err
		}
		if segment, err := a.openSegment(ctx, a.store.OpenObject, extent); err != nil || !segment.header.WriterUsesMarkers {
			return err == nil, err
		}
	}
	return false, nil
}
