package ledger

// This file finds the archived entries that a running cluster has lost in its cold starts, or by its restore.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
)

// maxDiscardedTimeLead bounds how far a stamp that a restore has discarded may be ahead of every clock, and still count.
// It is also the longest wait of a cluster that was restored to leave a future log time.
const maxDiscardedTimeLead = 5 * time.Minute

// ErrUnreadableLoss means that the archive shows discarded entries, and that reading the last of them has failed.
var ErrUnreadableLoss = errors.New("cannot read the last discarded entries")

// discardedEpoch has archived entries without which successor began.
type discardedEpoch struct {
	id        uint64
	successor *corepb.Epoch
}

// listDiscardedEpochs returns the epochs of cluster with archived entries that the history of epochs lacks,
// and the IDs of such epochs of its predecessors.
func (a *Archive) listDiscardedEpochs(
	ctx context.Context, partition group.ID, epochs []*corepb.Epoch, cluster *config.Cluster,
) (discarded []discardedEpoch, predecessorEpochIDs []uint64, _ error) {
	var lineages []*Lineage
	err := a.usePinned(ctx, func(pinned *Archive) (err error) {
		if lineages, err = pinned.readAllLineages(ctx, partition); err != nil {
			return err
		}
		return pinned.CheckOwner(ctx, cluster)
	})
	_, restoreTime := config.SplitClusterID(cluster.ID)
	for _, lineage := range lineages {
		if lineage.RestoreTime > restoreTime || !lineage.IsDiscardedBy(epochs) {
			continue
		}
		if lineage.RestoreTime < restoreTime {
			predecessorEpochIDs = append(predecessorEpochIDs, lineage.GetEpochID())
			continue
		}
		// A lost epoch can have a greater ID than any that followed it.
		index := slices.IndexFunc(epochs, func(epoch *corepb.Epoch) bool { return epoch.Id > lineage.GetEpochID() })
		if index < 0 {
			index = len(epochs) - 1
		}
		discarded = append(discarded, discardedEpoch{lineage.GetEpochID(), epochs[index]})
	}
	return discarded, predecessorEpochIDs, err
}

// FindDiscardingEpoch returns the last of epochs that began without entries that cluster has archived, or 0.
// An epoch that began at an accepted gap counts too, since the archive could not show whether its disks were old.
func (a *Archive) FindDiscardingEpoch(
	ctx context.Context, partition group.ID, epochs []*corepb.Epoch, cluster *config.Cluster,
) (discardingID uint64, _ error) {
	discarded, _, err := a.listDiscardedEpochs(ctx, partition, epochs, cluster)
	if err == nil {
		// A lineage's LastIndex may be stale, and does not show replaced entries.
		discardingID, err = a.FindAcceptedLoss(ctx, partition, epochs)
	}
	for _, epoch := range discarded {
		discardingID = max(discardingID, epoch.successor.Id)
	}
	gapIndexes, gapErr := a.listNumbers(ctx, getGapPrefix(partition), "")
	for _, epoch := range epochs {
		if !epoch.Genesis && slices.Contains(gapIndexes, epoch.ArchivedIndex) {
			discardingID = max(discardingID, epoch.Id)
		}
	}
	return discardingID, cmp.Or(err, gapErr)
}

// FindLostTime returns the latest stamp of a lost entry that is after the time of the cold start that lost it, or 0.
// Such a stamp proves that the clocks of one of the two were wrong.
func (a *Archive) FindLostTime(
	ctx context.Context, partition group.ID, epochs []*corepb.Epoch, cluster *config.Cluster,
) (lostUnixNanos int64, _ error) {
	discarded, predecessorEpochIDs, err := a.listDiscardedEpochs(ctx, partition, epochs, cluster)
	if err != nil {
		return 0, err
	}
	for _, epoch := range discarded {
		unixNanos, err := a.readLastStamp(ctx, getEpochPrefix(partition, epoch.id))
		if err != nil {
			return lostUnixNanos, fmt.Errorf("%w: %w", ErrUnreadableLoss, err)
		}
		if unixNanos > epoch.successor.UnixNanos+core.MaxClockSkewNanos {
			lostUnixNanos = max(lostUnixNanos, unixNanos)
		}
	}
	if len(predecessorEpochIDs) == 0 {
		return lostUnixNanos, nil
	}
	unixNanos, err := a.findDiscardedTime(ctx, partition, predecessorEpochIDs, epochs[len(epochs)-1].UnixNanos, cluster.ID)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnreadableLoss, err)
	}
	return max(lostUnixNanos, unixNanos), err
}

// findDiscardedTime is FindLostTime for the epochs of a cluster's predecessors. A restore is the way out of a future log
// time, so a stamp counts only if the clock of the cold start, or that of the restore command, makes it plausible.
func (a *Archive) findDiscardedTime(
	ctx context.Context, partition group.ID, epochIDs []uint64, coldStartUnixNanos int64, clusterID string,
) (discardedUnixNanos int64, _ error) {
	restoreUnixNanos, err := a.readRestoreClock(ctx, clusterID)
	maxUnixNanos := max(coldStartUnixNanos, restoreUnixNanos) + int64(maxDiscardedTimeLead)
	for _, epochID := range slices.Backward(epochIDs) {
		unixNanos, readErr := a.readLastStamp(ctx, getEpochPrefix(partition, epochID))
		if unixNanos > coldStartUnixNanos+core.MaxClockSkewNanos && unixNanos <= maxUnixNanos {
			discardedUnixNanos = max(discardedUnixNanos, unixNanos)
		}
		err = cmp.Or(err, readErr)
	}
	return discardedUnixNanos, err
}

// readRestoreClock returns the time at which clusterID was restored, or 0 if its
// restore time is no reading of a clock, because it had to follow a later one.
func (a *Archive) readRestoreClock(ctx context.Context, clusterID string) (unixNanos int64, _ error) {
	originalID, restoreTime := config.SplitClusterID(clusterID)
	restoreTimes, err := a.listRestoreTimes(ctx, originalID+"-")
	if err != nil || slices.Contains(restoreTimes, restoreTime-1) {
		return 0, err
	}
	return time.UnixMicro(restoreTime).UnixNano(), nil
}

// readLastStamp returns the latest stamp in an epoch's last segment, or 0 if it has no segment.
func (a *Archive) readLastStamp(ctx context.Context, epochPrefix string) (unixNanos int64, _ error) {
	segment, err := a.loadLastSegment(ctx, epochPrefix)
	for _, entry := range segment.entries {
		decoded := &corepb.Entry{}
		if err := decoded.UnmarshalVTUnsafe(entry.Data); err != nil {
			return 0, err
		}
		unixNanos = max(unixNanos, decoded.UnixNanos)
	}
	return unixNanos, err
}
