package channels

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/inplace"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// A message is encoded once. An outcome that carries a receipt needs the root at the end of its entry, and a channel's running
// hash covers each message as it is stored. From the first such outcome on, an entry's messages therefore wait for its end, in order.

type deferredMessage struct {
	channel *channel
	// byteCount is the message's share of deferredMessageQueue.encoded.
	byteCount int
	// senderModule is that of the StoredMessage.
	senderModule       string
	needsDecidingEntry bool
}

// deferredMessageQueue is empty between entries.
type deferredMessageQueue struct {
	messages []deferredMessage
	encoded  []byte
}

// SendMessage sends any message to peer. Those of a transaction have methods of their own, which allocate nothing.
func (t *Table) SendMessage(peer group.ID, message *corepb.ChannelMessage) {
	message.ReferenceVersion = t.metadata.References.GetVersion()
	t.buffers.MessageBuffer = wire.MarshalInto(state.ResetBuffer(t.buffers.MessageBuffer), message)
	countedModule := ""
	if senderModule := message.GetSend().GetSenderModule(); senderModule != "" && version.SendBacklogLimit.AppliesAt(t.metadata.Version) {
		countedModule = senderModule
		t.addForwardedBytes(peer, senderModule, len(t.buffers.MessageBuffer))
	}
	t.queueMessage(peer, countedModule, false)
}

// SendPrepare passes attempt, whose SizeVT is byteCount, to peer. It returns its encoding, which the next message overwrites.
func (t *Table) SendPrepare(peer group.ID, attempt *corepb.Attempt, byteCount int) []byte {
	encoded := inplace.AppendPrepare(state.ResetBuffer(t.buffers.MessageBuffer), t.metadata.References.GetVersion(), attempt, byteCount)
	t.buffers.MessageBuffer = encoded
	t.queueMessage(peer, "", false)
	return encoded[len(encoded)-byteCount:]
}

// SendOutcome sends outcome to peer. If needsDecidingEntry, it gets the current entry as its deciding entry.
func (t *Table) SendOutcome(peer group.ID, outcome *corepb.Outcome, needsDecidingEntry bool) {
	t.buffers.MessageBuffer = inplace.AppendOutcome(state.ResetBuffer(t.buffers.MessageBuffer), t.metadata.References.GetVersion(), outcome)
	t.queueMessage(peer, "", needsDecidingEntry)
}

// queueMessage takes the message in MessageBuffer.
func (t *Table) queueMessage(peer group.ID, senderModule string, needsDecidingEntry bool) {
	changed, encoded := t.changeChannel(peer), t.buffers.MessageBuffer
	if queue := &t.deferred; needsDecidingEntry || len(queue.messages) > 0 {
		queue.messages = append(queue.messages, deferredMessage{changed, len(encoded), senderModule, needsDecidingEntry})
		queue.encoded = append(queue.encoded, encoded...)
	} else {
		t.storeMessage(changed, encoded, senderModule)
	}
}

// HasDeferredMessages reports whether the current entry must end with StoreDeferredMessages.
func (t *Table) HasDeferredMessages() bool { return len(t.deferred.messages) > 0 }

// StoreDeferredMessages takes the current entry, once its root has been computed.
func (t *Table) StoreDeferredMessages(entry *corepb.DecidingEntry) {
	queue := &t.deferred
	suffixOffset := len(queue.encoded)
	queue.encoded = inplace.AppendDecidingEntry(queue.encoded, entry)
	remaining, suffix := queue.encoded[:suffixOffset], queue.encoded[suffixOffset:]
	for _, deferred := range queue.messages {
		encoded := remaining[:deferred.byteCount]
		if remaining = remaining[deferred.byteCount:]; deferred.needsDecidingEntry {
			t.buffers.MessageBuffer = append(append(t.buffers.MessageBuffer[:0], encoded...), suffix...)
			encoded = t.buffers.MessageBuffer
		}
		t.storeMessage(deferred.channel, encoded, deferred.senderModule)
	}
	clear(queue.messages)
	queue.messages, queue.encoded = queue.messages[:0], state.ResetBuffer(queue.encoded)
}

func (t *Table) storeMessage(changed *channel, encoded []byte, senderModule string) {
	changed.Sent = t.advanceCursor(&changed.getCursors().sent, changed.Sent, encoded)
	record := inplace.AppendStoredMessage(state.ResetBuffer(t.buffers.ValueBuffer), changed.Sent.Hash, encoded, senderModule)
	t.buffers.ValueBuffer = record
	t.store.Set(t.buffers.BuildSequenceKey(state.MessagePrefix, group.ID(changed.Peer), changed.Sent.Sequence), record)
}

// ReadMessage returns an unacknowledged message to peer. Check Err afterwards.
func (t *Table) ReadMessage(peer group.ID, sequence uint64) []byte {
	return t.readStoredMessage(peer, sequence).Message
}

// readStoredMessage returns a record that the next call overwrites. Its fields stay valid.
func (t *Table) readStoredMessage(peer group.ID, sequence uint64) *corepb.StoredMessage {
	stored := &t.lastReadMessage
	*stored = corepb.StoredMessage{}
	value := t.store.Get(t.buffers.BuildSequenceKey(state.MessagePrefix, peer, sequence))
	if value == nil || stored.UnmarshalVTUnsafe(value) != nil {
		t.store.RecordFault(fmt.Errorf("message %d to partition %d is missing or malformed", sequence, peer))
	}
	return stored
}
