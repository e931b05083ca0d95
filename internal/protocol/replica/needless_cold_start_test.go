package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

func TestNetworkOutageEndsInAnElection(t *testing.T) {
	for _, machineCount := range []int{3, 5} {
		c := startCluster(t, machineCount)
		for outage := 3 * time.Second; outage < 30*time.Second; outage += 2130 * time.Millisecond {
			for _, m := range c.machines {
				c.isolateMachines(m)
			}
			c.RunFor(outage)
			c.healNetwork()
			c.waitUntilHealthy()
			require.Len(t, c.history.epochs, 1, "%d machines, outage of %s", machineCount, outage)
		}
	}
}

func TestIntermittentOutageEndsInAnElection(t *testing.T) {
	for _, machineCount := range []int{3, 5} {
		c := startCluster(t, machineCount)
		for uptime := 30 * time.Millisecond; uptime < 400*time.Millisecond; uptime += 40 * time.Millisecond {
			// No campaign falls into the periods in which the links work.
			c.dropMessage = func(from, to group.NodeID, envelope *replicapb.Envelope) bool {
				return from != to && (envelope.Raft != nil || c.GetElapsed()%(time.Second+uptime) >= uptime)
			}
			c.RunFor(time.Minute)
			c.dropMessage = nil
			c.waitUntilHealthy()
			require.Len(t, c.history.epochs, 1, "%d machines, links work for %s at a time", machineCount, uptime)
		}
	}
}

func (c *testCluster) setDisksStuck(isStuck bool) {
	for _, m := range c.machines {
		m.disk.SetStuck(isStuck)
	}
}

func TestStallOfAllDisksEndsInAnElection(t *testing.T) {
	for _, machineCount := range []int{3, 5} {
		c := startCluster(t, machineCount)
		for stall := 3 * time.Second; stall < 20*time.Second; stall += 2130 * time.Millisecond {
			c.setDisksStuck(true)
			c.RunFor(tickPeriod)
			c.isolateMachines(c.getLeader())
			c.RunFor(2 * time.Second)
			c.healNetwork()
			c.RunFor(stall)
			require.Nil(t, c.getLeader())
			c.setDisksStuck(false)
			c.waitUntilHealthy()
			require.Len(t, c.history.epochs, 1, "%d machines, stall of %s", machineCount, stall)
		}
	}
}

func TestDiskStallDuringTheGenesisCausesNoSecondEpoch(t *testing.T) {
	c := newCluster(t, 1, 5)
	hasBegun := false
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		if envelope.Begin != nil && !hasBegun {
			hasBegun = true
			c.setDisksStuck(true)
		}
		return false
	}
	startMachines(c.machines...)
	c.waitUntil("the genesis", func() bool { return hasBegun })
	c.RunFor(10 * time.Second)
	c.setDisksStuck(false)
	c.waitUntilHealthy()
	require.Len(t, c.history.epochs, 1)
	require.True(t, c.history.epochs[0].Genesis)
}

func TestOneStuckDiskDoesNotPostponeANecessaryColdStart(t *testing.T) {
	for stuckIndex := range 5 {
		c := startCluster(t, 5)
		c.machines[stuckIndex].disk.SetStuck(true)
		c.RunFor(tickPeriod)
		c.isolateMachines(c.getLeader())
		restartMachines(c.machines[(stuckIndex+1)%5], c.machines[(stuckIndex+2)%5])
		c.RunFor(2 * time.Second)
		c.healNetwork()
		c.waitUntil("a cold start", func() bool { return len(c.history.epochs) == 2 })
		c.waitForCommit()
	}
}

func TestLostPollRepliesDoNotPostponeANecessaryColdStart(t *testing.T) {
	c := startCluster(t, 3)
	firstEpoch := c.history.epochs[0].ID
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		return envelope.Raft != nil && envelope.Epoch == firstEpoch ||
			envelope.PollReply != nil && c.GetElapsed()%(2*time.Second) < time.Second
	}
	c.waitUntil("a cold start", func() bool { return len(c.history.epochs) == 2 })
}

func TestSlowShutdownOfAllProcessesKeepsTheEpoch(t *testing.T) {
	c := startClusterWithMarkers(t, 5)
	for _, m := range c.machines {
		m.replica.HandOver(func() {})
	}
	c.machines[0].killProcess()
	c.machines[0].closeConnections()
	c.RunFor(10 * time.Second)
	restartMachines(c.machines...)
	c.waitUntilHealthy()
	require.Len(t, c.history.epochs, 1)
}

func TestRestartedProcessKeepsItsVoteThroughALongIsolation(t *testing.T) {
	for restartCount := 1; restartCount <= 2; restartCount++ {
		c := startClusterWithMarkers(t, 3)
		isolated := c.machines[0]
		c.machines[2].killProcess()
		c.isolateMachines(isolated)
		isolated.isClockTrusted = false
		for range restartCount {
			restartMachines(isolated)
			c.RunFor(recovery.RecordLifetime + 10*time.Second)
		}
		c.healNetwork()
		c.waitUntilHealthy()
		require.Len(t, c.history.epochs, 1)
	}
}
