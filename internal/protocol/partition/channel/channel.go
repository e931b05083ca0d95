// Package channel is the leader's end of a partition's channels: it sends, resends and
// acknowledges the replicated messages of package core, and proposes those that arrive.
//
// Every batch is built from released state. A peer takes its cursors as proof of
// committed history, and halts if they are later contradicted.
package channel

import (
	"cmp"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// resendTimeout is how long a leader waits for an acknowledgement before it sends again.
	resendTimeout = 200 * time.Millisecond
	// A peer that acknowledges nothing for overdueTimeout, despite two resends, is given no further attempt.
	overdueTimeout = 500 * time.Millisecond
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
// A node can have a million, so the order of the fields avoids padding.
type peerChannel struct {
	// epoch is the peer's epoch, or 0 until it has answered. A batch names it,
	// so that traffic from before a cold start is rejected.
	epoch uint64
	peer  group.ID
	// node received the last batch.
	node group.NodeID
	// lastHeardNode sent the last batch; it is used while the peer's leader is unknown.
	lastHeardNode group.NodeID
	// verified is true once the peer has answered this leader, and so compared both ends.
	verified bool
	// awaitsReply is true from a request for a reply until a batch arrives that requests none.
	awaitsReply bool
	path        channelPath

	// released is the channel after the last released entry. Every batch is built from it.
	released channels.Summary
	// Messages up to sentSequence have been sent to node.
	sentSequence uint64
	// acknowledgement is nil until a batch has come from the peer.
	acknowledgement *acknowledgement
	// acknowledgementOrigin is that of the first batch that acknowledged as much.
	acknowledgementOrigin batchOrigin
	// progressTime is when the peer last acknowledged something, or the wait for that began.
	progressTime time.Duration
	// waitStartTime is like progressTime, but no resend renews it.
	waitStartTime time.Duration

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
	proposedStage channels.ComparisonStage
	// isChanged is true while Table.changed has the peer.
	isChanged bool
	peerPacing
	peerOmission
}

// acknowledgement has the fields of a peer's newest batch that the log needs. A node keeps one for each pair of partitions.
type acknowledgement struct {
	senderEpoch, decidedReferenceVersion uint64
	received                             *corepb.ChannelCursor
	isMismatch                           bool
}

func (c *peerChannel) getAcknowledgedSequence() uint64 {
	if c.acknowledgement == nil {
		return 0
	}
	return c.acknowledgement.received.GetSequence()
}

// Config holds the dependencies of a Table.
type Config struct {
	PartitionCount int
	Loop           loop.Loop
	// Machine is at the last executed entry. It guides what is proposed, never what is sent.
	Machine *core.Machine
	Router  *Router
	// CheckMachine reports whether what Machine has returned may be used. It may stop the Table.
	CheckMachine func() bool
	// Propose queues item for the log. CountProposed counts the items that wait there.
	Propose       func(item *corepb.Item)
	CountProposed func() int
	// AcceptsMessages is false while no further message may be logged. Peers resend them.
	AcceptsMessages func() bool
	// ReadTrustedClock returns the wall clock, and whether entries may be stamped with it.
	ReadTrustedClock func() (unixNanos int64, isTrusted bool)
	// OnMessages follows the proposal of a batch with new messages, unless it is a mismatch. It may stop the Table.
	OnMessages func(batch *corepb.ChannelBatch)
	// OnLaterEpoch reports a batch for an epoch that this partition has not reached, or has lost.
	OnLaterEpoch func(epoch uint64)
	// GetAttemptDelay returns what distance adds to each timeout.
	GetAttemptDelay func() time.Duration
	// CountReplicas returns how many replicas the node hosts.
	CountReplicas func() int
	// ArmTick asks for a call of Tick.
	ArmTick func()
}

// Table holds the channels of one leader in one term. Its methods run on the apply loop.
type Table struct {
	config  Config
	machine *core.Machine
	router  *Router
	// released describes the last released entry. It has no AuditRoot until the first Release.
	released core.Summary
	// origin describes released. Its positions are nil until a batch needs them.
	origin batchOrigin
	// peers is indexed by partition; this partition's own element is nil.
	peers    []*peerChannel
	loopback loopbackChannel
	omission omissionState
	pacing   pacingState
	changed  []group.ID
	// replyTimes has, for each node, when a comparison was last answered from there on the direct path.
	replyTimes map[group.NodeID]time.Duration
	// isIdle is indexed like peers. A tick skips an idle channel until it changes.
	isIdle []bool
	// areAcknowledgementsLogged is true if nothing has arrived or been released since ProposeAcknowledgements last found no work.
	areAcknowledgementsLogged bool
	isStopped                 bool
	triggerSend               func()
}

// NewTable contacts every peer, even one that the partition has no
// record of: after a cold start, that record may be what was lost.
func NewTable(config Config) *Table {
	t := &Table{config: config, machine: config.Machine, router: config.Router, pacing: pacingState{credit: firstProbeCount}}
	t.triggerSend = loop.NewTrigger(config.Loop, t.sendChangedChannels)
	t.peers, t.isIdle = make([]*peerChannel, config.PartitionCount), make([]bool, config.PartitionCount)
	t.replyTimes = map[group.NodeID]time.Duration{}
	t.adoptEpochBase()
	// Each leader begins after its own partition, so that no peer hears from all of them at once.
	for offset := range t.peers {
		if peer := group.ID((int(t.router.ID) + offset) % len(t.peers)); peer != t.router.ID {
			summary := t.machine.GetChannels().SummarizeChannel(peer)
			t.peers[peer] = &peerChannel{peer: peer, epoch: summary.PeerEpoch, released: summary, waitStartTime: config.Loop.GetElapsed()}
			t.markChannelChanged(peer)
		}
	}
	return t
}

// Stop ends the term.
func (t *Table) Stop() { t.isStopped = true }

// ListPeers returns every other partition.
func (t *Table) ListPeers() (peers []group.ID) {
	for _, channel := range t.peers {
		if channel != nil {
			peers = append(peers, channel.peer)
		}
	}
	return peers
}

// Release takes a released entry, and the channels that it has changed.
func (t *Table) Release(summary *core.Summary, channels []channels.Summary) {
	t.releaseBase(summary)
	t.announceAgreement(summary)
	t.released, t.origin = *summary, batchOrigin{}
	for _, channel := range channels {
		if channel.Peer != t.router.ID {
			state := t.peers[channel.Peer]
			if !t.awaitsAcknowledgement(state) {
				state.waitStartTime = t.config.Loop.GetElapsed()
			}
			if channel.Received.GetSequence() != state.released.Received.GetSequence() {
				t.recordReceipt(state)
			}
			if state.isPeerComparing && channel.PeerEpoch != state.released.PeerEpoch {
				t.queueBatch(state, false)
			}
			if channel.Stage != state.released.Stage {
				t.dropUnusedPositions(state)
			}
			state.released = channel
			t.markChannelChanged(channel.Peer)
		}
	}
	if t.machine.GetChannels().GetChannel(t.router.ID) != nil {
		t.triggerSend()
	}
}

func (t *Table) awaitsAcknowledgement(channel *peerChannel) bool {
	logged := t.machine.GetChannels().GetChannel(channel.peer).GetAcknowledged()
	return channel.released.SentSequence > max(channel.getAcknowledgedSequence(), logged.GetSequence())
}

// ListOverduePeers returns the value of Entry.overdue_peers.
func (t *Table) ListOverduePeers() (peers []uint32) {
	now, timeout := t.config.Loop.GetElapsed(), overdueTimeout+t.config.GetAttemptDelay()
	for index, channel := range t.peers {
		if channel != nil && !t.isIdle[index] && now-channel.waitStartTime > timeout && t.awaitsAcknowledgement(channel) {
			peers = append(peers, uint32(channel.peer))
		}
	}
	return peers
}

func (t *Table) markChannelChanged(peer group.ID) {
	t.isIdle[peer], t.areAcknowledgementsLogged = false, false
	if channel := t.peers[peer]; !channel.isChanged {
		channel.isChanged, t.changed = true, append(t.changed, peer)
	}
	t.triggerSend()
}

func (t *Table) sendChangedChannels() {
	if t.omission.needsReview {
		t.reviewUncoveredBatches()
	}
	for _, peer := range t.changed {
		if t.peers[peer].isChanged = false; !t.isStopped {
			t.sendNewMessages(t.peers[peer])
		}
	}
	t.changed = t.changed[:0]
	t.sendQueuedBatches()
	t.proposeLoopbackBatch()
}

func (t *Table) getPeerNode(channel *peerChannel) group.NodeID {
	return cmp.Or(channel.path.relayNode, channel.path.returnNode, t.router.GetLeader(channel.peer), channel.lastHeardNode)
}

// getSendLimit returns the last sequence that may be sent now.
func (t *Table) getSendLimit(channel *peerChannel) uint64 {
	state := t.machine.GetChannels().GetChannel(channel.peer)
	if !channel.verified || t.machine.GetChannels().IsHalted() || t.released.AuditRoot == nil {
		return 0
	}
	acknowledged := max(channel.getAcknowledgedSequence(), state.GetAcknowledged().GetSequence())
	return min(channel.released.SentSequence, acknowledged+maxUnacknowledgedMessages)
}

func (t *Table) sendNewMessages(channel *peerChannel) {
	if channel.node == 0 && !channel.verified {
		t.probePeer(channel, t.getPeerNode(channel))
	}
	for !t.isStopped && channel.sentSequence < t.getSendLimit(channel) && t.sendBatch(channel, t.getPeerNode(channel), false) {
		t.config.ArmTick()
	}
}

// sendBatch sends both cursors and the next messages, if there are any, to node.
func (t *Table) sendBatch(channel *peerChannel, node group.NodeID, replyRequested bool) bool {
	node = cmp.Or(channel.path.relayNode, channel.path.returnNode, node)
	channel.awaitsReply = channel.awaitsReply || replyRequested
	// The cursors of a leader that has diverged would halt the peer.
	if node == 0 || t.released.AuditRoot == nil {
		return false
	}
	acknowledged := channel.getAcknowledgedSequence()
	if node != channel.node || channel.sentSequence <= acknowledged {
		channel.node, channel.sentSequence, channel.progressTime = node, acknowledged, t.config.Loop.GetElapsed()
	}
	batch := t.machine.GetChannels().BuildEarlierBatch(
		&t.released, channel.released, channel.sentSequence, t.getSendLimit(channel), maxChannelBatchBytes)
	message := &corepb.PeerMessage{ChannelBatch: batch, ReceiverEpoch: channel.epoch, ReplyRequested: replyRequested}
	t.addOrigin(channel, message)
	if !t.config.CheckMachine() || !t.sendOnPath(channel, node, message) {
		return false
	}
	channel.sentSequence = batch.Start.GetSequence() + uint64(len(batch.Messages))
	channel.reportedSequence, channel.needsPositions = batch.Received.GetSequence(), false
	// A queued probe is still due unless this batch has requested its reply.
	channel.needsReply = channel.needsReply && !replyRequested
	channel.needsBatch = channel.needsReply
	return true
}

// Tick acknowledges and resends. It reports whether any channel waits for its peer.
func (t *Table) Tick() bool {
	t.renewCredit()
	if t.sendQueuedBatches(); t.skipsTick() {
		return true
	}
	t.reviewUncoveredBatches()
	now, attemptDelay := t.config.Loop.GetElapsed(), t.config.GetAttemptDelay()
	busyTimeouts := channelTimeouts{resend: resendTimeout + attemptDelay, path: pathTimeout + attemptDelay}
	quietTimeouts := channelTimeouts{resend: t.getProbeTimeout(), path: busyTimeouts.path + time.Duration(len(t.peers))*pathDelayPerPeer}
	isWaiting, quietCount := false, 0
	for index, channel := range t.peers {
		switch {
		case channel == nil || t.isIdle[index] || t.isStopped:
		case !t.isQuiet(channel):
			isWaiting = t.tickChannel(channel, now, busyTimeouts) || isWaiting
		case channel.isQueued && channel.needsBatch && channel.released.Received.GetSequence() <= channel.reportedSequence:
			t.isIdle[index] = true
		case t.tickChannel(channel, now, quietTimeouts):
			quietCount++
		}
	}
	t.pacing.waitingCount = quietCount + len(t.pacing.queue)
	return isWaiting || t.pacing.waitingCount+len(t.omission.uncovered) > 0
}

type channelTimeouts struct{ resend, path time.Duration }

// tickChannel reports whether channel waits for its peer.
func (t *Table) tickChannel(channel *peerChannel, now time.Duration, timeouts channelTimeouts) (isWaiting bool) {
	state := &channel.released
	unacknowledged := t.getSendLimit(channel) > channel.getAcknowledgedSequence()
	// A halted partition keeps telling its peer, until the peer has halted too.
	awaitsProgress := unacknowledged || state.Mismatch && (channel.acknowledgement == nil || !channel.acknowledgement.isMismatch)
	// A peer's confirmation is of no use until this partition has compared all its channels.
	awaitsStage := !state.Mismatch && (state.Stage == channels.StageUncompared || state.Stage == channels.StageCompared && t.released.AllChannelsAgree)
	isWaiting = awaitsProgress || awaitsStage || !channel.verified
	// A peer that answers, but has not finished its other comparisons, is no sign of a broken path.
	t.updatePath(channel, awaitsProgress || isWaiting && channel.awaitsReply, now, timeouts.path)
	switch node := t.getPeerNode(channel); {
	case isWaiting && (node != channel.node || now-channel.progressTime > timeouts.resend):
		if unacknowledged {
			stepResendMessages.Record()
		}
		channel.sentSequence = 0
		t.probePeer(channel, node)
	case state.Received.GetSequence() > channel.reportedSequence && channel.verified:
		t.sendBatch(channel, node, false)
	case !isWaiting:
		t.isIdle[channel.peer] = channel.path.relayNode == 0 && channel.path.returnNode == 0
	}
	if !t.isStopped {
		t.sendNewMessages(channel)
	}
	return isWaiting
}

// ReceiveBatch takes a message with a ChannelBatch.
func (t *Table) ReceiveBatch(from group.NodeID, message *corepb.PeerMessage) {
	batch := message.ChannelBatch
	if int(batch.Sender) >= len(t.peers) || t.peers[batch.Sender] == nil {
		return
	}
	channel := t.peers[batch.Sender]
	t.isIdle[channel.peer] = false
	if batch.SenderEpoch < channel.epoch {
		if batch.ComparisonRequested && message.ReplyRequested {
			// The sender's epoch has ended, or the reply tells it of a lost one. The reply requests none.
			t.sendBatch(channel, from, false)
		}
		return
	}
	if batch.SenderEpoch > channel.epoch {
		channel.epoch, channel.verified, channel.acknowledgement = batch.SenderEpoch, false, nil
	}
	channel.recordSender(from, message)
	t.recordDirectReply(channel, from, message)
	channel.awaitsReply = channel.awaitsReply && message.ReplyRequested
	channel.isPeerComparing, channel.needsPositions = batch.ComparisonRequested, channel.needsPositions || message.PositionsRequested
	channel.isReceiptUnlogged = batch.AcknowledgedSequence < channel.released.Received.GetSequence()
	if message.ReceiverEpoch > t.machine.GetLineage().GetEpoch() {
		t.config.OnLaterEpoch(message.ReceiverEpoch) // Usually this leader is of an epoch that has ended.
		return
	}
	if message.ReceiverEpoch < t.machine.GetLineage().GetEpoch() {
		stepEpochHandshake.Record()
		channel.sentSequence = 0
		t.sendBatch(channel, from, true)
		return
	}
	if !t.holdUncoveredBatch(channel, message) {
		t.acceptChannelBatch(channel, batch)
	}
	if message.ReplyRequested && !t.isStopped {
		t.sendBatch(channel, from, false)
	}
	t.markChannelChanged(channel.peer)
}

// acceptChannelBatch notes the acknowledgement in batch, and proposes batch if the log needs it.
func (t *Table) acceptChannelBatch(channel *peerChannel, batch *corepb.ChannelBatch) {
	state := t.machine.GetChannels().GetChannel(channel.peer)
	received := max(channel.proposedSequence, state.GetReceived().GetSequence())
	mismatch := t.machine.GetChannels().IsMismatch(batch)
	if !mismatch && len(batch.Messages) > 0 {
		unixNanos, isTrusted := t.config.ReadTrustedClock()
		if !isTrusted {
			unixNanos = 0
		}
		batch.Messages = batch.Messages[:t.machine.CountDueMessages(batch.Messages, unixNanos)]
	}
	start := batch.Start.GetSequence()
	end := start + uint64(len(batch.Messages))
	if !t.config.CheckMachine() {
		return
	}
	switch {
	case t.config.CountProposed() >= maxQueuedChannelBatches:
		return
	case !mismatch && start <= received && end > received && t.config.AcceptsMessages() &&
		len(t.machine.GetChannels().ListUnconfirmedPeers()) == 0:
		channel.proposedSequence = end
		t.proposeBatch(batch)
		t.config.OnMessages(batch)
	case mismatch && !state.GetMismatch() && t.config.Loop.GetElapsed() >= channel.nextMismatchTime:
		// Only apply decides: a deposed leader's state may merely be stale.
		channel.nextMismatchTime = t.config.Loop.GetElapsed() + resendTimeout
		t.proposeBatch(batch)
	case !mismatch && t.advancesComparison(channel, batch):
		t.proposeComparison(channel, batch)
	}
	channel.verified = true
	if mismatch && !batch.Mismatch {
		return
	}
	if acknowledged := channel.getAcknowledgedSequence(); batch.Received.GetSequence() >= acknowledged {
		if batch.Received.GetSequence() > acknowledged {
			channel.progressTime = t.config.Loop.GetElapsed()
			channel.waitStartTime = channel.progressTime
		}
		if batch.Received.GetSequence() > acknowledged || channel.acknowledgement == nil {
			channel.acknowledgementOrigin.copyFromBatch(batch)
		}
		channel.acknowledgement = &acknowledgement{
			senderEpoch: batch.SenderEpoch, received: batch.Received.CloneVT(), isMismatch: batch.Mismatch,
			decidedReferenceVersion: batch.DecidedReferenceVersion,
		}
	}
}

// proposeBatch keeps the order in which batches were accepted. Apply estimates a peer's fence only from the first batch of
// its epoch, and ignores a batch that follows one of a later epoch, although proposedStage counts it.
func (t *Table) proposeBatch(batch *corepb.ChannelBatch) {
	t.proposeGathered()
	t.proposeItem(batch)
}

func (t *Table) proposeItem(batch *corepb.ChannelBatch) {
	t.config.Propose(&corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: batch}})
}

