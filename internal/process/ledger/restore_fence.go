package ledger

// A restore fences its predecessors without a conditional write. An archiver writes a segment, and then lists the
// markers. A restored node writes its marker, and then lists the segments. So either the archiver sees the marker, and
// pays nothing of that segment, or the restored node sees a segment that its restore has not read, and does not start.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

// ErrStaleRestore means that a restored cluster may lack entries that have paid, and must not start.
var ErrStaleRestore = errors.New("the restore is stale; delete its files, and run 'quorate backup restore' again")

// Observation is what decides a restore's cut. It consists of names only.
type Observation struct {
	// EpochEnds is indexed by partition, and includes those that were added to the cluster.
	EpochEnds [][]EpochEnd `json:"epoch_ends"`
	// ServedClusterIDs are the restored clusters with a serving record.
	ServedClusterIDs []string `json:"served_cluster_ids"`
}

// GetEpochEnds returns none for a partition beyond EpochEnds.
func (o *Observation) GetEpochEnds(partition group.ID) []EpochEnd {
	if int(partition) >= len(o.EpochEnds) {
		return nil
	}
	return o.EpochEnds[partition]
}

// EpochEnd says how far the segments of an epoch reach.
type EpochEnd struct {
	RequiredEnd
	HasLineage bool `json:"has_lineage"`
}

// ReadObservation must precede a restore's other reads, so that the cut covers all that it names.
func (a *Archive) ReadObservation(ctx context.Context, cluster *config.Cluster) (*Observation, error) {
	partitionCount, err := a.CountPartitions(ctx)
	observation := &Observation{EpochEnds: make([][]EpochEnd, max(partitionCount, cluster.GetTotalPartitionCount()))}
	if err == nil {
		err = a.checkPartitions(ctx, len(observation.EpochEnds), func(partition group.ID) (err error) {
			observation.EpochEnds[partition], err = a.listEpochEnds(ctx, partition)
			return err
		})
	}
	if err == nil {
		observation.ServedClusterIDs, err = a.listServedClusters(ctx, cluster.ID)
	}
	return observation, err
}

func (a *Archive) listEpochEnds(ctx context.Context, partition group.ID) (ends []EpochEnd, _ error) {
	lineageIDs, lineageErr := a.listNumbers(ctx, getLineagePrefix(partition), "")
	epochIDs, err := a.listNumbers(ctx, getPartitionPrefix(partition), "/")
	for _, epochID := range epochIDs {
		if last, err := a.findLastSegment(ctx, getEpochPrefix(partition, epochID)); err != nil {
			return nil, err
		} else if last.lastIndex > 0 {
			ends = append(ends, EpochEnd{RequiredEnd{epochID, last.lastIndex}, slices.Contains(lineageIDs, epochID)})
		}
	}
	return ends, cmp.Or(lineageErr, err)
}

// listServedClusters returns the restored relatives of clusterID that have served, oldest first.
func (a *Archive) listServedClusters(ctx context.Context, clusterID string) (servedIDs []string, _ error) {
	originalID, _ := config.SplitClusterID(clusterID)
	restoreTimes, err := a.listRestoreTimes(ctx, originalID+"-")
	slices.Sort(restoreTimes)
	for _, restoreTime := range restoreTimes {
		restoredID := config.MakeSuccessorID(originalID, time.UnixMicro(restoreTime))
		if hasServed, err := a.HasServed(ctx, restoredID); err != nil {
			return nil, err
		} else if hasServed {
			servedIDs = append(servedIDs, restoredID)
		}
	}
	return servedIDs, err
}

// ClaimRestoreID precedes RecordRestore. It returns ErrStaleRestore if a restore with another nonce has the ID of cluster.
// The nonce is not part of that ID, because older releases must be able to parse it.
func (a *Archive) ClaimRestoreID(ctx context.Context, cluster *config.Cluster, nonce string) error {
	return a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		otherNonce, err := pinned.claimExclusively(ctx, getVotePrefix(cluster)+"restore-", nonce)
		if otherNonce != "" {
			return fmt.Errorf("another restore has the cluster ID %s: %w", cluster.ID, ErrStaleRestore)
		}
		return err
	})
}

// claimExclusively returns another claimant under prefix, or "". It writes before it lists, so at most one gets "".
// A claimant that comes after another has been listed writes nothing, and so does not disturb it.
func (a *Archive) claimExclusively(ctx context.Context, prefix, claimant string) (otherClaimant string, _ error) {
	if err := a.store.ProbeListing(ctx, probePrefix); err != nil {
		return "", err
	}
	names, err := a.store.List(ctx, prefix)
	if err == nil && len(names) == 0 {
		names, err = a.store.WriteThenList(ctx, prefix, claimant)
	}
	for _, name := range names {
		if name != prefix+claimant {
			return name[len(prefix):], nil
		}
	}
	return "", err
}

// VerifyRestore follows RecordRestore. Unless cluster has served, it returns ErrStaleRestore if the archive differs
// from expected, which may be nil if an older release has restored cluster. It also returns ErrSuperseded.
func (a *Archive) VerifyRestore(ctx context.Context, cluster *config.Cluster, expected *Observation) error {
	return a.usePinned(ctx, func(pinned *Archive) error {
		actual, err := pinned.ReadObservation(ctx, cluster)
		if err != nil {
			return err
		}
		// The record precedes the cluster's own segments, so it is read after them.
		hasServed, err := pinned.HasServed(ctx, cluster.ID)
		isRecorded, markerErr := pinned.CheckCurrent(ctx, cluster.ID)
		if err = cmp.Or(markerErr, err); err != nil || hasServed || expected == nil {
			return err
		} else if !isRecorded {
			return fmt.Errorf("%w: it lacks the marker of cluster %s", ErrNotContinued, cluster.ID)
		}
		if !slices.Equal(actual.ServedClusterIDs, expected.ServedClusterIDs) {
			return fmt.Errorf("the restored clusters that have served are %v, expected %v: %w",
				actual.ServedClusterIDs, expected.ServedClusterIDs, ErrStaleRestore)
		}
		for partition, ends := range actual.EpochEnds {
			if !slices.Equal(ends, expected.GetEpochEnds(group.ID(partition))) {
				return fmt.Errorf("the segments of partition %d have changed since the restore read them: %w", partition, ErrStaleRestore)
			}
		}
		return nil
	})
}

// FindLastGap returns the greatest log index of an accepted gap of partition, or 0.
func (a *Archive) FindLastGap(ctx context.Context, partition group.ID) (uint64, error) {
	gapIndexes, err := a.listNumbers(ctx, getGapPrefix(partition), "")
	return slices.Max(append(gapIndexes, 0)), err
}
