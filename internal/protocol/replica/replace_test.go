package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

// startClusterWithSpares returns a group on the first founderCount of machineCount running machines.
func startClusterWithSpares(t testing.TB, seed uint64, founderCount, machineCount int) *testCluster {
	c := newCluster(t, seed, machineCount)
	c.founders = c.founders[:founderCount]
	for index, m := range c.machines {
		m.target, m.isCreated = c.founders, index >= founderCount
	}
	startMachines(c.machines...)
	c.waitForCommit()
	return c
}

// setTarget tells the running machines. The others keep their outdated target.
func (c *testCluster) setTarget(target ...group.NodeID) {
	for _, m := range c.machines {
		if m.replica != nil {
			m.target = target
			m.noteTarget()
			m.replica.SetTarget(target, c.voteRules)
		}
	}
}

func (c *testCluster) moveTo(target ...group.NodeID) {
	c.t.Helper()
	c.setTarget(target...)
	c.waitUntil("the target to vote", func() bool {
		leader := c.getLeader()
		return leader != nil && !leader.getStatus().ReplacingVoter && slices.Equal(leader.getStatus().CurrentNodes, slices.Sorted(slices.Values(target))) &&
			slices.Equal(leader.getStatus().Voters, leader.getStatus().CurrentNodes)
	})
	c.waitForCommit()
}

func TestGroupMovesToOtherMachinesAndTheOldOnesDeleteTheirData(t *testing.T) {
	for _, count := range []int{1, 3, 5} {
		c := startClusterWithSpares(t, 1, count, 2*count)
		var target []group.NodeID
		for _, m := range c.machines[count:] {
			target = append(target, m.id)
		}
		c.moveTo(target...)
		c.RunFor(2 * time.Second)
		for _, m := range c.machines[:count] {
			require.Equal(t, Details{Phase: PhaseRetired}, m.replica.GetDetails())
		}
	}
}

// returnAfterMove moves a group from machines 1 to 3 to machines 4 to 6, stops all, and returns the first disks of 1 to 3.
func returnAfterMove(t *testing.T) (*testCluster, []*simdisk.Disk) {
	c := startClusterWithSpares(t, 1, 3, 6)
	c.RunFor(time.Second)
	oldDisks := []*simdisk.Disk{c.machines[0].disk.Clone(), c.machines[1].disk.Clone(), c.machines[2].disk.Clone()}
	c.machines[0].killProcess()
	c.moveTo(4, 5, 6)
	c.RunFor(2 * time.Second)
	killMachines(c.machines...)
	for _, m := range c.machines[:3] {
		m.target = c.founders
	}
	return c, oldDisks
}

func TestReplacedMachinesCannotColdStartWithOneOldDisk(t *testing.T) {
	c, oldDisks := returnAfterMove(t)
	// Machine 1 missed the move and 2 has forgotten it: without 3's metadata they would be a quorum.
	c.machines[1].replaceDisk(oldDisks[1])
	startMachines(c.machines[:3]...)
	c.requireNoService()
	startMachines(c.machines[3:]...)
	c.waitForCommit()
	require.Equal(t, []group.NodeID{4, 5, 6}, c.getLeader().getStatus().Voters)
	c.setTarget(4, 5, 6)
	c.waitUntil("the outdated replicas to retire", func() bool {
		return !slices.ContainsFunc(c.machines[:3], func(m *machine) bool { return m.replica.GetDetails().Phase != PhaseRetired })
	})
}

func TestMachineWithEmptyDiskAndOutdatedTargetFindsItsGroup(t *testing.T) {
	c, _ := returnAfterMove(t)
	wipedMachine := c.machines[3]
	wipedMachine.target = c.founders
	wipedMachine.replaceDisk(nil)
	startMachines(c.machines[3:]...)
	c.waitUntilHealthy()

	// The leader's heartbeats are all that reaches it now.
	c.waitUntil("another leader", func() bool { return c.getLeader() != wipedMachine })
	wipedMachine.replaceDisk(nil)
	wipedMachine.startProcess()
	c.waitUntilHealthy()
}

