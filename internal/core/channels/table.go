// Package channels is the replicated end of a partition's channels. Package partition/channel carries their batches.
package channels

// A channel is a replicated, sequenced outbox from one partition to another.
// Whoever leads resends what is unacknowledged, and the receiver's cursor
// discards repeats. Both ends keep a running hash: if either has lost
// committed history, they disagree, and both partitions halt.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
)

const channelHashBytes = 16

var (
	stepDuplicateMessage = probe.NewStep("core.discard_duplicate_message")
	stepChannelMismatch  = probe.NewStep("core.channel_mismatch")
)

// Table holds this partition's end of each channel, and the positions that the channels have delivered.
type Table struct {
	// byPeer is indexed by partition, up to the last one with a channel.
	byPeer []*channel
	// mismatchedPeers is not empty once the partition has halted.
	mismatchedPeers []group.ID
	comparison      comparisonSummary
	// maxPeerFenceUnixNanos bounds the fences of the cold starts that peers have reported. Only protocol 3 stores that bound.
	maxPeerFenceUnixNanos int64
	// positions holds the newest known position of other partitions.
	positions           session.NewestPositions
	arePositionsChanged bool

	deferred deferredMessageQueue
	// comparedCursor and lastReadMessage are working memory.
	comparedCursor  cursor
	lastReadMessage corepb.StoredMessage

	partition group.ID
	metadata  *corepb.Metadata
	buffers   *state.BufferSlot
	store     *state.Store
	locator   *state.Locator
	entry     *state.Entry
	lineage   *lineage.Lineage
}

// channel is the stored record of one channel, with the memory of its cursors, which change in place.
type channel struct {
	corepb.Channel
	// cursors is nil until one changes. A node can have a million channels that only compare.
	cursors *channelCursors
	// isChanged is true if the current entry lists the channel in Applied.ChangedChannels.
	isChanged bool
}

// emptyCursor is the sent cursor of every channel without a message. It never changes.
var emptyCursor = &corepb.ChannelCursor{}

type channelCursors struct{ sent, acknowledged, received cursor }

func (c *channel) getCursors() *channelCursors {
	if c.cursors == nil {
		c.cursors = &channelCursors{}
	}
	return c.cursors
}

type cursor struct {
	corepb.ChannelCursor
	hash [channelHashBytes]byte
}

// setPosition returns c, after it has taken sequence and a copy of hash.
func (c *cursor) setPosition(sequence uint64, hash []byte) *corepb.ChannelCursor {
	c.Sequence, c.Hash = sequence, c.hash[:copy(c.hash[:], hash)]
	return &c.ChannelCursor
}

// copyCursor returns nil for nil.
func copyCursor(source *corepb.ChannelCursor) *corepb.ChannelCursor {
	if source == nil {
		return nil
	}
	return new(cursor).setPosition(source.Sequence, source.Hash)
}

// NewTable returns a table that has not read the store.
func NewTable(base state.Base, epochs *lineage.Lineage) Table {
	return Table{
		partition: base.Partition, metadata: base.Metadata, buffers: base.Buffers, store: base.Store, locator: base.Locator,
		entry: base.Entry, lineage: epochs,
	}
}

// Load reads the channels and the positions. It follows the loading of the lineage.
func (t *Table) Load() error {
	t.store.Scan([]byte{state.ChannelPrefix}, []byte{state.ChannelPrefix + 1}, func(key, value []byte) bool {
		loaded := &channel{}
		if t.store.DecodeRecord(key, value, loaded); loaded.Sent != nil && loaded.Sent.SizeVT() == 0 {
			loaded.Sent = emptyCursor
		}
		if t.addChannel(loaded); loaded.Mismatch {
			t.mismatchedPeers = append(t.mismatchedPeers, group.ID(loaded.Peer))
		}
		return true
	})
	t.SummarizeComparisons()
	_, err := t.positions.MergeToken(t.store.Get([]byte{state.PositionsKey}))
	return err
}

