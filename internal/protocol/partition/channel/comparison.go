package channel

// After a cold start every pair of partitions exchanges about six batches, and a batch's positions grow with the number
// of partitions, so sending them each time costs its cube. A batch that only compares the channel therefore omits them.
// It names the entry since which its cursors are unchanged, and is logged only by a receiver whose own positions cover
// that entry, and so all its causes. Otherwise the receiver asks for the positions. One answer covers many other peers.
//
// Sending one vector for each pair of nodes was rejected: the receivers would still merge one for each batch.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
)

const (
	// maxPositionRequestCount bounds the peers that a leader asks for their positions at a time.
	maxPositionRequestCount = 4
	// maxComparisonsPerTick bounds the batches that a leader sends unasked. A busy node's ticks are late, so its loops
	// keep short turns. Without the bound they counted as stalled, and each new leader began again.
	maxComparisonsPerTick = 16
	// Each unconfirmed peer lengthens a leader's timeouts by resendDelayPerPeer, which bounds its resends to 100 a second,
	// and the interval of its ticks by tickDelayPerPeer. Peers announce their progress, so resends only replace lost batches.
	resendDelayPerPeer = 10 * time.Millisecond
	tickDelayPerPeer   = time.Millisecond
)

var (
	stepRequestPositions = probe.NewStep("partition.request_channel_positions")
	stepOmitPositions    = probe.NewStep("partition.omit_channel_positions")
)

// comparisonState is the part of a Table that serves comparisons.
type comparisonState struct {
	// base describes the first entry with output commit that the leader has released in baseEpoch. It has no positions.
	base      batchOrigin
	baseEpoch uint64
	// queue has the channels that wait to send a batch, and sentCount is how many have since the last tick.
	queue     []*peerChannel
	sentCount int
	// uncovered has at most one batch of each peer.
	uncovered []*peerChannel
	// needsReview is true if reviewUncoveredBatches may make progress.
	needsReview  bool
	nextTickTime time.Duration
}

// peerComparison is the part of a peerChannel that serves comparisons.
type peerComparison struct {
	// hasTraffic is true once a cursor has changed in this term.
	hasTraffic bool
	// isPeerComparing is ChannelBatch.comparison_requested of the peer's last batch.
	isPeerComparing bool
	// needsBatch, needsReply and needsPositions describe the next batch. isQueued is true while queue has the channel.
	needsBatch, needsReply, needsPositions, isQueued bool
	// uncoveredBatch has omitted positions that this partition lacks, or is nil. isListed is true while uncovered has the channel.
	uncoveredBatch *corepb.ChannelBatch
	isListed       bool
	// requestTime is when the leader asked for those positions, if isRequested.
	isRequested bool
	requestTime time.Duration
}

// getTimeoutExtension returns what a wait for a peer adds to its timeout.
func (t *Table) getTimeoutExtension() time.Duration {
	return t.config.GetAttemptDelay() + time.Duration(len(t.machine.GetChannels().ListUnconfirmedPeers()))*resendDelayPerPeer
}

// skipsTick reports whether the last tick is too recent for the number of unconfirmed peers.
func (t *Table) skipsTick() bool {
	peerCount, now := len(t.machine.GetChannels().ListUnconfirmedPeers()), t.config.Loop.GetElapsed()
	if peerCount > 0 && now < t.comparison.nextTickTime {
		return true
	}
	t.comparison.nextTickTime = now + time.Duration(peerCount)*tickDelayPerPeer
	return false
}

// releaseComparisons precedes the change of t.released to summary.
func (t *Table) releaseComparisons(summary *core.Summary) {
	if c := &t.comparison; summary.Archive.HasOutputCommit && c.baseEpoch != summary.Position.Epoch {
		c.baseEpoch = summary.Position.Epoch
		c.base = batchOrigin{index: summary.TokenPosition.Index, rootPrefix: core.GetRootPrefix(summary.AuditRoot)}
	}
	if summary.AllChannelsAgree && !t.released.AllChannelsAgree {
		for offset := range t.peers {
			if channel := t.peers[(int(t.router.ID)+offset)%len(t.peers)]; channel != nil && channel.isPeerComparing {
				t.queueComparison(channel, false)
			}
		}
	}
	if len(t.comparison.uncovered) > 0 {
		t.requestReview()
	}
}

// releaseComparison precedes the change of c.released to next.
func (t *Table) releaseComparison(c *peerChannel, next *channels.Summary) {
	c.hasTraffic = c.hasTraffic || next.SentSequence != c.released.SentSequence || next.Received.GetSequence() != c.released.Received.GetSequence()
	if c.isPeerComparing && next.PeerEpoch != c.released.PeerEpoch {
		t.queueComparison(c, false)
	}
}

