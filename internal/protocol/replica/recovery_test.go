package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

func (m *machine) getPhase() Phase { return m.replica.getPhase() }

func (c *testCluster) cloneDisks() (disks []*simdisk.Disk) {
	for _, m := range c.machines {
		disks = append(disks, m.disk.Clone())
	}
	return disks
}

func TestPowerLossOfAllMachinesBeginsNewEpoch(t *testing.T) {
	for _, machineCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(machineCount), func(t *testing.T) {
			c := startCluster(t, machineCount)
			c.waitForCommit()
			acknowledged, restartNanos := c.history.lastAcknowledged, c.GetUnixNanos()
			for _, m := range c.machines {
				m.killProcess()
				m.disk.LosePower()
			}
			startMachines(c.machines...)
			t.Log("recovered after", c.waitUntilHealthy())
			require.Len(t, c.history.epochs, 2)
			first, second := c.history.epochs[0], c.history.epochs[1]
			require.True(t, first.Genesis)
			require.False(t, second.Genesis)
			require.Greater(t, second.ID, first.ID)
			require.Less(t, second.ID, uint64(1)<<53)
			require.Greater(t, second.FirstIndex, acknowledged.Index)
			require.GreaterOrEqual(t, second.UnixNanos, restartNanos)
		})
	}
}

func TestRollingRestartKeepsEpoch(t *testing.T) {
	for _, machineCount := range []int{3, 5} {
		c := startCluster(t, machineCount)
		for _, m := range slices.Backward(c.machines) {
			oldID := m.replica.recovery.GetRaftID()
			m.killProcess()
			m.startProcess()
			t.Log(m.id, "rejoined after", c.waitUntil("the rejoin", func() bool { return m.getStatus().CaughtUp }))
			c.waitUntilHealthy()
			require.False(t, membership.HasRaftID(c.getLeader().replica.member.configuration, oldID))
		}
		require.Len(t, c.history.epochs, 1)
	}
}

// Stock Raft elects one of the three and overwrites the entries that only machines 1 and 2 still hold.
func TestOldOrEmptyDiskWithLaggingPeersElectsNobody(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		c := startCluster(t, 5)
		returning, backup := c.machines[2], c.machines[2].disk.Clone()
		if isEmpty {
			backup = nil
		}
		c.isolateMachines(c.machines[3:]...)
		c.RunFor(time.Second)
		returning.replaceDisk(backup)
		c.healNetwork()
		c.isolateMachines(c.machines[2:]...)
		returning.startProcess()
		c.requireNoService()
		require.False(t, returning.getStatus().CaughtUp)
		c.healNetwork()
		c.waitUntilHealthy()
	}
}

// Machines 1 to 3 hold the last entries. Machines 2 and 3 are wiped, a minority, and
// receive an older snapshot from machine 4. They must still count as absent.
func TestPartlyRebuiltReplicasDoNotCountInColdStart(t *testing.T) {
	c := startCluster(t, 5)
	c.isolateMachines(c.machines[3:]...)
	c.RunFor(200 * time.Millisecond)
	killMachines(c.machines...)
	c.healNetwork()
	c.machines[1].replaceDisk(nil)
	c.machines[2].replaceDisk(nil)
	c.dropMessage = func(_, to group.NodeID, envelope *replicapb.Envelope) bool {
		isWiped := to == 2 || to == 3
		return len(envelope.Raft.GetEntries()) > 0 && (!isWiped || c.machines[to-1].replica.dispatched.Index > 0)
	}
	startMachines(c.machines...)
	c.waitUntil("the snapshots", func() bool {
		return c.machines[1].replica.applied.Index > 0 && c.machines[2].replica.applied.Index > 0
	})
	require.Less(t, c.machines[1].replica.applied.Index, c.history.lastAcknowledged.Index)
	killMachines(c.machines...)
	c.healNetwork()
	startMachines(c.machines[1:]...)
	c.requireNoService()
	c.machines[0].startProcess()
	c.waitUntilHealthy()
}

