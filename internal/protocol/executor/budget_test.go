package executor_test

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// newBusyCluster gives each of five nodes a partition with a long backlog.
func newBusyCluster(t *testing.T, rate, concurrency int) *testCluster {
	c := newTestCluster(t, 1, 5, func(gateway *config.Gateway) {
		gateway.RequestsPerSecond, gateway.MaxConcurrency = rate, concurrency
	})
	for index, node := range c.nodes {
		c.addPartition(20_000 * (index + 1)).electLeader(node)
	}
	return c
}

func TestOneBusyNodeReceivesNearlyTheWholeRate(t *testing.T) {
	c, p := newLedPartition(t, nil)
	p.addIntents(20_000)
	c.RunFor(time.Second)
	require.InDelta(t, 975, c.measureCallRate(5*time.Second), 25)

	idle := c.addPartition(0)
	idle.electLeader(c.nodes[2])
	c.RunFor(time.Millisecond)
	idle.addIntents(1)
	c.RunFor(2 * time.Millisecond)
	require.Contains(t, collectKeys(c), idle.getKey(1), "an idle node needs no grant for its first call")
}

func collectKeys(c *testCluster) (keys []string) {
	for _, call := range c.gateway.Log.Calls {
		keys = append(keys, call.Key)
	}
	return keys
}

func TestRateLimitHoldsForTheCluster(t *testing.T) {
	for _, rate := range []int{2, 200} {
		c := newBusyCluster(t, rate, 100)
		c.RunFor(time.Second)
		require.InEpsilon(t, rate, c.measureCallRate(time.Minute), 0.04)
	}
}

func TestConcurrencyLimitHoldsForTheCluster(t *testing.T) {
	for _, concurrency := range []int{1, 3, 40} {
		c := newBusyCluster(t, 100_000, concurrency)
		c.settings.LatencyMilliseconds = 200
		rate := c.measureCallRate(time.Minute)
		require.Equal(t, concurrency, c.peakInFlightCount)
		require.Greater(t, rate, 0.4*float64(concurrency)/0.2)
		for _, p := range c.partitions {
			require.Positive(t, p.countOutcomes(applied), "partition %d starved at concurrency %d", p.id, concurrency)
		}
	}
}

func TestBudgetSurvivesTheLossOfItsCoordinator(t *testing.T) {
	c := newBusyCluster(t, 1000, 500)
	for _, fault := range []func(){
		c.nodes[0].Pause,
		c.nodes[1].killProcess,
		c.nodes[0].Resume,
		c.nodes[1].startProcess,
		func() { c.isLinkDown = func(from, to group.NodeID) bool { return (from <= 2) != (to <= 2) } },
		func() { c.isLinkDown = func(from, _ group.NodeID) bool { return from == 1 } },
		func() { c.isLinkDown = func(_, _ group.NodeID) bool { return c.GetRandom().IntN(50) == 0 } },
	} {
		c.RunFor(2 * time.Second)
		fault()
		require.InDelta(t, 900, c.measureCallRate(2*time.Second), 200)
		require.InDelta(t, 960, c.measureCallRate(5*time.Second), 50)
	}
}

func TestIsolatedNodesUseOnlyTheFallbackShare(t *testing.T) {
	c := newBusyCluster(t, 1000, 500)
	c.isLinkDown = func(_, _ group.NodeID) bool { return true }
	c.RunFor(2 * time.Second)
	require.InDelta(t, 50, c.measureCallRate(10*time.Second), 1)
}

func TestBudgetMessagesGrowLinearly(t *testing.T) {
	c := newTestCluster(t, 1, 300, nil)
	c.addPartition(10_000).electLeader(c.nodes[299])
	c.RunFor(time.Second)
	require.Greater(t, c.measureCallRate(time.Second), 940.0)
	for _, node := range c.nodes[1:] {
		require.Less(t, node.sentMessageCount, 35)
	}
	require.Less(t, c.nodes[0].sentMessageCount, 35*301)
}

