package recovery

// This file keeps a member's record in the restart marker. The record is absent or current: it is
// stored before any message that depends on it leaves, and erased whenever the RawNode is dropped,
// so before a cold start's promise, a replacement of the state, a rebuild and a fault.

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// recordRefreshPeriod is the period at which an unchanged record gets the current time.
const recordRefreshPeriod = time.Second

// Recorder belongs to one member.
type Recorder struct {
	log   *storage.Log
	clock *recordClock
	// stored is the content of the marker, or nil.
	stored *replicapb.RestartRecord
	// configurationIndexes are the two greatest indexes of appended configuration entries, in descending order.
	configurationIndexes [2]uint64
}

// MemberState is what a record says of a member, and DispatchedIndex the last entry given to its state.
type MemberState struct {
	RaftID, Epoch, Term, Vote       uint64
	AdmissionIndex, DispatchedIndex uint64
	Configuration                   *replicapb.Configuration
	IsPrefixVerified                bool
}

// NewRecorder takes the record from which the member has resumed, or nil.
func (r *Recovery) NewRecorder(resumed *replicapb.RestartRecord) Recorder {
	pendingIndex := resumed.GetPendingConfigurationIndex()
	return Recorder{log: r.config.Log, clock: &r.clock, stored: resumed, configurationIndexes: [2]uint64{pendingIndex}}
}

// NoteEntries takes the entries that are about to be appended.
func (w *Recorder) NoteEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if index, top := entry.GetIndex(), w.configurationIndexes; entry.GetType() != raftpb.EntryNormal {
			w.configurationIndexes = [2]uint64{max(top[0], index), max(top[1], min(top[0], index))}
		}
	}
}

// EraseRecord prevents the resumption of the member until the next UpdateRecord.
func (w *Recorder) EraseRecord() {
	if w.stored != nil {
		w.stored = nil
		w.log.StoreRestartRecord(nil)
	}
}

// UpdateRecord leaves an unchanged record alone, unless mayRefresh is true and its time is outdated.
//
// Raft is safe only if a candidate's configuration is at most one entry behind its log. A running member
// knows from its commit index when it is not, but a resumed one would not, so there is no record meanwhile.
func (w *Recorder) UpdateRecord(m MemberState, mayRefresh bool) {
	settledIndex := max(m.DispatchedIndex, m.Configuration.Index)
	if !m.IsPrefixVerified || w.configurationIndexes[1] > settledIndex {
		w.EraseRecord()
		return
	}
	pendingIndex := w.configurationIndexes[0]
	if pendingIndex <= settledIndex {
		pendingIndex = 0
	}
	if old := w.stored; old != nil && old.Term == m.Term && old.Vote == m.Vote && old.Configuration == m.Configuration &&
		old.PendingConfigurationIndex == pendingIndex && (!mayRefresh || !w.clock.isOutdated(old.UnixNanos)) {
		return
	}
	unixNanos, _ := w.clock.getUnixNanos()
	w.stored = &replicapb.RestartRecord{
		RaftId: m.RaftID, Epoch: m.Epoch, Term: m.Term, Vote: m.Vote, AdmissionIndex: m.AdmissionIndex,
		Configuration: m.Configuration, PendingConfigurationIndex: pendingIndex,
		UnixNanos: unixNanos,
	}
	w.log.StoreRestartRecord(replicapb.Encode(w.stored))
}