func TestBareMajorityNeedsOperator(t *testing.T) {
	c := startCluster(t, 5)
	killMachines(c.machines[:3]...)
	c.machines[2].startProcess()
	c.requireNoService()
	c.machines[4].replica.ForceRecovery()
	c.waitUntilHealthy()
	startMachines(c.machines...)
	c.waitUntilHealthy()
	require.Len(t, c.history.epochs, 2)
}

func TestColdStartProceedsWithoutOneMachine(t *testing.T) {
	c := startCluster(t, 5)
	killMachines(c.machines...)
	startMachines(c.machines[1:]...)
	t.Log("recovered after", c.waitUntilHealthy())
	c.machines[0].startProcess()
	c.waitUntilHealthy()
	require.Len(t, c.history.epochs, 2)
}

func TestColdStartWaitsForTrustedClock(t *testing.T) {
	c := startCluster(t, 3)
	killMachines(c.machines...)
	for _, m := range c.machines {
		m.isClockTrusted = false
		m.startProcess()
	}
	c.machines[0].process.WallOffset = 48 * time.Hour
	c.requireNoService()
	c.machines[2].isClockTrusted = true
	c.waitUntilHealthy()
	require.LessOrEqual(t, c.history.epochs[1].UnixNanos, c.GetUnixNanos())
}

func TestHealthyGroupIsNeverFrozen(t *testing.T) {
	c := startCluster(t, 5)
	restarted, term := c.machines[3:], c.getLeader().getStatus().Term
	for _, m := range restarted {
		m.killProcess()
		m.startProcess()
		m.replica.ForceRecovery()
		c.blockedLinks[[2]group.NodeID{m.id, 1}] = true
	}
	c.RunFor(10 * time.Second)
	for _, m := range c.machines[:3] {
		prepare := &replicapb.Prepare{Ballot: term + 1<<32, Known: m.replica.recovery.GetKnownConfiguration()}
		m.replica.Receive(5, replicapb.Encode(&replicapb.Envelope{From: c.machines[4].replica.recovery.GetRaftID(), To: m.replica.recovery.GetRaftID(), Prepare: prepare}))
	}
	c.waitForCommit()
	c.healNetwork()
	c.waitUntilHealthy()
	require.Equal(t, term, c.getLeader().getStatus().Term)
}

// Two more machines lose power at each millisecond of a rejoin and of a cold start.
func TestRestartsDuringRecovery(t *testing.T) {
	for _, restartCount := range []int{1, 5} {
		t.Run(fmt.Sprint(restartCount), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5)
			for delay := range 25 {
				for index := range c.machines {
					restarted := c.machines[len(c.machines)-restartCount:]
					killMachines(restarted...)
					startMachines(restarted...)
					c.RunFor(time.Duration(delay) * time.Millisecond)
					restarted = []*machine{c.machines[index], c.machines[(index+1+delay%4)%5]}
					for _, m := range restarted {
						m.killProcess()
						m.disk.LosePower()
					}
					startMachines(restarted...)
					c.waitUntilHealthy()
				}
			}
		})
	}
}

func TestCompetingProposersBeginOneEpoch(t *testing.T) {
	c := startCluster(t, 5)
	killMachines(c.machines...)
	c.dropMessage = func(_, to group.NodeID, envelope *replicapb.Envelope) bool {
		return to < 4 && envelope.PollReply != nil
	}
	startMachines(c.machines...)
	c.RunFor(50 * time.Millisecond)
	for _, m := range c.machines[3:] {
		m.replica.tasks.post(m.replica.recovery.BeginProposal)
	}
	c.healNetwork()
	c.waitUntilHealthy()
	require.Len(t, c.history.epochs, 2)
}