func TestColdStartDuringReplacementNeedsBothSetsOfMachines(t *testing.T) {
	c := startClusterWithSpares(t, 1, 3, 4)
	// Nobody but the leader receives the entry that leaves the joint configuration.
	c.dropMessage = func(from, _ group.NodeID, envelope *replicapb.Envelope) bool {
		m := c.machines[from-1].replica.member
		return m != nil && m.isReplacingVoter && envelope.Raft != nil
	}
	c.setTarget(1, 2, 4)
	c.waitUntil("the joint configuration", func() bool { return c.machines[0].getStatus().ReplacingVoter })
	c.RunFor(50 * time.Millisecond)
	killMachines(c.machines...)
	c.healNetwork()
	startMachines(c.machines[0], c.machines[1], c.machines[3])
	c.requireNoService()
	c.machines[3].killProcess()
	c.machines[2].startProcess()
	c.requireNoService()
	c.machines[3].startProcess()
	c.moveTo(1, 2, 4)
}

func TestLearnerIsDroppedWhenItsMachineLeavesTheTarget(t *testing.T) {
	c := startClusterWithSpares(t, 1, 3, 4)
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool { return envelope.SnapshotChunk != nil }
	c.setTarget(1, 2, 4)
	countLearners := func() int { return len(c.machines[0].replica.member.configuration.Learners) }
	c.waitUntil("a learner", func() bool { return countLearners() == 1 })
	c.RunFor(time.Second)
	require.Equal(t, []group.NodeID{1, 2, 3}, c.getLeader().getStatus().Voters)
	c.setTarget(1, 2, 3)
	c.waitUntil("no learner", func() bool { return countLearners() == 0 && c.machines[3].replica.GetDetails().Phase == PhaseRetired })
}

func TestRandomFaultsDuringMovesLoseNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runRandomMoves(t, seed, false) })
}

func TestRandomFaultsDuringMovesWithRestartMarkersLoseNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runRandomMoves(t, seed, true) })
}

func runRandomMoves(t *testing.T, seed uint64, hasRestartMarkers bool) {
	voterCount := []int{3, 5}[seed%2]
	c := startClusterWithSpares(t, seed, voterCount, voterCount+3)
	if hasRestartMarkers {
		c.enableRestartMarkers()
	}
	random := c.GetRandom()
	c.faultRate = []float64{0, 0.01, 0.05}[random.IntN(3)]
	f := &faultInjector{testCluster: c, backups: make([][]*simdisk.Disk, len(c.machines))}
	drawTarget := func() (target []group.NodeID) {
		for _, index := range random.Perm(len(c.machines))[:voterCount] {
			target = append(target, c.machines[index].id)
		}
		return target
	}
	for range faultCount {
		if random.IntN(3) == 0 {
			c.setTarget(drawTarget()...)
			c.RunUntil(time.Second, func() bool {
				return slices.ContainsFunc(c.machines, func(m *machine) bool { return m.getStatus().ReplacingVoter })
			})
		}
		f.injectFault()
		c.RunFor(time.Duration(random.ExpFloat64() * float64([]time.Duration{3 * time.Millisecond, 300 * time.Millisecond}[random.IntN(2)])))
		f.endDamageOfRetired()
	}
	f.repairAll()
	c.faultRate = 0
	c.moveTo(drawTarget()...)
}

// endDamageOfRetired stops counting a machine that has heard from a leader that it is no member.
func (f *faultInjector) endDamageOfRetired() {
	leader := f.getLeader()
	if leader == nil || !leader.isMember() {
		return
	}
	for _, m := range f.machines {
		if m.replica != nil && m.replica.recovery.IsRetired() && m.replica.recovery.GetKnownConfiguration().GetTerm() == leader.replica.member.term &&
			m.replica.recovery.GetKnownConfiguration().Index == leader.replica.member.configuration.Index {
			m.isDamaged = false
		}
	}
}
