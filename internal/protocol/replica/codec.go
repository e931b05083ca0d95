package replica

// This file converts between Raft's messages and envelopes.

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// envelopeBuffer is the memory of one Raft message while it is encoded or handled.
type envelopeBuffer struct {
	envelope      replicapb.Envelope
	message       replicapb.RaftMessage
	executed      replicapb.ExecutedEntry
	entries       []replicapb.RaftEntry
	entryPointers []*replicapb.RaftEntry
}

// envelopeBuffers are shared by all groups, since a processor's last one is likely to be in its cache.
var envelopeBuffers = sync.Pool{New: func() any { return new(envelopeBuffer) }}

// wrapMessage returns an envelope that is valid until releaseMemory.
func (b *envelopeBuffer) wrapMessage(message *raftpb.Message) *replicapb.Envelope {
	b.entries = slices.Grow(b.entries[:0], len(message.Entries))[:len(message.Entries)]
	b.entryPointers = b.entryPointers[:0]
	for index, entry := range message.Entries {
		b.entries[index] = replicapb.RaftEntry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.Data}
		b.entryPointers = append(b.entryPointers, &b.entries[index])
	}
	b.message = replicapb.RaftMessage{
		Type: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(),
		Index: message.GetIndex(), Commit: message.GetCommit(), Reject: message.GetReject(),
		RejectHint: message.GetRejectHint(), Context: message.Context, Entries: b.entryPointers,
	}
	b.envelope = replicapb.Envelope{Raft: &b.message}
	return &b.envelope
}

func (b *envelopeBuffer) releaseMemory() {
	clear(b.entries)
	clear(b.entryPointers)
	envelopeBuffers.Put(b)
}

// decodeEnvelope returns nil if payload is invalid. The result is valid until releaseMemory, and its bytes are those of payload.
func (b *envelopeBuffer) decodeEnvelope(payload []byte) *replicapb.Envelope {
	b.message, b.executed = replicapb.RaftMessage{Entries: b.entryPointers[:0]}, replicapb.ExecutedEntry{}
	b.envelope = replicapb.Envelope{Raft: &b.message, ExecutedEntry: &b.executed}
	err := b.envelope.UnmarshalVTUnsafe(payload)
	if b.entryPointers = b.message.Entries; err != nil {
		return nil
	}
	// No peer sends a MsgHup, or the digest of index 0.
	if b.message.Type == int32(raftpb.MsgHup) {
		b.envelope.Raft = nil
	}
	if b.executed.Index == 0 {
		b.envelope.ExecutedEntry = nil
	}
	return &b.envelope
}

// ownedMessage and ownedEntry hold what the optional fields of Raft's types point to, so each is one allocation.
type (
	ownedMessage struct {
		message                                            raftpb.Message
		messageType                                        raftpb.MessageType
		reject                                             bool
		from, to, term, logTerm, index, commit, rejectHint uint64
		firstEntry                                         [1]*raftpb.Entry
	}
	ownedEntry struct {
		entry       raftpb.Entry
		entryType   raftpb.EntryType
		index, term uint64
	}
)

// decodeRaftMessage returns a message that shares only bytes with envelope.
func decodeRaftMessage(envelope *replicapb.Envelope) *raftpb.Message {
	encoded := envelope.Raft
	o := &ownedMessage{
		messageType: raftpb.MessageType(encoded.Type), from: envelope.From, to: envelope.To, term: encoded.Term, logTerm: encoded.LogTerm,
		index: encoded.Index, commit: encoded.Commit, reject: encoded.Reject, rejectHint: encoded.RejectHint,
	}
	message := &o.message
	message.Type, message.From, message.To, message.Term, message.LogTerm = &o.messageType, &o.from, &o.to, &o.term, &o.logTerm
	message.Index, message.Commit, message.Reject, message.RejectHint = &o.index, &o.commit, &o.reject, &o.rejectHint
	message.Context, message.Entries = encoded.Context, slices.Grow(o.firstEntry[:0], len(encoded.Entries))
	entries := make([]ownedEntry, len(encoded.Entries))
	for offset, source := range encoded.Entries {
		e := &entries[offset]
		e.entryType, e.index, e.term = raftpb.EntryType(source.Type), encoded.Index+1+uint64(offset), source.Term
		e.entry.Type, e.entry.Index, e.entry.Term, e.entry.Data = &e.entryType, &e.index, &e.term, source.Data
		message.Entries = append(message.Entries, &e.entry)
	}
	return message
}
