package ledger

// This file chooses a partition's current history for every reader. Epoch IDs follow the wall clock, so they order
// only the epochs of one cluster: a superseded cluster can begin a later epoch than its successor's.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
)

// GetEpochID returns the ID of the last epoch.
func (l *Lineage) GetEpochID() uint64 { return l.Epochs[len(l.Epochs)-1].Id }

// IsDiscardedBy reports whether the history that epochs describes lacks entries that l has archived.
func (l *Lineage) IsDiscardedBy(epochs []*corepb.Epoch) bool {
	index := slices.IndexFunc(epochs, func(epoch *corepb.Epoch) bool { return epoch.Id == l.GetEpochID() })
	return index < 0 || index+1 < len(epochs) && epochs[index+1].FirstIndex <= l.LastIndex
}

// isUnconfirmedTruncationOf reports whether l has lost archived entries of its own cluster, and has served nothing
// since. That is the history of a partition that halts, and a restore must not repeat its loss.
func (l *Lineage) isUnconfirmedTruncationOf(earlier *Lineage) bool {
	if l.firstUnconfirmedEpochID == 0 || l.RestoreTime != earlier.RestoreTime || !earlier.IsDiscardedBy(l.Epochs) {
		return false
	}
	return !slices.ContainsFunc(l.Epochs, func(epoch *corepb.Epoch) bool {
		return earlier.GetEpochID() < epoch.Id && epoch.Id < l.firstUnconfirmedEpochID
	})
}

// readAllLineages returns the lineages of partition in ascending order of epoch.
func (a *Archive) readAllLineages(ctx context.Context, partition group.ID) ([]*Lineage, error) {
	epochIDs, err := a.listNumbers(ctx, getLineagePrefix(partition), "")
	if err != nil {
		return nil, err
	}
	lineages := make([]*Lineage, len(epochIDs))
	err = a.runReads(ctx, len(epochIDs), func(index int) (err error) {
		lineages[index], err = a.readEpochLineage(ctx, partition, epochIDs[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	return lineages, a.inferRestoreTimes(ctx, lineages)
}

// selectLineage returns the last epoch of the cluster that was restored last, but for unconfirmed truncations.
func (a *Archive) selectLineage(ctx context.Context, partition group.ID) (*Lineage, error) {
	// Segments are listed before lineages, the reverse of the order of writes.
	writtenIDs, err := a.listNumbers(ctx, getPartitionPrefix(partition), "/")
	if err != nil {
		return nil, err
	}
	lineages, err := a.readAllLineages(ctx, partition)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(lineages, func(a, b *Lineage) int { return cmp.Compare(a.RestoreTime, b.RestoreTime) })
	var selected *Lineage
	var skippedIDs []uint64
	for _, lineage := range lineages {
		if err := a.inferUnconfirmedEpoch(ctx, partition, lineage, selected); err != nil {
			return nil, err
		}
		if isSkipped, err := a.checkUnconfirmedTruncation(ctx, partition, lineage, selected); err != nil {
			return nil, err
		} else if !isSkipped {
			selected = lineage
			continue
		}
		for _, epoch := range lineage.Epochs {
			if epoch.Id > selected.GetEpochID() {
				skippedIDs = append(skippedIDs, epoch.Id)
			}
		}
	}
	for _, epochID := range writtenIDs {
		hasLineage := slices.ContainsFunc(lineages, func(l *Lineage) bool { return l.GetEpochID() == epochID })
		if hasLineage || selected != nil && epochID < selected.GetEpochID() {
			continue
		}
		if err := a.checkLineageIsNotLost(ctx, partition, epochID); err != nil {
			return nil, err
		}
	}
	if selected == nil {
		return nil, fmt.Errorf("%w of partition %d", ErrEmpty, partition)
	}
	selected.SkippedEpochIDs = slices.DeleteFunc(skippedIDs, func(epochID uint64) bool {
		return slices.ContainsFunc(selected.Epochs, func(epoch *corepb.Epoch) bool { return epoch.Id == epochID })
	})
	selected.GreatestEpochID = slices.Max(append(writtenIDs, selected.GetEpochID()))
	return selected, nil
}

// inferRestoreTimes completes the lineages of older releases, which name no cluster. A founding membership belongs to
// one cluster. If no lineage with it names one, the cluster is the last that was restored before its first epoch.
func (a *Archive) inferRestoreTimes(ctx context.Context, lineages []*Lineage) error {
	timesByMembership := map[string]int64{}
	for _, lineage := range lineages {
		if lineage.clusterID != "" {
			_, timesByMembership[lineage.FoundingMembership] = config.SplitClusterID(lineage.clusterID)
		}
	}
	for _, lineage := range lineages {
		if lineage.clusterID != "" {
			continue
		}
		inferredTime, isKnown := timesByMembership[lineage.FoundingMembership]
		if epoch := lineage.Epochs[len(lineage.Epochs)-1]; !isKnown && !epoch.Genesis {
			restoreTimes, err := a.listRestoreTimes(ctx, "")
			if err != nil {
				return err
			}
			for _, restoreTime := range restoreTimes {
				if restoreTime <= time.Unix(0, epoch.UnixNanos).UnixMicro() {
					inferredTime = max(inferredTime, restoreTime)
				}
			}
		}
		lineage.RestoreTime, timesByMembership[lineage.FoundingMembership] = inferredTime, inferredTime
	}
	return nil
}