// The proposer holds four reports, but machine 2 is no longer frozen. Phase 2 must stop it.
func TestStaleReportsBeginNoEpoch(t *testing.T) {
	c := startCluster(t, 5)
	killMachines(c.machines...)
	hasBegun := false
	c.dropMessage = func(from, _ group.NodeID, envelope *replicapb.Envelope) bool {
		hasBegun = hasBegun || envelope.Begin != nil
		if envelope.Report != nil && from == 2 {
			c.Schedule(0, c.machines[1].killProcess)
		}
		return false
	}
	startMachines(c.machines[:4]...)
	c.waitUntil("the report", func() bool { return c.machines[1].replica == nil })
	c.requireNoService()
	require.False(t, hasBegun)
	require.Equal(t, PhaseRecovering, c.machines[2].getPhase())
	c.healNetwork()
	startMachines(c.machines...)
	c.waitUntilHealthy()
}

// Machine 5 keeps entries that the others lose in a rollback, at indexes that they then reuse.
func TestReplicaOfLostHistoryIsRebuilt(t *testing.T) {
	for _, growth := range []time.Duration{0, 2 * time.Second} {
		c := startCluster(t, 5)
		c.history.mayFork = true
		backups := c.cloneDisks()
		c.RunFor(1500 * time.Millisecond)
		killMachines(c.machines...)
		for index, m := range c.machines[:4] {
			m.replaceDisk(backups[index])
			m.startProcess()
		}
		c.waitUntilHealthy()
		c.RunFor(growth)
		survivor := c.machines[4]
		survivor.startProcess()
		c.waitUntilHealthy()
		require.Equal(t, 3, survivor.application.restoreCount, "expected a start, a wipe and a snapshot")
	}
}

func TestRebuildKeepsDataUntilLeaderAdmitsReplica(t *testing.T) {
	c := startCluster(t, 3)
	m := c.getLeader()
	c.isolateMachines(m)
	m.requestRebuild()
	c.RunFor(3 * time.Second)
	m.killProcess()
	m.startProcess()
	c.RunFor(time.Second)
	require.False(t, m.replica.GetDetails().Complete)
	require.Greater(t, m.application.applied.Index, genesisPosition.Index)
	c.healNetwork()
	c.waitUntilHealthy()
	c.RunFor(tickPeriod)
	require.Equal(t, 3, m.application.restoreCount)
	require.True(t, m.replica.GetDetails().Complete)
}

func TestOnlyReplicaRefusesRebuild(t *testing.T) {
	c := startCluster(t, 1)
	m := c.machines[0]
	m.requestRebuild()
	c.waitUntil("the fault", func() bool { return m.fault != nil })
	m.killProcess()
	m.startProcess()
	c.waitUntilHealthy()
}

func TestApplyErrorStopsReplica(t *testing.T) {
	c := startCluster(t, 3)
	m, expected := c.getLeader(), errors.New("injected")
	m.application.applyError = expected
	c.RunFor(2 * time.Second)
	require.ErrorIs(t, m.fault, expected)
	require.Equal(t, group.Status{}, m.getStatus())
	require.Equal(t, PhaseFailed, m.replica.GetDetails().Phase)
	c.waitForCommit()
}

func TestInterruptedSnapshotLeavesNoPartialState(t *testing.T) {
	interruptions := map[string]func(c *testCluster, receiver *machine){
		"network": func(c *testCluster, receiver *machine) {
			transferID, _ := receiver.replica.member.receiver.GetProgress()
			c.isolateMachines(receiver)
			c.RunFor(2 * time.Second)
			c.healNetwork()
			c.waitUntil("the last chunk", func() bool { return receiver.replica.isReplacingState })
			lastTransferID, _ := receiver.replica.member.receiver.GetProgress()
			require.Equal(c.t, transferID, lastTransferID, "expected the transfer to resume")
		},
		"sender": func(c *testCluster, _ *machine) { c.getLeader().killProcess() },
		"receiver": func(_ *testCluster, receiver *machine) {
			receiver.killProcess()
			receiver.disk.LosePower()
			receiver.startProcess()
		},
		"installation": func(c *testCluster, receiver *machine) {
			c.waitUntil("the switch", func() bool { return receiver.application.restoreCount > 1 })
			receiver.killProcess()
			receiver.disk.LosePower()
			receiver.startProcess()
		},
	}
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			receiver := c.machines[4]
			receiver.killProcess()
			c.RunFor(20 * time.Second)
			receiver.startProcess()
			c.waitUntil("some chunks", func() bool {
				m := receiver.replica.member
				if m == nil {
					return false
				}
				_, receivedCount := m.receiver.GetProgress()
				return receivedCount > 2
			})
			interrupt(c, receiver)
			c.waitUntilHealthy()
		})
	}
}

