package executor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

// limitConcurrency leaves the nodes no concurrency without a lease.
func limitConcurrency(gateway *config.Gateway) { gateway.MaxConcurrency = 50 }

func TestNodeThatCannotReachTheCoordinatorGetsALease(t *testing.T) {
	for _, nodeCount := range []group.NodeID{3, 5} {
		c := newTestCluster(t, 1, int(nodeCount), limitConcurrency)
		c.settings.LatencyMilliseconds = 200
		c.isLinkDown = func(from, to group.NodeID) bool { return max(from, to) == nodeCount && min(from, to) <= nodeCount/2 }
		c.RunFor(2 * time.Second)
		for _, node := range c.nodes {
			c.addPartition(500).electLeader(node)
		}
		c.drainAndVerify(time.Minute)
		require.Equal(t, 50, c.peakInFlightCount)
	}
}

func TestStoppedNodesWithoutReplicasStopNoLease(t *testing.T) {
	c := newTestCluster(t, 1, 6, limitConcurrency)
	for _, node := range c.nodes {
		node.dispatcher.SetNodes([]group.NodeID{4, 5, 6}, map[group.NodeID]int{1: 0, 2: 0, 3: 0, 4: 2, 5: 2, 6: 2})
	}
	for _, node := range c.nodes[:4] {
		node.killProcess()
	}
	c.RunFor(2 * time.Second)
	c.addPartition(20).electLeader(c.nodes[5])
	c.drainAndVerify(time.Second)
}

func TestBlockedExecutorsKeepNoPermits(t *testing.T) {
	c := newTestCluster(t, 1, 3, limitConcurrency)
	c.settings.LatencyMilliseconds = 200
	// This copy shares the node's dispatcher, but its loops can be paused alone.
	blocked := *c.nodes[0]
	blocked.Process = c.NewProcess()
	for range 8 {
		p := c.addPartition(20_000)
		p.reservedSequence = 20_000
		p.electLeader(&blocked)
	}
	c.RunFor(2 * time.Second)
	blocked.Pause()
	c.RunFor(10 * time.Second)
	c.partitions = c.partitions[:1]
	c.partitions[0].deposeLeader()
	c.partitions[0].electLeader(c.nodes[1])
	require.Greater(t, c.measureCallRate(10*time.Second), 200.0)
}

func TestCallsOfAnIsolatedNodeCountUntilTheyEnd(t *testing.T) {
	for _, isolated := range []group.NodeID{1, 5} {
		c := newBusyCluster(t, 1000, 50)
		c.settings.LatencyMilliseconds = 4000
		c.RunFor(9 * time.Second)
		c.isLinkDown = func(from, to group.NodeID) bool { return from == isolated || to == isolated }
		c.RunFor(20 * time.Second)
		require.Equal(t, []int{50, 50}, []int{c.peakInFlightCount, c.inFlightCount}, "node %s", isolated)
	}
}

func TestDrainedNodeKeepsNoConcurrencyAfterItsStop(t *testing.T) {
	for _, stoppedIndex := range []int{0, 2} {
		c := newTestCluster(t, 1, 3, limitConcurrency)
		c.settings.LatencyMilliseconds = 200
		p, stopped, isDrained := c.addPartition(20_000), c.nodes[stoppedIndex], false
		p.electLeader(stopped)
		c.RunFor(3 * time.Second)
		stopped.dispatcher.DrainCalls(func() { isDrained = true })
		require.True(t, c.RunUntil(time.Second, func() bool { return isDrained }))
		stopped.killProcess()
		p.deposeLeader()
		p.electLeader(c.nodes[1])
		require.Greater(t, c.measureCallRate(3*time.Second), 100.0, "node index %d", stoppedIndex)
		require.Equal(t, 50, c.peakInFlightCount)
	}
}

