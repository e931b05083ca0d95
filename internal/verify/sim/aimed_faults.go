package sim

// These faults aim at protocol steps that independent random faults rarely reach.

import (
	"slices"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
)

// coldStartDuration covers the grace period for an election and the wait for a missing machine.
const coldStartDuration = 6 * time.Second

// loopKey names one loop of one process.
type loopKey struct {
	process *simloop.Process
	name    string
}

// stallApplyLoop blocks the apply loop of one replica, while its raft loop keeps running.
func (n *nemesis) stallApplyLoop(m *machine) bool {
	partition := n.drawPartition()
	if m.node == nil || !slices.Contains(n.getVoters(partition), m.id) {
		return false
	}
	n.loopToStall = loopKey{m.process, "apply-" + strconv.Itoa(int(partition))}
	return true
}

// cutPowerBeforeInstall rebuilds m while one of its apply loops is stalled. That replica
// receives a snapshot and cannot install it, and the other replicas' flushes make its rows durable.
func (n *nemesis) cutPowerBeforeInstall(m *machine) bool {
	if !n.wipeDisk(m) {
		return false
	}
	m.startProcess()
	if n.stallApplyLoop(m) {
		n.runFor(n.drawDuration(maxFaultDuration / 2))
	}
	return n.cutPower(m)
}

// coldStartWithoutNode restarts every other node while m is cut off, so that m returns as a member of an ended epoch.
func (n *nemesis) coldStartWithoutNode(m *machine) bool {
	const minReplicaCount = 5 // A smaller group needs every machine for a cold start.
	if m.node == nil || len(n.cluster.ControlReplicas) < minReplicaCount {
		return false
	}
	repair := n.isolateMachines([]*machine{m})
	for _, other := range n.machines {
		if other != m {
			other.killProcess()
			other.dropRestartMarker()
			other.startProcess()
		}
	}
	n.runFor(n.drawDuration(coldStartDuration))
	n.scheduleRepair(repair)
	return true
}