// probePeer sends a batch that requests a reply. Until the peer is confirmed, the batch waits for its turn.
func (t *Table) probePeer(channel *peerChannel, node group.NodeID) {
	if channel.released.Stage == channels.StageConfirmed {
		t.sendBatch(channel, node, true)
	} else {
		t.queueComparison(channel, true)
	}
}

func (t *Table) queueComparison(channel *peerChannel, needsReply bool) {
	channel.needsBatch, channel.needsReply = true, channel.needsReply || needsReply
	if !channel.isQueued {
		channel.isQueued, t.comparison.queue = true, append(t.comparison.queue, channel)
		t.triggerSend()
	}
}

// sendQueuedComparisons leaves a batch that cannot be sent to a later probe.
func (t *Table) sendQueuedComparisons() {
	c := &t.comparison
	for ; len(c.queue) > 0 && c.sentCount < maxComparisonsPerTick && !t.isStopped; c.queue = c.queue[1:] {
		channel := c.queue[0]
		if channel.isQueued = false; channel.needsBatch && t.sendBatch(channel, t.getPeerNode(channel), channel.needsReply) {
			c.sentCount++
		}
	}
	if c.sentCount > 0 {
		t.config.ArmTick()
	}
}

// addOrigin completes the batch of message.
func (t *Table) addOrigin(channel *peerChannel, message *corepb.PeerMessage) {
	batch := message.ChannelBatch
	message.PositionsRequested = channel.uncoveredBatch != nil && channel.isRequested
	// A request without positions could cause a request in turn, without end.
	message.PositionsOmitted = !message.PositionsRequested && (batch.ComparisonRequested || channel.isPeerComparing) && batch.SenderEpoch == t.comparison.baseEpoch &&
		len(batch.Messages) == 0 && !batch.Mismatch && !channel.hasTraffic && !channel.needsPositions
	if message.PositionsOmitted {
		stepOmitPositions.Record()
		t.comparison.base.addToBatch(batch)
	} else {
		t.getOrigin().addToBatch(batch)
	}
}

func (t *Table) coversOrigin(batch *corepb.ChannelBatch) bool {
	return t.machine.GetChannels().CoversPosition(session.Position{Partition: group.ID(batch.Sender), Epoch: batch.SenderEpoch, Index: batch.SenderIndex})
}

// holdUncoveredBatch reports whether the batch of message must wait for the sender's positions.
func (t *Table) holdUncoveredBatch(channel *peerChannel, message *corepb.PeerMessage) bool {
	if !message.PositionsOmitted || t.coversOrigin(message.ChannelBatch) {
		channel.uncoveredBatch, channel.isRequested = nil, false
		return false
	}
	if channel.uncoveredBatch = message.ChannelBatch; !channel.isListed {
		channel.isListed, t.comparison.uncovered = true, append(t.comparison.uncovered, channel)
	}
	if len(t.comparison.uncovered) <= maxPositionRequestCount {
		t.requestReview()
	}
	return true
}

func (t *Table) requestReview() {
	t.comparison.needsReview = true
	t.triggerSend()
}

// reviewUncoveredBatches accepts the batches that are covered now, and asks for the positions of some others.
func (t *Table) reviewUncoveredBatches() {
	c, now, requestCount := &t.comparison, t.config.Loop.GetElapsed(), 0
	if c.needsReview = false; len(c.uncovered) == 0 {
		return
	}
	timeout := resendTimeout + t.getTimeoutExtension()
	c.uncovered = slices.DeleteFunc(c.uncovered, func(channel *peerChannel) bool {
		switch batch := channel.uncoveredBatch; {
		case batch == nil || t.isStopped || batch.SenderEpoch != channel.epoch:
		case t.coversOrigin(batch):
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
	if len(c.uncovered) == 0 {
		return
	}
	// If all leaders began with the same peer, they would learn the same positions.
	first := t.config.Loop.GetRandom().IntN(len(c.uncovered))
	for offset := 0; offset < len(c.uncovered) && requestCount < maxPositionRequestCount && !t.isStopped; offset++ {
		if channel := c.uncovered[(first+offset)%len(c.uncovered)]; !channel.isRequested {
			stepRequestPositions.Record()
			channel.isRequested, channel.requestTime = true, now
			requestCount++
			t.sendBatch(channel, t.getPeerNode(channel), true)
		}
	}
	t.config.ArmTick()
}