func TestCallsThatBeginAfterACutKeepTheConcurrency(t *testing.T) {
	// Node 1 is the coordinator. The cut falls before, into and after the moves of slots that new intents cause.
	for _, isolatedNodes := range [][]group.NodeID{{5}, {1}, {1, 5}} {
		for delay := time.Duration(0); delay <= 600*time.Millisecond; delay += 50 * time.Millisecond {
			c := newTestCluster(t, 1, 5, limitConcurrency)
			c.settings.LatencyMilliseconds = 4000
			isolated, connected := c.addPartition(0), c.addPartition(0)
			isolated.electLeader(c.nodes[isolatedNodes[len(isolatedNodes)-1]-1])
			connected.electLeader(c.nodes[2])
			c.RunFor(3 * time.Second)
			isolated.addIntents(1000)
			c.RunFor(delay)
			c.isLinkDown = func(from, to group.NodeID) bool {
				return slices.Contains(isolatedNodes, from) != slices.Contains(isolatedNodes, to)
			}
			connected.addIntents(1000)
			c.RunFor(12 * time.Second)
			require.Equal(t, []int{50, 50}, []int{c.peakInFlightCount, c.inFlightCount}, "nodes %v are cut off after %s", isolatedNodes, delay)
		}
	}
}

func TestCutDuringADrainLeavesTheOthersTheUnusedConcurrency(t *testing.T) {
	c := newTestCluster(t, 1, 5, nil)
	c.settings.LatencyMilliseconds = 50
	p := c.addPartition(50_000)
	p.electLeader(c.nodes[0])
	c.RunFor(3 * time.Second)
	c.isLinkDown = func(from, to group.NodeID) bool { return from == 1 || to == 1 }
	p.deposeLeader()
	p.electLeader(c.nodes[2])
	c.RunFor(2 * time.Second)
	require.Greater(t, c.measureCallRate(time.Second), 900.0)
}

func TestLeaderAtADistanceFromTheCoordinatorGetsItsLease(t *testing.T) {
	c := newTestCluster(t, 1, 5, nil)
	c.getRoundTrip = func(from, to group.NodeID) time.Duration {
		if from == 5 || to == 5 {
			return 300 * time.Millisecond
		}
		return 0
	}
	c.addPartition(50_000).electLeader(c.nodes[4])
	c.RunFor(5 * time.Second)
	require.Greater(t, c.measureCallRate(10*time.Second), 900.0)
}

func TestCallsOfARestartedNodeCountUntilTheyEnd(t *testing.T) {
	// Node 1 is the coordinator. Its new process knows neither its predecessor's calls nor those of an isolated node.
	for _, test := range []struct{ restarted, isolated group.NodeID }{{5, 0}, {1, 0}, {1, 5}} {
		for _, downtime := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
			c := newTestCluster(t, 1, 5, limitConcurrency)
			c.settings.LatencyMilliseconds = 4000
			c.RunFor(time.Second)
			for _, node := range c.nodes {
				c.addPartition(1000).electLeader(node)
			}
			c.RunFor(9 * time.Second)
			c.isLinkDown = func(from, to group.NodeID) bool { return from == test.isolated || to == test.isolated }
			restarted := c.nodes[test.restarted-1]
			restarted.killProcess()
			c.partitions[test.restarted-1].deposeLeader()
			c.RunFor(downtime)
			restarted.startProcess()
			c.partitions[test.restarted-1].electLeader(restarted)
			c.RunFor(20 * time.Second)
			require.Equal(t, []int{50, 50}, []int{c.peakInFlightCount, c.inFlightCount}, "%+v, downtime %s", test, downtime)
		}
	}
}

func TestCoordinatorThatKeepsRestartingRenewsNoCalls(t *testing.T) {
	c := newTestCluster(t, 1, 5, limitConcurrency)
	c.settings.LatencyMilliseconds = 200
	p := c.addPartition(50_000)
	p.electLeader(c.nodes[0])
	c.RunFor(3 * time.Second)
	p.deposeLeader()
	for range 10 {
		c.nodes[0].killProcess()
		c.RunFor(500 * time.Millisecond)
		c.nodes[0].startProcess()
		c.RunFor(1500 * time.Millisecond)
	}
	p.electLeader(c.nodes[2])
	c.RunFor(time.Second)
	require.Greater(t, c.measureCallRate(2*time.Second), 200.0)
}

