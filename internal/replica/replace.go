package replica

// A leader replaces a machine like a restarted one: the new machine catches up as
// a learner, and takes the old one's vote by joint consensus. The number of
// current voters therefore never falls.

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/membership"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
)

var stepReplaceMachine = probe.NewStep("replica.replace_machine")

// mayJoin reports whether a leader admits a learner on node.
func (r *Replica) mayJoin(m *member, node group.NodeID) bool {
	return slices.Contains(m.voterNodes, node) || slices.Contains(r.recovery.GetTarget(), node)
}

// updatePeers gives the leader a peer for each other machine of its configuration and of the target.
func (r *Replica) updatePeers(m *member) {
	l, c := m.leadership, m.configuration
	nodes := membership.ListMachines(c.Voters, c.OutgoingVoters, c.Learners, membership.NewGenesisConfiguration(r.recovery.GetTarget()).Voters)
	nodes = slices.DeleteFunc(r.recovery.SortByTarget(nodes), func(n group.NodeID) bool { return n == r.config.NodeID })
	peers := make([]*peer, len(nodes))
	for index, node := range nodes {
		peers[index] = cmp.Or(l.getPeer(node), &peer{node: node, silentTicks: currentTicks, laggingTicks: currentTicks})
	}
	l.peers = peers
	l.sender.SetPeers(nodes)
}

// inviteMachine tells a machine of the target whom to ask for admission.
func (r *Replica) inviteMachine(m *member, node group.NodeID) {
	if !membership.HasMachine(m.configuration, node) {
		r.sendToNode(node, network.LaneUrgent, &replicapb.Envelope{Poll: &replicapb.Poll{Known: r.recovery.GetKnownConfiguration()}})
	}
}

// planReplacement removes a learner whose machine has left the target, or
// gives one that has caught up the vote of a machine outside the target.
func (r *Replica) planReplacement(m *member) (*raftpb.ConfChangeV2, *replicapb.Configuration) {
	for learnerIndex, learner := range m.configuration.Learners {
		node := membership.GetNodeID(learner)
		isObsolete := !r.mayJoin(m, node)
		if !isObsolete && (slices.Contains(m.voterNodes, node) || !m.hasCaughtUp(learner)) {
			continue
		}
		change, next := &raftpb.ConfChangeV2{}, m.configuration.CloneVT()
		next.Learners = slices.Delete(next.Learners, learnerIndex, learnerIndex+1)
		if isObsolete {
			addChange(change, raftpb.ConfChangeRemoveNode, learner)
			return change, next
		}
		index := r.chooseReplacedVoter(m)
		if index < 0 {
			continue
		}
		swapVoter(change, next, index, learner)
		if r.voterGate != nil && !r.voterGate.MayChangeVoters(membership.ListMachines(next.Voters)) {
			return nil, nil
		}
		stepReplaceMachine.Record()
		r.logger.Info("replacing a replica", "from", membership.GetNodeID(m.configuration.Voters[index]).String(), "to", node.String())
		next.OutgoingVoters = m.configuration.Voters
		return change, next
	}
	return nil, nil
}

// chooseReplacedVoter returns the index of a voter outside the target, preferably one that is not current, or -1.
func (r *Replica) chooseReplacedVoter(m *member) int {
	chosen := -1
	for index, voter := range m.configuration.Voters {
		node := membership.GetNodeID(voter)
		if !slices.Contains(r.recovery.GetTarget(), node) && (chosen < 0 || !slices.Contains(m.leadership.currentNodes, node)) {
			chosen = index
		}
	}
	return chosen
}

// isOutgoing reports whether this replica leads a joint configuration that
// replaces its machine. It hands over, and its successor leaves the joint configuration.
func (r *Replica) isOutgoing(m *member) bool {
	return !membership.IsVoter(m.configuration, r.recovery.GetRaftID())
}

// SetTarget names the machines on which the group should run; the first is the
// preferred leader. A leader replaces its other voters with them, one at a time.
// Safety does not depend on target, which may be out of date. It is safe for concurrent use.
func (r *Replica) SetTarget(target []group.NodeID) {
	r.post(func() {
		r.recovery.SetTarget(target)
		if m := r.member; m != nil && m.leadership != nil {
			r.updatePeers(m)
			r.queueReady()
		}
	})
}