// GetChannel returns the channel with peer, for reading until the next entry, or nil if it has never been used.
func (t *Table) GetChannel(peer group.ID) *corepb.Channel {
	if int(peer) >= len(t.byPeer) || t.byPeer[peer] == nil {
		return nil
	}
	return &t.byPeer[peer].Channel
}

func (t *Table) addChannel(channel *channel) {
	peer := group.ID(channel.Peer)
	for len(t.byPeer) <= int(peer) {
		t.byPeer = append(t.byPeer, nil)
	}
	t.byPeer[peer] = channel
}

// changeChannel returns the channel with peer, which is stored at the end of the entry.
func (t *Table) changeChannel(peer group.ID) *channel {
	if t.GetChannel(peer) == nil {
		// The sent cursor keeps the stored record from being empty.
		created := &channel{}
		created.Peer, created.Sent = uint32(peer), emptyCursor
		t.addChannel(created)
	}
	changed := t.byPeer[peer]
	if !changed.isChanged {
		changed.isChanged, t.entry.Applied.ChangedChannels = true, append(t.entry.Applied.ChangedChannels, peer)
	}
	return changed
}

// StoreChannels stores the channels and the positions that the current entry has changed.
func (t *Table) StoreChannels() {
	for _, peer := range t.entry.Applied.ChangedChannels {
		changed := t.byPeer[peer]
		changed.isChanged = false
		t.store.WriteRecord(t.buffers.BuildChannelKey(peer), &changed.Channel)
	}
	if t.arePositionsChanged {
		t.store.Set(t.buffers.BuildKey(state.PositionsKey, ""), t.positions.GetToken())
		t.arePositionsChanged = false
	}
}

// GetPositions returns a session token, in bytes that never change, with the newest known position of each other partition.
func (t *Table) GetPositions() []byte { return t.positions.GetToken() }

// IsHalted reports whether the partition has stopped serving because of a channel mismatch.
func (t *Table) IsHalted() bool { return len(t.mismatchedPeers) > 0 }

// GetHaltReason explains IsHalted, or is empty.
func (t *Table) GetHaltReason() string {
	if !t.IsHalted() {
		return ""
	}
	return fmt.Sprintf("partitions %d and %d disagree about their transactions because one has lost committed "+
		"history; restore all partitions to one moment",
		t.partition, slices.Min(t.mismatchedPeers))
}

// advanceCursor overwrites next with the cursor that follows previous and message, and returns it. They may be the same.
func (t *Table) advanceCursor(next *cursor, previous *corepb.ChannelCursor, message []byte) *corepb.ChannelCursor {
	hash := t.buffers.Digester.AddBytes(previous.GetHash()).AddBytes(message).Sum()
	return next.setPosition(previous.GetSequence()+1, hash[:])
}

// readSentHash requires that sequence is between the acknowledged and the sent cursor. The next entry may overwrite the result.
func (t *Table) readSentHash(peer group.ID, sequence uint64) []byte {
	switch channel := t.GetChannel(peer); sequence {
	case channel.GetAcknowledged().GetSequence():
		return channel.GetAcknowledged().GetHash()
	case channel.GetSent().GetSequence():
		return channel.Sent.Hash
	}
	return t.readStoredMessage(peer, sequence).Hash
}

