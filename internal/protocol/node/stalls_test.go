package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// throttleMachines pauses machines together, stallCount times.
func (c *testCluster) throttleMachines(machines []*machine, stallCount int, stallDuration, runDuration time.Duration) {
	for range stallCount {
		for _, m := range machines {
			m.process.Pause()
		}
		c.scheduler.RunFor(stallDuration)
		for _, m := range machines {
			m.process.Resume()
		}
		c.scheduler.RunFor(runDuration)
	}
}

func TestThrottledLeaderHandsOverUntilItRunsFreely(t *testing.T) {
	c := startDeployedCluster(t, 1)
	c.throttleMachines(c.machines[1:2], 5, 80*time.Millisecond, 20*time.Millisecond)
	successor := c.machines[5].GetLeaderTable().Notices[0]
	require.NotEqualValues(t, 1, successor.LeaderNode)
	c.throttleMachines(c.machines[1:2], 300, 80*time.Millisecond, 20*time.Millisecond)
	require.Equal(t, successor.Term, c.machines[5].GetLeaderTable().Notices[0].Term)
	c.waitUntil(func() bool { return c.machines[5].GetLeader(0) == group.NodeID(1) })
	c.machines[5].requireSuccess(c.newCommand())
}

func TestRareOrCommonStallsMoveNoLeader(t *testing.T) {
	c := startDeployedCluster(t, 1)
	term := c.machines[5].GetLeaderTable().Notices[0].Term
	c.throttleMachines(c.machines[1:2], 30, 95*time.Millisecond, 400*time.Millisecond)
	c.throttleMachines(c.machines[1:], 100, 80*time.Millisecond, 20*time.Millisecond)
	c.scheduler.RunFor(10 * time.Second)
	require.Equal(t, term, c.machines[5].GetLeaderTable().Notices[0].Term)
}

func TestStallsUnderSaturationMoveNoLeader(t *testing.T) {
	for name, scenario := range map[string]struct {
		leaderProcessShare, peerBusyShare float64
		expectsHandover                   bool
	}{
		"shared processors":              {0.3, 1, false},
		"the leader's own load":          {1, 0.6, false},
		"another program on its machine": {0.3, 0.6, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startDeployedCluster(t, 1)
			for _, m := range c.machines[1:] {
				m.readCPUUsage = func() topology.CPUUsage {
					if m.id == 1 {
						return topology.CPUUsage{Cores: 1, AvailableCores: 1, BusyShare: 1, ProcessShare: scenario.leaderProcessShare}
					}
					return topology.CPUUsage{Cores: 1, AvailableCores: 1, BusyShare: scenario.peerBusyShare, ProcessShare: 0.2}
				}
				m.killProcess()
				m.startProcess()
			}
			c.waitUntil(func() bool { return c.machines[5].GetLeader(0) == group.NodeID(1) })
			c.scheduler.RunFor(time.Second)
			term := c.machines[5].GetLeaderTable().Notices[0].Term
			c.throttleMachines(c.machines[1:2], 30, 80*time.Millisecond, 20*time.Millisecond)
			require.Equal(t, scenario.expectsHandover, c.machines[5].GetLeaderTable().Notices[0].Term != term)
		})
	}
}

func TestStallsThatKeepVisitingEveryNodeMoveNoLeader(t *testing.T) {
	c := startDeployedCluster(t, 1)
	stallInTurn := func() {
		for _, m := range c.machines[1:4] {
			c.throttleMachines([]*machine{m}, 20, 80*time.Millisecond, 20*time.Millisecond)
			c.scheduler.RunFor(15 * time.Second)
		}
	}
	// The nodes learn that their stalls recur.
	stallInTurn()
	stallInTurn()
	term := c.machines[5].GetLeaderTable().Notices[0].Term
	stallInTurn()
	require.Equal(t, term, c.machines[5].GetLeaderTable().Notices[0].Term)

	c.scheduler.RunFor(3 * time.Minute)
	c.throttleMachines(c.machines[1:2], 5, 80*time.Millisecond, 20*time.Millisecond)
	require.Greater(t, c.machines[5].GetLeaderTable().Notices[0].Term, term)
}
