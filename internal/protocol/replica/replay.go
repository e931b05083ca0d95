package replica

// A follower that replays what it has missed writes entries much faster than it executes them. It therefore delays its
// acknowledgements, or its write-ahead log would grow by the whole absence. To Raft, that is only a slow network.

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/protocol/replica/health"
)

const (
	// maxUnappliedChunks, times Config.SnapshotChunkBytes, is twice maxApplyingBytes, so the apply loop has work for a round trip.
	maxUnappliedChunks = 32
	// While the apply loops of a node have maxNodeUnappliedChunks queued, each group's limit is one chunk.
	maxNodeUnappliedChunks = 512
	// A follower replays if it is executing entries that it knew to be committed replayLagTicks ago.
	replayLagTicks = health.LeaseTicks
	// replayHoldPeriod bridges the ticks at which a replay waits for entries.
	replayHoldPeriod = time.Second
)

// ReplayMonitor is shared by the replicas of a node, and is safe for concurrent use. A replay
// takes all processors that it can get, so the node declines leadership until all its groups are current.
type ReplayMonitor struct {
	endNanos    atomic.Int64
	queuedBytes TickSum
}

// addQueuedBytes is TickSum.addShare.
func (m *ReplayMonitor) addQueuedBytes(byteCount int, now time.Duration) int {
	if m == nil {
		return 0
	}
	return m.queuedBytes.addShare(byteCount, now)
}

func (m *ReplayMonitor) isReplaying(now time.Duration) bool {
	return m != nil && int64(now) < m.endNanos.Load()
}

// replayState belongs to a member.
type replayState struct {
	// leaderCommitIndex is that of the last append. Heartbeats name only what the follower holds.
	leaderCommitIndex uint64
	// heldAck is nil, or the newest acknowledgement that waits for the apply loop.
	heldAck *raftpb.Message
	// commitIndexes is a ring of leaderCommitIndex at each tick.
	commitIndexes [replayLagTicks]uint64
	// appliedIndex is that of the last tick.
	appliedIndex uint64
}

// mustHoldAck is false for an index that a commit may await.
func (r *Replica) mustHoldAck(m *member, index uint64) bool {
	log, chunkBytes := r.config.Log, r.config.SnapshotChunkBytes
	if index >= m.transfers.replay.leaderCommitIndex || index <= r.applied.Index || !log.ExceedsBytes(r.applied.Index, index, chunkBytes) {
		return false
	}
	return r.config.ReplayMonitor.addQueuedBytes(0, r.config.RaftLoop.GetElapsed()) > maxNodeUnappliedChunks*chunkBytes ||
		log.ExceedsBytes(r.applied.Index, index, maxUnappliedChunks*chunkBytes)
}

// holdAck reports whether it has kept message for releaseHeldAck.
func (r *Replica) holdAck(m *member, message *raftpb.Message) bool {
	if !isAcknowledgement(message) || message.GetTerm() != m.term || !r.mustHoldAck(m, message.GetIndex()) {
		return false
	}
	if s := &m.transfers.replay; s.heldAck.GetTerm() != m.term || s.heldAck.GetIndex() < message.GetIndex() {
		s.heldAck = message
	}
	return true
}

func (r *Replica) releaseHeldAck(m *member) {
	s := &m.transfers.replay
	if ack := s.heldAck; ack != nil && (ack.GetTerm() != m.term || !r.mustHoldAck(m, ack.GetIndex())) {
		if s.heldAck = nil; ack.GetTerm() == m.term {
			r.sendRaftMessages(m, []*raftpb.Message{ack})
		}
	}
}

// tickReplay counts no replica as replaying that makes no progress, since that takes no processor.
func (r *Replica) tickReplay(m *member) {
	s := &m.transfers.replay
	oldest := &s.commitIndexes[r.health.GetTickCount()%replayLagTicks]
	if monitor := r.config.ReplayMonitor; monitor != nil && s.appliedIndex < r.applied.Index && r.applied.Index < *oldest {
		monitor.endNanos.Store(int64(r.config.RaftLoop.GetElapsed() + replayHoldPeriod))
	}
	if r.dispatches.byteCount > 0 {
		r.config.ReplayMonitor.addQueuedBytes(r.dispatches.byteCount, r.config.RaftLoop.GetElapsed())
	}
	*oldest, s.appliedIndex = s.leaderCommitIndex, r.applied.Index
}
