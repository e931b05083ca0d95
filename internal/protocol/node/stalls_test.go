package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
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
