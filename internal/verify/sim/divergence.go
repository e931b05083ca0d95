package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/faultstore"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	counterDivergedLeader      = "outcome.diverged_leader"
	counterUndecidedDivergence = "outcome.undecided_divergence"
)

func (m *machine) wrapState(id group.ID, state kv.Store) kv.Store {
	if m.faultStores == nil {
		m.faultStores = map[group.ID]*faultstore.Store{}
	}
	m.faultStores[id] = &faultstore.Store{Store: state}
	return m.faultStores[id]
}

func (m *machine) findReplica(partition group.ID) (node.ReplicaReport, bool) {
	if m.node == nil {
		return node.ReplicaReport{}, false
	}
	reports := m.node.ListReplicas()
	if index := slices.IndexFunc(reports, func(report node.ReplicaReport) bool { return report.Group == partition }); index >= 0 {
		return reports[index], true
	}
	return node.ReplicaReport{}, false
}

// getDivergingPartition returns the partition of family 0, to which the workload writes.
func (s *simulation) getDivergingPartition() group.ID {
	return s.cluster.Placement.NamedGroups[member(0).getID()]
}

// waitUntilDivergenceIsPermitted reports whether all other faults have been repaired in time, and none is pending.
func (n *nemesis) waitUntilDivergenceIsPermitted() bool {
	isHealthy := func() bool {
		return n.activeCount == 0 && n.areAllReady() && !slices.ContainsFunc(n.machines, func(other *machine) bool {
			other.updateDamage()
			return other.damage != damageNone
		})
	}
	if n.mode != ModeMinority || n.onReceipt != nil {
		return false
	}
	n.runUntil(2*maxFaultDuration, isHealthy)
	return isHealthy() && n.onReceipt == nil
}

// divergeReplica makes one replica diverge, while a follower may need a snapshot.
func (n *nemesis) divergeReplica(m *machine) bool {
	if !n.waitUntilDivergenceIsPermitted() {
		return false
	}
	partition := n.getDivergingPartition()
	// Of three replicas, one that needs a snapshot leaves no majority that could outvote the diverged one.
	hasThreeReplicas, isolationChance := len(n.cluster.GetReplicas(partition)) == 3, 0.5
	if hasThreeReplicas {
		isolationChance = 0.8
	}
	if n.drawChance(isolationChance) {
		isolated := drawElement(n.random, n.machines...)
		repair := n.isolateMachines([]*machine{isolated})
		n.runFor(n.drawDuration(maxFaultDuration))
		if report, isHosted := isolated.findReplica(partition); isHosted && hasThreeReplicas {
			n.waitUntilCompacted(partition, report.Details.LastIndex, 4*maxFaultDuration)
		}
		n.Schedule(n.drawDuration(time.Second), repair)
	}
	if m.node != nil && n.drawChance(0.5) {
		m = n.machines[max(m.node.GetLeader(partition), 1)-1]
	}
	return n.corruptNextEntry(m)
}

// corruptNextEntry corrupts the rows of one entry on m's replica, and waits for its rebuild. Meanwhile one
// other fault may occur. No process ends, because that could discard the corruption before it is detected.
func (n *nemesis) corruptNextEntry(m *machine) bool {
	partition := n.getDivergingPartition()
	before, isHosted := m.findReplica(partition)
	if !isHosted {
		return false
	}
	if before.Status.Leading {
		n.counts[counterDivergedLeader]++
	}
	hadDiverged := m.hasDiverged
	m.hasDiverged, n.isReplicaCorrupt = true, true
	m.faultStores[partition].CorruptNextRows()
	if n.drawChance(0.5) {
		drawElement(n.random, n.pauseNode, n.splitNetwork, n.cutOneDirection, n.cutRandomLinks, n.slowDownDisk, n.stallApplyLoop)(n.drawTarget())
	}
	n.verifier.waitForDetection(m, before.Divergence.Count)
	// If a move took the replica before its next write, the fault must not hit a later replica on m.
	m.faultStores[partition].CancelCorruption()
	if after, isHosted := m.findReplica(partition); isHosted && after.Divergence.Count == before.Divergence.Count &&
		m.faultStores[partition].IsCorruptionDiscarded() {
		m.hasDiverged = hadDiverged // The snapshot must have left nothing to detect.
		n.verifier.verifyEqualRows(m)
	}
	n.waitUntil("the rebuild of a diverged replica", n.areAllReady)
	n.runFor(clientTimeout)
	n.isReplicaCorrupt = false
	n.verifier.verifyEqualRows(m)
	n.verifier.verifyNoDivergence()
	return true
}

