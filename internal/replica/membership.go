package replica

// A machine that restarts is added as a learner under a new Raft ID, and then
// replaces its old ID by joint consensus. Each half of every configuration has
// exactly one ID for each machine, so a Raft quorum is a majority of machines.

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
)

// nodeIDShift is the position of the machine's ID within a Raft ID.
const nodeIDShift = 48

var (
	stepAddLearner     = probe.NewStep("replica.add_learner")
	stepPromoteLearner = probe.NewStep("replica.promote_learner")
	stepRejoin         = probe.NewStep("replica.rejoin")
)

func getNodeID(raftID uint64) group.NodeID { return group.NodeID(raftID >> nodeIDShift) }

// getPlaceholderID returns a Raft ID on node that no replica ever uses.
func getPlaceholderID(node group.NodeID) uint64 { return uint64(node) << nodeIDShift }

// generateRaftID returns a new ID. The cleared bit keeps it from Raft's reserved IDs.
func (r *Replica) generateRaftID() uint64 {
	return getPlaceholderID(r.config.NodeID) + 1 + r.config.RaftLoop.GetRandom().Uint64N(1<<(nodeIDShift-1))
}

func isVoter(c *replicapb.Configuration, raftID uint64) bool {
	return slices.Contains(c.Voters, raftID)
}

// holdsVote also accepts the ID of a machine that is being replaced, whose log a joint quorum may need.
func holdsVote(c *replicapb.Configuration, raftID uint64) bool {
	return isVoter(c, raftID) || slices.Contains(c.OutgoingVoters, raftID) && findMachine(c.Voters, getNodeID(raftID)) < 0
}

// listVoters returns the IDs for which holdsVote is true.
func listVoters(c *replicapb.Configuration) []uint64 {
	outgoing := slices.DeleteFunc(slices.Clone(c.OutgoingVoters), func(raftID uint64) bool { return findMachine(c.Voters, getNodeID(raftID)) >= 0 })
	return slices.Concat(c.Voters, outgoing)
}

func isInConfiguration(c *replicapb.Configuration, raftID uint64) bool {
	return isVoter(c, raftID) || slices.Contains(c.OutgoingVoters, raftID) || slices.Contains(c.Learners, raftID)
}

func (m *member) setConfiguration(c *replicapb.Configuration) {
	m.configuration = c
	incoming, outgoing := listHalves(c)
	m.voterNodes, m.isReplacingVoter = incoming, !slices.Equal(incoming, outgoing)
}

// hasRejoined reports whether this ID alone holds the machine's vote, and has dispatched the entry that says so.
func (r *Replica) hasRejoined() bool {
	m := r.member
	c := m.configuration
	return m.node != nil && m.isPrefixVerified && r.dispatched.Index >= c.Index && isVoter(c, r.raftID) &&
		m.catchUp.isReachedAt(r.dispatched.Index) && (len(c.OutgoingVoters) == 0 || slices.Contains(c.OutgoingVoters, r.raftID))
}

func (r *Replica) handleJoinRequest(from uint64) {
	m := r.member
	switch {
	case m == nil:
	case m.leadership == nil:
		if getNodeID(from) == getNodeID(m.leaderID) && !isInConfiguration(m.configuration, from) {
			r.suspectNode(getNodeID(from))
		}
	case isInConfiguration(m.configuration, from):
		r.sendJoinAnswer(m, from)
	default:
		if peer := m.leadership.getPeer(getNodeID(from)); peer != nil {
			peer.joiningID = from
			r.queueReady()
		}
	}
}

// sendJoinAnswer uses the lane of appends, so that it precedes the first one.
func (r *Replica) sendJoinAnswer(m *member, to uint64) {
	r.send(to, network.LaneNormal, &replicapb.Envelope{JoinAnswer: &replicapb.JoinAnswer{Term: m.term, Configuration: m.configuration}})
}

// handleJoinAnswer trusts any answer for the current ID. Its learner entry was
// committed after the log last changed, so the answer's term is not stale.
func (r *Replica) handleJoinAnswer(epoch uint64, answer *replicapb.JoinAnswer) {
	if r.phase == PhaseRecovering && !r.isReplacingState && slices.Contains(answer.Configuration.GetLearners(), r.raftID) {
		stepRejoin.Record()
		r.logger.Debug("rejoining", "epoch", epoch, "index", answer.Configuration.Index)
		r.becomeMember(epoch, answer.Term, answer.Configuration)
	}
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
	change.Context = encodeMessage(&replicapb.ConfigurationRecord{Version: formatVersion, Configuration: next})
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
		if index := findMachine(next.Learners, peer.node); index >= 0 {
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
		return slices.Contains(m.voterNodes, getNodeID(learner)) && m.hasCaughtUp(learner)
	}
	if !slices.ContainsFunc(m.configuration.Learners, isPromotable) {
		return nil, nil
	}
	stepPromoteLearner.Record()
	change, next := &raftpb.ConfChangeV2{}, m.configuration.CloneVT()
	for _, learner := range m.configuration.Learners {
		if isPromotable(learner) {
			swapVoter(change, next, findMachine(next.Voters, getNodeID(learner)), learner)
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

func findMachine(raftIDs []uint64, node group.NodeID) int {
	return slices.IndexFunc(raftIDs, func(raftID uint64) bool { return getNodeID(raftID) == node })
}

func addChange(change *raftpb.ConfChangeV2, changeType raftpb.ConfChangeType, raftID uint64) {
	change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &raftID})
}

func decodeConfigurationEntry(entry *raftpb.Entry) (*raftpb.ConfChangeV2, *replicapb.ConfigurationRecord, error) {
	change, record := &raftpb.ConfChangeV2{}, &replicapb.ConfigurationRecord{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return nil, nil, fmt.Errorf("decode configuration change: %w", err)
	}
	if err := record.UnmarshalVT(change.Context); err != nil {
		return nil, nil, fmt.Errorf("decode configuration record: %w", err)
	}
	if record.Version != formatVersion || record.Configuration == nil {
		return nil, nil, fmt.Errorf("configuration record has version %d or no membership, expected version %d", record.Version, formatVersion)
	}
	record.Configuration.Index = entry.GetIndex()
	return change, record, nil
}

func (r *Replica) applyConfiguration(m *member, entry *raftpb.Entry) {
	change, record, err := decodeConfigurationEntry(entry)
	if err != nil {
		r.fail(fmt.Errorf("entry %d: %w", entry.GetIndex(), err))
		return
	}
	next := record.Configuration
	r.learnConfiguration(next)
	if !isInConfiguration(next, r.raftID) {
		r.leaveObsoleteEpoch()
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
		if isInConfiguration(next, peer.joiningID) {
			r.sendJoinAnswer(m, peer.joiningID)
			peer.joiningID = 0
		}
	}
}

func getConfState(c *replicapb.Configuration) *raftpb.ConfState {
	return &raftpb.ConfState{Voters: c.Voters, VotersOutgoing: c.OutgoingVoters, Learners: c.Learners, AutoLeave: new(false)}
}
