package channel

// Every new leader contacts every partition, and after a cold start each pair exchanges about six batches. A batch's
// positions grow with the number of partitions, so sending them each time costs its cube. A batch without messages therefore
// omits them, and names an entry since which its received cursor is unchanged. A receiver logs it only once its own positions
// cover that entry, and so all its causes. Otherwise it asks for the positions, and one answer covers many other peers.
//
// Sending one vector for each pair of nodes was rejected: the receivers would still merge one for each batch.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
)

// maxPositionRequestCount bounds the peers that a leader asks for their positions at a time.
const maxPositionRequestCount = 4

var (
	stepRequestPositions = probe.NewStep("partition.request_channel_positions")
	stepOmitPositions    = probe.NewStep("partition.omit_channel_positions")
)

// omissionState is the part of a Table that serves omitted positions.
type omissionState struct {
	// base is an entry of this epoch with output commit, after which no received cursor changed before this term.
	// It has no positions, and its index is 0 until the leader knows such an entry.
	base batchOrigin
	// uncovered has at most one batch of each peer.
	uncovered []*peerChannel
	// needsReview is true if reviewUncoveredBatches may make progress.
	needsReview bool
	// awaitedOrigin is that of the last comparison with positions, whose entry may cover the other batches. It counts until awaitedEndTime.
	awaitedOrigin  session.Position
	awaitedEndTime time.Duration
}

// peerOmission is the part of a peerChannel that serves omitted positions.
type peerOmission struct {
	// receiptIndex and receiptRootPrefix describe the last entry of this term that has changed the received cursor after the base, or are 0.
	receiptIndex, receiptRootPrefix uint64
	// isReceiptUnlogged is true if the peer may still have to log the received cursor. Only speed depends on it.
	isReceiptUnlogged bool
	// needsPositions is true if the peer has asked for them.
	needsPositions bool
	// isListed is true while uncovered has the channel. uncoveredBatch has omitted positions that this partition lacks, or is nil.
	isListed       bool
	isRequested    bool
	uncoveredBatch *corepb.ChannelBatch
	// requestTime is when the leader asked for those positions, if isRequested.
	requestTime time.Duration
}

// adoptEpochBase lets all leaders of an epoch name its first entry while it has an unconfirmed peer: no message is logged
// until then. Otherwise every peer would log the positions of each new leader. The entry has no term, and so needs no root.
func (t *Table) adoptEpochBase() {
	epochs, outputCommitIndex := t.machine.GetLineage().ListEpochs(), t.machine.GetLedger().GetArchiveState().OutputCommitIndex
	if len(t.machine.GetChannels().ListUnconfirmedPeers()) > 0 && outputCommitIndex != 0 && outputCommitIndex < epochs[len(epochs)-1].FirstIndex {
		t.omission.base.index = epochs[len(epochs)-1].FirstIndex
	}
}

// releaseBase precedes the release of the entry's channels.
func (t *Table) releaseBase(summary *core.Summary) {
	if summary.Archive.HasOutputCommit && t.omission.base.index == 0 {
		t.omission.base = batchOrigin{index: summary.TokenPosition.Index, rootPrefix: core.GetRootPrefix(summary.AuditRoot)}
	}
	if len(t.omission.uncovered) > 0 {
		t.requestReview()
	}
}

// recordReceipt follows the release of an entry that has changed the received cursor of channel.
func (t *Table) recordReceipt(channel *peerChannel) {
	if channel.isReceiptUnlogged = true; t.omission.base.index != 0 {
		channel.receiptIndex, channel.receiptRootPrefix = t.released.TokenPosition.Index, core.GetRootPrefix(t.released.AuditRoot)
	}
}

// addOrigin completes the batch of message.
func (t *Table) addOrigin(channel *peerChannel, message *corepb.PeerMessage) {
	batch := message.ChannelBatch
	message.PositionsRequested = channel.uncoveredBatch != nil && channel.isRequested
	// The peer has the causes of the messages that it has acknowledged.
	namesNewMessage := len(batch.Messages) > 0 || batch.Start.GetSequence() > max(batch.AcknowledgedSequence, channel.getAcknowledgedSequence())
	// A request without positions could cause a request in turn, without end.
	message.PositionsOmitted = t.omission.base.index != 0 && !namesNewMessage && !batch.Mismatch &&
		!message.PositionsRequested && !channel.needsPositions && !channel.isReceiptUnlogged
	if !message.PositionsOmitted {
		t.getOrigin().addToBatch(batch)
		return
	}
	stepOmitPositions.Record()
	if t.omission.base.addToBatch(batch); channel.receiptIndex != 0 {
		batch.SenderIndex, batch.SenderRootPrefix = channel.receiptIndex, channel.receiptRootPrefix
	}
}

