package replica

// This file converts between Raft's messages and envelopes.

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// envelopeBuffer is the memory of one outgoing Raft message until it has been encoded.
type envelopeBuffer struct {
	envelope      replicapb.Envelope
	message       replicapb.RaftMessage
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
	envelopeBuffers.Put(b)
}

// decodeRaftMessage returns a message whose fields point into envelope, which saves an allocation for each.
func decodeRaftMessage(envelope *replicapb.Envelope) *raftpb.Message {
	encoded := envelope.Raft
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&encoded.Type), From: &envelope.From, To: &envelope.To,
		Term: &encoded.Term, LogTerm: &encoded.LogTerm, Index: &encoded.Index, Commit: &encoded.Commit,
		Reject: &encoded.Reject, RejectHint: &encoded.RejectHint, Context: encoded.Context,
		Entries: make([]*raftpb.Entry, len(encoded.Entries)),
	}
	for index, entry := range encoded.Entries {
		message.Entries[index] = &raftpb.Entry{
			Index: new(encoded.Index + 1 + uint64(index)), Term: &entry.Term,
			Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data,
		}
	}
	return message
}
