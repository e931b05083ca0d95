package channels

// A cold start may have discarded this partition's part of a transaction, and
// also every record of the peers that hold the other parts. The partition
// therefore serves nothing until two stages have ended with every peer:
//
//  1. Compared: both ends of the channel agree, and the peer has logged the new
//     epoch. Until it has, its log can still accept a message of the lost history.
//  2. Confirmed: the peer has also compared all its other channels, and has not
//     halted. If the next partition of a route lost the attempt too, the mismatch is on one of those.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

// ComparisonStage is how far the comparison with one peer has come in the current epoch.
type ComparisonStage uint8

// The stages, in order.
const (
	StageUncompared ComparisonStage = iota
	StageCompared
	StageConfirmed
)

var stepChannelConfirmed = probe.NewStep("core.channel_confirmed")

// comparisonSummary is derived from the stages of all peers.
type comparisonSummary struct {
	unconfirmedPeers []group.ID
	uncomparedCount  int
}

// GetComparisonStage returns StageConfirmed unless the current epoch began with a cold start.
func (t *Table) GetComparisonStage(peer group.ID) ComparisonStage {
	switch channel := t.GetChannel(peer); {
	case len(t.lineage.ListEpochs()) == 0 || t.lineage.ListEpochs()[len(t.lineage.ListEpochs())-1].Genesis || peer == t.partition:
		return StageConfirmed
	case channel.GetConfirmedEpoch() == t.lineage.GetEpoch():
		return StageConfirmed
	case channel.GetComparedEpoch() == t.lineage.GetEpoch():
		return StageCompared
	}
	return StageUncompared
}

// GetBatchStage returns the stage to which batch takes its sender's comparison, unless it is a mismatch.
func (t *Table) GetBatchStage(batch *corepb.ChannelBatch) ComparisonStage {
	switch {
	case batch.LoggedReceiverEpoch != t.lineage.GetEpoch():
		return StageUncompared
	case !batch.AllChannelsAgree:
		return StageCompared
	}
	return StageConfirmed
}

// ListUnconfirmedPeers returns the peers below StageConfirmed, in ascending order, for reading until the next entry. While there is
// one, the leader must propose no command, query or channel message, and no replica may answer a query.
func (t *Table) ListUnconfirmedPeers() []group.ID { return t.comparison.unconfirmedPeers }

// FindFirstUnconfirmedEpoch returns an epoch from which on the partition has served
// nothing, because one peer has confirmed none of them, or 0 if there is no such epoch.
func (t *Table) FindFirstUnconfirmedEpoch() uint64 {
	for _, epoch := range t.lineage.ListEpochs() {
		for _, peer := range t.comparison.unconfirmedPeers {
			if !epoch.Genesis && t.GetChannel(peer).GetConfirmedEpoch() < epoch.Id {
				return epoch.Id
			}
		}
	}
	return 0
}

// IsSpare reports whether this partition is outside the placement table. It then has no entities and no peers.
func (t *Table) IsSpare() bool { return int(t.partition) >= t.locator.Placement.GetPartitionCount() }

// GetChannelCount returns the number of partitions with which this one has a channel, itself included. They have the IDs below it.
func (t *Table) GetChannelCount() int {
	if t.IsSpare() {
		return 0
	}
	return t.locator.Placement.GetPartitionCount()
}

// SummarizeComparisons follows each change of the epoch.
func (t *Table) SummarizeComparisons() {
	summary := comparisonSummary{}
	for peer := range group.ID(t.GetChannelCount()) {
		if stage := t.GetComparisonStage(peer); stage != StageConfirmed {
			summary.unconfirmedPeers = append(summary.unconfirmedPeers, peer)
			if stage == StageUncompared {
				summary.uncomparedCount++
			}
		}
	}
	t.comparison = summary
}

// recordComparison requires that batch is no mismatch.
func (t *Table) recordComparison(channel *corepb.Channel, batch *corepb.ChannelBatch) {
	stage, previousStage := t.GetBatchStage(batch), t.GetComparisonStage(group.ID(channel.Peer))
	if stage <= previousStage {
		return
	}
	if previousStage == StageUncompared {
		t.comparison.uncomparedCount--
	}
	if channel.ComparedEpoch = t.lineage.GetEpoch(); stage == StageConfirmed {
		stepChannelConfirmed.Record()
		channel.ConfirmedEpoch = t.lineage.GetEpoch()
		// This partition may have lost its part of the same history, without a trace in the archive.
		if batch.HasAcceptedLoss && version.CommandGate.AppliesAt(t.metadata.Version) {
			t.metadata.AcceptedLossEpoch = t.lineage.GetEpoch()
		}
		index, _ := slices.BinarySearch(t.comparison.unconfirmedPeers, group.ID(channel.Peer))
		t.comparison.unconfirmedPeers = slices.Delete(t.comparison.unconfirmedPeers, index, index+1)
	}
}

// DoAllChannelsAgree returns the value of ChannelBatch.all_channels_agree.
func (t *Table) DoAllChannelsAgree() bool {
	return !t.IsHalted() && t.comparison.uncomparedCount == 0
}
