package topology

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	testDeadRounds    = 40
	testHealingRounds = healingFactor * testDeadRounds
	// testMoveRounds suffice for all moves of a test's cluster.
	testMoveRounds = 60
)

func newZonedCluster(t *testing.T, nodeCount int) *testCluster {
	c := newTestCluster(t, nodeCount, 12)
	c.zones, c.isLagging = NewZoneHistory(testDeadRounds), map[uint32]bool{}
	return c
}

func (c *testCluster) listZoneNodes(zone string) (ids []uint32) {
	for _, node := range c.Nodes {
		if node.Zone == zone {
			ids = append(ids, node.Id)
		}
	}
	return ids
}

func (c *testCluster) setZoneLiveness(zone string, liveness Liveness) {
	for _, id := range c.listZoneNodes(zone) {
		c.liveness[id] = liveness
	}
}

// planRounds requires that no target gives a zone a majority of its voters.
func (c *testCluster) planRounds(roundCount int) (moves []Move, last Outcome) {
	replicaCount := len(c.Groups[0].Target)
	for range roundCount {
		last = Plan(c.Topology, c.observe())
		moves = append(moves, last.Moves...)
		for _, placed := range c.Groups {
			require.False(c.t, (&placer{topology: c.Topology}).hasZoneMajority(ListTargetVoters(placed)), "%v", placed)
			require.Len(c.t, slices.Compact(slices.Sorted(slices.Values(placed.Target))), replicaCount)
			require.Contains(c.t, []uint32{0, placed.Target[replicaCount-1]}, placed.NonVoter)
		}
	}
	return moves, last
}

// requireVoters requires that each group has voterCount current voters, and that any non-voter is current.
func (c *testCluster) requireVoters(voterCount int) {
	c.t.Helper()
	for index, report := range c.observe().Groups {
		require.Len(c.t, report.CurrentNodes, voterCount, "%v", c.Groups[index])
		require.Len(c.t, report.Voters, voterCount, "%v", c.Groups[index])
		require.Equal(c.t, voterCount < len(c.Groups[index].Target), report.CurrentNonVoter != 0, "%v", c.Groups[index])
	}
}

func TestEachLostZoneHealsAfterItsDelayAndSpreadsAgain(t *testing.T) {
	for _, nodeCount := range []int{9, 15, 30} {
		c := newZonedCluster(t, nodeCount)
		for _, zone := range []string{"0", "1", "2"} {
			c.setZoneLiveness(zone, Dead)
			moves, last := c.planRounds(testHealingRounds)
			require.Empty(t, moves)
			require.Equal(t, []string{zone}, last.LostZones)
			for index, report := range c.observe().Groups {
				require.Equal(t, len(report.Voters)-1, len(report.CurrentNodes), "one vote at most stays in the zone: %v", c.Groups[index])
			}
			c.planRounds(testMoveRounds)
			c.requireVoters(4)
			var replicaCounts []int
			for _, node := range c.Nodes {
				if node.Zone != zone {
					replicaCounts = append(replicaCounts, CountReplicas(c.Topology, node.Id))
				}
			}
			require.LessOrEqual(t, slices.Max(replicaCounts), slices.Min(replicaCounts)+2, "replicas of the surviving nodes: %v", replicaCounts)

			c.setZoneLiveness(zone, Alive)
			c.planRounds(testMoveRounds)
			c.requireVoters(5)
			for _, node := range c.Nodes {
				require.InDelta(t, 13*5/float64(nodeCount), CountReplicas(c.Topology, node.Id), 2)
			}
		}
	}
}

func TestSevenReplicasHealAndThreeWait(t *testing.T) {
	for replicaCount, expectedVoterCount := range map[int]int{3: 3, 7: 6} {
		c := newClusterWithReplicas(t, 12, 12, replicaCount)
		c.zones = NewZoneHistory(testDeadRounds)
		c.setZoneLiveness("0", Dead)
		if moves, _ := c.planRounds(testHealingRounds + testMoveRounds); expectedVoterCount == replicaCount {
			require.Empty(t, moves)
		} else {
			c.requireVoters(expectedVoterCount)
		}
		c.setZoneLiveness("0", Alive)
		c.planRounds(testMoveRounds)
		c.requireVoters(replicaCount)
	}
}

