package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/node"
)

const replaceAfter = 3 * time.Second

// enableMoves lets some executions with spare nodes move replicas: to balance
// the random placement, off a drained node, and off one that a fault keeps silent.
func (o *operator) enableMoves(hasSpareNodes bool) {
	if hasSpareNodes && (o.mode == ModeMinority || o.mode == ModeRollback) && o.drawChance(0.7) {
		o.cluster.DisableBalancing, o.cluster.ReplaceAfter = false, config.Duration(replaceAfter)
	}
}

func (s *simulation) areMovesEnabled() bool { return !s.cluster.DisableBalancing }

// getVoters returns a group's voters in the highest term that a running node knows, or else those at its creation.
func (s *simulation) getVoters(id group.ID) []group.NodeID {
	var newest group.Status
	for _, m := range s.machines {
		if m.node == nil || !s.areMovesEnabled() {
			continue
		}
		for _, report := range m.node.ListReplicas() {
			if status := report.Status; report.Group == id && (status.Term > newest.Term || status.Term == newest.Term && status.Leading) {
				newest = status
			}
		}
	}
	if newest.Voters == nil {
		return s.cluster.GetReplicas(id)
	}
	return newest.Voters
}

// hostsAllItsVotes reports whether m has started a replica of each group in which
// it votes. After the loss of its disk it may have yet to hear of some.
func (m *machine) hostsAllItsVotes() bool {
	s := m.simulation
	if !s.areMovesEnabled() {
		return true
	}
	reports := m.node.ListReplicas()
	isHosted := func(id group.ID) bool {
		return !slices.Contains(s.getVoters(id), m.id) || slices.ContainsFunc(reports, func(report node.ReplicaReport) bool { return report.Group == id })
	}
	for partition := range s.cluster.Placement.GetPartitionCount() {
		if !isHosted(group.ID(partition)) {
			return false
		}
	}
	return isHosted(group.ControlID) && m.node.IsReady()
}

func (o *operator) requestNodeState(m *machine, state wire.NodeState) {
	change := &wire.NodeChange{Node: &wire.TopologyNode{Id: uint32(m.id), State: state}}
	sender := drawElement(o.random, o.machines...)
	sender.deliverInput(func() {
		sender.node.Handle(&wire.Request{Operation: &wire.Request_ChangeNode{ChangeNode: change}}, func(*wire.Response) {})
	})
}

func (n *nemesis) drainNode(m *machine) bool {
	if n.areMovesEnabled() {
		n.operator.requestNodeState(m, wire.NodeState_NODE_STATE_DRAINING)
		n.scheduleRepair(func() { n.operator.requestNodeState(m, wire.NodeState_NODE_STATE_ACTIVE) })
	}
	return n.areMovesEnabled()
}

// killUntilReplaced returns a node after its replicas have moved, with the placement
// of that time or of an older disk, and sometimes into a cold start.
func (n *nemesis) killUntilReplaced(m *machine) bool {
	if !n.areMovesEnabled() {
		return false
	}
	m.killProcess()
	n.runFor(replaceAfter + n.drawDuration(maxFaultDuration))
	if n.drawChance(0.5) {
		n.rollBackDisk(m)
	}
	if n.drawChance(0.5) {
		n.cutAllPower(m)
	}
	n.scheduleRepair(m.startProcess)
	return true
}

// cutPowerDuringMove restarts every machine while a group is between two sets of voters.
func (n *nemesis) cutPowerDuringMove(m *machine) bool {
	if !n.drainNode(m) {
		return false
	}
	isReplacing := false
	for deadline := n.GetElapsed() + time.Second; !isReplacing && n.GetElapsed() < deadline; n.runFor(time.Millisecond) {
		isReplacing = slices.ContainsFunc(n.machines, func(other *machine) bool {
			return other.node != nil && slices.ContainsFunc(other.node.ListReplicas(), func(report node.ReplicaReport) bool { return report.Status.ReplacingVoter })
		})
	}
	return isReplacing && n.cutAllPower(m)
}
