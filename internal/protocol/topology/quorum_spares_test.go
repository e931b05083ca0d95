package topology

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
)

// newSizedRegionCluster has replicas of replicaBytes, and the zones' ranks in the order of the returned names.
func newSizedRegionCluster(t *testing.T, replicaBytes uint64) (c *loadedCluster, zones []string) {
	c, zones = newRegionCluster(t, 25, 45, 65)
	c.zones = NewZoneHistory(10 * testDeadRounds)
	c.setReplicaBytes(replicaBytes)
	return c, zones
}

func (c *loadedCluster) setReplicaBytes(replicaBytes uint64) {
	for _, node := range c.Nodes {
		c.loads.RecordReport(node.Id, LoadReport{CPUUsage: CPUUsage{Cores: 1, AvailableCores: 1}, DataBytes: replicaBytes, FreeBytes: 1 << 40})
	}
}

func (c *loadedCluster) planRankedRounds(roundCount int) (moves []Move) {
	for range roundCount {
		observation := c.observe()
		observation.Distances = c.distances
		moves = append(moves, Plan(c.Topology, observation).Moves...)
	}
	return moves
}

func (c *loadedCluster) requireSpares(zones []string) {
	c.t.Helper()
	for index, placement := range c.Groups[:len(c.Groups)-1] {
		counts := newPlacer(c.Topology, acceptAnyNode).countByZone(placement.Replicas)
		require.Equal(c.t, map[string]int{zones[0]: 2, zones[1]: 2, zones[2]: 1}, counts, "partition %d", index)
	}
}

func TestNewClusterGetsTwoReplicasInEachOfTheBestTwoZones(t *testing.T) {
	c, zones := newSizedRegionCluster(t, 1<<20)
	require.LessOrEqual(t, len(c.planRankedRounds(4*settleRoundCount)), 45)
	c.requireSpares(zones)
	leaderCounts, _ := c.countFirstNodes("")
	require.Len(t, leaderCounts, 5)
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(leaderCounts))), 60/5+1)
	require.Empty(t, c.planRankedRounds(20*testDeadRounds))

	// The nodes with the fewest replicas are in the last zone.
	require.NoError(t, c.setState(c.listZoneNodes(zones[0])[0], wire.NodeState_NODE_STATE_DRAINING))
	c.liveness[c.listZoneNodes(zones[1])[0]] = Dead
	c.planRankedRounds(4 * settleRoundCount)
	c.requireSpares(zones)
}

func TestLargeReplicasDoNotMoveForASpare(t *testing.T) {
	c, _ := newSizedRegionCluster(t, 1<<30)
	require.Empty(t, c.planRankedRounds(20*testDeadRounds))
}

func TestZoneThatIsSlowForAWhileKeepsItsReplicas(t *testing.T) {
	c, zones := newSizedRegionCluster(t, 1<<20)
	c.planRankedRounds(4 * settleRoundCount)
	reportRoundTrips(c, zones, []time.Duration{225, 245, 65}...)
	require.Empty(t, c.planRankedRounds(2*settleRoundCount))
	require.Equal(t, zones[1:2], ListLeaderZones(c.Topology))
}

func TestNearZoneThatIsSlowForAWhileKeepsItsReplicas(t *testing.T) {
	c, zones := newSizedRegionCluster(t, 1<<20)
	c.zones = NewZoneHistory(10 * settleRoundCount)
	reportRoundTrips(c, zones, []time.Duration{0, 0, 0}...)
	// A near peer counts as distant only after a minute.
	require.Empty(t, c.planRankedRounds(240))
	reportRoundTrips(c, zones, []time.Duration{0, 100, 100}...)
	require.Empty(t, c.planRankedRounds(4*settleRoundCount))
	require.Equal(t, zones[:2], ListLeaderZones(c.Topology))
	c.planRankedRounds(12 * settleRoundCount)
	c.requireSpares(zones)
}

func TestFurtherZonesKeepTheirReplicas(t *testing.T) {
	for _, replicaCount := range []int{3, 5, 7} {
		for nodeCount := max(replicaCount, 4); nodeCount <= 16; nodeCount++ {
			for zoneCount := 3; zoneCount <= min(nodeCount, 6); zoneCount++ {
				cluster := &config.Cluster{Placement: placement.Table{RootPartitionCount: 16}}
				for index := range nodeCount {
					cluster.Nodes = append(cluster.Nodes, config.Peer{ID: group.NodeID(index + 1), Zone: fmt.Sprint(index % zoneCount)})
				}
				PlaceReplicas(cluster, replicaCount, replicaCount)
				c := &loadedCluster{
					testCluster: &testCluster{Topology: ConvertConfig(cluster), t: t, zones: NewZoneHistory(testDeadRounds), loads: &Loads{}},
					distances:   &Distances{hasFirstRanks: true},
				}
				for index, node := range c.Nodes {
					node.LeaderRank = uint32(index % zoneCount)
				}
				c.setReplicaBytes(1)
				c.planRankedRounds(30)
				name := fmt.Sprintf("%d replicas on %d nodes in %d zones", replicaCount, nodeCount, zoneCount)
				require.Empty(t, c.planRankedRounds(3), name)
				counter := newPlacer(c.Topology, acceptAnyNode)
				for index, replicas := range cluster.PartitionReplicas {
					require.GreaterOrEqual(t, len(counter.countByZone(c.Groups[index].Target)), len(counter.countByZone(EncodeNodeIDs(replicas))), name)
				}
			}
		}
	}
}

func TestAddedZoneOfTheWorstRankReceivesItsShare(t *testing.T) {
	c, _ := newSizedRegionCluster(t, 1<<20)
	c.planRankedRounds(4 * settleRoundCount)
	require.NoError(t, ChangeNode(c.Topology, &wire.TopologyNode{Id: 16, Url: "16", Zone: "added"}))
	FindNode(c.Topology, 16).LeaderRank = 3
	c.planRankedRounds(4 * settleRoundCount)
	require.GreaterOrEqual(t, CountReplicas(c.Topology, 16), 12)
	require.Empty(t, c.planRankedRounds(3))
}
