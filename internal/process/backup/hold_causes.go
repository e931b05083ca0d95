package backup

// Under protocol 4 the latest consistent cut of the original archive holds every intent that a gateway has received.
// This file finds the reasons why another cut may not. Its cluster then pays only after an operator's release.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/backup/causality"
)

// listHoldCauses requires that no partition can advance, and that each still has its next entry.
func (b *cutBuilder) listHoldCauses(ctx context.Context, gateways []config.Gateway) (causes []config.HoldCause, _ error) {
	cluster, partitions := b.Manifest.Cluster, b.listServingPartitions()
	inheritCauses := func(restoreTime int64, earlierCauses []config.HoldCause) {
		isOfLaterCluster := func(state *wire.MatchingState) bool {
			_, releasedTime := config.SplitClusterID(state.GetReleasedClusterId())
			return releasedTime >= restoreTime
		}
		if len(gateways) == 0 { // No release ends the other causes.
			earlierCauses = slices.DeleteFunc(slices.Clone(earlierCauses), func(cause config.HoldCause) bool { return !cause.DiscardsHistory() })
		}
		if slices.ContainsFunc(partitions, func(p *restoredPartition) bool { return !p.hasRelease(gateways, isOfLaterCluster) }) {
			causes = append(causes, earlierCauses...)
		}
	}
	_, restoreTime := config.SplitClusterID(cluster.ID)
	inheritCauses(restoreTime, cluster.HoldCauses)
	hasArchive := b.Archive != nil && !b.NewArchive
	if !hasArchive {
		causes = append(causes, config.HoldCauseNewArchive)
	} else if last, err := b.Archive.ReadLastRestore(ctx, cluster.ID); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrArchive, err)
	} else {
		inheritCauses(last.Time, last.HoldCauses)
	}
	causesByPartition := make([][]config.HoldCause, len(b.partitions))
	err := b.forEachPartition(ctx, func(p *restoredPartition) (err error) {
		if !p.isSpare() {
			causesByPartition[p.Partition], err = b.listPartitionCauses(ctx, p, gateways, hasArchive)
		}
		return err
	})
	causes = append(causes, slices.Concat(causesByPartition...)...)
	slices.Sort(causes)
	return slices.Compact(causes), err
}

func (b *cutBuilder) listPartitionCauses(
	ctx context.Context, p *restoredPartition, gateways []config.Gateway, hasArchive bool,
) (causes []config.HoldCause, _ error) {
	// A cold start under an earlier protocol stays a cause after the upgrade, until its hold is released.
	if losses := p.machine.GetLostHistory(); losses.HasManualHolds() && losses.HasEarlierProtocolLoss() ||
		!version.ManualHolds.AppliesAt(max(p.machine.GetProtocolVersion(), b.Manifest.Cluster.ProtocolVersion)) {
		causes = append(causes, config.HoldCauseEarlierProtocol)
	}
	if p.isArchiveUnreadable || p.next != nil && p.wasEntryKept(p.next, p.machine.GetLineage().GetEpoch()) &&
		b.frontier.HasCauses(p.Partition, causality.ListDependencies(p.machine, len(b.partitions), &p.next.Decoded)) {
		causes = append(causes, config.HoldCauseEarlierCut)
	}
	if !hasArchive {
		return causes, nil
	}
	archiveCauses, err := p.listAcceptedLosses(ctx, b.Archive, gateways)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrArchive, err)
	}
	causes = append(causes, archiveCauses...)
	if err = p.checkUnarchivedEpoch(ctx, &b.CutOptions); errors.Is(err, ErrDiscardedBackup) && b.NoRollForward {
		return append(causes, config.HoldCauseEarlierCut), nil
	}
	return causes, describeGroupError(p.Partition, err)
}

// listAcceptedLosses returns the causes that operators have recorded in the archive, unless the cut is past them.
func (p *restoredPartition) listAcceptedLosses(ctx context.Context, archive Archive, gateways []config.Gateway) (causes []config.HoldCause, _ error) {
	gapIndex, err := archive.FindLastGap(ctx, p.Partition)
	if gapIndex > p.machine.Summarize().Position.Index {
		causes = append(causes, config.HoldCauseNewArchive)
	}
	if err != nil {
		return nil, err
	}
	epochs := p.machine.GetLineage().ListEpochs()
	if p.ArchiveEpoch != 0 {
		epochs = p.lineage.Epochs // The cut may end before the epoch that has discarded the entries.
	}
	epochID, err := archive.FindAcceptedLoss(ctx, p.Partition, epochs)
	if !p.hasRelease(gateways, func(state *wire.MatchingState) bool { return state.GetReleasedEpoch() >= epochID }) {
		causes = append(causes, config.HoldCauseAcceptedLoss)
	}
	return causes, err
}

// hasRelease reports whether isReleased holds for the state, which may be nil, of each of gateways or else of the placeholder.
func (p *restoredPartition) hasRelease(gateways []config.Gateway, isReleased func(*wire.MatchingState) bool) bool {
	states := map[string]*wire.MatchingState{}
	for _, outbox := range p.machine.GetOutboxes().ListOutboxes() {
		states[outbox.Gateway] = outbox.Matching
	}
	return !slices.ContainsFunc(config.AddPlaceholderGateway(gateways), func(gateway config.Gateway) bool {
		return !isReleased(states[gateway.Name])
	})
}
