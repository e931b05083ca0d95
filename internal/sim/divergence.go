package sim

import (
	"slices"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/kv/faultstore"
	"github.com/nivara-health/quorate/internal/node"
)

const counterDivergedLeader = "outcome.diverged_leader"

func (m *machine) wrapState(id group.ID, state kv.Store) kv.Store {
	if m.faultStores == nil {
		m.faultStores = map[group.ID]*faultstore.Store{}
	}
	m.faultStores[id] = &faultstore.Store{Store: state}
	return m.faultStores[id]
}

func (m *machine) findReplica(partition group.ID) (node.ReplicaReport, bool) {
	reports := m.node.ListReplicas()
	if index := slices.IndexFunc(reports, func(report node.ReplicaReport) bool { return report.Group == partition }); index >= 0 {
		return reports[index], true
	}
	return node.ReplicaReport{}, false
}

// haveEqualAppliedIndexes reports whether all replicas of partition have the same applied index, so that none needs a snapshot.
func (s *simulation) haveEqualAppliedIndexes(partition group.ID) bool {
	var indexes []uint64
	for _, m := range s.machines {
		if report, isHosted := m.findReplica(partition); isHosted {
			indexes = append(indexes, report.Details.AppliedIndex)
		}
	}
	return len(slices.Compact(indexes)) == 1
}

// divergeReplica corrupts the rows of one entry on one replica, and waits for
// its rebuild. Other faults pause meanwhile: a snapshot
// from that replica would spread the fault, which the fault model counts twice.
func (s *simulation) divergeReplica(m *machine) bool {
	// The entities of family 0 are on this partition, so the workload writes to it.
	partition := s.cluster.Placement.NamedGroups[member(0).getID()]
	isHealthy := func() bool {
		return s.nemesis.activeCount == 0 && s.areAllReady() && s.haveEqualAppliedIndexes(partition) && !slices.ContainsFunc(s.machines, func(other *machine) bool {
			other.updateDamage()
			return other.damage != damageNone
		})
	}
	// A move sends a snapshot, and can retire the replica before the fault is detected.
	if s.mode != ModeMinority || s.nemesis.onReceipt != nil || s.areMovesEnabled() {
		return false
	}
	if s.runUntil(2*maxFaultDuration, isHealthy); !isHealthy() || s.nemesis.onReceipt != nil {
		return false
	}
	if s.drawChance(0.5) {
		m = s.machines[max(m.node.GetLeader(partition), 1)-1]
	}
	before, isHosted := m.findReplica(partition)
	if !isHosted {
		return false
	}
	if before.Status.Leading {
		s.counts[counterDivergedLeader]++
	}
	s.nemesis.isReplicaDiverged = true
	m.faultStores[partition].CorruptNextRows()
	s.waitUntil("the detection of a diverged replica", func() bool {
		report, _ := m.findReplica(partition)
		return report.Divergence.Count > before.Divergence.Count
	})
	s.waitUntil("the rebuild of a diverged replica", s.areAllReady)
	s.runFor(clientTimeout)
	s.nemesis.isReplicaDiverged = false
	return true
}
