package sim

// These faults leave a majority running with intact disks, and require service before they are repaired.

import (
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

// lagDuration is long enough for the workload to fill the log, so that most lagging replicas need a snapshot.
const lagDuration = 8 * time.Second

// runWithoutRetention leaves the disks no room for a retained log during run, so that a lagging replica soon needs a snapshot.
func (n *nemesis) runWithoutRetention(run func()) {
	for _, m := range n.machines {
		m.disk.CapacityBytes = 0
	}
	run()
	for _, m := range n.machines {
		m.disk.CapacityBytes = simdisk.DefaultCapacityBytes
	}
}

// waitUntilCompacted waits up to timeout until the leader of partition lacks the entry after lastIndex.
func (n *nemesis) waitUntilCompacted(partition group.ID, lastIndex uint64, timeout time.Duration) {
	n.runWithoutRetention(func() {
		for deadline := n.GetElapsed() + timeout; n.GetElapsed() < deadline && !n.needsSnapshot(partition, lastIndex); {
			n.runFor(200 * time.Millisecond)
		}
	})
}

// waitForFullReplication reports whether every node hosts every group, and no other fault is in effect.
func (n *nemesis) waitForFullReplication() bool {
	if n.mode != ModeMinority || n.regions != nil || len(n.cluster.ControlReplicas) != len(n.machines) {
		return false
	}
	isHealthy := func() bool {
		return n.activeCount == 0 && n.onReceipt == nil && n.areAllReady() &&
			!slices.ContainsFunc(n.machines, func(m *machine) bool {
				m.updateDamage()
				return m.damage != damageNone || m.isCorrupt
			})
	}
	n.runUntil(2*maxFaultDuration, isHealthy)
	return isHealthy()
}

// listReplicas returns the reports of the running machines.
func (s *simulation) listReplicas() (reports []node.ReplicaReport) {
	for _, m := range s.machines {
		if m.node != nil {
			reports = append(reports, m.node.ListReplicas()...)
		}
	}
	return reports
}

// drawOtherMachines returns count machines other than excluded.
func (s *simulation) drawOtherMachines(excluded *machine, count int) (others []*machine) {
	for _, index := range s.random.Perm(len(s.machines)) {
		if m := s.machines[index]; m != excluded && len(others) < count {
			others = append(others, m)
		}
	}
	return others
}

// killVoterWhileTwoLag ends an outage of two machines at the moment when a third dies.
func (n *nemesis) killVoterWhileTwoLag(m *machine) bool {
	if len(n.machines) < 5 || !n.waitForFullReplication() {
		return false
	}
	lagging := n.drawOtherMachines(m, 2)
	repair := n.isolateMachines(lagging)
	n.runWithoutRetention(func() { n.runFor(lagDuration) })
	m.killProcess()
	repair()
	if n.drawChance(0.5) {
		for _, other := range lagging {
			other.losePower()
			other.startProcess()
		}
	}
	n.verifier.requireService()
	n.scheduleRepair(m.startProcess)
	return true
}

// leaveOneWitness ends the outage of a minority at the moment when all other machines but m die. Only m can then confirm a snapshot.
func (n *nemesis) leaveOneWitness(m *machine) bool {
	if !n.waitForFullReplication() {
		return false
	}
	others := n.drawOtherMachines(m, len(n.machines)-1)
	lagging, down := others[:len(n.machines)/2], others[len(n.machines)/2:]
	repair := n.isolateMachines(lagging)
	n.runWithoutRetention(func() { n.runFor(lagDuration) })
	for _, other := range down {
		other.losePower()
	}
	if repair(); n.drawChance(0.5) {
		n.restartProcesses([]*machine{m})
	}
	n.verifier.requireService()
	for _, other := range down {
		n.scheduleRepair(other.startProcess)
	}
	return true
}

// restartBareMajority restarts some or all of a bare majority while the rest is down.
// It requires service in the same epochs.
func (n *nemesis) restartBareMajority(m *machine) bool {
	if !n.waitForFullReplication() {
		return false
	}
	machines := append(n.drawOtherMachines(m, len(n.machines)-1), m)
	down, running := machines[:len(machines)/2], machines[len(machines)/2:]
	for _, other := range down {
		other.losePower()
	}
	n.verifier.requireService()
	n.verifier.requireSameEpochs(func() {
		n.restartProcesses(running[n.random.IntN(len(running)):])
		n.verifier.requireService()
	})
	for _, other := range down {
		n.scheduleRepair(other.startProcess)
	}
	return true
}

// restartAllProcesses requires that no epoch ends, also if one machine returns with an old disk.
func (n *nemesis) restartAllProcesses(m *machine) bool {
	if !n.waitForFullReplication() {
		for _, other := range n.machines {
			n.killAndKeepMarker(other)
		}
		return true
	}
	if n.drawChance(0.5) {
		n.rollBackDisk(m)
	}
	n.verifier.requireSameEpochs(func() {
		n.restartProcesses(n.machines)
		n.verifier.requireService()
	})
	return true
}

// restartProcesses returns once all of machines run again.
func (n *nemesis) restartProcesses(machines []*machine) {
	for _, m := range machines {
		m.killProcess()
	}
	for _, m := range machines {
		n.runFor(n.drawDuration(drawElement(n.random, time.Millisecond, 300*time.Millisecond)))
		m.startProcess()
	}
}

// requireSameEpochs requires that no cold start, which makes commands in progress too old, occurs during action.
func (v *verifier) requireSameEpochs(action func()) {
	getEpochs := func() map[group.ID]uint64 {
		epochs := map[group.ID]uint64{}
		for _, report := range v.listReplicas() {
			epochs[report.Group] = max(epochs[report.Group], report.Details.Epoch)
		}
		return epochs
	}
	before := getEpochs()
	action()
	after := getEpochs()
	// A spare that is being founded has its first epoch at any time.
	isUnfounded := func(id group.ID, _ uint64) bool { return v.isAddedPartition(id) && before[id] == 0 }
	maps.DeleteFunc(after, isUnfounded)
	maps.DeleteFunc(before, isUnfounded)
	v.require(maps.Equal(before, after), "a restart within one boot changed the epochs from %v to %v", before, after)
}
