package replica

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the randomized tests")
	seedCount = flag.Uint64("seed-count", 4, "number of seeds of the randomized tests")
)

const faultCount = 50

// faultInjector draws the faults of one execution.
type faultInjector struct {
	*testCluster
	// backups holds the copies of each machine's disk.
	backups [][]*simdisk.Disk
	// oldMachine was the last to be rolled back.
	oldMachine *machine
}

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

func TestRandomFaultsLoseNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runRandomFaults(t, seed, false) })
}

func TestRandomFaultsLoseNothingBetweenTicks(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newRandomCluster(t, seed, false)
		c.isPaced = true
		loop.PostEvery(c.NewProcess().NewLoop("selection"), 3*tickPeriod, c.selectRandomFollowers)
		runRandomFaultsOn(c)
	})
}

func (c *testCluster) selectRandomFollowers() {
	for _, m := range c.machines {
		if m.replica != nil {
			nodes := []group.NodeID{c.machines[c.GetRandom().IntN(len(c.machines))].id, c.machines[c.GetRandom().IntN(len(c.machines))].id}
			m.replica.SelectFollowers(m.getStatus().Term, nodes)
		}
	}
}

// Entries are lost here, but no position may have two contents and the replicas must agree again.
func TestRandomRollbacksOfMostDisksConverge(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runRandomFaults(t, seed, true) })
}

func TestSeedDeterminesExecution(t *testing.T) {
	for seed := range uint64(2) {
		require.Equal(t, runRandomFaults(t, seed, false), runRandomFaults(t, seed, false))
	}
}

// runRandomFaults returns a digest of the execution.
func runRandomFaults(t *testing.T, seed uint64, mayFork bool) uint64 {
	return runRandomFaultsOn(newRandomCluster(t, seed, mayFork))
}

func newRandomCluster(t *testing.T, seed uint64, mayFork bool) *testCluster {
	c := newCluster(t, seed, []int{5, 3, 5, 3, 5, 5, 3, 1}[seed%8])
	c.history.mayFork = mayFork
	return c
}

func runRandomFaultsOn(c *testCluster) uint64 {
	random := c.GetRandom()
	c.faultRate = []float64{0, 0.01, 0.05, 0.2}[random.IntN(4)]
	stallRate := []float64{0, 0.0005, 0.005}[random.IntN(3)]
	c.GetTaskDelay = func(*simloop.Process, string) time.Duration {
		if random.Float64() < stallRate {
			return time.Duration(random.ExpFloat64() * float64(100*time.Millisecond))
		}
		return 0
	}
	startMachines(c.machines...)
	c.waitUntil("creation", func() bool {
		return !slices.ContainsFunc(c.machines, func(m *machine) bool { return !m.isCreated })
	})
	f := &faultInjector{testCluster: c, backups: make([][]*simdisk.Disk, len(c.machines))}
	for range faultCount {
		f.injectFault()
		meanGap := []time.Duration{3 * time.Millisecond, 100 * time.Millisecond, time.Second}[random.IntN(3)]
		c.RunFor(time.Duration(random.ExpFloat64() * float64(meanGap)))
	}
	f.repairAll()
	c.faultRate, stallRate = 0, 0
	f.requireRecovery()
	return c.trace.Sum64()
}

func (f *faultInjector) requireRecovery() {
	if f.history.mayFork {
		// A majority may have found that its data diverged.
		f.RunFor(15 * time.Second)
		f.machines[0].replica.ForceRecovery()
	}
	f.waitUntilHealthy()
	f.isLoadPaused = true
	f.waitUntil("equal states and no pending work", func() bool {
		return !slices.ContainsFunc(f.machines, func(m *machine) bool {
			a := m.application
			return a.applied != f.machines[0].application.applied || len(a.pending) > 0 || a.pendingReadCount > 0
		})
	})
	for _, m := range f.machines {
		require.NoError(f.t, m.fault)
	}
}

func (f *faultInjector) repairAll() {
	f.healNetwork()
	for _, m := range f.machines {
		m.disk.SetStuck(false)
		m.startProcess()
		m.process.Resume()
	}
}

