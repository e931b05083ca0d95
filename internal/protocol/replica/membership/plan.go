package membership

import (
	"fmt"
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
//
// The number of voters changes by one when the target gains or loses its non-voter.

var (
	stepAddLearner     = probe.NewStep("replica.add_learner")
	stepPromoteLearner = probe.NewStep("replica.promote_learner")
	stepReplaceMachine = probe.NewStep("replica.replace_machine")
	stepRemoveVoter    = probe.NewStep("replica.remove_voter")
	stepAddVoter       = probe.NewStep("replica.add_voter")
)

// Planner is what a leader knows when it chooses the next configuration.
type Planner struct {
	// Configuration is in effect.
	Configuration *replicapb.Configuration
	// Target are the machines on which the group should run, and CurrentNodes the voters that are current.
	Target, CurrentNodes []group.NodeID
	VoteRules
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
	if next := p.chooseRemainingVoters(); next != nil {
		return p.planVoters(next)
	}
	return p.planReplacement()
}

// chooseRemainingVoters returns the voters without the one that a target with a non-voter no longer needs, or nil.
func (p *Planner) chooseRemainingVoters() *replicapb.Configuration {
	if p.NonVoter == 0 || len(p.Configuration.Voters) != len(p.Target) {
		return nil
	}
	index := p.chooseReplacedVoter(func(int) bool { return true })
	if index < 0 {
		return nil
	}
	next := p.Configuration.CloneVT()
	if next.Voters = slices.Delete(next.Voters, index, index+1); 2*p.countCurrent(next.Voters) <= len(next.Voters) {
		return nil
	}
	return next
}

// planVoters changes the voters to those of next, by joint consensus, once the gate permits it.
func (p *Planner) planVoters(next *replicapb.Configuration) (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	previousNodes, nextNodes := ListMachines(p.Configuration.Voters), ListMachines(next.Voters)
	if p.Gate != nil && !p.Gate.MayChangeVoters(nextNodes) {
		return nil, nil
	}
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, voter := range p.Configuration.Voters {
		if !IsVoter(next, voter) {
			addChange(change, raftpb.ConfChangeRemoveNode, voter)
		}
	}
	for _, voter := range next.Voters {
		if !IsVoter(p.Configuration, voter) {
			addChange(change, raftpb.ConfChangeAddNode, voter)
		}
	}
	switch {
	case len(nextNodes) < len(previousNodes):
		stepRemoveVoter.Record()
	case len(nextNodes) > len(previousNodes):
		stepAddVoter.Record()
	default:
		stepReplaceMachine.Record()
	}
	p.Logger.Info("changing the voters", "from", fmt.Sprint(previousNodes), "to", fmt.Sprint(nextNodes))
	next.OutgoingVoters = p.Configuration.Voters
	return change, next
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

// planReplacement removes a learner whose machine has left the target, or gives one that has
// caught up a vote: a further one if the group lacks one, or that of a machine that is to have none.
func (p *Planner) planReplacement() (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	voters := p.Configuration.Voters
	for learnerIndex, learner := range p.Configuration.Learners {
		node := GetNodeID(learner)
		isObsolete := !p.MayJoin(node)
		if !isObsolete && (p.isVoting(node) || node == p.NonVoter || !p.HasCaughtUp(learner)) {
			continue
		}
		next := p.Configuration.CloneVT()
		next.Learners = slices.Delete(next.Learners, learnerIndex, learnerIndex+1)
		if isObsolete {
			change := &raftpb.ConfChangeV2{}
			addChange(change, raftpb.ConfChangeRemoveNode, learner)
			return change, next
		}
		zone, extended := p.getZone(node), append(slices.Clone(voters), learner)
		if p.NonVoter == 0 && len(extended) == len(p.Target) && p.hasRoomInZone(extended, zone) {
			next.Voters = extended
			return p.planVoters(next)
		}
		index := p.chooseReplacedVoter(func(index int) bool {
			return p.getZone(GetNodeID(voters[index])) == zone || p.hasRoomInZone(slices.Delete(slices.Clone(extended), index, index+1), zone)
		})
		if index >= 0 {
			next.Voters[index] = learner
			return p.planVoters(next)
		}
	}
	return nil, nil
}

// chooseReplacedVoter returns the index of a voter that isPermitted accepts and to which
// the target gives no vote, preferably one that is not current, or -1.
func (p *Planner) chooseReplacedVoter(isPermitted func(index int) bool) int {
	chosen := -1
	for index, voter := range p.Configuration.Voters {
		node := GetNodeID(voter)
		if !p.isTargetVoter(node) && (chosen < 0 || !slices.Contains(p.CurrentNodes, node)) && isPermitted(index) {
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
