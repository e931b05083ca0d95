package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestBacklogOfACongestedPartitionDrainsSlightlyFasterThanItGrows(t *testing.T) {
	c := newTestCluster(t, 1, 3, func(gateway *config.Gateway) { gateway.RequestsPerSecond = 5000 })
	c.commitDelay = 50 * time.Millisecond
	p := c.addPartition(50_000)
	c.RunFor(5 * time.Second)
	p.electLeader(c.nodes[0])
	// The partition creates 1,000 intents a second.
	measureRateUnderLoad := func() float64 {
		initialCount := c.callCount
		for range 200 {
			p.addIntents(10)
			c.RunFor(10 * time.Millisecond)
		}
		return float64(c.callCount-initialCount) / 2
	}
	measureRateUnderLoad()
	require.Greater(t, measureRateUnderLoad(), 4000.0)

	p.isCongested = true
	measureRateUnderLoad()
	require.InDelta(t, 1250, measureRateUnderLoad(), 100)
	require.Positive(t, c.measureCallRate(5*time.Second))
	require.Greater(t, c.measureCallRate(time.Second), 100.0, "without new intents")

	p.isCongested = false
	measureRateUnderLoad()
	require.Greater(t, measureRateUnderLoad(), 4000.0)
}

// Each commit time holds far more results than maxUncommittedResults.
func TestDeliveryKeepsPaceWithNewIntentsAtADistantQuorum(t *testing.T) {
	const intentsPerSecond = 30_000
	c := newTestCluster(t, 1, 3, func(gateway *config.Gateway) {
		enableBulk(gateway)
		gateway.RequestsPerSecond, gateway.MaxConcurrency = 100_000, 8192
	})
	c.commitDelay = 70 * time.Millisecond
	p := c.addPartition(0)
	p.electLeader(c.nodes[0])
	measureMaxPendingCount := func(duration time.Duration) (maxPendingCount uint64) {
		for range duration / (10 * time.Millisecond) {
			p.addIntents(intentsPerSecond / 100)
			c.RunFor(10 * time.Millisecond)
			maxPendingCount = max(maxPendingCount, p.state.PendingCount)
		}
		return maxPendingCount
	}
	measureMaxPendingCount(5 * time.Second)
	require.Less(t, float64(measureMaxPendingCount(2*time.Second)), 2*intentsPerSecond*c.commitDelay.Seconds())
}
