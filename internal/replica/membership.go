package replica

// A machine that restarts is added as a learner under a new Raft ID, and then
// replaces its old ID by joint consensus. Each half of every configuration has
// exactly one ID for each machine, so a Raft quorum is a majority of machines.

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/membership"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
)

var (
	stepAddLearner     = probe.NewStep("replica.add_learner")
	stepPromoteLearner = probe.NewStep("replica.promote_learner")
)

func (m *member) setConfiguration(c *replicapb.Configuration) {
	m.configuration = c
	incoming, outgoing := membership.ListHalves(c)
	m.voterNodes, m.isReplacingVoter = incoming, !slices.Equal(incoming, outgoing)
}

// hasRejoined reports whether this ID alone holds the machine's vote, and has dispatched the entry that says so.
func (r *Replica) hasRejoined() bool {
	m := r.member
	c := m.configuration
	return m.node != nil && m.isPrefixVerified && r.dispatched.Index >= c.Index && membership.IsVoter(c, r.recovery.GetRaftID()) &&
		m.catchUp.IsReachedAt(r.dispatched.Index) && (len(c.OutgoingVoters) == 0 || slices.Contains(c.OutgoingVoters, r.recovery.GetRaftID()))
}

func (r *Replica) handleJoinRequest(from uint64) {
	m := r.member
	switch {
	case m == nil:
	case m.leadership == nil:
		if membership.GetNodeID(from) == membership.GetNodeID(m.leaderID) && !membership.HasRaftID(m.configuration, from) {
			r.suspectNode(membership.GetNodeID(from))
		}
	case membership.HasRaftID(m.configuration, from):
		r.sendJoinAnswer(m, from)
	default:
		if peer := m.leadership.getPeer(membership.GetNodeID(from)); peer != nil {
			peer.joiningID = from
			r.queueReady()
		}
	}
}

// sendJoinAnswer uses the lane of appends, so that it precedes the first one.
func (r *Replica) sendJoinAnswer(m *member, to uint64) {
	r.send(to, network.LaneNormal, &replicapb.Envelope{JoinAnswer: &replicapb.JoinAnswer{Term: m.term, Configuration: m.configuration}})
}

// changeConfiguration proposes the next step toward one live voter for each
// machine. Raft silently drops a change that overlaps another, so each waits
// until the last is applied, and derives from the configuration in effect.
func (r *Replica) changeConfiguration(m *member) {
	l := m.leadership
	if r.applied.Term != m.term || r.applied.Index < l.configurationChangeIndex {
		return
	}
	change, next := r.planChange(m)
	if change == nil {
		return
	}
	next.Index, next.Term = 0, m.term
	change.Context = replicapb.Encode(&replicapb.ConfigurationRecord{Version: membership.FormatVersion, Configuration: next})
	if m.node.ProposeConfChange(change) == nil {
		r.drainReady(m)
		l.configurationChangeIndex = r.config.Log.GetLastPosition().Index
	}
}

// planChange returns a change and the configuration that results, or nil.
func (r *Replica) planChange(m *member) (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	if r.isOutgoing(m) {
		return nil, nil
	}
	if len(m.configuration.OutgoingVoters) > 0 {
		next := m.configuration.CloneVT()
		next.OutgoingVoters = nil
		return &raftpb.ConfChangeV2{}, next
	}
	isJoining := false
	for _, peer := range m.leadership.peers {
		if peer.joiningID != 0 && !r.mayJoin(m, peer.node) {
			peer.joiningID = 0
		}
		isJoining = isJoining || peer.joiningID != 0
	}
	if isJoining {
		return planAddition(m)
	}
	if len(m.configuration.Learners) == 0 {
		return nil, nil
	}
	if change, next := planPromotion(m); change != nil {
		return change, next
	}
	return r.planReplacement(m)
}

