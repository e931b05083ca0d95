package replica

// This file hands committed entries to the apply loop, and tells Raft when they have been applied.

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// entryOverheadBytes is at least what Raft counts for an entry besides its data.
	entryOverheadBytes = 64
	// A follower that trails by maxYieldingBytes, about 25 ms of execution, keeps its processor: a failover would wait for those entries.
	maxYieldingBytes = 256 << 10
)

// dispatchedBatch holds the entries of one MsgStorageApply of node.
type dispatchedBatch struct {
	node      *raft.RawNode
	position  storage.Position
	responses []*raftpb.Message
	byteCount int
}

// dispatchQueue holds the batches that the raft loop does not know to be applied. It learns that at its next
// Ready or tick, because a task for each batch would cost every entry two more turns of the loops.
type dispatchQueue struct {
	// appliedCount is the number of batches, from the first, that the apply loop has finished.
	appliedCount atomic.Int64
	// These belong to the raft loop. byteCount sums that of batches.
	batches   []dispatchedBatch
	byteCount int
}

// dispatchEntries hands committed entries to the apply loop. Configuration
// changes take effect here, without waiting for the application.
func (r *Replica) dispatchEntries(m *member, request *raftpb.Message) {
	entries := request.Entries
	// A handover waits for all entries, Raft may be holding back further ones, and a replay its acknowledgement.
	isAwaited := m.leadership != nil && m.leadership.handover != nil || !m.isTrailing && entries[len(entries)-1].GetIndex() < max(m.commitIndex, m.transfers.replay.leaderCommitIndex)
	r.postBatch(dispatchedBatch{node: m.node, responses: request.Responses}, entries, isAwaited)
	r.postDigests(m, true) // After the entries, which the leader may not have executed on append.
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal && entry.GetIndex() > m.configuration.Index && m.node != nil {
			r.applyConfiguration(m, entry)
		}
	}
}

// postBatch completes batch from entries, and applies them. If isAwaited, the raft loop learns of that at once.
func (r *Replica) postBatch(batch dispatchedBatch, entries []*raftpb.Entry, isAwaited bool) {
	q, last := &r.dispatches, entries[len(entries)-1]
	r.dispatched = storage.Position{Index: last.GetIndex(), Term: last.GetTerm()}
	batch.position = r.dispatched
	for _, entry := range entries {
		batch.byteCount += entryOverheadBytes + len(entry.Data)
		// Changes of configuration wait for the replica's own entries.
		isAwaited = isAwaited || entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0
	}
	q.batches, q.byteCount = append(q.batches, batch), q.byteCount+batch.byteCount
	// Raft holds back committed entries once it has reached maxApplyingBytes.
	mustReport := isAwaited || q.byteCount >= maxApplyingBytes
	isTrailing := !mustReport && r.member != nil && r.member.isTrailing
	apply := func() {
		r.applier.applyEntries(entries, isTrailing)
		if q.appliedCount.Add(1); mustReport {
			r.tasks.post(r.queueReady)
		}
	}
	if r.applier.mayYield.Store(isTrailing && q.byteCount < maxYieldingBytes); isTrailing {
		r.config.ApplyLoop.PostBackground(apply)
	} else {
		r.config.ApplyLoop.Post(apply)
	}
}

// collectApplied advances r.applied. The caller then drains the RawNode, if there is one.
func (r *Replica) collectApplied() {
	q := &r.dispatches
	if q.appliedCount.Load() == 0 {
		return
	}
	appliedCount := int(q.appliedCount.Swap(0))
	for _, batch := range q.batches[:appliedCount] {
		r.applied, q.byteCount = batch.position, q.byteCount-batch.byteCount
		for _, response := range batch.responses {
			if m := r.member; m != nil && m.node != nil && m.node == batch.node {
				_ = m.node.Step(response) // Fails only for a message from a peer.
			}
		}
	}
	q.batches = slices.Delete(q.batches, 0, appliedCount)
}
