//go:build !race

package topology

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

var fifteenMachines = loadShape{nodeCount: 15, partitionCount: 64, commandRate: 80_000}

func TestIdleOrEvenLoadMovesNothing(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{5, 12} {
		c := newLoadedCluster(t, nodeCount, 60)
		for _, utilization := range []float64{0, 0.3, 0.7, 0.95, 0} {
			c.setEvenLoad(utilization * modelCores * float64(nodeCount) / 6 / commandSeconds)
			c.requireNoChangeFor(time.Minute)
		}
		c.stolenCores[1] = 7
		c.requireNoChangeFor(time.Minute)
	}
}

func TestLightSkewedLoadMovesNothing(t *testing.T) {
	t.Parallel()
	c := newLoadedCluster(t, 5, 8)
	c.followerCores[0] = 2000 * commandSeconds
	c.requireNoChangeFor(time.Minute)
}

func TestBriefTheftMovesNothing(t *testing.T) {
	t.Parallel()
	c := newLoadedCluster(t, 5, 20)
	c.setEvenLoad(45_000)
	c.runFor(time.Minute)
	c.stolenCores[1] = 5.6
	c.requireNoChangeFor(10 * time.Second)
	c.stolenCores[1] = 0
	c.requireNoChangeFor(time.Minute)
}

func TestLeaderThatWouldOverloadAnyNodeStays(t *testing.T) {
	t.Parallel()
	for _, leaderFactor := range []float64{1.5, 3, 20} {
		c := newLoadedCluster(t, 30, 4)
		c.leaderFactor, c.followerCores[0] = leaderFactor, 0.85*modelCores/leaderFactor
		c.requireNoChangeFor(5 * time.Minute)
	}
}

func TestWeakNodeGivesUpLeadersUntilItRecovers(t *testing.T) {
	t.Parallel()
	for name, setWeakness := range map[string]func(c *loadedCluster, share float64){
		"slow processors": func(c *loadedCluster, share float64) { c.slowdowns[3] = 0.8 * share },
		"stolen time":     func(c *loadedCluster, share float64) { c.stolenCores[3] = 4 * share },
	} {
		c := newLoadedCluster(t, 5, 64)
		c.setEvenLoad(60_000)
		setWeakness(c, 1)
		c.runFor(time.Minute)
		// Three leaderships are within the margin.
		require.LessOrEqual(t, CountLeaders(c.Topology, 3), 3, name)
		c.requireNoChangeFor(time.Minute)
		setWeakness(c, 0)
		c.runFor(5 * time.Minute)
		require.GreaterOrEqual(t, CountLeaders(c.Topology, 3), 6, name)
		c.setEvenLoad(0)
		c.runFor(time.Minute)
		require.GreaterOrEqual(t, CountLeaders(c.Topology, 3), 12, name)
	}
}

func TestHotPartitionIsTheOnlyOneThatItsNodeLeads(t *testing.T) {
	t.Parallel()
	c := loadShape{nodeCount: 30, partitionCount: 64, commandRate: 80_000, hotShare: 0.3}.startCluster(t, 1)
	c.runFor(10 * time.Second)
	hottest := slices.Index(c.followerCores, slices.Max(c.followerCores))
	require.Equal(t, 1, c.countLedPartitions(c.listLeaders()[hottest]))
	c.requireNoChangeFor(time.Minute)
}

func TestSaturatedLeaderOfAHotPartitionLosesItsOtherReplicas(t *testing.T) {
	t.Parallel()
	c := newLoadedCluster(t, 21, 16)
	c.zones = NewZoneHistory(int(5 * time.Minute / planInterval))
	c.setEvenLoad(200_000)
	c.followerCores[0] = 2.8
	c.runFor(25 * time.Second)
	require.Zero(t, c.replicaMoveCount)
	c.runFor(time.Minute)
	hotID := c.listLeaders()[0]
	require.Equal(t, 1, CountReplicas(c.Topology, hotID)-CountReplicas(&wire.Topology{Groups: c.Groups[16:]}, hotID))
	c.requireZoneLimit(2)
	c.requireNoChangeFor(time.Minute)

	c.setEvenLoad(0)
	replicaMoveCount := c.replicaMoveCount
	c.runFor(5 * time.Minute)
	require.Equal(t, replicaMoveCount, c.replicaMoveCount)
	c.loads.roundCount += avoidedRoundCount
	c.runFor(time.Minute)
	require.GreaterOrEqual(t, CountReplicas(c.Topology, hotID), 3)
}