func (f *faultInjector) injectFault() {
	random := f.GetRandom()
	m := f.machines[random.IntN(len(f.machines))]
	if leader := f.getLeader(); leader != nil && random.IntN(3) == 0 {
		m = leader
	}
	require.NoError(f.t, m.fault)
	switch random.IntN(19) {
	case 0, 1, 2:
		f.crashMachine(m)
		m.startProcess()
	case 3:
		f.crashMachine(m)
	case 4:
		for _, m := range f.machines {
			f.crashMachine(m)
			f.Schedule(time.Duration(random.ExpFloat64()*float64(300*time.Millisecond)), m.startProcess)
		}
	case 5, 6:
		f.backups[m.id-1] = append(f.backups[m.id-1], m.disk.Clone())
	case 7, 8:
		f.damageMachine(m)
	case 9:
		f.isolateMachines(m, f.machines[random.IntN(len(f.machines))])
	case 10:
		for range len(f.machines) {
			f.blockedLinks[[2]group.NodeID{group.NodeID(1 + random.IntN(len(f.machines))), group.NodeID(1 + random.IntN(len(f.machines)))}] = true
		}
	case 11:
		f.disturbProcess(m)
	case 12, 13:
		f.crashWithUnevenLogs()
	default:
		f.repairAll()
	}
}

// crashWithUnevenLogs commits entries on a bare majority, damages it, and restarts
// every machine at a different time. Independent faults rarely combine like this.
func (f *faultInjector) crashWithUnevenLogs() {
	random := f.GetRandom()
	f.repairAll()
	f.RunUntil(3*time.Second, func() bool { return f.getLeader() != nil })
	machines := slices.Clone(f.machines)
	random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	for _, m := range machines {
		f.backups[m.id-1] = append(f.backups[m.id-1], m.disk.Clone())
	}
	f.isolateMachines(machines[:len(machines)/2]...)
	f.RunFor(time.Duration(random.Int64N(int64(time.Second))))
	f.healNetwork()
	for _, m := range machines[len(machines)/2+1:] {
		f.damageMachine(m)
	}
	for _, m := range machines {
		f.crashMachine(m)
		f.Schedule(time.Duration(random.IntN(3)/2)*3*time.Second, m.startProcess)
	}
	if f.RunUntil(5*time.Second, func() bool { return slices.ContainsFunc(machines, (*machine).isMember) }) && random.IntN(2) == 0 {
		f.RunFor(time.Duration(random.Int64N(int64(8 * time.Millisecond))))
		f.isolateMachines(slices.MaxFunc(machines, func(a, b *machine) int { return cmp.Compare(a.getLastTerm(), b.getLastTerm()) }))
	}
	f.RunFor(time.Duration(random.Int64N(int64(2 * time.Second))))
}

func (m *machine) isMember() bool { return m.replica != nil && m.replica.member != nil }

func (m *machine) getLastTerm() uint64 {
	if m.replica == nil {
		return 0
	}
	return m.replica.config.Log.GetLastPosition().Term
}

func (f *faultInjector) crashMachine(m *machine) {
	m.killProcess()
	if f.GetRandom().IntN(2) == 0 {
		m.disk.LosePower()
		clear(m.markerRegion)
	} else {
		m.closeConnections()
	}
}

func (f *faultInjector) disturbProcess(m *machine) {
	if m.process == nil {
		return
	}
	switch f.GetRandom().IntN(5) {
	case 0:
		m.process.Pause()
	case 1:
		m.disk.SetStuck(true)
	case 2:
		m.replica.SetLeaderEligible(false)
	case 3:
		m.closeConnections()
	default:
		m.process.WallOffset = time.Duration(f.GetRandom().NormFloat64() * float64(48*time.Hour))
	}
}

// damageMachine keeps damaged machines a minority. Any one other machine may be
// silent during a cold start, so at most one of them has an old disk.
func (f *faultInjector) damageMachine(m *machine) {
	if f.history.mayFork && f.GetRandom().IntN(2) == 0 {
		// The survivor returns later, with entries that the others have lost.
		survivor := m
		survivor.killProcess()
		for _, m := range f.machines {
			if m != survivor {
				f.rollBackDisk(m)
			}
		}
		f.RunFor(2 * time.Second)
		return
	}
	damagedCount := 0
	for _, other := range f.machines {
		if other.isDamaged || other == m {
			damagedCount++
		}
	}
	if damagedCount > len(f.founders)/2 {
		return
	}
	switch choice := f.GetRandom().IntN(4); {
	case choice == 0 && m.replica != nil && !f.history.mayFork:
		m.requestRebuild()
	case choice <= 1 && !f.history.mayFork:
		m.replaceDisk(nil)
		m.startProcess()
	case f.oldMachine == nil || f.oldMachine == m || !f.oldMachine.isDamaged:
		f.oldMachine = m
		f.rollBackDisk(m)
	}
}

func (f *faultInjector) rollBackDisk(m *machine) {
	if backups := f.backups[m.id-1]; len(backups) > 0 {
		m.replaceDisk(backups[f.GetRandom().IntN(len(backups))])
		m.startProcess()
	}
}