func getOriginPosition(batch *corepb.ChannelBatch) session.Position {
	return session.Position{Partition: group.ID(batch.Sender), Epoch: batch.SenderEpoch, Index: batch.SenderIndex}
}

// mayLogBatch is false only if batch, which has no messages, can never enter the log, not even as the channel's acknowledgement.
func (t *Table) mayLogBatch(channel *peerChannel, batch *corepb.ChannelBatch) bool {
	table := t.machine.GetChannels()
	acknowledged := max(channel.getAcknowledgedSequence(), table.GetChannel(channel.peer).GetAcknowledged().GetSequence())
	// See ProposeAcknowledgements. A peer without epoch ends has had no earlier epoch.
	mayNameEarlierEpoch := len(batch.EpochEnds) > 0 && !table.CoversPosition(session.Position{Partition: channel.peer, Epoch: batch.SenderEpoch})
	return batch.Received.GetSequence() > acknowledged || mayNameEarlierEpoch || t.advancesComparison(channel, batch) || table.IsMismatch(batch)
}

// holdUncoveredBatch reports whether the batch of message must wait for the sender's positions.
func (t *Table) holdUncoveredBatch(channel *peerChannel, message *corepb.PeerMessage) bool {
	batch := message.ChannelBatch
	if !message.PositionsOmitted || t.machine.GetChannels().CoversPosition(getOriginPosition(batch)) {
		channel.uncoveredBatch, channel.isRequested = nil, false
		return false
	}
	if !t.mayLogBatch(channel, batch) {
		return false
	}
	if channel.uncoveredBatch = batch; !channel.isListed {
		channel.isListed, t.omission.uncovered = true, append(t.omission.uncovered, channel)
	}
	if len(t.omission.uncovered) <= maxPositionRequestCount {
		t.requestReview()
	}
	return true
}

// awaitPositions suspends the requests for positions until those of batch, which is about to be proposed, are merged.
func (t *Table) awaitPositions(batch *corepb.ChannelBatch) {
	t.omission.awaitedOrigin, t.omission.awaitedEndTime = getOriginPosition(batch), t.config.Loop.GetElapsed()+t.getProbeTimeout()
}

func (t *Table) requestReview() {
	t.omission.needsReview = true
	t.triggerSend()
}

// reviewUncoveredBatches accepts the batches that are covered now, and asks for the positions of some others.
func (t *Table) reviewUncoveredBatches() {
	o, table, now, requestCount := &t.omission, t.machine.GetChannels(), t.config.Loop.GetElapsed(), 0
	if o.needsReview = false; len(o.uncovered) == 0 {
		return
	}
	timeout := t.getProbeTimeout()
	o.uncovered = slices.DeleteFunc(o.uncovered, func(channel *peerChannel) bool {
		switch batch := channel.uncoveredBatch; {
		case batch == nil || t.isStopped || batch.SenderEpoch != channel.epoch:
		case table.CoversPosition(getOriginPosition(batch)):
			t.acceptChannelBatch(channel, batch)
			t.markChannelChanged(channel.peer)
		case !channel.isRequested:
			return false
		case now-channel.requestTime <= timeout:
			requestCount++
			return false
		}
		channel.uncoveredBatch, channel.isListed, channel.isRequested = nil, false, false
		return true
	})
	if len(o.uncovered) == 0 {
		return
	}
	if t.config.ArmTick(); now < o.awaitedEndTime && !table.CoversPosition(o.awaitedOrigin) {
		return
	}
	// If all leaders began with the same peer, they would learn the same positions.
	first := t.config.Loop.GetRandom().IntN(len(o.uncovered))
	for offset := 0; offset < len(o.uncovered) && requestCount < maxPositionRequestCount && !t.isStopped; offset++ {
		if channel := o.uncovered[(first+offset)%len(o.uncovered)]; !channel.isRequested {
			stepRequestPositions.Record()
			channel.isRequested, channel.requestTime = true, now
			requestCount++
			t.sendBatch(channel, t.getPeerNode(channel), true)
		}
	}
}
