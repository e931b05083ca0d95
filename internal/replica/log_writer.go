package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/replica/health"
	"github.com/nivara-health/quorate/internal/storage"
)

// pendingWrite is a log write that is not yet durable.
type pendingWrite struct {
	health.Write
	// lastIndex is the index of the write's last entry, or 0.
	lastIndex uint64
	// responses are released to node when the write is durable.
	node      *raft.RawNode
	responses []*raftpb.Message
}

// logWriter appends to the log, and holds back Raft's responses until their writes are durable.
type logWriter struct {
	replica *Replica
	// writes are in the order of the log.
	writes []*pendingWrite
}

// getOldestWrite returns the zero value if every write is durable.
func (w *logWriter) getOldestWrite() health.Write {
	if len(w.writes) == 0 {
		return health.Write{}
	}
	return w.writes[0].Write
}

// writeLog appends update. When it and every earlier write are durable, it calls done, which may be nil.
func (w *logWriter) writeLog(update storage.Update, done func()) *pendingWrite {
	r := w.replica
	write := &pendingWrite{Write: health.Write{StartTime: r.config.RaftLoop.GetElapsed()}}
	if count := len(update.Entries); count > 0 {
		write.lastIndex = update.Entries[count-1].GetIndex()
	}
	w.writes = append(w.writes, write)
	r.config.Log.Append(update, func() {
		w.writes[0] = nil
		w.writes = w.writes[1:]
		r.tasks.runGuarded(func() {
			w.deliverResponses(write.node, write.responses)
			if done != nil {
				done()
			}
		})
	})
	return write
}

// persistEntries writes the entries of request. Its responses wait for every earlier write too.
func (w *logWriter) persistEntries(node *raft.RawNode, request *raftpb.Message) {
	r := w.replica
	count := len(request.Entries)
	switch {
	case count == 0 && len(w.writes) == 0:
		w.deliverResponses(node, request.Responses)
	case count == 0 && w.writes[len(w.writes)-1].node == node:
		if write := w.writes[len(w.writes)-1]; len(write.responses) < maxHeldResponses {
			write.responses = append(write.responses, request.Responses...)
		}
	default:
		if err := r.recovery.LearnFromEntries(request.Entries); err != nil {
			panic(logFault{err})
		}
		update := storage.Update{Entries: request.Entries}
		if count > 0 && w.markCompleteAt(request.Entries[count-1].GetIndex()) {
			update.Metadata = r.recovery.EncodeMetadata()
		}
		write := w.writeLog(update, nil)
		write.node, write.responses = node, request.Responses
	}
}

// deliverResponses releases what node produced, unless it has been dropped since.
func (w *logWriter) deliverResponses(node *raft.RawNode, responses []*raftpb.Message) {
	r := w.replica
	m := r.member
	if m == nil || m.node != node || len(responses) == 0 {
		return
	}
	for _, response := range responses {
		if response.GetTo() == m.raftID {
			_ = node.Step(response) // Fails only for a sender outside the configuration.
		}
	}
	r.sendRaftMessages(m, responses)
	r.queueReady()
}

// markCompleteAt clears Metadata.Incomplete if a log that matches the leader's
// up to index reaches the replica's admission. It reports whether it did.
func (w *logWriter) markCompleteAt(index uint64) bool {
	r := w.replica
	return r.member != nil && index >= r.member.admissionIndex && r.recovery.MarkComplete()
}

// markCommitted records the time at which unfinished writes were overtaken by commitIndex.
func (w *logWriter) markCommitted(commitIndex uint64) {
	for _, write := range slices.Backward(w.writes) {
		if write.CommitTime != 0 {
			return
		}
		if write.lastIndex != 0 && write.lastIndex <= commitIndex {
			write.CommitTime = w.replica.config.RaftLoop.GetElapsed()
		}
	}
}