// planAddition adds each joining ID as a learner, in place of its machine's older learner.
func planAddition(m *member) (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	stepAddLearner.Record()
	change, next := &raftpb.ConfChangeV2{}, m.configuration.CloneVT()
	for _, peer := range m.leadership.peers {
		if peer.joiningID == 0 {
			continue
		}
		if index := membership.FindMachine(next.Learners, peer.node); index >= 0 {
			addChange(change, raftpb.ConfChangeRemoveNode, next.Learners[index])
			next.Learners = slices.Delete(next.Learners, index, index+1)
		}
		addChange(change, raftpb.ConfChangeAddLearnerNode, peer.joiningID)
		next.Learners = append(next.Learners, peer.joiningID)
	}
	return enterJointIfSeveral(change, next), next
}

func (m *member) hasCaughtUp(learner uint64) bool {
	return getMatchIndex(m.node, learner) >= max(m.configuration.Index, m.commitIndexAtLastTick)
}

// planPromotion swaps each learner that has caught up for its machine's voter.
func planPromotion(m *member) (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	isPromotable := func(learner uint64) bool {
		return slices.Contains(m.voterNodes, membership.GetNodeID(learner)) && m.hasCaughtUp(learner)
	}
	if !slices.ContainsFunc(m.configuration.Learners, isPromotable) {
		return nil, nil
	}
	stepPromoteLearner.Record()
	change, next := &raftpb.ConfChangeV2{}, m.configuration.CloneVT()
	for _, learner := range m.configuration.Learners {
		if isPromotable(learner) {
			swapVoter(change, next, membership.FindMachine(next.Voters, membership.GetNodeID(learner)), learner)
		}
	}
	next.Learners = slices.DeleteFunc(next.Learners, isPromotable)
	next.OutgoingVoters = m.configuration.Voters
	return change, next
}

// swapVoter gives learner the vote at index, by joint consensus.
func swapVoter(change *raftpb.ConfChangeV2, next *replicapb.Configuration, index int, learner uint64) {
	addChange(change, raftpb.ConfChangeRemoveNode, next.Voters[index])
	addChange(change, raftpb.ConfChangeAddNode, learner)
	change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	next.Voters[index] = learner
}

// enterJointIfSeveral follows the Raft library, which makes any change of several IDs joint.
func enterJointIfSeveral(change *raftpb.ConfChangeV2, next *replicapb.Configuration) *raftpb.ConfChangeV2 {
	if len(change.Changes) > 1 {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		next.OutgoingVoters = next.Voters
	}
	return change
}

func addChange(change *raftpb.ConfChangeV2, changeType raftpb.ConfChangeType, raftID uint64) {
	change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &raftID})
}

func (r *Replica) applyConfiguration(m *member, entry *raftpb.Entry) {
	change, record, err := membership.DecodeEntry(entry)
	if err != nil {
		r.fail(fmt.Errorf("entry %d: %w", entry.GetIndex(), err))
		return
	}
	next := record.Configuration
	r.recovery.LearnConfiguration(next)
	if !membership.HasRaftID(next, r.recovery.GetRaftID()) {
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
	r.updatePeers(m)
	for _, peer := range m.leadership.peers {
		if membership.HasRaftID(next, peer.joiningID) {
			r.sendJoinAnswer(m, peer.joiningID)
			peer.joiningID = 0
		}
	}
}

func getConfState(c *replicapb.Configuration) *raftpb.ConfState {
	return &raftpb.ConfState{Voters: c.Voters, VotersOutgoing: c.OutgoingVoters, Learners: c.Learners, AutoLeave: new(false)}
}

// learnFromEntries must precede the write of entries.
func (r *Replica) learnFromEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal {
			continue
		}
		change, record, err := membership.DecodeEntry(entry)
		if err != nil {
			panic(logFault{fmt.Errorf("entry %d: %w", entry.GetIndex(), err)})
		}
		if isLeavingJoint := len(change.Changes) == 0 && record.Epoch == nil; !isLeavingJoint {
			r.recovery.LearnConfiguration(record.Configuration)
		}
	}
}
