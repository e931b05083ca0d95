package core

// A channel is a replicated, sequenced outbox from one partition to another.
// Whoever leads resends what is unacknowledged, and the receiver's cursor
// discards repeats. Both ends keep a running hash: if either has lost
// committed history, they disagree, and both partitions halt.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

const channelHashBytes = 16

var (
	stepDuplicateMessage = probe.NewStep("core.discard_duplicate_message")
	stepChannelMismatch  = probe.NewStep("core.channel_mismatch")
)

// ChannelTable holds this partition's end of each channel, and the positions that the channels have delivered.
type ChannelTable struct {
	// byPeer is indexed by partition, up to the last one with a channel.
	byPeer []*corepb.Channel
	// mismatchedPeers is not empty once the partition has halted.
	mismatchedPeers []group.ID
	comparison      comparisonSummary
	// maxPeerFenceUnixNanos bounds the fences of the cold starts that peers have reported. Only protocol 3 stores that bound.
	maxPeerFenceUnixNanos int64
	// positions holds the newest known position of other partitions.
	positions           session.NewestPositions
	arePositionsChanged bool

	partition group.ID
	metadata  *corepb.Metadata
	scratch   *scratchSlot
	store     *state.Store
	locator   *state.Locator
	entry     *state.Entry
	lineage   *lineage.Lineage
}

func (t *ChannelTable) loadChannels() {
	for _, channel := range state.ReadAll[corepb.Channel](t.store, state.ChannelPrefix) {
		t.addChannel(channel)
		if channel.Mismatch {
			t.mismatchedPeers = append(t.mismatchedPeers, group.ID(channel.Peer))
		}
	}
	t.summarizeComparisons()
}

// GetChannel returns the channel with peer, for reading, or nil if it has never been used.
func (t *ChannelTable) GetChannel(peer group.ID) *corepb.Channel {
	if int(peer) >= len(t.byPeer) {
		return nil
	}
	return t.byPeer[peer]
}

func (t *ChannelTable) addChannel(channel *corepb.Channel) {
	peer := group.ID(channel.Peer)
	for len(t.byPeer) <= int(peer) {
		t.byPeer = append(t.byPeer, nil)
	}
	t.byPeer[peer] = channel
}

// changeChannel returns the channel with peer, which is stored at the end of the entry.
func (t *ChannelTable) changeChannel(peer group.ID) *corepb.Channel {
	channel := t.GetChannel(peer)
	if channel == nil {
		// The sent cursor keeps the stored record from being empty.
		channel = &corepb.Channel{Peer: uint32(peer), Sent: &corepb.ChannelCursor{}}
		t.addChannel(channel)
	}
	if changed := &t.entry.Applied.ChangedChannels; !slices.Contains(*changed, peer) {
		*changed = append(*changed, peer)
	}
	return channel
}

// storeChannels stores the channels that the current entry has changed.
func (t *ChannelTable) storeChannels() {
	for _, peer := range t.entry.Applied.ChangedChannels {
		t.store.WriteRecord(t.scratch.BuildChannelKey(peer), t.GetChannel(peer))
	}
}

// IsHalted reports whether the partition has stopped serving because of a channel mismatch.
func (t *ChannelTable) IsHalted() bool { return len(t.mismatchedPeers) > 0 }

// GetHaltReason explains IsHalted, or is empty.
func (t *ChannelTable) GetHaltReason() string {
	if !t.IsHalted() {
		return ""
	}
	return fmt.Sprintf("partitions %d and %d disagree about their transactions because one has lost committed "+
		"history; restore all partitions to one moment",
		t.partition, slices.Min(t.mismatchedPeers))
}

// advanceCursor returns the cursor that follows cursor and message. Cursors are never modified.
func (t *ChannelTable) advanceCursor(cursor *corepb.ChannelCursor, message []byte) *corepb.ChannelCursor {
	next := &struct {
		corepb.ChannelCursor
		hash [channelHashBytes]byte
	}{}
	hash := t.scratch.Digester.AddBytes(cursor.GetHash()).AddBytes(message).Sum()
	copy(next.hash[:], hash[:])
	next.Sequence, next.Hash = cursor.GetSequence()+1, next.hash[:]
	return &next.ChannelCursor
}

func (t *ChannelTable) sendMessage(peer group.ID, message *corepb.ChannelMessage) {
	t.queueMessage(peer, message, false)
}

