package replica

// This file admits joining machines, and proposes and applies the changes that membership.Planner chooses.

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

func (m *member) setConfiguration(c *replicapb.Configuration) {
	m.configuration = c
	incoming, outgoing := membership.ListHalves(c)
	m.voterNodes, m.isReplacingVoter = incoming, !slices.Equal(incoming, outgoing)
}

// hasRejoined reports whether this ID alone holds the machine's vote, and has dispatched the entry that says so.
func (m *member) hasRejoined(dispatchedIndex uint64) bool {
	c := m.configuration
	return m.node != nil && m.isPrefixVerified && dispatchedIndex >= c.Index && membership.IsVoter(c, m.raftID) &&
		m.catchUp.IsReachedAt(dispatchedIndex) &&
		(len(c.OutgoingVoters) == 0 || slices.Contains(c.OutgoingVoters, m.raftID))
}

// isOutgoing reports whether this replica leads a joint configuration that
// replaces its machine. It hands over, and its successor leaves the joint configuration.
func (m *member) isOutgoing() bool { return !membership.IsVoter(m.configuration, m.raftID) }

func (r *Replica) handleJoinRequest(from uint64, request *replicapb.JoinRequest) {
	m := r.member
	switch {
	case m == nil:
	case m.leadership == nil:
		node := membership.GetNodeID(from)
		if node == membership.GetNodeID(m.leaderID) && !membership.HasRaftID(m.configuration, from) {
			r.suspectNode(node)
		}
	case membership.HasRaftID(m.configuration, from):
		r.sendJoinAnswer(m, from)
	default:
		if peer := m.leadership.getPeer(membership.GetNodeID(from)); peer != nil {
			peer.joiningID = from
			m.leadership.sender.ObserveJoinRequest(peer.node, request.Inventory)
			r.sendCommittedEntries(m, from, request)
			r.queueReady()
		}
	}
}

// sendJoinAnswer uses the lane of appends, so that it precedes the first one.
func (r *Replica) sendJoinAnswer(m *member, to uint64) {
	answer := &replicapb.JoinAnswer{
		Term: m.term, Configuration: m.configuration, UnixNanos: r.recovery.EstimateTrustedTime(),
		GenesisBallot: r.recovery.GetGenesisBallot(),
	}
	r.send(to, network.LaneNormal, &replicapb.Envelope{JoinAnswer: answer})
}

// changeConfiguration proposes the next step toward one live voter for each
// machine. Raft silently drops a change that overlaps another, so each waits
// until the last is applied, and derives from the configuration in effect.
func (r *Replica) changeConfiguration(m *member) {
	l := m.leadership
	if r.applied.Term != m.term || r.applied.Index < l.configurationChangeIndex || m.isOutgoing() {
		return
	}
	planner := membership.Planner{
		Configuration: m.configuration, Target: r.recovery.GetTarget(), CurrentNodes: l.currentNodes,
		VoteRules: r.voteRules, HasCaughtUp: l.hasCaughtUp, Gate: r.voterGate, Logger: r.logger,
	}
	if len(m.configuration.OutgoingVoters) == 0 {
		planner.JoiningIDs = l.selectJoiningIDs(planner.MayJoin)
	}
	change, next := planner.PlanChange()
	if change == nil {
		return
	}
	next.Index, next.Term = 0, m.term
	record := &replicapb.ConfigurationRecord{Version: membership.FormatVersion, Configuration: next}
	change.Context = replicapb.Encode(record)
	if m.node.ProposeConfChange(change) == nil {
		r.drainReady(m)
		l.configurationChangeIndex = r.config.Log.GetLastPosition().Index
	}
}

// selectJoiningIDs forgets the requests of the machines that may not join, and returns the others.
func (l *leadership) selectJoiningIDs(mayJoin func(group.NodeID) bool) (joiningIDs []uint64) {
	for _, peer := range l.peers {
		if peer.joiningID != 0 && mayJoin(peer.node) {
			joiningIDs = append(joiningIDs, peer.joiningID)
		} else {
			peer.joiningID = 0
		}
	}
	return joiningIDs
}

func (m *member) hasCaughtUp(learner uint64) bool {
	return getMatchIndex(m.node, learner) >= max(m.configuration.Index, m.getExpectedIndex(membership.GetNodeID(learner)))
}

func (r *Replica) applyConfiguration(m *member, entry *raftpb.Entry) {
	change, record, err := membership.DecodeEntry(entry)
	if err != nil {
		r.fail(fmt.Errorf("entry %d: %w", entry.GetIndex(), err))
		return
	}
	next := record.Configuration
	r.recovery.LearnConfiguration(next)
	if !membership.HasRaftID(next, m.raftID) {
		r.recovery.LeaveObsoleteEpoch()
		return
	}
	if err := m.node.ApplyConfChange(change).Equivalent(getConfState(next)); err != nil {
		r.fail(fmt.Errorf("entry %d yields a membership other than the one that it records: %w", entry.GetIndex(), err))
		return
	}
	m.setConfiguration(next)
	if m.leadership == nil {
		return
	}
	if len(next.Voters) == 1 && len(next.OutgoingVoters) == 0 {
		m.leadership.reads.requeueRounds()
	}
	r.updatePeers(m)
	for _, peer := range m.leadership.peers {
		if membership.HasRaftID(next, peer.joiningID) {
			r.sendJoinAnswer(m, peer.joiningID)
			peer.joiningID = 0
		}
	}
}

func getConfState(c *replicapb.Configuration) *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters: c.Voters, VotersOutgoing: c.OutgoingVoters, Learners: c.Learners, AutoLeave: new(false),
	}
}

// SetTarget names the machines on which the group should run; the first is the
// preferred leader. A leader replaces its other voters with them, one at a time.
// Safety does not depend on target, which may be out of date. It is safe for concurrent use.
func (r *Replica) SetTarget(target []group.NodeID, rules membership.VoteRules) {
	r.tasks.post(func() {
		r.recovery.SetTarget(target)
		r.voteRules = rules
		if m := r.member; m != nil && m.leadership != nil {
			r.updatePeers(m)
			r.queueReady()
		}
	})
}
