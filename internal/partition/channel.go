package partition

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/probe"
)

const (
	// resendTimeout is how long a leader waits for an acknowledgement before it sends again.
	resendTimeout = 200 * time.Millisecond
	// maxUnacknowledgedMessages is the send window of one channel.
	maxUnacknowledgedMessages = 1024
	maxChannelBatchBytes      = 256 << 10
	// maxQueuedChannelBatches bounds what peers can add to the internal items. They resend what is dropped.
	maxQueuedChannelBatches = 8192
)

var (
	stepResendMessages = probe.NewStep("partition.resend_channel_messages")
	stepEpochHandshake = probe.NewStep("partition.channel_epoch_handshake")
)

// peerChannel is what a leader knows of one channel beyond the replicated state.
type peerChannel struct {
	peer group.ID
	// epoch is the peer's epoch, or 0 until it has answered. A batch names it,
	// so that traffic from before a cold start is rejected.
	epoch uint64
	// verified is true once the peer has answered this leader, and so compared both ends.
	verified bool
	// node received the last batch.
	node group.NodeID
	// lastHeardNode sent the last batch; it is used while the peer's leader is unknown.
	lastHeardNode group.NodeID
	path          channelPath

	// released is the channel after the last released entry. Every batch is built from it.
	released core.ChannelSummary
	// Messages up to sentSequence have been sent to node.
	sentSequence uint64
	// acknowledgement is the newest batch from the peer, without its messages.
	acknowledgement *corepb.ChannelBatch
	// progressTime is when the peer last acknowledged something, or the wait for that began.
	progressTime time.Duration

	// proposedSequence is the last incoming message that this leader has proposed.
	proposedSequence uint64
	// reportedSequence is the last incoming message that this leader has acknowledged.
	reportedSequence uint64
	// proposedAcknowledgement is the last outgoing message whose deletion this leader has proposed.
	proposedAcknowledgement uint64
	// nextMismatchTime is when a mismatch may be proposed again: apply may not have confirmed the last one.
	nextMismatchTime time.Duration
	// proposedEpoch and proposedStage keep proposeComparison from repeating itself.
	proposedEpoch uint64
	proposedStage core.ComparisonStage
}

func (c *peerChannel) getAcknowledgedSequence() uint64 {
	return c.acknowledgement.GetReceived().GetSequence()
}

type channelTable struct {
	// peers is indexed by partition; this partition's own element is nil.
	peers   []*peerChannel
	changed []group.ID
	// isIdle is indexed like peers. A tick skips an idle channel until it changes.
	isIdle      []bool
	triggerSend func()
}

// openChannels makes the new leader contact every peer, even one that it has
// no record of: after a cold start, that record may be what was lost.
func (l *leader) openChannels() {
	l.channels.triggerSend = loop.NewTrigger(l.loop, l.sendChangedChannels)
	l.channels.peers = make([]*peerChannel, l.config.Cluster.Placement.PartitionCount)
	l.channels.isIdle = make([]bool, len(l.channels.peers))
	for index := range l.channels.peers {
		if peer := group.ID(index); peer != l.config.ID {
			summary := l.machine.SummarizeChannel(peer)
			l.channels.peers[peer] = &peerChannel{peer: peer, epoch: summary.PeerEpoch, released: summary}
			l.markChannelChanged(peer)
		}
	}
}

func (l *leader) markChannelChanged(peer group.ID) {
	l.channels.isIdle[peer] = false
	if !slices.Contains(l.channels.changed, peer) {
		l.channels.changed = append(l.channels.changed, peer)
	}
	l.channels.triggerSend()
}

func (l *leader) sendChangedChannels() {
	for _, peer := range l.channels.changed {
		if !l.isStopped() {
			l.sendNewMessages(l.channels.peers[peer])
		}
	}
	l.channels.changed = l.channels.changed[:0]
}

func (l *leader) getPeerNode(channel *peerChannel) group.NodeID {
	return cmp.Or(channel.path.relayNode, channel.path.returnNode, l.config.GetLeader(channel.peer), channel.lastHeardNode)
}

// getSendLimit returns the last sequence that may be sent now.
func (l *leader) getSendLimit(channel *peerChannel) uint64 {
	state := l.machine.GetChannel(channel.peer)
	if !channel.verified || l.machine.IsHalted() || l.released.AuditRoot == nil {
		return 0
	}
	acknowledged := max(channel.getAcknowledgedSequence(), state.GetAcknowledged().GetSequence())
	return min(channel.released.SentSequence, acknowledged+maxUnacknowledgedMessages)
}

func (l *leader) sendNewMessages(channel *peerChannel) {
	if channel.node == 0 && !channel.verified {
		l.sendBatch(channel, l.getPeerNode(channel), true)
	}
	for !l.isStopped() && channel.sentSequence < l.getSendLimit(channel) && l.sendBatch(channel, l.getPeerNode(channel), false) {
		l.armBusyTick()
	}
}

// sendBatch sends both cursors and the next messages, if there are any, to node.
func (l *leader) sendBatch(channel *peerChannel, node group.NodeID, replyRequested bool) bool {
	// The cursors of a leader that has diverged would halt the peer.
	if node == 0 || l.released.AuditRoot == nil {
		return false
	}
	acknowledged := channel.getAcknowledgedSequence()
	if node != channel.node || channel.sentSequence <= acknowledged {
		channel.node, channel.sentSequence, channel.progressTime = node, acknowledged, l.loop.GetElapsed()
	}
	batch := l.machine.BuildEarlierBatch(&l.released, channel.released, channel.sentSequence, l.getSendLimit(channel), maxChannelBatchBytes)
	message := &corepb.PeerMessage{ChannelBatch: batch, ReceiverEpoch: channel.epoch, ReplyRequested: replyRequested}
	if !l.checkMachine() || !l.sendOnPath(channel, node, message) {
		return false
	}
	channel.sentSequence = batch.Start.GetSequence() + uint64(len(batch.Messages))
	channel.reportedSequence = batch.Received.GetSequence()
	return true
}

