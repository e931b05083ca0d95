package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/replica/health"
)

func TestPunctualLeaderIsReplacedBeforeItsLeaseEnds(t *testing.T) {
	c := startCluster(t, 5)
	c.RunFor(health.DistrustPeriod + time.Second)
	c.getLeader().process.Pause()
	elapsed := c.waitForCommit()
	t.Log("committed after", elapsed)
	require.Less(t, elapsed, (health.LeaseTicks-1)*tickPeriod)
}

func TestLeaderWithFrequentStallsCausesNoElection(t *testing.T) {
	c := startCluster(t, 5)
	leader := c.getLeader()
	term := leader.getStatus().Term
	for range 20 {
		leader.process.Pause()
		c.RunFor(health.FastTimeout + 50*time.Millisecond)
		leader.process.Resume()
		c.RunFor(time.Second)
	}
	c.waitForCommit()
	require.Equal(t, term, c.getLeader().getStatus().Term)
}

func TestStallOfAllPunctualMachinesCausesNoElection(t *testing.T) {
	c := startCluster(t, 5)
	term := c.getLeader().getStatus().Term
	for stall := tickPeriod; stall < time.Second; stall += 30 * time.Millisecond {
		c.RunFor(health.DistrustPeriod + time.Second)
		for _, m := range c.machines {
			m.process.Pause()
		}
		c.RunFor(stall)
		for _, m := range c.machines {
			m.process.Resume()
		}
	}
	c.waitForCommit()
	require.Equal(t, term, c.getLeader().getStatus().Term)
}

func TestShortStallOfAnIdleLeaderCausesNoElection(t *testing.T) {
	c := startCluster(t, 5)
	c.isLoadPaused = true
	leader := c.getLeader()
	term := leader.getStatus().Term
	// Each stall begins at another phase of the leader's tick.
	for range 10 {
		c.RunFor(health.DistrustPeriod + time.Second)
		leader.process.Pause()
		c.RunFor(130 * time.Millisecond)
		leader.process.Resume()
	}
	c.RunFor(time.Second)
	require.Equal(t, term, c.getLeader().getStatus().Term)
}