func TestSkewedLoadSettlesNearTheOptimum(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		shape := []loadShape{fifteenMachines, {nodeCount: 30, partitionCount: 64, commandRate: 200_000}}[seed%2]
		c := shape.startCluster(t, seed)
		c.leaderFactor = []float64{1.5, 2, 3}[seed/2]
		for range 2 {
			c.setZipfLoad(shape.commandRate * 3 / (1 + c.leaderFactor))
			require.LessOrEqual(t, c.runFor(30*time.Second), shape.partitionCount)
			require.LessOrEqual(t, c.getMaxUtilization(), c.getHandoverBound("0")+0.06, "seed %d", seed)
			// Noise can complete a relief that was just below the margin.
			lateRoundCount := 0
			for range 2 * time.Minute / planInterval {
				lateRoundCount += min(c.runFor(planInterval), 1)
			}
			require.LessOrEqual(t, lateRoundCount, 1, "seed %d", seed)
		}
	}
}

func TestSuccessorsAreBalancedBeforeARegionIsLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c := fifteenMachines.startCluster(t, seed)
		weakID := c.listZoneNodes("1")[0]
		// The control leader begins with the theft.
		c.loads = &Loads{}
		c.stolenCores[weakID] = 4
		c.runFor(time.Minute)
		leaders := c.listLeaders()

		c.setZoneLiveness("0", Silent)
		require.Less(t, c.getMaxUtilization(), c.getHandoverBound("1")+0.06)
		c.requireNoChangeFor(20 * time.Second)
		for index, id := range c.listLeaders() {
			require.Equal(t, id, ListLeadershipOrder(c.Groups[index])[0])
		}
		c.setZoneLiveness("0", Alive)
		c.requireNoChangeFor(20 * time.Second)
		require.Equal(t, leaders, c.listLeaders())
	}
}

func TestLoadThatShiftsDuringARegionsLossIsBalanced(t *testing.T) {
	t.Parallel()
	c := fifteenMachines.startCluster(t, 1)
	c.setZoneLiveness("0", Silent)
	c.runFor(5 * time.Second)
	clear(c.followerCores)
	overloadedID := c.listLeaders()[0]
	for index, id := range c.listLeaders() {
		if id == overloadedID {
			c.followerCores[index] = 0.15
		}
	}
	before := c.getMaxUtilization()
	c.runFor(10 * time.Second)
	require.Less(t, c.getMaxUtilization(), 0.7*before)
}

func TestLeadersReturnOnlyToNodesThatCanCarryThem(t *testing.T) {
	t.Parallel()
	for _, lossDuration := range []time.Duration{10 * time.Second, time.Minute} {
		c := fifteenMachines.startCluster(t, 1)
		c.runFor(10 * time.Second)
		c.setZoneLiveness("0", Silent)
		c.runFor(lossDuration)
		weakID := c.listZoneNodes("0")[0]
		c.stolenCores[weakID] = 4
		c.setZoneLiveness("0", Alive)
		// A leader hands over to a voter that has been ready for 2 s.
		c.runFor(2*time.Second + planInterval)
		require.Zero(t, c.countLedPartitions(weakID), "after a loss of %v", lossDuration)
		c.runFor(time.Minute)
		_, byZone := c.countFirstNodes("")
		require.Equal(t, map[string]int{"0": 64}, byZone)
		require.Less(t, c.getMaxUtilization(), c.getHandoverBound("0")+0.06)
	}
}

func TestRestartMovesOnlyTheLeadersOfItsNode(t *testing.T) {
	t.Parallel()
	c := newLoadedCluster(t, 9, 64)
	leaders := c.listLeaders()
	c.liveness[1] = Silent
	c.runFor(10 * time.Second)
	for index, id := range c.listLeaders() {
		require.True(t, id == leaders[index] || leaders[index] == 1, "partition %d", index)
	}
	c.liveness[1] = Alive
	c.requireNoChangeFor(10 * time.Second)
	require.Equal(t, leaders, c.listLeaders())
}

func TestAddedPartitionsAreBalancedBeforeTheyReport(t *testing.T) {
	t.Parallel()
	c := newLoadedCluster(t, 5, 5)
	c.runFor(5 * time.Second)
	for range 10 {
		c.Groups, c.followerCores = slices.Insert(c.Groups, 0, c.Groups[0].CloneVT()), append(c.followerCores, 0)
	}
	c.runFor(planInterval)
	byNode, _ := c.countFirstNodes("none")
	require.Equal(t, 3, slices.Max(slices.Collect(maps.Values(byNode))))
}

func TestNewClusterWithAZoneOrderMovesNothing(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{5, 8}, {6, 8}, {9, 64}, {15, 64}, {16, 7}, {30, 64}, {90, 256}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := addLoadModel(newOrderedCluster(t, size[0], size[1]), 1)
			c.zones, c.distances = NewZoneHistory(testDeadRounds), &Distances{hasFirstRanks: true}
			reportRoundTrips(c, []string{"0", "1", "2"}, 25, 45, 65)
			c.setReplicaBytes(1 << 20)
			created := c.CloneVT()
			require.Empty(t, c.planRankedRounds(2*testDeadRounds))
			require.Equal(t, created.String(), c.String())
			c.requireSpares([]string{"0", "1", "2"})
		})
	}
}
