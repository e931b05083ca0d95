package core

// A channel is a replicated, sequenced outbox from one partition to another.
// Whoever leads resends what is unacknowledged, and the receiver's cursor
// discards repeats. Both ends keep a running hash: if either has lost
// committed history, they disagree, and both partitions halt.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/session"
	"github.com/nivara-health/quorate/internal/wire"
)

const channelHashBytes = 16

var (
	stepDuplicateMessage = probe.NewStep("core.discard_duplicate_message")
	stepChannelMismatch  = probe.NewStep("core.channel_mismatch")
)

func (m *Machine) loadChannels() {
	for _, channel := range readAll[corepb.Channel](&m.store, channelPrefix) {
		m.channels[group.ID(channel.Peer)] = channel
		if channel.Mismatch {
			m.mismatchedPeers = append(m.mismatchedPeers, group.ID(channel.Peer))
		}
	}
	m.summarizeComparisons()
}

// GetChannel returns the channel with peer, for reading, or nil if it has never been used.
func (m *Machine) GetChannel(peer group.ID) *corepb.Channel { return m.channels[peer] }

// changeChannel returns the channel with peer, which is stored at the end of the entry.
func (m *Machine) changeChannel(peer group.ID) *corepb.Channel {
	channel := m.channels[peer]
	if channel == nil {
		// The sent cursor keeps the stored record from being empty.
		channel = &corepb.Channel{Peer: uint32(peer), Sent: &corepb.ChannelCursor{}}
		m.channels[peer] = channel
	}
	if changed := &m.entry.applied.ChangedChannels; !slices.Contains(*changed, peer) {
		*changed = append(*changed, peer)
	}
	return channel
}

// IsHalted reports whether the partition has stopped serving because of a channel mismatch.
func (m *Machine) IsHalted() bool { return len(m.mismatchedPeers) > 0 }

// GetHaltReason explains IsHalted, or is empty.
func (m *Machine) GetHaltReason() string {
	if !m.IsHalted() {
		return ""
	}
	return fmt.Sprintf("partitions %d and %d disagree about their transactions because one has lost committed history; restore all partitions to one moment",
		m.config.Partition, slices.Min(m.mismatchedPeers))
}

// advanceCursor returns the cursor that follows cursor and message. Cursors are never modified.
func (m *Machine) advanceCursor(cursor *corepb.ChannelCursor, message []byte) *corepb.ChannelCursor {
	next := &struct {
		corepb.ChannelCursor
		hash [channelHashBytes]byte
	}{}
	hash := m.scratch.digester.AddBytes(cursor.GetHash()).AddBytes(message).Sum()
	copy(next.hash[:], hash[:])
	next.Sequence, next.Hash = cursor.GetSequence()+1, next.hash[:]
	return &next.ChannelCursor
}

func (m *Machine) sendMessage(peer group.ID, message *corepb.ChannelMessage) {
	m.scratch.messageBuffer = wire.MarshalInto(resetBuffer(m.scratch.messageBuffer), message)
	channel, encoded := m.changeChannel(peer), m.scratch.messageBuffer
	channel.Sent = m.advanceCursor(channel.Sent, encoded)
	m.store.writeRecord(m.scratch.buildSequenceKey(messagePrefix, peer, channel.Sent.Sequence), &corepb.StoredMessage{Hash: channel.Sent.Hash, Message: encoded})
}

func (m *Machine) readMessage(peer group.ID, sequence uint64) *corepb.StoredMessage {
	stored := &corepb.StoredMessage{}
	value := m.store.Get(m.scratch.buildSequenceKey(messagePrefix, peer, sequence))
	if value == nil || stored.UnmarshalVTUnsafe(value) != nil {
		m.store.recordFault(fmt.Errorf("message %d to partition %d is missing or malformed", sequence, peer))
	}
	return stored
}

// readSentCursor requires that sequence is between the acknowledged and the sent cursor.
func (m *Machine) readSentCursor(peer group.ID, sequence uint64) *corepb.ChannelCursor {
	channel := m.channels[peer]
	if sequence == channel.GetAcknowledged().GetSequence() {
		return channel.GetAcknowledged()
	}
	if sequence == channel.GetSent().GetSequence() {
		return channel.Sent
	}
	return &corepb.ChannelCursor{Sequence: sequence, Hash: m.readMessage(peer, sequence).Hash}
}

// BuildChannelBatch returns a batch for peer with the unacknowledged messages
// in (afterSequence, lastSequence], up to about maxBytes. Check Err afterwards.
func (m *Machine) BuildChannelBatch(peer group.ID, afterSequence, lastSequence uint64, maxBytes int) *corepb.ChannelBatch {
	summary := m.Summarize()
	return m.BuildEarlierBatch(&summary, m.SummarizeChannel(peer), afterSequence, lastSequence, maxBytes)
}