func TestZoneOfTwoNodesIsAwaitedLikeALargerOne(t *testing.T) {
	c := newZonedCluster(t, 8)
	c.setZoneLiveness("2", Dead)
	moves, _ := c.planRounds(testHealingRounds)
	require.Empty(t, moves)
	c.planRounds(testMoveRounds)
	c.requireVoters(4)
}

func TestZoneThatReturnsBeforeItsDelayKeepsItsReplicas(t *testing.T) {
	c := newZonedCluster(t, 9)
	c.setZoneLiveness("0", Dead)
	lossMoves, _ := c.planRounds(testHealingRounds - 1)
	c.setZoneLiveness("0", Alive)
	returnMoves, last := c.planRounds(testMoveRounds)
	require.Empty(t, append(lossMoves, returnMoves...))
	require.Empty(t, last.LostZones)
	c.requireVoters(5)
}

func TestZoneThatReportsButOftenLagsHeals(t *testing.T) {
	c := newZonedCluster(t, 9)
	countVotes := func() (count int) {
		for _, placed := range c.Groups {
			count += (&placer{topology: c.Topology}).countByZone(placed.Target)["1"]
		}
		return count
	}
	for round := 0; countVotes() > 0; round++ {
		require.Less(t, round, 2*testHealingRounds+testMoveRounds)
		for _, id := range c.listZoneNodes("1") {
			c.isLagging[id] = round%4 != 0
		}
		c.planRounds(1)
	}
}

func TestLostZoneHealsOnlyWhereThereIsRoom(t *testing.T) {
	for name, exhaust := range map[string]func(*LoadReport){
		"disk":        func(load *LoadReport) { load.FreeBytes = 3 << 30 },
		"processors":  func(load *LoadReport) { load.BusyShare, load.ProcessShare = 0.78, 0.78 },
		"stolen time": func(load *LoadReport) { load.BusyShare, load.AvailableCores = 1, 1.6 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newZonedCluster(t, 9)
			reportLoads := func(change func(*LoadReport)) {
				c.loads = &Loads{}
				for _, node := range c.Nodes {
					load := LoadReport{CPUUsage: CPUUsage{Cores: 8, AvailableCores: 8, BusyShare: 0.2, ProcessShare: 0.2}, DataBytes: 13 << 30, FreeBytes: 100 << 30}
					for index := range c.Groups {
						load.Replicas = append(load.Replicas, ReplicaLoad{GroupIndex: index, Work: 0.1})
					}
					change(&load)
					c.loads.RecordReport(node.Id, load)
				}
			}
			reportLoads(exhaust)
			c.setZoneLiveness("0", Dead)
			moves, last := c.planRounds(testHealingRounds + testMoveRounds)
			// The control group needs no processor time.
			require.Empty(t, slices.DeleteFunc(moves, func(move Move) bool { return name != "disk" && move.GroupIndex == len(c.Groups)-1 }))
			require.True(t, last.LacksRoom)
			reportLoads(func(*LoadReport) {})
			c.planRounds(testMoveRounds)
			c.requireVoters(4)
		})
	}
}

// reportEvenLoads gives every node of c the same use of its 8 cores. A node for which isSlow holds executes entries three times as slowly.
func (c *testCluster) reportEvenLoads(processShare float64, isSlow func(*wire.TopologyNode) bool) {
	c.loads = &Loads{}
	for _, node := range c.Nodes {
		executionTime := 0.01
		if isSlow(node) {
			executionTime *= 3
		}
		for range capacityWindow {
			load := LoadReport{CPUUsage: CPUUsage{Cores: 8, AvailableCores: 8, BusyShare: processShare, ProcessShare: processShare}}
			for index := range len(c.Groups) - 1 {
				load.Replicas = append(load.Replicas, ReplicaLoad{GroupIndex: index, Work: 0.01 + executionTime, ExecutionTime: executionTime})
			}
			c.loads.RecordReport(node.Id, load)
		}
	}
}

func TestLostZoneHealsOnASlowNodeThatIsMostlyIdle(t *testing.T) {
	c := newZonedCluster(t, 6)
	slowID := c.listZoneNodes("1")[0]
	c.reportEvenLoads(0.3, func(node *wire.TopologyNode) bool { return node.Id == slowID })
	c.setZoneLiveness("0", Dead)
	_, last := c.planRounds(testHealingRounds + testMoveRounds)
	require.InDelta(t, 8.0/3, c.loads.getCapacity(slowID), 0.1)
	require.False(t, last.LacksRoom)
	require.Equal(t, len(c.Groups), CountReplicas(c.Topology, slowID))
}

