package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func newUnlimitedCluster(t *testing.T, nodeCount int) *testCluster {
	return newTestCluster(t, 1, nodeCount, func(gateway *config.Gateway) {
		gateway.RequestsPerSecond, gateway.MaxConcurrency, gateway.RequestTimeout = 100_000, 4096, config.Duration(2*time.Second)
	})
}

// queueCalls makes the gateway serve one call in each *serviceTime, in order of arrival, even after its timeout.
func (c *testCluster) queueCalls(serviceTime *time.Duration) {
	var idleTime time.Duration
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration {
		idleTime = max(idleTime, c.GetElapsed()) + *serviceTime
		return idleTime - c.GetElapsed()
	}
}

func TestBacklogDoesNotCongestASlowGateway(t *testing.T) {
	const intentCount = 12_000
	for _, nodeCount := range []int{1, 3} {
		for _, callsPerSecond := range []time.Duration{30, 150, 1000} {
			c, serviceTime := newUnlimitedCluster(t, nodeCount), time.Second/callsPerSecond
			c.queueCalls(&serviceTime)
			for _, node := range c.nodes {
				p := c.addPartition(intentCount / nodeCount)
				p.state.ReconcileSinceUnixNanos = 1
				p.electLeader(node)
			}
			// Each intent needs a look-up and a send.
			startTime, minDuration := c.GetElapsed(), 2*intentCount*serviceTime
			require.True(t, c.RunUntil(2*minDuration, func() bool { return c.countPending() == 0 }),
				"%d nodes, %d calls a second: %d are pending after %d calls", nodeCount, callsPerSecond, c.countPending(), c.callCount)
			t.Logf("%d nodes, %d calls a second: %d calls in %s", nodeCount, callsPerSecond, c.callCount, c.GetElapsed()-startTime)
			require.Less(t, c.callCount, 3*intentCount)
		}
	}
}

func TestConcurrencyReturnsAfterACongestion(t *testing.T) {
	c, serviceTime := newUnlimitedCluster(t, 1), 20*time.Millisecond
	c.queueCalls(&serviceTime)
	p := c.addPartition(1000)
	p.electLeader(c.nodes[0])
	c.drainAndVerify(5 * time.Minute)
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration { return 100 * time.Millisecond }
	p.addIntents(20_000)
	require.True(t, c.RunUntil(3*time.Second, func() bool { return c.countPending() == 0 }), "%d are pending", c.countPending())
}

func TestLostResponsesAreNoCongestion(t *testing.T) {
	c := newUnlimitedCluster(t, 1)
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration {
		return map[bool]time.Duration{true: time.Hour, false: 100 * time.Millisecond}[c.callCount%4 == 0]
	}
	c.addPartition(50_000).electLeader(c.nodes[0])
	require.True(t, c.RunUntil(30*time.Second, func() bool { return c.countPending() < 500 }), "%d are pending", c.countPending())
}
