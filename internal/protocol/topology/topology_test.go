package topology

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
)

// testCluster completes each move in one round. Its three zones are blocks of consecutive nodes.
type testCluster struct {
	*wire.Topology
	t        testing.TB
	liveness map[uint32]Liveness
	// isLagging marks the nodes that report, but whose replicas are never current.
	isLagging map[uint32]bool
	zones     *ZoneHistory
	loads     *Loads
}

func newTestCluster(t testing.TB, nodeCount, partitionCount int) *testCluster {
	return newClusterWithReplicas(t, nodeCount, partitionCount, 5)
}

// newOrderedCluster is created with the ranks of its zones.
func newOrderedCluster(t testing.TB, nodeCount, partitionCount int) *testCluster {
	return newClusterWithReplicas(t, nodeCount, partitionCount, 5, "0", "1", "2")
}

func newClusterWithReplicas(t testing.TB, nodeCount, partitionCount, replicaCount int, zoneOrder ...string) *testCluster {
	cluster := &config.Cluster{ZoneOrder: zoneOrder, Placement: placement.Table{RootPartitionCount: partitionCount}}
	for index := range nodeCount {
		cluster.Nodes = append(cluster.Nodes, config.Peer{ID: group.NodeID(index + 1), URL: fmt.Sprint(index + 1), Zone: fmt.Sprint(index * 3 / nodeCount)})
	}
	PlaceReplicas(cluster, replicaCount, replicaCount)
	return &testCluster{Topology: ConvertConfig(cluster), t: t, liveness: map[uint32]Liveness{}}
}

func (c *testCluster) observe() Observation {
	observation := Observation{GetLiveness: func(id uint32) Liveness { return c.liveness[id] }, Zones: c.zones, Loads: c.loads, MayNameActingLeaders: true}
	isBehind := func(id uint32) bool { return c.liveness[id] != Alive || c.isLagging[id] }
	for _, placed := range c.Groups {
		voters := ListTargetVoters(placed)
		report := &GroupReport{Voters: slices.Clone(voters), CurrentNodes: slices.DeleteFunc(slices.Clone(voters), isBehind), IsSettled: true}
		if len(report.CurrentNodes) > 0 {
			report.Leader = report.CurrentNodes[0]
		}
		if !isBehind(placed.NonVoter) {
			report.CurrentNonVoter = placed.NonVoter
		}
		observation.Groups = append(observation.Groups, report)
	}
	return observation
}

// converge plans until nothing changes, and returns the moves.
func (c *testCluster) converge() (moves []Move) {
	for range 1000 {
		previous := wire.Marshal(c.Topology)
		outcome := Plan(c.Topology, c.observe())
		require.LessOrEqual(c.t, len(outcome.Moves), max(minMoveLimit, len(c.Nodes)/nodesPerMove))
		if moves = append(moves, outcome.Moves...); slices.Equal(previous, wire.Marshal(c.Topology)) {
			return moves
		}
	}
	require.Fail(c.t, "the placement does not converge")
	return nil
}

func (c *testCluster) requireZoneLimit(limit int) {
	for _, placed := range c.Groups {
		require.Len(c.t, slices.Compact(slices.Sorted(slices.Values(placed.Replicas))), 5)
		for zone, count := range newPlacer(c.Topology, acceptAnyNode).countByZone(placed.Replicas) {
			require.LessOrEqual(c.t, count, limit, "zone %s of %v", zone, placed.Replicas)
		}
	}
}

func (c *testCluster) setState(id uint32, state wire.NodeState) error {
	return ChangeNode(c.Topology, &wire.TopologyNode{Id: id, State: state})
}

func TestNewClusterSurvivesAZoneAndIsStable(t *testing.T) {
	for _, nodeCount := range []int{5, 6, 7, 20, 30, 80, 300} {
		c := newTestCluster(t, nodeCount, 64)
		c.requireZoneLimit(2)
		require.Empty(t, c.converge(), "%d nodes", nodeCount)
		leaderCounts := map[uint32]int{}
		for _, placed := range c.Groups[:64] {
			leaderCounts[placed.Target[0]]++
			require.LessOrEqual(t, leaderCounts[placed.Target[0]], 64/nodeCount+2, "%d nodes", nodeCount)
		}
	}
}

func TestOnlyADeadNodeIsReplaced(t *testing.T) {
	c := newTestCluster(t, 30, 64)
	replicaCount := CountReplicas(c.Topology, 7)
	c.liveness[7] = Silent
	require.Empty(t, c.converge())

	c.liveness[7] = Dead
	observation := c.observe()
	for _, report := range observation.Groups {
		report.CurrentNodes = report.Voters
	}
	require.Empty(t, Plan(c.Topology, observation).Moves, "its groups' leaders still hear it")
	for _, report := range observation.Groups {
		report.CurrentNodes = subtractIDs(report.Voters, []uint32{7})[:2]
	}
	require.Empty(t, Plan(c.Topology, observation).Moves, "its groups have no current majority")

	require.GreaterOrEqual(t, len(c.converge()), replicaCount)
	require.Zero(t, CountReplicas(c.Topology, 7))
	c.requireZoneLimit(2)
}

