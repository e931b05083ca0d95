//go:build long && !race

package sim

// Independent faults reach some steps in fewer than one seed of a hundred, and any change to the protocol changes which.
// Each of these steps therefore has a fault that aims at it, and that runs alone.

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/probe"
)

// rareStep is reached by fault in many of the seeds that isEligible selects.
type rareStep struct {
	counterName string
	fault       fault
	isEligible  func(seed uint64) bool
}

// listRareSteps ends with the injection of each ordinary fault, since some apply only in a rare state.
func listRareSteps() []rareStep {
	isAnySeed := func(uint64) bool { return true }
	isMinority := func(seed uint64) bool { return GetMode(seed) == ModeMinority }
	divergence := fault{"divergence_without_witness", (*nemesis).divergeWithoutWitness}
	steps := []rareStep{
		// A confirmed checkpoint lets the lagging replica break the tie.
		{counterUndecidedDivergence, dropCheckpoints(divergence), isMinority},
		{"replica.confirm_snapshot_with_absent_witness", dropCheckpoints(fault{"dead_voter_with_lagging_peers", (*nemesis).killVoterWhileTwoLag}), isMinority},
		{"replica.resolve_dispute", divergence, isMinority},
		{"partition.read_segment_again", fault{"archive_outage", (*nemesis).interruptArchiveWithoutSegmentMemory}, isMinority},
	}
	for _, f := range faults {
		steps = append(steps, rareStep{faultCounterPrefix + f.name, f, isAnySeed})
	}
	return steps
}

// dropCheckpoints returns a variant of original after whose start no group confirms a checkpoint.
func dropCheckpoints(original fault) fault {
	return fault{original.name, func(n *nemesis, m *machine) bool {
		n.dropsCheckpointReports = true
		return original.inject(n, m)
	}}
}

// interruptArchiveWithoutSegmentMemory makes the running processes read each segment again, during the outage and after it.
func (n *nemesis) interruptArchiveWithoutSegmentMemory(m *machine) bool {
	for _, client := range n.archive.clients {
		client.ReadsSegmentsAgain = true
	}
	return n.interruptArchive(m)
}

// reachRareStep runs up to minSeedCount eligible seeds with only the step's fault while its entry in counts is zero.
func reachRareStep(t *testing.T, module *Module, step rareStep, counts map[string]uint64) {
	allFaults := faults
	defer func() { faults = allFaults }()
	faults = []fault{step.fault}
	for seed, runCount := uint64(0), 0; runCount < minSeedCount && !t.Failed() && counts[step.counterName] == 0; seed++ {
		if !step.isEligible(seed) {
			continue
		}
		runCount++
		result := Run(module, seed, nil)
		require.NoError(t, result.Err, "seed %d with only fault %s", seed, step.fault.name)
		counts[step.counterName] += result.Counts[step.counterName]
		maps.Copy(counts, probe.GetCounts())
		t.Logf("%s is %d after seed %d with only fault %s", step.counterName, counts[step.counterName], seed, step.fault.name)
	}
}

// divergeWithoutWitness makes one of three replicas diverge while another needs a snapshot, so that no majority can outvote it.
func (n *nemesis) divergeWithoutWitness(*machine) bool {
	if !n.waitUntilDivergenceIsPermitted() {
		return false
	}
	partition := n.getDivergingPartition()
	voters := n.getVoters(partition)
	if len(voters) != 3 {
		return false
	}
	order := n.random.Perm(len(voters))
	lagging, diverging := n.machines[voters[order[0]]-1], n.machines[voters[order[1]]-1]
	report, _ := lagging.findReplica(partition)
	repair := n.isolateMachines([]*machine{lagging})
	n.waitUntilCompacted(partition, report.Details.LastIndex, faultPeriod)
	n.Schedule(maxFaultDuration/2, repair)
	return n.corruptNextEntry(diverging)
}
