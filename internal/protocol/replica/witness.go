package replica

// A replica that waits for its admission may be the only one that can confirm a snapshot, without which
// no admission commits. It needs no membership for that: the snapshot's position is committed, so
// a log that holds the position is committed up to it.
//
// If the log lacks the position, the leader sends the entries up to it. The replica acknowledges none, and changes
// its Raft ID with its log, because an admission is valid only for the log with which it was requested.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// witnessProgressTicks is how long after its last entries a replica expects more.
const witnessProgressTicks = 20

// witnessProgress describes the last CommittedEntries that matched the log.
type witnessProgress struct {
	// last is their last entry, and target the snapshot's position.
	last, target storage.Position
	tick         int
}

func (r *Replica) mayWitnessWithoutMembership() bool {
	return r.recovery.IsAwaitingAdmission() && !r.isReplacingState && !r.recovery.IsRebuildPending() && r.dispatched.Index != 0
}

// ApplyWithoutMembership implements snapshot.Host.
func (h snapshotHost) ApplyWithoutMembership(committed storage.Position) (isReachable bool) {
	r := h.replica
	if r.witness.target == committed && r.health.GetTickCount()-r.witness.tick <= witnessProgressTicks &&
		!hasEntry(r.config.Log, committed.Index, committed.Term) {
		committed = r.witness.last
	}
	if !r.mayWitnessWithoutMembership() || !hasEntry(r.config.Log, committed.Index, committed.Term) {
		return false
	}
	if r.dispatched.Index < committed.Index && len(r.dispatches.batches) == 0 && len(r.writes) == 0 {
		// No entry after the dispatched one is compacted.
		entries, _ := raftStorage{r.config.Log, r}.Entries(r.dispatched.Index+1, committed.Index+1, maxApplyingBytes)
		r.postBatch(dispatchedBatch{}, entries, false)
	}
	return true
}

// sendCommittedEntries answers the request of the Raft ID to with the next entries up to an awaited snapshot's position.
func (r *Replica) sendCommittedEntries(m *member, to uint64, request *replicapb.JoinRequest) {
	log, target := r.config.Log, m.leadership.sender.GetAwaitedPosition()
	firstIndex, _ := log.FirstIndex() // Never fails.
	previousIndex := request.Inventory.GetLastIndex()
	if request.DispatchedIndex == 0 || previousIndex+1 < firstIndex {
		return
	}
	if !hasEntry(log, previousIndex, request.Inventory.GetLastTerm()) {
		previousIndex = max(request.DispatchedIndex, firstIndex-1) // That log ends with entries that never committed.
	}
	previousTerm, err := log.Term(previousIndex)
	if err != nil || previousIndex >= target.Index {
		return
	}
	entries, _ := raftStorage{log, r}.Entries(previousIndex+1, target.Index+1, maxInflightBytes) // None is compacted.
	buffer := envelopeBuffers.Get().(*envelopeBuffer)
	defer buffer.releaseMemory()
	message := buffer.wrapMessage(&raftpb.Message{Index: &previousIndex, LogTerm: &previousTerm, Entries: entries}).Raft
	committed := &replicapb.CommittedEntries{Index: target.Index, Term: target.Term, Append: message}
	r.send(to, network.LaneBulk, &replicapb.Envelope{CommittedEntries: committed})
}

// appendCommittedEntries replaces only entries that are not applied, and none if the log has a later term than the sender's.
func (r *Replica) appendCommittedEntries(message *replicapb.CommittedEntries) {
	log, entries := r.config.Log, decodeRaftMessage(&replicapb.Envelope{Raft: message.Append}).Entries
	if !r.mayWitnessWithoutMembership() || len(entries) == 0 || len(r.writes) > 0 ||
		log.GetLastPosition().Term > message.Term || !hasEntry(log, message.Append.Index, message.Append.LogTerm) {
		return
	}
	firstNew := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return !hasEntry(log, entry.GetIndex(), entry.GetTerm()) })
	if firstNew >= 0 && entries[firstNew].GetIndex() <= r.dispatched.Index {
		return
	}
	last := entries[len(entries)-1]
	r.witness = witnessProgress{
		last: storage.Position{Index: last.GetIndex(), Term: last.GetTerm()}, target: storage.Position{Index: message.Index, Term: message.Term},
		tick: r.health.GetTickCount(),
	}
	if firstNew < 0 {
		return
	}
	if err := r.recovery.LearnFromEntries(entries[firstNew:]); err != nil {
		panic(logFault{err})
	}
	r.writeLog(storage.Update{Entries: entries[firstNew:]}, nil)
	r.recovery.Restart()
}
