package replica

// Heartbeats can pass where entries do not, or not in time. A leader therefore watches its own commits. The voters that lack an
// overdue entry are a majority. If they run and report no delay of their own, the fault lies between them and the leader, which orders
// one of them to campaign with the log that it has. The voters that hold the entry are on the leader's side, and decline leadership too.
//
// To Raft that is an election like any other, so it affects no safety. See journal/leader-latency.md.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

var stepOverdueCommit = probe.NewStep("replica.overdue_commit")

// commitWatch belongs to one leadership.
type commitWatch struct {
	// lastIndexAtTicks is a ring, indexed by the tick count.
	lastIndexAtTicks [health.OverdueCommitTicks]uint64
	// successor is nil unless the entry at overdueIndex was uncommitted at the last tick, and other voters could do better.
	successor    *peer
	overdueIndex uint64
}

// tick precedes the heartbeats of the same tick.
func (w *commitWatch) tick(r *Replica, m *member) {
	slot := &w.lastIndexAtTicks[r.health.GetTickCount()%len(w.lastIndexAtTicks)]
	w.overdueIndex, *slot = *slot, r.config.Log.GetLastPosition().Index
	if w.successor = nil; w.overdueIndex > m.commitIndex {
		w.successor = w.findSuccessor(m)
	}
	if w.successor != nil {
		r.health.ObserveOverdueCommit()
	}
}

// findSuccessor returns the voter with the longest log among those that lack the overdue entry, or nil if those could not replace the leader.
func (w *commitWatch) findSuccessor(m *member) (successor *peer) {
	// A voter that waits for a snapshot is behind for a known reason, and the upload repairs that.
	matchIndexes := map[uint64]uint64{}
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		p := m.leadership.getPeer(membership.GetNodeID(id))
		if p != nil && p.raftID == id && p.silentTicks < currentTicks && !p.hasOverdueCommit &&
			progress.Match < w.overdueIndex && progress.State != tracker.StateSnapshot {
			matchIndexes[id] = progress.Match
		}
	})
	for _, p := range m.leadership.peers {
		// A match of 0 says nothing about a log: no append of this term has been acknowledged.
		match, isListed := matchIndexes[p.raftID]
		if isListed && p.acceptsLeadership && membership.IsVoter(m.configuration, p.raftID) && (match == 0 || match >= m.commitIndex) &&
			(successor == nil || match > matchIndexes[successor.raftID]) {
			successor = p
		}
	}
	if successor == nil {
		return nil
	}
	for _, voters := range [][]uint64{m.configuration.Voters, m.configuration.OutgoingVoters} {
		voteCount := 0
		for _, id := range voters {
			if match, isListed := matchIndexes[id]; isListed && match <= matchIndexes[successor.raftID] {
				voteCount++
			}
		}
		if len(voters) > 0 && voteCount <= len(voters)/2 {
			return nil
		}
	}
	return successor
}

// orderCampaign sends what Raft's own transfer would send only once successor has the whole log.
func (w *commitWatch) orderCampaign(r *Replica, m *member) {
	stepOverdueCommit.Record()
	r.logger.Warn("giving up leadership because an entry has not reached a majority in time", "to", w.successor.node, "index", w.overdueIndex)
	order := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(w.successor.raftID), Term: new(m.term)}
	r.sendRaftMessage(m, network.LaneUrgent, order, false)
}

// describeOverdueCommit completes an outgoing heartbeat to the Raft ID to, or the response to one.
func describeOverdueCommit(r *Replica, m *member, to uint64, message *replicapb.RaftMessage) {
	switch l, messageType := m.leadership, raftpb.MessageType(message.Type); {
	case messageType == raftpb.MsgHeartbeat && l != nil:
		message.SharesOverdueCommit = l.commits.successor != nil && getMatchIndex(m.node, to) >= l.commits.overdueIndex
	case messageType == raftpb.MsgHeartbeatResp:
		message.HasOverdueCommit = r.health.HasOverdueCommit() || m.roundTrips.GetQuorumRoundTrip(m.voterNodes) > health.MaxCommitStepDelay ||
			len(r.writes) > 0 && r.config.RaftLoop.GetElapsed()-r.writes[0].StartTime > health.MaxCommitStepDelay
	}
}

// observeOverdueCommit reads what describeOverdueCommit has written, if message is of the member's term.
func observeOverdueCommit(r *Replica, m *member, from uint64, message *replicapb.RaftMessage) {
	switch l := m.leadership; {
	case message.Term != m.term:
	case message.SharesOverdueCommit:
		r.health.ObserveOverdueCommit()
	case l != nil && raftpb.MessageType(message.Type) == raftpb.MsgHeartbeatResp:
		if p := l.getPeer(membership.GetNodeID(from)); p != nil {
			p.hasOverdueCommit = message.HasOverdueCommit
		}
	}
}