// ProposeAcknowledgements logs the acknowledgements that no later message has
// carried into the log, and the new epochs of peers that session tokens still name by an older one.
func (t *Table) ProposeAcknowledgements() {
	if t.areAcknowledgementsLogged {
		return
	}
	t.areAcknowledgementsLogged = t.config.CountProposed() == 0
	for _, channel := range t.peers {
		if channel == nil || channel.acknowledgement == nil {
			continue
		}
		acknowledged := t.machine.GetChannels().GetChannel(channel.peer).GetAcknowledged()
		logged := max(channel.proposedAcknowledgement, acknowledged.GetSequence())
		if channel.getAcknowledgedSequence() > logged ||
			t.config.CountProposed() == 0 && t.machine.GetChannels().HasPositionBefore(channel.peer, channel.epoch) {
			channel.proposedAcknowledgement = channel.getAcknowledgedSequence()
			t.proposeBatch(channel.copyAcknowledgement())
			t.areAcknowledgementsLogged = false
		} else if channel.acknowledgementOrigin.positions != nil {
			t.dropUnusedPositions(channel)
		}
	}
}

// advancesComparison reports whether either end waits, after a cold start, for the cursors of batch to be logged.
func (t *Table) advancesComparison(channel *peerChannel, batch *corepb.ChannelBatch) bool {
	table := t.machine.GetChannels()
	return table.GetBatchStage(batch) > max(channel.proposedStage, table.GetComparisonStage(channel.peer)) ||
		batch.ComparisonRequested && batch.SenderEpoch > max(channel.proposedEpoch, table.GetChannel(channel.peer).GetPeerEpoch())
}

func (t *Table) proposeComparison(channel *peerChannel, batch *corepb.ChannelBatch) {
	channel.proposedEpoch = batch.SenderEpoch
	channel.proposedStage = max(channel.proposedStage, t.machine.GetChannels().GetBatchStage(batch))
	cursors := batch.CloneVT()
	if cursors.Messages = nil; len(cursors.Positions) > 0 {
		t.awaitPositions(cursors)
	}
	t.gatherComparison(cursors)
}
