package replica

// Heartbeats can pass where entries do not, or not in time. A leader therefore watches its own commits. The voters that lack an
// overdue entry are a majority. If they run and report no delay of their own, the fault lies between them and the leader, which orders
// one of them to campaign with the log that it has. The voters that hold the entry are on the leader's side, and decline leadership too.
//
// A burst may only be waiting for its links, which would be as narrow for any other leader. The node's backlog therefore gets the time
// that it needs at minLinkBytesPerTick. Links that repeatedly deliver less than that are a fault, even if each entry commits within the limit.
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

const (
	// minLinkBytesPerTick, or 256 KiB a second, is what a sound connection delivers at least.
	minLinkBytesPerTick = (256 << 10) / 10
	// After maxBurstTicks of overdue entries, their cause is no longer a burst.
	maxBurstTicks = 100
)

// commitWatch belongs to one leadership.
type commitWatch struct {
	// logEnds is a ring, indexed by the tick count.
	logEnds [health.OverdueCommitTicks]logEnd
	// successor is nil unless the entry at overdueIndex was uncommitted for too long at the last tick, and other voters could do better.
	successor    *peer
	overdueIndex uint64
	// overdueTicks consecutive ticks have had an overdue entry. A burst explains up to burstTicks of them.
	overdueTicks, burstTicks int
	// commitIndex is that of the last tick, and slowIndex that of the last slow commit.
	commitIndex, slowIndex uint64
}

// logEnd is the last entry at a tick, with the ticks that the node's uncommitted entries then needed at minLinkBytesPerTick.
type logEnd struct {
	index        uint64
	backlogTicks int
}

// tick precedes the heartbeats of the same tick.
func (w *commitWatch) tick(r *Replica, m *member) {
	log, position := r.config.Log, r.health.GetTickCount()%len(w.logEnds)
	overdue, slow := w.logEnds[position], w.logEnds[(position+len(w.logEnds)-health.SlowCommitTicks)%len(w.logEnds)]
	w.logEnds[position] = logEnd{index: log.GetLastPosition().Index}
	if w.logEnds[position].index > m.commitIndex {
		backlogBytes := r.config.UncommittedBytes.addShare(log.CountBytesAfter(m.commitIndex), r.config.RaftLoop.GetElapsed())
		w.logEnds[position].backlogTicks = backlogBytes / minLinkBytesPerTick
	}
	w.successor, w.overdueIndex = nil, overdue.index
	if w.checkOverdue(overdue, m.commitIndex) {
		w.successor = w.findSuccessor(m)
	} else if w.isSlow(slow, m) {
		w.overdueIndex, w.slowIndex = slow.index, w.logEnds[position].index
		if successor := w.findSuccessor(m); successor != nil && r.health.ObserveSlowCommit() {
			w.successor = successor
		}
	}
	if w.successor != nil {
		r.health.ObserveOverdueCommit()
	}
}

// checkOverdue runs at each tick, and reports whether entries have been overdue for longer than a burst explains.
func (w *commitWatch) checkOverdue(overdue logEnd, commitIndex uint64) bool {
	if overdue.index <= commitIndex {
		w.overdueTicks, w.burstTicks = 0, 0
	} else if w.overdueTicks++; w.overdueTicks == 1 || commitIndex > w.commitIndex {
		// What has queued behind a lost entry explains nothing.
		w.burstTicks = max(w.burstTicks, min(overdue.backlogTicks, maxBurstTicks))
	}
	w.commitIndex = commitIndex
	return w.overdueTicks > w.burstTicks
}

// isSlow reports whether the entry of end waits for links between regions, although neither its size nor the distance explains that.
// It is false for the entries that have waited behind an earlier slow one.
func (w *commitWatch) isSlow(end logEnd, m *member) bool {
	if end.index <= m.commitIndex || w.slowIndex > m.commitIndex || end.backlogTicks >= health.SlowCommitTicks/2 {
		return false
	}
	roundTrip := m.roundTrips.GetQuorumRoundTrip(m.voterNodes)
	return roundTrip > 0 && roundTrip <= health.MaxPromptStepDelay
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
			len(r.writes) > 0 && r.config.RaftLoop.GetElapsed()-r.writes[0].StartTime > health.MaxPromptStepDelay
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