func TestMalformedMessagesAreIgnored(t *testing.T) {
	c := startCluster(t, 3)
	leader, follower := c.machines[0].replica, c.machines[1].replica
	term := leader.GetStatus().Term
	heartbeat := &replicapb.RaftMessage{Type: 8, Term: term + 1}
	for _, envelope := range []*replicapb.Envelope{
		{From: follower.recovery.GetRaftID(), To: leader.recovery.GetRaftID() + 1, Epoch: leader.member.epoch, Raft: heartbeat},
		{From: follower.recovery.GetRaftID(), To: leader.recovery.GetRaftID(), Epoch: leader.member.epoch + 1, Raft: heartbeat},
		{From: membership.GetPlaceholderID(3), To: leader.recovery.GetRaftID(), Epoch: leader.member.epoch, Raft: heartbeat},
		{From: follower.recovery.GetRaftID(), To: leader.recovery.GetRaftID(), Epoch: leader.member.epoch, Raft: &replicapb.RaftMessage{Type: 2, Term: term}},
	} {
		leader.Receive(2, replicapb.Encode(envelope))
	}
	leader.Receive(2, []byte{0xFF, 0xFF})
	c.waitUntilHealthy()
	require.Equal(t, term, c.getLeader().getStatus().Term)
}

func TestStuckDiskDoesNotBlockColdStart(t *testing.T) {
	c := newCluster(t, 1, 5)
	startMachines(c.machines...)
	stuck := c.machines[0]
	stuck.disk.SetStuck(true)
	c.waitForCommit()
	require.True(t, stuck.replica.isReplacingState)
	stuck.disk.SetStuck(false)
	c.waitUntilHealthy()
}

func TestColdStartToleratesTwoOldDisks(t *testing.T) {
	c := startCluster(t, 5)
	backups := c.cloneDisks()
	c.isolateMachines(c.machines[3:]...)
	c.RunFor(200 * time.Millisecond)
	killMachines(c.machines...)
	c.healNetwork()
	c.machines[0].replaceDisk(backups[0])
	c.machines[1].replaceDisk(backups[1])
	// The only holder of the last entries is late, but within the wait for all machines.
	c.Schedule(500*time.Millisecond, c.machines[2].startProcess)
	startMachines(c.machines[0], c.machines[1], c.machines[3], c.machines[4])
	c.waitUntilHealthy()
}

// The others enter the epoch but never receive its first entry, so they must begin another one.
func TestNoElectionWithoutEpochEntry(t *testing.T) {
	c := startCluster(t, 5)
	killMachines(c.machines...)
	var winner group.NodeID
	var lostEpoch uint64
	c.dropMessage = func(from, _ group.NodeID, envelope *replicapb.Envelope) bool {
		if begin := envelope.Begin; begin != nil && winner == 0 {
			winner, lostEpoch = membership.GetNodeID(begin.Winner), begin.Epoch.Id
		}
		return from == winner && envelope.Begin == nil
	}
	startMachines(c.machines...)
	c.waitForCommit()
	require.Len(t, c.history.epochs, 2)
	require.Greater(t, c.history.epochs[1].ID, lostEpoch)
	c.healNetwork()
	c.waitUntilHealthy()
}