// needsSnapshot reports whether the leader of partition has compacted the entry after lastIndex.
func (s *simulation) needsSnapshot(partition group.ID, lastIndex uint64) bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool {
		report, _ := m.findReplica(partition)
		return report.Status.Leading && report.Details.FirstIndex > lastIndex+1
	})
}

// verifyEqualRows waits until m's replica is at the same position as another current one, and
// requires that they have the same keys and values. It checks nothing if a move has taken the replica.
func (v *verifier) verifyEqualRows(m *machine) {
	partition := v.getDivergingPartition()
	getState := func(m *machine) *storage.State { return m.faultStores[partition].Store.(*storage.Overlay).GetState() }
	v.waitUntil("two replicas at one position", func() bool {
		if _, isHosted := m.findReplica(partition); !isHosted {
			return true
		}
		return slices.ContainsFunc(v.machines, func(other *machine) bool {
			if report, _ := other.findReplica(partition); other == m || !report.Status.CaughtUp || getState(other).GetApplied() != getState(m).GetApplied() {
				return false
			}
			v.require(maps.Equal(readAllRows(getState(m)), readAllRows(getState(other))),
				"P6: nodes %s and %s have different rows of partition %d at log index %d", m.id, other.id, partition, getState(m).GetApplied().Index)
			return true
		})
	})
}

func readAllRows(store kv.Store) map[string]string {
	rows := map[string]string{}
	store.Scan([]byte{0}, []byte{0xFF}, func(key, value []byte) bool {
		rows[string(key)] = string(value)
		return true
	})
	return rows
}

// waitForDetection waits until m has found its divergence, lost its replica to a move, or
// had its corrupt state replaced by a snapshot.
// If the replicas that need no snapshot hold no agreeing majority, it acts as the operator of
// docs/internals/divergence.md.
func (v *verifier) waitForDetection(m *machine, previousCount uint64) {
	partition, operatorTime := v.getDivergingPartition(), v.GetElapsed()+forcedRecoveryDelay
	isDetected := func() bool {
		report, isHosted := m.findReplica(partition)
		return !isHosted || report.Divergence.Count > previousCount || m.faultStores[partition].IsCorruptionDiscarded()
	}
	v.waitUntil("the detection of a diverged replica", func() bool {
		return isDetected() || v.GetElapsed() > operatorTime && v.isDivergenceUndecided(m)
	})
	if isDetected() {
		return
	}
	v.counts[counterUndecidedDivergence]++
	v.require(v.nemesis.beginDamage(m, damageAbsent), "node %s may not be wiped", m.id)
	m.killProcess()
	m.disk.Wipe()
	for _, other := range v.machines {
		if _, isHosted := other.findReplica(partition); isHosted {
			v.require(other.node.ForceRecovery(partition) == nil, "node %s refused to recover group %d", other.id, partition)
		}
	}
	m.startProcess()
}

// isDivergenceUndecided reports whether fewer than a majority of the voters, without diverged, have applied as much as it has.
func (v *verifier) isDivergenceUndecided(diverged *machine) bool {
	partition := v.getDivergingPartition()
	own, _ := diverged.findReplica(partition)
	witnessCount := 0
	for _, id := range own.Status.Voters {
		if report, _ := v.machines[id-1].findReplica(partition); id != diverged.id && report.Details.AppliedIndex >= own.Details.AppliedIndex {
			witnessCount++
		}
	}
	return witnessCount <= len(own.Status.Voters)/2
}