// BuildEarlierBatch is Machine.BuildChannelBatch as of the entry that summary and channel describe. It leaves
// out the messages whose acknowledgement a later entry holds: the peer has committed that anyway.
// The caller adds the positions, which all batches of one entry share.
func (t *Table) BuildEarlierBatch(
	summary *state.Summary, channel Summary, afterSequence, lastSequence uint64, maxBytes int,
) *corepb.ChannelBatch {
	peer, sent := channel.Peer, channel.SentSequence
	acknowledged := t.GetChannel(peer).GetAcknowledged().GetSequence()
	sequence := max(min(afterSequence, sent), acknowledged)
	batch := &corepb.ChannelBatch{
		Sender:               uint32(t.partition),
		SenderEpoch:          summary.Position.Epoch,
		AcknowledgedSequence: acknowledged,
		Received:             channel.Received,
		Mismatch:             channel.Mismatch,
		LoggedReceiverEpoch:  channel.PeerEpoch,
		ComparisonRequested:  channel.Stage != StageConfirmed,
		AllChannelsAgree:     summary.AllChannelsAgree,
		HasAcceptedLoss:      summary.HasAcceptedLoss,

		DecidedReferenceVersion: summary.DecidedReferenceVersion,
	}
	if sequence > 0 {
		batch.Start = new(cursor).setPosition(sequence, t.readSentHash(peer, sequence))
	}
	for byteCount := 0; sequence < min(sent, lastSequence) && byteCount < maxBytes; {
		sequence++
		message := t.ReadMessage(peer, sequence)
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
func (t *Table) IsMismatch(batch *corepb.ChannelBatch) bool {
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
		cursor = t.advanceCursor(&t.comparedCursor, cursor, message)
	}
	if cursor.GetSequence() == received.GetSequence() && !bytes.Equal(cursor.GetHash(), received.GetHash()) {
		return true
	}
	peerReceived := batch.Received.GetSequence()
	if peerReceived > channel.GetSent().GetSequence() {
		return true
	}
	return peerReceived >= channel.GetAcknowledged().GetSequence() &&
		!bytes.Equal(batch.Received.GetHash(), t.readSentHash(peer, peerReceived))
}

// ApplyChannelBatch calls applyMessage with each message of batch that is next in sequence.
func (t *Table) ApplyChannelBatch(batch *corepb.ChannelBatch, applyMessage func(encoded []byte, sender uint32)) {
	peer := group.ID(batch.Sender)
	channel := t.changeChannel(peer)
	if batch.SenderEpoch < channel.PeerEpoch || channel.Mismatch {
		return
	}
	t.estimatePeerFence(&channel.Channel, batch)
	t.recordPeerEntry(&channel.Channel, batch)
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
		t.recordComparison(&channel.Channel, batch)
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
		channel.Received = t.advanceCursor(&channel.getCursors().received, channel.Received, encoded)
		applyMessage(encoded, batch.Sender)
	}
	t.mergePositions(batch.Positions)
}

func (t *Table) deleteAcknowledgedMessages(channel *channel, peerReceived *corepb.ChannelCursor) {
	for sequence := channel.Acknowledged.GetSequence(); sequence < peerReceived.GetSequence(); sequence++ {
		t.releaseForwardedBytes(group.ID(channel.Peer), sequence+1)
		t.store.Delete(t.buffers.BuildSequenceKey(state.MessagePrefix, group.ID(channel.Peer), sequence+1))
	}
	if peerReceived.GetSequence() > channel.Acknowledged.GetSequence() {
		channel.Acknowledged = channel.getCursors().acknowledged.setPosition(peerReceived.Sequence, peerReceived.Hash)
	}
}

// HasPositionBefore reports whether this partition's session tokens name an epoch of peer before epoch.
func (t *Table) HasPositionBefore(peer group.ID, epoch uint64) bool {
	return t.positions.HasEpochBefore(peer, epoch)
}

// CoversPosition reports whether this partition's positions include position, and so all its causes.
func (t *Table) CoversPosition(position session.Position) bool {
	return t.positions.CoversPosition(position)
}

// OmitKnownPositions returns what the log needs of a batch's positions, in any entry after the last applied one.
func (t *Table) OmitKnownPositions(encoded []byte) []byte { return t.positions.OmitKnown(encoded) }

// mergePositions makes every later session token of this partition cover the sender's half of its transactions.
func (t *Table) mergePositions(encoded []byte) {
	hasPositions, err := t.positions.MergeToken(encoded)
	if err != nil {
		t.store.RecordFault(fmt.Errorf("entry %d: %w", t.entry.Index, err))
	}
	t.arePositionsChanged = t.arePositionsChanged || hasPositions
}