func TestCallsCountAfterACrashOfAllNodes(t *testing.T) {
	// The leader is the coordinator or not, and may stay down. A limit of 200 leaves each node slots without a lease.
	for _, limit := range []int{50, 200} {
		for _, test := range []struct{ leaderIndex, restartedCount, crashCount int }{{0, 3, 1}, {2, 3, 1}, {2, 2, 1}, {2, 3, 2}} {
			c := newTestCluster(t, 1, 3, func(gateway *config.Gateway) { gateway.MaxConcurrency = limit })
			c.settings.LatencyMilliseconds = 4000
			p := c.addPartition(5000)
			p.electLeader(c.nodes[test.leaderIndex])
			c.RunFor(2 * time.Second)
			fullCount := c.inFlightCount
			require.Greater(t, fullCount, limit*9/10)
			p.deposeLeader()
			for range test.crashCount {
				for _, node := range c.nodes {
					node.killProcess()
				}
				c.RunFor(100 * time.Millisecond)
				for _, node := range c.nodes[:test.restartedCount] {
					node.startProcess()
				}
				c.RunFor(300 * time.Millisecond)
			}
			p.electLeader(c.nodes[0])
			c.RunFor(20 * time.Second)
			require.LessOrEqual(t, c.peakInFlightCount, limit, "%+v", test)
			require.Greater(t, c.inFlightCount, limit*9/10, "%+v", test)
		}
	}
}

func TestNewProcessLeavesItsFallbackShareToItsPredecessorsCalls(t *testing.T) {
	c := newTestCluster(t, 1, 3, func(gateway *config.Gateway) { gateway.MaxConcurrency = 200 })
	c.settings.LatencyMilliseconds = 4000
	c.addPartition(5000).electLeader(c.nodes[2])
	c.RunFor(time.Second)
	c.addPartition(5000).electLeader(c.nodes[0])
	c.addPartition(5000).electLeader(c.nodes[1])
	c.RunFor(time.Second)
	c.nodes[2].killProcess()
	c.partitions[0].deposeLeader()
	c.RunFor(100 * time.Millisecond)
	c.nodes[2].startProcess()
	c.partitions[0].electLeader(c.nodes[2])
	c.RunFor(time.Second)
	require.Equal(t, 200, c.peakInFlightCount)
}

func TestStoredCallsDelayNoStartAfterADrainOrALongOutage(t *testing.T) {
	for _, isDrained := range []bool{true, false} {
		c := newTestCluster(t, 1, 3, limitConcurrency)
		c.settings.LatencyMilliseconds = 200
		p := c.addPartition(20_000)
		p.electLeader(c.nodes[2])
		c.RunFor(3 * time.Second)
		downtime := time.Minute
		if isDrained {
			for _, node := range c.nodes {
				node.dispatcher.DrainCalls(func() {})
			}
			c.RunFor(time.Second)
			downtime = 0
		}
		for _, node := range c.nodes {
			node.killProcess()
		}
		p.deposeLeader()
		c.RunFor(downtime)
		for _, node := range c.nodes {
			node.startProcess()
		}
		p.electLeader(c.nodes[0])
		require.Greater(t, c.measureCallRate(3*time.Second), 100.0, "drained: %t", isDrained)
	}
}

func TestEveryNodeLearnsAGatewayThatOnlyOneHas(t *testing.T) {
	for _, ownerIndex := range []int{0, 2} {
		c := newTestCluster(t, 1, 3, nil)
		owner, extended := c.nodes[ownerIndex], *c.config
		extended.Gateways = append(slices.Clone(extended.Gateways), extended.Gateways[0])
		extended.Gateways[len(extended.Gateways)-1].Name, owner.clusterConfig = "added", &extended
		owner.killProcess()
		owner.startProcess()
		c.RunFor(2 * time.Second)
		require.Equal(t, []string{"added"}, c.nodes[1].dispatcher.ListOtherGateways())
		require.Empty(t, owner.dispatcher.ListOtherGateways())
	}
}
