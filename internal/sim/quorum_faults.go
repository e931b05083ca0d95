package sim

// These faults leave a majority running with intact disks, and require service before they are repaired.

import (
	"slices"
	"time"
)

// lagDuration is long enough for the workload to fill the log, so that most lagging replicas need a snapshot.
const lagDuration = 8 * time.Second

// waitForFiveHealthyReplicas reports whether every node hosts every group, and no other fault is in effect.
func (s *simulation) waitForFiveHealthyReplicas() bool {
	const replicaCount = 5
	if s.mode != ModeMinority || len(s.cluster.ControlReplicas) != replicaCount {
		return false
	}
	isHealthy := func() bool {
		return s.nemesis.activeCount == 0 && s.nemesis.onReceipt == nil && s.areAllReady() &&
			!slices.ContainsFunc(s.machines, func(m *machine) bool {
				m.updateDamage()
				return m.damage != damageNone || m.isCorrupt
			})
	}
	s.runUntil(2*maxFaultDuration, isHealthy)
	return isHealthy()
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
func (s *simulation) killVoterWhileTwoLag(m *machine) bool {
	if !s.waitForFiveHealthyReplicas() {
		return false
	}
	lagging := s.drawOtherMachines(m, 2)
	repair := s.isolateMachines(lagging)
	s.runFor(lagDuration)
	m.killProcess()
	repair()
	if s.drawChance(0.5) {
		for _, other := range lagging {
			other.losePower()
			other.startProcess()
		}
	}
	s.requireService()
	s.scheduleRepair(m.startProcess)
	return true
}