func TestRateFollowsALowerLimitAtTheGateway(t *testing.T) {
	c := newBusyCluster(t, 100_000, 500)
	*c.settings = gatewaystub.Settings{RequestsPerSecond: 1000, LatencyMilliseconds: 20}
	c.RunFor(5 * time.Second)
	appliedCount, callCount := c.countCalls(gatewaystub.OutcomeApplied), c.callCount
	c.RunFor(5 * time.Second)
	require.Greater(t, c.countCalls(gatewaystub.OutcomeApplied)-appliedCount, 4500)
	require.Less(t, c.callCount-callCount, 6000)
}

// drainScenario is a Zipf-distributed backlog on 64 partitions and five nodes. One
// node is killed every 5 s and restarts after 2 s; an election takes 0.5 s.
type drainScenario struct {
	intentCount, rate int
	settings          gatewaystub.Settings
}

// runDrain returns the cluster and the time until every result was committed.
func (s drainScenario) runDrain(t testing.TB, seed uint64) (*testCluster, time.Duration) {
	c := newTestCluster(t, seed, 5, func(gateway *config.Gateway) {
		gateway.RequestsPerSecond, gateway.MaxConcurrency = s.rate, 4096
	})
	*c.settings = s.settings
	c.settings.RequestsPerSecond = float64(s.rate)
	totalWeight := 0.0
	for rank := 1.0; rank <= 64; rank++ {
		totalWeight += math.Pow(rank, -1.5)
	}
	for index := range 64 {
		c.addPartition(int(float64(s.intentCount) * math.Pow(float64(index+1), -1.5) / totalWeight)).electLeader(c.nodes[index%5])
	}
	start := c.GetElapsed()
	for !c.RunUntil(5*time.Second, func() bool { return c.partitions[0].state.PendingCount == 0 && c.countPending() == 0 }) {
		require.Less(t, c.GetElapsed(), time.Hour)
		killedIndex := c.GetRandom().IntN(5)
		killedNode := c.nodes[killedIndex]
		killedNode.killProcess()
		c.Schedule(2*time.Second, killedNode.startProcess)
		for _, p := range c.partitions {
			if p.leader.node == killedNode {
				p.deposeLeader()
				c.Schedule(500*time.Millisecond, func() { p.electLeader(c.nodes[(killedIndex+1+c.GetRandom().IntN(4))%5]) })
			}
		}
	}
	duration := c.GetElapsed() - start
	c.drainAndVerify(0)
	return c, duration
}

func TestUnevenBacklogDrainsOnceUnderLeaderChanges(t *testing.T) {
	scenario := drainScenario{12_000, 500, gatewaystub.Settings{LatencyMilliseconds: 200, DropResponsePercent: 10, KeyRetentionMilliseconds: 1}}
	c, _ := scenario.runDrain(t, 1)
	for _, p := range c.partitions {
		require.Equal(t, len(p.outcomes), p.countOutcomes(applied))
	}
	replayed, _ := scenario.runDrain(t, 1)
	require.True(t, reflect.DeepEqual(c.gateway.Log.Calls, replayed.gateway.Log.Calls), "equal seeds must give equal call logs")
}

// BenchmarkSimulatedDrain reports simulated rates as percentages of the gateway's limit.
func BenchmarkSimulatedDrain(b *testing.B) {
	for _, dropPercent := range []float64{0, 10} {
		for seed := range uint64(3) {
			b.Run(fmt.Sprintf("drop=%v/seed=%d", dropPercent, seed), func(b *testing.B) {
				scenario := drainScenario{2_000_000, 10_000, gatewaystub.Settings{LatencyMilliseconds: 200, DropResponsePercent: dropPercent}}
				c, duration := scenario.runDrain(b, seed)
				percentPerCall := 100 / duration.Seconds() / float64(scenario.rate)
				b.ReportMetric(float64(c.countCalls(gatewaystub.OutcomeApplied))*percentPerCall, "payout-%")
				b.ReportMetric(float64(c.callCount-c.countCalls(gatewaystub.OutcomeRateLimited))*percentPerCall, "call-%")
				b.ReportMetric(float64(c.countCalls(gatewaystub.OutcomeNotFound)), "useless-lookups")
				b.ReportMetric(duration.Seconds(), "simulated-s")
			})
		}
	}
}