// queueMessage is sendMessage. If needsDecidingEntry, the outcome in message gets the current entry as its deciding entry.
func (t *ChannelTable) queueMessage(peer group.ID, message *corepb.ChannelMessage, needsDecidingEntry bool) {
	message.ReferenceVersion = t.metadata.References.GetVersion()
	t.scratch.MessageBuffer = wire.MarshalInto(state.ResetBuffer(t.scratch.MessageBuffer), message)
	channel, encoded := t.changeChannel(peer), t.scratch.MessageBuffer
	countedModule := ""
	if senderModule := message.GetSend().GetSenderModule(); senderModule != "" && version.SendBacklogLimit.AppliesAt(t.metadata.Version) {
		countedModule = senderModule
		t.addForwardedBytes(peer, senderModule, len(encoded))
	}
	if deferred := &t.scratch.deferredMessages; needsDecidingEntry || len(deferred.messages) > 0 {
		deferred.addMessage(channel, encoded, countedModule, needsDecidingEntry)
	} else {
		t.storeMessage(channel, encoded, countedModule)
	}
}

func (t *ChannelTable) storeMessage(channel *corepb.Channel, encoded []byte, senderModule string) {
	channel.Sent = t.advanceCursor(channel.Sent, encoded)
	stored := &corepb.StoredMessage{Hash: channel.Sent.Hash, Message: encoded, SenderModule: senderModule}
	t.store.WriteRecord(t.scratch.BuildSequenceKey(state.MessagePrefix, group.ID(channel.Peer), channel.Sent.Sequence), stored)
}

func (t *ChannelTable) readMessage(peer group.ID, sequence uint64) *corepb.StoredMessage {
	stored := &corepb.StoredMessage{}
	value := t.store.Get(t.scratch.BuildSequenceKey(state.MessagePrefix, peer, sequence))
	if value == nil || stored.UnmarshalVTUnsafe(value) != nil {
		t.store.RecordFault(fmt.Errorf("message %d to partition %d is missing or malformed", sequence, peer))
	}
	return stored
}

// readSentCursor requires that sequence is between the acknowledged and the sent cursor.
func (t *ChannelTable) readSentCursor(peer group.ID, sequence uint64) *corepb.ChannelCursor {
	channel := t.GetChannel(peer)
	if sequence == channel.GetAcknowledged().GetSequence() {
		return channel.GetAcknowledged()
	}
	if sequence == channel.GetSent().GetSequence() {
		return channel.Sent
	}
	return &corepb.ChannelCursor{Sequence: sequence, Hash: t.readMessage(peer, sequence).Hash}
}

// BuildEarlierBatch is Machine.BuildChannelBatch as of the entry that summary and channel describe. It leaves
// out the messages whose acknowledgement a later entry holds: the peer has committed that anyway.
// The caller adds the positions, which all batches of one entry share.
func (t *ChannelTable) BuildEarlierBatch(
	summary *Summary, channel ChannelSummary, afterSequence, lastSequence uint64, maxBytes int,
) *corepb.ChannelBatch {
	peer, sent := channel.Peer, channel.SentSequence
	acknowledged := t.GetChannel(peer).GetAcknowledged().GetSequence()
	sequence := max(min(afterSequence, sent), acknowledged)
	batch := &corepb.ChannelBatch{
		Sender:               uint32(t.partition),
		SenderEpoch:          summary.Position.Epoch,
		Start:                t.readSentCursor(peer, sequence),
		AcknowledgedSequence: acknowledged,
		Received:             channel.Received,
		Mismatch:             channel.Mismatch,
		LoggedReceiverEpoch:  channel.PeerEpoch,
		ComparisonRequested:  channel.Stage != StageConfirmed,
		AllChannelsAgree:     summary.allChannelsAgree,
	}
	for byteCount := 0; sequence < min(sent, lastSequence) && byteCount < maxBytes; {
		sequence++
		message := t.readMessage(peer, sequence).Message
		batch.Messages = append(batch.Messages, message)
		byteCount += len(message)
	}
	// A peer's first batch of an epoch is one of these, also after its own cold start.
	if (len(batch.Messages) == 0 || batch.ComparisonRequested) && batch.SenderEpoch == t.lineage.GetEpoch() {
		batch.EpochEnds = t.lineage.EncodeEpochEnds()
	}
	return batch
}

