package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/tick"
)

// newPacedCluster returns a quarter into an interval of a leader whose node is busy, and has had no tick in that interval.
func newPacedCluster(t *testing.T) (*testCluster, *testGroup) {
	c := newTestCluster(t, 1, 1, 3)
	leader := c.groups[0].getLeader()
	c.RunFor(5*time.Second - leader.loop.GetElapsed()%tick.MaxInterval + tick.MaxInterval/4)
	leader.config.Ticker.SetLoad(tick.Load{Period: time.Second, BusyShare: 1, ProcessCores: 1})
	return c, c.groups[0]
}

func TestOnlyTheFirstCommandOfAnIntervalWaitsForNoTick(t *testing.T) {
	c, g := newPacedCluster(t)
	startTime := c.GetElapsed()
	for _, expectedTime := range []time.Duration{0, tick.MaxInterval * 3 / 4, tick.MaxInterval * 7 / 4} {
		call := c.start(c.newCommand("add:a/1:n:1", "a/1"))
		c.RunUntil(time.Second, func() bool { return len(g.uncommitted) > 0 })
		require.Equal(t, expectedTime, c.GetElapsed()-startTime)
		require.Equal(t, wire.Code_CODE_OK, call.waitForResponse().Code)
	}
}

func TestQueryWaitsForNoTick(t *testing.T) {
	c, _ := newPacedCluster(t)
	c.call(c.newCommand("add:a/1:n:1", "a/1"))
	startTime := c.GetElapsed()
	require.Equal(t, wire.Code_CODE_OK, c.call(newQuery("get:a/1:n", "a/1")).Code)
	require.Less(t, c.GetElapsed()-startTime, tick.MaxInterval/4)
}

func TestFullEntryDoesNotWaitForTheTick(t *testing.T) {
	c, g := newPacedCluster(t)
	c.call(c.newCommand("add:a/1:n:1", "a/1"))
	for range flow.MaxEntryItems {
		c.start(c.newCommand("add:a/1:n:1", "a/1"))
	}
	c.RunFor(0)
	require.Len(t, g.uncommitted, 1)
}