// BuildEarlierBatch is BuildChannelBatch as of the entry that summary and channel describe. It leaves
// out the messages whose acknowledgement a later entry holds: the peer has committed that anyway.
func (m *Machine) BuildEarlierBatch(
	summary *Summary, channel ChannelSummary, afterSequence, lastSequence uint64, maxBytes int,
) *corepb.ChannelBatch {
	peer, sent := channel.Peer, channel.SentSequence
	acknowledged := m.channels[peer].GetAcknowledged().GetSequence()
	sequence := max(min(afterSequence, sent), acknowledged)
	batch := &corepb.ChannelBatch{
		Sender:               uint32(m.config.Partition),
		SenderEpoch:          summary.Position.Epoch,
		Start:                m.readSentCursor(peer, sequence),
		AcknowledgedSequence: acknowledged,
		Received:             channel.Received,
		Mismatch:             channel.Mismatch,
		LoggedReceiverEpoch:  channel.PeerEpoch,
		ComparisonRequested:  channel.Stage != StageConfirmed,
		AllChannelsAgree:     summary.allChannelsAgree,
	}
	for byteCount := 0; sequence < min(sent, lastSequence) && byteCount < maxBytes; {
		sequence++
		message := m.readMessage(peer, sequence).Message
		batch.Messages = append(batch.Messages, message)
		byteCount += len(message)
	}
	if len(batch.Messages) > 0 {
		batch.Positions = summary.EncodePositions()
	}
	return batch
}

// IsMismatch reports whether batch contradicts this end of the channel. Both
// ends report only committed state, so in one history a batch can be behind,
// but it can never be ahead of, or differ from, the state at its place in the log.
func (m *Machine) IsMismatch(batch *corepb.ChannelBatch) bool {
	peer := group.ID(batch.Sender)
	channel := m.channels[peer]
	received := channel.GetReceived()
	if batch.Mismatch || batch.AcknowledgedSequence > received.GetSequence() {
		return true
	}
	cursor := batch.Start
	for _, message := range batch.Messages {
		if cursor.GetSequence() >= received.GetSequence() {
			break
		}
		cursor = m.advanceCursor(cursor, message)
	}
	if cursor.GetSequence() == received.GetSequence() && !bytes.Equal(cursor.GetHash(), received.GetHash()) {
		return true
	}
	peerReceived := batch.Received.GetSequence()
	if peerReceived > channel.GetSent().GetSequence() {
		return true
	}
	return peerReceived >= channel.GetAcknowledged().GetSequence() &&
		!bytes.Equal(batch.Received.GetHash(), m.readSentCursor(peer, peerReceived).GetHash())
}

func (m *Machine) applyChannelBatch(batch *corepb.ChannelBatch) {
	peer := group.ID(batch.Sender)
	channel := m.changeChannel(peer)
	if batch.SenderEpoch < channel.PeerEpoch || channel.Mismatch {
		return
	}
	channel.PeerEpoch = batch.SenderEpoch
	if m.HasPositionBefore(peer, batch.SenderEpoch) {
		// The peer may have lost that position, and would then refuse every token of
		// this partition. The beginning of its new epoch covers all that it has kept.
		m.mergePositions(session.Vector{{Partition: peer, Epoch: batch.SenderEpoch}}.Encode())
	}
	if m.IsMismatch(batch) {
		stepChannelMismatch.Record()
		channel.Mismatch = true
		m.mismatchedPeers = append(m.mismatchedPeers, peer)
	} else {
		m.recordComparison(channel, batch)
	}
	if m.IsHalted() {
		return
	}
	m.deleteAcknowledgedMessages(channel, batch.Received)
	for index, encoded := range batch.Messages {
		if batch.Start.GetSequence()+uint64(index) != channel.Received.GetSequence() {
			stepDuplicateMessage.Record() // Or a message after a gap, which the sender repeats.
			continue
		}
		channel.Received = m.advanceCursor(channel.Received, encoded)
		m.applyMessage(encoded)
	}
	m.mergePositions(batch.Positions)
}

func (m *Machine) deleteAcknowledgedMessages(channel *corepb.Channel, peerReceived *corepb.ChannelCursor) {
	for sequence := channel.Acknowledged.GetSequence(); sequence < peerReceived.GetSequence(); sequence++ {
		m.store.Delete(m.scratch.buildSequenceKey(messagePrefix, group.ID(channel.Peer), sequence+1))
	}
	if peerReceived.GetSequence() > channel.Acknowledged.GetSequence() {
		channel.Acknowledged = peerReceived.CloneVT()
	}
}

func (m *Machine) applyMessage(encoded []byte) {
	message := &corepb.ChannelMessage{}
	err := message.UnmarshalVTUnsafe(encoded)
	switch {
	case err == nil && message.GetPrepare() != nil:
		m.applyPrepare(message.GetPrepare())
	case err == nil && message.GetOutcome() != nil:
		m.applyOutcome(message.GetOutcome())
	case err == nil && isSent(message.GetSend().GetCommand().GetId()):
		m.queueSend(message.GetSend())
	default:
		m.store.recordFault(fmt.Errorf("entry %d has a channel message that is malformed or of an unknown kind", m.entry.index))
	}
}

// HasPositionBefore reports whether this partition's session tokens name an epoch of peer before epoch.
func (m *Machine) HasPositionBefore(peer group.ID, epoch uint64) bool {
	return m.positions.HasEpochBefore(peer, epoch)
}

// mergePositions makes every later session token of this partition cover the sender's half of its transactions.
func (m *Machine) mergePositions(encoded []byte) {
	hasPositions, err := m.positions.MergeToken(encoded)
	if err != nil {
		m.store.recordFault(fmt.Errorf("entry %d: %w", m.entry.index, err))
	}
	m.entry.positionsChanged = m.entry.positionsChanged || hasPositions
}