// IsMismatch reports whether batch contradicts this end of the channel. Both
// ends report only committed state, so in one history a batch can be behind,
// but it can never be ahead of, or differ from, the state at its index in the log.
func (t *ChannelTable) IsMismatch(batch *corepb.ChannelBatch) bool {
	peer := group.ID(batch.Sender)
	channel := t.GetChannel(peer)
	received := channel.GetReceived()
	if batch.Mismatch || batch.AcknowledgedSequence > received.GetSequence() {
		return true
	}
	cursor := batch.Start
	for _, message := range batch.Messages {
		if cursor.GetSequence() >= received.GetSequence() {
			break
		}
		cursor = t.advanceCursor(cursor, message)
	}
	if cursor.GetSequence() == received.GetSequence() && !bytes.Equal(cursor.GetHash(), received.GetHash()) {
		return true
	}
	peerReceived := batch.Received.GetSequence()
	if peerReceived > channel.GetSent().GetSequence() {
		return true
	}
	return peerReceived >= channel.GetAcknowledged().GetSequence() &&
		!bytes.Equal(batch.Received.GetHash(), t.readSentCursor(peer, peerReceived).GetHash())
}

// applyChannelBatch calls applyMessage with each message of batch that is next in sequence.
func (t *ChannelTable) applyChannelBatch(batch *corepb.ChannelBatch, applyMessage func(encoded []byte, sender uint32)) {
	peer := group.ID(batch.Sender)
	channel := t.changeChannel(peer)
	if batch.SenderEpoch < channel.PeerEpoch || channel.Mismatch {
		return
	}
	t.estimatePeerFence(channel, batch)
	t.recordPeerEntry(channel, batch)
	channel.PeerEpoch = batch.SenderEpoch
	t.lineage.RecordPeerEpochEnds(batch)
	if t.HasPositionBefore(peer, batch.SenderEpoch) {
		// The peer may have lost that position, and would then refuse every token of
		// this partition. The beginning of its new epoch covers all that it has kept.
		t.mergePositions(session.Vector{{Partition: peer, Epoch: batch.SenderEpoch}}.Encode())
	}
	if t.IsMismatch(batch) {
		stepChannelMismatch.Record()
		channel.Mismatch = true
		t.mismatchedPeers = append(t.mismatchedPeers, peer)
	} else {
		t.recordComparison(channel, batch)
	}
	if t.IsHalted() {
		return
	}
	t.deleteAcknowledgedMessages(channel, batch.Received)
	for index, encoded := range batch.Messages {
		if batch.Start.GetSequence()+uint64(index) != channel.Received.GetSequence() {
			stepDuplicateMessage.Record() // Or a message after a gap, which the sender repeats.
			continue
		}
		channel.Received = t.advanceCursor(channel.Received, encoded)
		applyMessage(encoded, batch.Sender)
	}
	t.mergePositions(batch.Positions)
}

func (t *ChannelTable) deleteAcknowledgedMessages(channel *corepb.Channel, peerReceived *corepb.ChannelCursor) {
	for sequence := channel.Acknowledged.GetSequence(); sequence < peerReceived.GetSequence(); sequence++ {
		t.releaseForwardedBytes(group.ID(channel.Peer), sequence+1)
		t.store.Delete(t.scratch.BuildSequenceKey(state.MessagePrefix, group.ID(channel.Peer), sequence+1))
	}
	if peerReceived.GetSequence() > channel.Acknowledged.GetSequence() {
		channel.Acknowledged = peerReceived.CloneVT()
	}
}

// HasPositionBefore reports whether this partition's session tokens name an epoch of peer before epoch.
func (t *ChannelTable) HasPositionBefore(peer group.ID, epoch uint64) bool {
	return t.positions.HasEpochBefore(peer, epoch)
}

// mergePositions makes every later session token of this partition cover the sender's half of its transactions.
func (t *ChannelTable) mergePositions(encoded []byte) {
	hasPositions, err := t.positions.MergeToken(encoded)
	if err != nil {
		t.store.RecordFault(fmt.Errorf("entry %d: %w", t.entry.Index, err))
	}
	t.arePositionsChanged = t.arePositionsChanged || hasPositions
}

func (t *ChannelTable) loadPositions() error {
	_, err := t.positions.MergeToken(t.store.Get([]byte{state.PositionsKey}))
	return err
}

// storePositions stores the positions if the current entry has changed them.
func (t *ChannelTable) storePositions() {
	if t.arePositionsChanged {
		t.store.Set(t.scratch.BuildKey(state.PositionsKey, ""), t.positions.GetToken())
	}
	t.arePositionsChanged = false
}
