package sim

import (
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/invariants"
)

// ownerCheckInterval separates the entries after which every key's owner is checked. Checking each adds 7% to a run.
const ownerCheckInterval = 8

// verifyInvariants follows each entry that a replica of m executes, also one that never commits. It leaves
// an entry to the leader, if there is one: the digests compare the followers with that, at a fraction of the cost.
func (m *machine) verifyInvariants(executed *core.Machine, store kv.Store) {
	if leader := m.node.GetLeader(executed.Summarize().Position.Partition); leader != 0 && leader != m.id {
		return
	}
	status := executed.GetStatus()
	memory := invariants.Memory{
		Status: status, IsLocked: executed.GetHolds().IsLocked, MayHaveCorruptRows: m.hasDiverged && m.simulation.nemesis.isReplicaCorrupt,
	}
	if status.AppliedIndex%ownerCheckInterval == 0 {
		memory.IsLocal = func(entity string) bool {
			return uint32(m.simulation.cluster.Placement.GetPartition(entity)) == status.Partition
		}
	}
	err := invariants.Check(store, memory)
	m.simulation.require(err == nil, "invariant of partition %d on node %s after log index %d: %v", status.Partition, m.id, status.AppliedIndex, err)
	m.simulation.expiry.verifyExpiryInvariants(status, store)
}
