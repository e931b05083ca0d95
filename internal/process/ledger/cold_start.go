package ledger

// A cold start cannot tell old disks from current ones, but the archive can: it then holds entries that the log
// lacks. Those may have paid. The new epoch therefore writes no segment, which would make its history the current
// one, until an operator has accepted the loss and the archive records that. See journal/restore-fence.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// Tail is the last entry that an epoch has archived.
type Tail struct {
	EpochID, Index uint64
	// Entry is nil if the history cannot contain it. Otherwise the history does exactly if its own entry at Index is equal.
	Entry *group.Entry
}

func getLossPrefix(partition group.ID) string { return getPartitionPrefix(partition) + "losses/" }

// RecordAcceptedLoss records an operator's decision that epochID continues without archived entries of earlier epochs.
func (a *Archive) RecordAcceptedLoss(ctx context.Context, partition group.ID, epochID uint64, cluster *config.Cluster) error {
	return a.writeOwned(ctx, cluster, fmt.Sprintf("%s%016x", getLossPrefix(partition), epochID))
}

// FindAcceptedLoss returns the last of epochs for which RecordAcceptedLoss was called, or 0.
func (a *Archive) FindAcceptedLoss(ctx context.Context, partition group.ID, epochs []*corepb.Epoch) (epochID uint64, _ error) {
	acceptedIDs, err := a.listNumbers(ctx, getLossPrefix(partition), "")
	for _, epoch := range epochs {
		if slices.Contains(acceptedIDs, epoch.Id) {
			epochID = epoch.Id
		}
	}
	return epochID, err
}

// Comparison is what the archive shows beyond an End.
type Comparison struct {
	// Tails is what other epochs of the cluster have archived there, unless an operator has accepted its loss, in ascending order of epoch.
	Tails []Tail
	// AcceptedEpochID is the last epoch without a segment that began with an accepted loss or at an accepted gap, or 0.
	AcceptedEpochID uint64
}

// CompareEnd fails for a location that lacks end, unless that proves a loss all the same.
func (a *Archive) CompareEnd(ctx context.Context, end End, cluster *config.Cluster) (comparison Comparison, _ error) {
	err := a.usePinned(ctx, func(pinned *Archive) error {
		endErr, err := pinned.runReadsAtEnd(ctx, end,
			func() error {
				_, err := pinned.refuseForeign(ctx, cluster, end.Index == 0)
				return err
			},
			func() (err error) {
				comparison, err = pinned.findTails(ctx, end, cluster)
				return err
			})
		if err != nil || slices.ContainsFunc(comparison.Tails, func(tail Tail) bool { return tail.Entry == nil }) {
			return err
		}
		return endErr
	})
	return comparison, err
}

func (a *Archive) findTails(ctx context.Context, end End, cluster *config.Cluster) (comparison Comparison, _ error) {
	var (
		acceptedID           uint64
		epochIDs, gapIndexes []uint64
	)
	err := a.runDistinctReads(ctx,
		func() (err error) {
			acceptedID, err = a.FindAcceptedLoss(ctx, end.Partition, end.Epochs)
			return err
		},
		func() (err error) {
			epochIDs, err = a.listNumbers(ctx, getPartitionPrefix(end.Partition), "/")
			return err
		},
		func() (err error) {
			gapIndexes, err = a.listNumbers(ctx, getGapPrefix(end.Partition), "")
			return err
		})
	if err != nil {
		return comparison, err
	}
	// The epoch that has archived end has passed this comparison with all earlier ones.
	archivingID, lastEpoch := FindArchivingEpoch(end.Epochs, end.Index), end.Epochs[len(end.Epochs)-1]
	if !lastEpoch.Genesis && slices.Contains(gapIndexes, end.Index) {
		comparison.AcceptedEpochID = lastEpoch.Id
	} else if acceptedID > archivingID {
		comparison.AcceptedEpochID = acceptedID
	}
	for _, epochID := range epochIDs {
		if epochID < max(archivingID, acceptedID) || epochID == lastEpoch.Id {
			continue
		}
		if tail, found, err := a.findTail(ctx, end, epochID, cluster); err != nil {
			return Comparison{}, err
		} else if found {
			comparison.Tails = append(comparison.Tails, tail)
		}
	}
	return comparison, nil
}

// findTail reads no object unless the segments' names reach beyond end.
func (a *Archive) findTail(ctx context.Context, end End, epochID uint64, cluster *config.Cluster) (_ Tail, found bool, _ error) {
	epochPrefix := getEpochPrefix(end.Partition, epochID)
	last, err := a.findLastSegment(ctx, epochPrefix)
	position := slices.IndexFunc(end.Epochs, func(epoch *corepb.Epoch) bool { return epoch.Id == epochID })
	if err != nil || last.lastIndex == 0 || position >= 0 && last.lastIndex <= end.Index {
		return Tail{}, false, err
	}
	if isOwn, err := a.isEpochOfCluster(ctx, end.Partition, epochID, cluster); !isOwn || err != nil {
		return Tail{}, false, err
	}
	tail := Tail{EpochID: epochID, Index: last.lastIndex}
	if position < 0 || last.lastIndex >= end.Epochs[position+1].FirstIndex {
		return tail, true, nil
	}
	// An old disk may hold uncommitted entries at the indexes of archived ones.
	if tail.Entry, err = a.readEntry(ctx, last, last.lastIndex); errors.Is(err, blobstore.ErrDamaged) {
		err = nil // No retry can decide, so an operator must.
	}
	return tail, true, err
}

// isEpochOfCluster is false for an epoch of a predecessor or successor, which a restore's own check covers.
func (a *Archive) isEpochOfCluster(ctx context.Context, partition group.ID, epochID uint64, cluster *config.Cluster) (bool, error) {
	lineage, err := a.readEpochLineage(ctx, partition, epochID)
	_, restoreTime := config.SplitClusterID(cluster.ID)
	switch {
	case errors.Is(err, blobstore.ErrNotFound):
		// Without its lineage, a first segment is neither stable nor restorable.
		if err = a.checkLineageIsNotLost(ctx, partition, epochID); errors.Is(err, blobstore.ErrNotFound) {
			return true, nil
		}
		return false, err
	case errors.Is(err, blobstore.ErrDamaged):
		return true, nil
	case err != nil:
		return false, err
	case lineage.clusterID == "":
		return lineage.FoundingMembership == getFoundingMembership(cluster, partition), nil
	}
	return lineage.RestoreTime == restoreTime, nil
}

// readEntry returns the entry at index from one segment, or nil if that has none.
func (a *Archive) readEntry(ctx context.Context, location segmentLocation, index uint64) (*group.Entry, error) {
	segment, err := a.loadSegment(ctx, location)
	for _, entry := range segment.entries {
		if entry.Index == index {
			return &entry.Entry, nil
		}
	}
	return nil, err
}
