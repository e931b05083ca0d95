package membership

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// A machine that restarts is added as a learner under a new Raft ID, and then
// replaces its old ID by joint consensus. Each half of every configuration has
// exactly one ID for each machine, so a Raft quorum is a majority of machines.
//
// A leader replaces a machine like a restarted one: the new machine catches up as
// a learner, and takes the old one's vote. The number of current voters therefore never falls.

var (
	stepAddLearner     = probe.NewStep("replica.add_learner")
	stepPromoteLearner = probe.NewStep("replica.promote_learner")
	stepReplaceMachine = probe.NewStep("replica.replace_machine")
)

// Planner is what a leader knows when it chooses the next configuration.
type Planner struct {
	// Configuration is in effect.
	Configuration *replicapb.Configuration
	// Target are the machines on which the group should run, and CurrentNodes the voters that are current.
	Target, CurrentNodes []group.NodeID
	// JoiningIDs have asked to become learners, and MayJoin accepts their machines.
	JoiningIDs  []uint64
	HasCaughtUp func(learner uint64) bool
	// Gate may be nil.
	Gate   group.VoterGate
	Logger *slog.Logger
}

// MayJoin reports whether the leader admits a learner on node.
func (p *Planner) MayJoin(node group.NodeID) bool {
	return p.isVoting(node) || slices.Contains(p.Target, node)
}

func (p *Planner) isVoting(node group.NodeID) bool {
	return FindMachine(p.Configuration.Voters, node) >= 0
}

// PlanChange returns the next step toward one live voter for each machine and the configuration that results, or nil.
func (p *Planner) PlanChange() (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	switch {
	case len(p.Configuration.OutgoingVoters) > 0:
		next := p.Configuration.CloneVT()
		next.OutgoingVoters = nil
		return &raftpb.ConfChangeV2{}, next
	case len(p.JoiningIDs) > 0:
		return p.planAddition()
	case slices.ContainsFunc(p.Configuration.Learners, p.isPromotable):
		return p.planPromotion()
	}
	return p.planReplacement()
}

// planAddition adds each joining ID as a learner, in place of its machine's older learner.
func (p *Planner) planAddition() (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	stepAddLearner.Record()
	change, next := &raftpb.ConfChangeV2{}, p.Configuration.CloneVT()
	for _, joiningID := range p.JoiningIDs {
		if index := FindMachine(next.Learners, GetNodeID(joiningID)); index >= 0 {
			addChange(change, raftpb.ConfChangeRemoveNode, next.Learners[index])
			next.Learners = slices.Delete(next.Learners, index, index+1)
		}
		addChange(change, raftpb.ConfChangeAddLearnerNode, joiningID)
		next.Learners = append(next.Learners, joiningID)
	}
	return enterJointIfSeveral(change, next), next
}

func (p *Planner) isPromotable(learner uint64) bool {
	return p.isVoting(GetNodeID(learner)) && p.HasCaughtUp(learner)
}

// planPromotion swaps each learner that has caught up for its machine's voter.
func (p *Planner) planPromotion() (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	stepPromoteLearner.Record()
	change, next := &raftpb.ConfChangeV2{}, p.Configuration.CloneVT()
	for _, learner := range p.Configuration.Learners {
		if p.isPromotable(learner) {
			swapVoter(change, next, FindMachine(next.Voters, GetNodeID(learner)), learner)
		}
	}
	next.Learners = slices.DeleteFunc(next.Learners, p.isPromotable)
	next.OutgoingVoters = p.Configuration.Voters
	return change, next
}

// planReplacement removes a learner whose machine has left the target, or
// gives one that has caught up the vote of a machine outside the target.
func (p *Planner) planReplacement() (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	for learnerIndex, learner := range p.Configuration.Learners {
		node := GetNodeID(learner)
		isObsolete := !p.MayJoin(node)
		if !isObsolete && (p.isVoting(node) || !p.HasCaughtUp(learner)) {
			continue
		}
		change, next := &raftpb.ConfChangeV2{}, p.Configuration.CloneVT()
		next.Learners = slices.Delete(next.Learners, learnerIndex, learnerIndex+1)
		if isObsolete {
			addChange(change, raftpb.ConfChangeRemoveNode, learner)
			return change, next
		}
		index := p.chooseReplacedVoter()
		if index < 0 {
			continue
		}
		swapVoter(change, next, index, learner)
		if p.Gate != nil && !p.Gate.MayChangeVoters(ListMachines(next.Voters)) {
			return nil, nil
		}
		stepReplaceMachine.Record()
		replaced := GetNodeID(p.Configuration.Voters[index])
		p.Logger.Info("replacing a replica", "from", replaced.String(), "to", node.String())
		next.OutgoingVoters = p.Configuration.Voters
		return change, next
	}
	return nil, nil
}

// chooseReplacedVoter returns the index of a voter outside the target, preferably one that is not current, or -1.
func (p *Planner) chooseReplacedVoter() int {
	chosen := -1
	for index, voter := range p.Configuration.Voters {
		node := GetNodeID(voter)
		if !slices.Contains(p.Target, node) && (chosen < 0 || !slices.Contains(p.CurrentNodes, node)) {
			chosen = index
		}
	}
	return chosen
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