func TestControlGroupHealsOnSaturatedNodes(t *testing.T) {
	c := newZonedCluster(t, 9)
	c.reportEvenLoads(0.9, func(*wire.TopologyNode) bool { return false })
	c.setZoneLiveness("0", Dead)
	c.planRounds(testHealingRounds + testMoveRounds)
	control := c.Groups[len(c.Groups)-1]
	require.Zero(t, (&placer{topology: c.Topology}).countByZone(control.Target)["0"], "replicas of the control group in the lost zone")
}

func TestNonVoterTakesTheVoteOfASilentNodeInItsZoneOnly(t *testing.T) {
	c := newZonedCluster(t, 9)
	c.setZoneLiveness("0", Dead)
	c.planRounds(testHealingRounds + testMoveRounds)
	placed := c.Groups[0]
	nonVoter := placed.NonVoter
	for _, isSameZone := range []bool{false, true} {
		silent := placed.Target[slices.IndexFunc(placed.Target, func(id uint32) bool {
			return (FindNode(c.Topology, id).Zone == FindNode(c.Topology, nonVoter).Zone) == isSameZone
		})]
		c.liveness[silent] = Silent
		c.planRounds(2)
		require.Equal(t, isSameZone, slices.Contains(placed.Replicas, nonVoter))
		c.liveness[silent] = Alive
	}
}

func TestRemovalOfAZoneGivesNoOtherAMajority(t *testing.T) {
	for _, liveness := range []Liveness{Alive, Dead} {
		c := newZonedCluster(t, 9)
		c.setZoneLiveness("0", liveness)
		for _, id := range c.listZoneNodes("0") {
			require.NoError(t, c.setState(id, wire.NodeState_NODE_STATE_LEAVING))
		}
		c.planRounds(testMoveRounds)
		require.Len(t, ListMembers(c.Topology), 6)
		c.requireVoters(4)

		require.NoError(t, c.setState(4, wire.NodeState_NODE_STATE_DRAINING))
		c.planRounds(testMoveRounds)
		require.Zero(t, CountReplicas(c.Topology, 4))
		c.requireVoters(4)

		for id := uint32(10); id <= 11; id++ {
			require.NoError(t, ChangeNode(c.Topology, &wire.TopologyNode{Id: id, Url: fmt.Sprint(id), Zone: "new"}))
		}
		c.planRounds(testMoveRounds)
		c.requireVoters(5)
	}
}

func TestVoteForASilentNodeIsCancelled(t *testing.T) {
	c := newZonedCluster(t, 9)
	c.setZoneLiveness("0", Dead)
	c.planRounds(testHealingRounds + testMoveRounds)
	c.setZoneLiveness("0", Alive)
	placed := c.Groups[0]
	var observation Observation
	var returned uint32
	for placed.NonVoter != 0 {
		observation, returned = c.observe(), placed.NonVoter
		Plan(c.Topology, observation)
	}
	c.liveness[returned] = Silent
	Plan(c.Topology, observation)
	require.Equal(t, returned, placed.NonVoter)
	require.Len(t, placed.Target, 5)
}

// A cold start of five voters would need the lost machine, if another zone returned with empty disks.
func TestHealingTakesALostVoteThatNoNodeCanReceive(t *testing.T) {
	c := newZonedCluster(t, 6)
	for _, zone := range []string{"0", "1", "2"} {
		c.setZoneLiveness(zone, Dead)
		c.planRounds(testHealingRounds)
		require.True(t, slices.ContainsFunc(c.Groups, func(placed *wire.GroupPlacement) bool { return len(placed.Replicas) == 5 }))
		c.planRounds(testMoveRounds)
		for index, report := range c.observe().Groups {
			require.Len(t, report.CurrentNodes, 4, "%v", c.Groups[index])
			require.Len(t, report.Voters, 4, "%v", c.Groups[index])
		}
		c.setZoneLiveness(zone, Alive)
		c.planRounds(testMoveRounds)
		c.requireVoters(5)
	}
}
