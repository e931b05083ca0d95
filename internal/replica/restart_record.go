package replica

// This file keeps a member's record in the restart marker. The record is absent or current: it is
// stored before any message that depends on it leaves, and erased whenever the RawNode is dropped,
// so before a cold start's promise, a replacement of the state, a rebuild and a fault.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/replica/replicapb"
	"github.com/nivara-health/quorate/internal/storage"
)

// recordRefreshTicks is the period at which an unchanged record gets the current time.
const recordRefreshTicks = 10

// restartRecorder belongs to one member.
type restartRecorder struct {
	// stored is the content of the marker, or nil.
	stored *replicapb.RestartRecord
	// configurationIndexes are the two greatest indexes of appended configuration entries, in descending order.
	configurationIndexes [2]uint64
}

func (w *restartRecorder) noteEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if index, top := entry.GetIndex(), w.configurationIndexes; entry.GetType() != raftpb.EntryNormal {
			w.configurationIndexes = [2]uint64{max(top[0], index), max(top[1], min(top[0], index))}
		}
	}
}

func (w *restartRecorder) eraseRecord(log *storage.Log) {
	if w.stored != nil {
		w.stored = nil
		log.StoreRestartRecord(nil)
	}
}

// observeRestartState must precede the messages and the log write of ready.
func (r *Replica) observeRestartState(m *member, ready *raft.Ready) {
	if ready.HardState != nil {
		m.vote = ready.GetVote()
	}
	m.recorder.noteEntries(ready.Entries)
	m.catchUp.observeReadStates(ready.ReadStates)
	m.catchUp.requestReadIndex(m, r.tickCount)
	r.updateRestartRecord(m, false)
}

func (r *Replica) tickRestartRecord() {
	if m := r.member; m != nil && m.node != nil {
		r.updateRestartRecord(m, r.tickCount%recordRefreshTicks == 0)
		if m.catchUp.requestReadIndex(m, r.tickCount) {
			r.queueReady()
		}
	}
}

// updateRestartRecord does nothing if the record is unchanged and isRefreshDue is false.
//
// Raft is safe only if a candidate's configuration is at most one entry behind its log. A running member
// knows from its commit index when it is not, but a resumed one would not, so there is no record meanwhile.
func (r *Replica) updateRestartRecord(m *member, isRefreshDue bool) {
	w, settledIndex := &m.recorder, max(r.dispatched.Index, m.configuration.Index)
	if !m.isPrefixVerified || w.configurationIndexes[1] > settledIndex {
		w.eraseRecord(r.config.Log)
		return
	}
	pendingIndex := w.configurationIndexes[0]
	if pendingIndex <= settledIndex {
		pendingIndex = 0
	}
	if old := w.stored; old != nil && !isRefreshDue && old.Term == m.term && old.Vote == m.vote &&
		old.Configuration == m.configuration && old.PendingConfigurationIndex == pendingIndex {
		return
	}
	w.stored = &replicapb.RestartRecord{
		RaftId: r.raftID, Epoch: m.epoch, Term: m.term, Vote: m.vote, AdmissionIndex: m.admissionIndex,
		Configuration: m.configuration, PendingConfigurationIndex: pendingIndex,
		UnixNanos: r.config.RaftLoop.GetUnixNanos(),
	}
	r.config.Log.StoreRestartRecord(encodeMessage(w.stored))
}
