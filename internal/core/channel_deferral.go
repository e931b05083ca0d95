package core

// An outcome that carries a receipt needs the root at the end of its entry, and a channel's running hash covers each
// message as it is stored. From the first such outcome on, an entry's messages therefore wait for its end, in order.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

type deferredMessage struct {
	channel *corepb.Channel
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

func (q *deferredMessageQueue) addMessage(channel *corepb.Channel, encoded []byte, senderModule string, needsDecidingEntry bool) {
	q.messages = append(q.messages, deferredMessage{channel, len(encoded), senderModule, needsDecidingEntry})
	q.encoded = append(q.encoded, encoded...)
}

func (t *ChannelTable) storeDeferredMessages(entry *corepb.DecidingEntry) {
	// A decoder merges a repeated message field, so this suffix sets one field of the outcome before it.
	suffix := wire.Marshal(&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Outcome{Outcome: &corepb.Outcome{DecidingEntry: entry}}})
	queue := &t.scratch.deferredMessages
	remaining := queue.encoded
	for _, deferred := range queue.messages {
		encoded := remaining[:deferred.byteCount]
		if remaining = remaining[deferred.byteCount:]; deferred.needsDecidingEntry {
			t.scratch.MessageBuffer = append(append(t.scratch.MessageBuffer[:0], encoded...), suffix...)
			encoded = t.scratch.MessageBuffer
		}
		t.storeMessage(deferred.channel, encoded, deferred.senderModule)
	}
	clear(queue.messages)
	queue.messages, queue.encoded = queue.messages[:0], state.ResetBuffer(queue.encoded)
}