// tickChannels acknowledges and resends. It reports whether any channel waits for its peer.
func (l *leader) tickChannels() bool {
	waiting := false
	for index, channel := range l.channels.peers {
		if channel == nil || l.channels.isIdle[index] || l.isStopped() {
			continue
		}
		state := &channel.released
		unacknowledged := l.getSendLimit(channel) > channel.getAcknowledgedSequence()
		// A halted partition keeps telling its peer, until the peer has halted too.
		unsettled := !channel.verified || unacknowledged || state.Mismatch && !channel.acknowledgement.GetMismatch() ||
			!state.Mismatch && state.Stage != core.StageConfirmed
		waiting = waiting || unsettled
		l.updatePath(channel, unsettled)
		switch node := l.getPeerNode(channel); {
		case unsettled && (node != channel.node || l.loop.GetElapsed()-channel.progressTime > resendTimeout):
			if unacknowledged {
				stepResendMessages.Record()
			}
			channel.sentSequence = 0
			l.sendBatch(channel, node, true)
		case state.Received.GetSequence() > channel.reportedSequence && channel.verified:
			l.sendBatch(channel, node, false)
		case !unsettled:
			l.channels.isIdle[index] = channel.path.relayNode == 0 && channel.path.returnNode == 0
		}
		if !l.isStopped() {
			l.sendNewMessages(channel)
		}
	}
	return waiting
}

func (l *leader) receiveChannelBatch(from group.NodeID, message *corepb.PeerMessage) {
	batch := message.ChannelBatch
	if int(batch.Sender) >= len(l.channels.peers) || l.channels.peers[batch.Sender] == nil {
		return
	}
	channel := l.channels.peers[batch.Sender]
	l.channels.isIdle[channel.peer] = false
	if batch.SenderEpoch < channel.epoch {
		if batch.ComparisonRequested && message.ReplyRequested {
			// The sender's epoch has ended, or the reply tells it of a lost one. The reply requests none.
			l.sendBatch(channel, from, false)
		}
		return
	}
	if batch.SenderEpoch > channel.epoch {
		channel.epoch, channel.verified, channel.acknowledgement = batch.SenderEpoch, false, nil
	}
	channel.recordSender(from, message.Hop)
	if message.ReceiverEpoch > l.machine.GetEpoch() {
		l.checkLostEpoch(message.ReceiverEpoch) // Usually this leader is of an epoch that has ended.
		return
	}
	if message.ReceiverEpoch < l.machine.GetEpoch() {
		stepEpochHandshake.Record()
		channel.sentSequence = 0
		l.sendBatch(channel, from, true)
		return
	}
	l.acceptChannelBatch(channel, batch)
	if message.ReplyRequested && !l.isStopped() {
		l.sendBatch(channel, from, false)
	}
	l.markChannelChanged(channel.peer)
}

// acceptChannelBatch notes the acknowledgement in batch, and proposes batch if the log needs it.
func (l *leader) acceptChannelBatch(channel *peerChannel, batch *corepb.ChannelBatch) {
	state := l.machine.GetChannel(channel.peer)
	received := max(channel.proposedSequence, state.GetReceived().GetSequence())
	start := batch.Start.GetSequence()
	end := start + uint64(len(batch.Messages))
	mismatch := l.machine.IsMismatch(batch)
	if !l.checkMachine() {
		return
	}
	switch {
	case len(l.internalItems) >= maxQueuedChannelBatches:
		return
	case !mismatch && start <= received && end > received && len(l.machine.ListUnconfirmedPeers()) == 0:
		channel.proposedSequence = end
		l.addChannelBatch(batch)
	case mismatch && !state.GetMismatch() && l.loop.GetElapsed() >= channel.nextMismatchTime:
		// Only apply decides: a deposed leader's state may merely be stale.
		channel.nextMismatchTime = l.loop.GetElapsed() + resendTimeout
		l.addChannelBatch(batch)
	case !mismatch:
		l.proposeComparison(channel, batch)
	}
	channel.verified = true
	if mismatch && !batch.Mismatch {
		return
	}
	if acknowledged := channel.getAcknowledgedSequence(); batch.Received.GetSequence() >= acknowledged {
		if batch.Received.GetSequence() > acknowledged {
			channel.progressTime = l.loop.GetElapsed()
		}
		channel.acknowledgement = &corepb.ChannelBatch{
			Sender: batch.Sender, SenderEpoch: batch.SenderEpoch, Received: batch.Received.CloneVT(), Mismatch: batch.Mismatch,
		}
	}
}

func (l *leader) addChannelBatch(batch *corepb.ChannelBatch) {
	l.addInternalItem(&corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: batch}})
}

// proposeAcknowledgements logs the acknowledgements that no later message has
// carried into the log, and the new epochs of peers that session tokens still name by an older one.
func (l *leader) proposeAcknowledgements() {
	for _, channel := range l.channels.peers {
		if channel == nil || channel.acknowledgement == nil {
			continue
		}
		logged := max(channel.proposedAcknowledgement, l.machine.GetChannel(channel.peer).GetAcknowledged().GetSequence())
		if channel.getAcknowledgedSequence() > logged || len(l.internalItems) == 0 && l.machine.HasPositionBefore(channel.peer, channel.epoch) {
			channel.proposedAcknowledgement = channel.getAcknowledgedSequence()
			l.addChannelBatch(channel.acknowledgement)
		}
	}
}