func TestLostZoneIsReplacedOnlyOnRemovalBelowProtocol4(t *testing.T) {
	c := newTestCluster(t, 30, 64)
	for id := uint32(1); id <= 10; id++ {
		c.liveness[id] = Dead
	}
	outcome := Plan(c.Topology, c.observe())
	outcome.LeaderMoves = nil
	require.Equal(t, Outcome{IsMassOutage: true}, outcome)
	for id := uint32(1); id <= 10; id++ {
		require.NoError(t, c.setState(id, wire.NodeState_NODE_STATE_LEAVING))
	}
	c.converge()
	require.Len(t, ListMembers(c.Topology), 20)
	c.requireZoneLimit(3)

	for id := uint32(31); id <= 40; id++ {
		require.NoError(t, ChangeNode(c.Topology, &wire.TopologyNode{Id: id, Url: fmt.Sprint(id), Zone: "new"}))
	}
	c.converge()
	c.requireZoneLimit(2)
	for _, node := range ListMembers(c.Topology) {
		require.InDelta(t, 65*5/30, CountReplicas(c.Topology, node.Id), 2)
	}
}

func TestMoveToASilentNodeIsCancelled(t *testing.T) {
	c := newTestCluster(t, 9, 1)
	observation := c.observe()
	require.NoError(t, c.setState(c.Groups[0].Target[1], wire.NodeState_NODE_STATE_DRAINING))
	first := Plan(c.Topology, observation).Moves[0]
	c.liveness[first.To] = Silent
	Plan(c.Topology, observation)
	require.NotContains(t, c.Groups[first.GroupIndex].Target, first.To)
}

func TestNodeChangesAreIdempotentAndChecked(t *testing.T) {
	c := newTestCluster(t, 5, 4)
	require.ErrorContains(t, c.setState(1, wire.NodeState_NODE_STATE_LEAVING), "add a node first")
	require.ErrorIs(t, c.setState(6, wire.NodeState_NODE_STATE_DRAINING), ErrUnknownNode)
	require.ErrorContains(t, ChangeNode(c.Topology, &wire.TopologyNode{Id: 6, Url: "6"}), "expected a zone")
	require.ErrorContains(t, ChangeNode(c.Topology, &wire.TopologyNode{Id: 6, Url: "5", Zone: "0"}), "belongs to n5")
	require.ErrorContains(t, ChangeNode(c.Topology, &wire.TopologyNode{Id: 5, Url: "6", Zone: "0"}), "another url")
	for range 2 {
		require.NoError(t, ChangeNode(c.Topology, &wire.TopologyNode{Id: 6, Url: "6", Zone: "0"}))
		require.NoError(t, c.setState(1, wire.NodeState_NODE_STATE_LEAVING))
		c.converge()
		require.Len(t, c.Nodes, 6)
		require.Equal(t, wire.NodeState_NODE_STATE_REMOVED, c.Nodes[0].State)
	}
	require.ErrorContains(t, c.setState(1, wire.NodeState_NODE_STATE_ACTIVE), "was removed")
	require.NoError(t, ChangeNode(c.Topology, &wire.TopologyNode{Id: 7, Url: "1", Zone: "0"}))
}

func TestNeighborsAreFewSymmetricAndConnectedWithoutAZone(t *testing.T) {
	for _, nodeCount := range []int{10, 30, 300, 1000} {
		c := newTestCluster(t, nodeCount, nodeCount/5)
		neighbors := map[group.NodeID][]group.NodeID{}
		for _, node := range c.Nodes {
			neighbors[group.NodeID(node.Id)] = ListNeighbors(c.Topology, group.NodeID(node.Id))
		}
		last := group.NodeID(nodeCount)
		distances, queue := map[group.NodeID]int{last: 0}, []group.NodeID{last}
		for ; len(queue) > 0; queue = queue[1:] {
			require.LessOrEqual(t, len(neighbors[queue[0]]), 2*len(ringOffsets)+2*4)
			require.LessOrEqual(t, distances[queue[0]], 8)
			for _, next := range neighbors[queue[0]] {
				require.Contains(t, neighbors[next], queue[0])
				if _, found := distances[next]; !found && FindNode(c.Topology, uint32(next)).Zone != "0" {
					distances[next], queue = distances[queue[0]]+1, append(queue, next)
				}
			}
		}
		require.Len(t, distances, nodeCount*2/3)
	}
}
