package topology

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// A round of the tests has reportsPerRound reports from each node, and one Plan.
const (
	roundDuration   = 5 * time.Second
	reportsPerRound = 10
)

// loadedCluster derives each node's report from the placement. Its true costs differ from the planner's model.
type loadedCluster struct {
	*testCluster
	history       *LoadHistory
	random        *rand.Rand
	intervalCount int
	// followerShares holds what each partition costs a follower, and a leader costs leaderFactor times as much.
	followerShares []float64
	leaderFactor   float64
	// slowdowns and foreignShares are keyed by node. A node is slower by the factor 1+slowdown.
	slowdowns, foreignShares map[uint32]float64
	// formerTargets holds the placements that groups have left, and returnCount counts the returns to one.
	formerTargets map[string]bool
	returnCount   int
	// getDelay returns the delay of a node whose demand is that share of its processors.
	getDelay func(demandShare float64) time.Duration
	// distances may be nil.
	distances *Distances
}

func newLoadedCluster(t *testing.T, seed uint64, nodeCount, partitionCount int) *loadedCluster {
	return &loadedCluster{
		testCluster: newTestCluster(t, nodeCount, partitionCount), history: NewLoadHistory(DefaultSettleCount),
		random: rand.New(rand.NewPCG(seed, 0)), followerShares: make([]float64, partitionCount), leaderFactor: 2,
		slowdowns: map[uint32]float64{}, foreignShares: map[uint32]float64{}, formerTargets: map[string]bool{}, getDelay: getQueueDelay,
	}
}

// getQueueDelay models a node on which requests queue as soon as it is overloaded.
func getQueueDelay(demandShare float64) time.Duration {
	return time.Duration(float64(20*time.Millisecond) * math.Exp(12*(demandShare-overloadedShare)))
}

// setZipfLoad gives the partitions random ranks, and the nodes a mean load of meanShare.
func (c *loadedCluster) setZipfLoad(meanShare float64) {
	totalWeight := 0.0
	for rank := range c.followerShares {
		totalWeight += (4 + c.leaderFactor) / float64(rank+1)
	}
	for rank, index := range c.random.Perm(len(c.followerShares)) {
		c.followerShares[index] = meanShare * float64(len(c.Nodes)) / totalWeight / float64(rank+1)
	}
}

func (c *loadedCluster) setEvenLoad(meanShare float64) {
	totalWeight := (4 + c.leaderFactor) * float64(len(c.followerShares))
	for index := range c.followerShares {
		c.followerShares[index] = meanShare * float64(len(c.Nodes)) / totalWeight
	}
}

// measureNode multiplies each measurement by a random factor within noise of 1.
func (c *loadedCluster) measureNode(id uint32, noise float64) LoadReport {
	addNoise := func(value float64) float64 { return value * (1 + noise*(2*c.random.Float64()-1)) }
	report, causedShare := LoadReport{ProcessorCount: 2}, 0.0
	for index, share := range c.followerShares {
		if position := slices.Index(c.Groups[index].Target, id); position >= 0 {
			share *= 1 + c.slowdowns[id]
			report.Replicas = append(report.Replicas, ReplicaLoad{index, position == 0, addNoise(share)})
			if causedShare += share; position == 0 {
				causedShare += (c.leaderFactor - 1) * share
			}
		}
	}
	report.ProcessShare = min(addNoise(0.02+causedShare/2), 1)
	report.BusyShare = min(addNoise(0.02+causedShare+c.foreignShares[id]), 1)
	report.Delay = time.Duration(addNoise(float64(c.getDelay(0.02 + causedShare + c.foreignShares[id]))))
	return report
}

func (c *loadedCluster) getMaxBusyShare() (busyShare float64) {
	for _, node := range c.Nodes {
		busyShare = max(busyShare, c.measureNode(node.Id, 0).BusyShare)
	}
	return busyShare
}

// runFor counts the changes of a group's target, for any reason, and the replica moves among them.
func (c *loadedCluster) runFor(duration time.Duration) (changeCount, replicaMoveCount int) {
	for range duration / roundDuration {
		for range reportsPerRound {
			c.intervalCount++
			for _, node := range c.Nodes {
				c.history.RecordReport(node.Id, c.measureNode(node.Id, 0.25), c.intervalCount)
			}
		}
		observation := c.observe()
		observation.Loads, observation.Distances = c.history, c.distances
		for _, report := range observation.Groups {
			report.Leader = report.Voters[0]
		}
		for _, move := range Plan(c.Topology, observation).Moves {
			require.Equal(c.t, ReasonLoad, move.Reason, "a move by count must not follow one by load")
			replicaMoveCount++
		}
		for index, placed := range c.Groups {
			if !slices.Equal(placed.Target, observation.Groups[index].Voters) {
				changeCount++
				c.formerTargets[formatTarget(index, observation.Groups[index].Voters)] = true
				if c.formerTargets[formatTarget(index, placed.Target)] {
					c.returnCount++
				}
			}
		}
	}
	return changeCount, replicaMoveCount
}

func formatTarget(groupIndex int, target []uint32) string {
	return fmt.Sprint(groupIndex, target[0], slices.Sorted(slices.Values(target)))
}

func (c *loadedCluster) requireNoChangeFor(duration time.Duration) {
	c.t.Helper()
	changeCount, _ := c.runFor(duration)
	require.Zero(c.t, changeCount)
}

func TestIdleOrEvenLoadMovesNothing(t *testing.T) {
	for _, nodeCount := range []int{5, 12} {
		c := newLoadedCluster(t, 1, nodeCount, 60)
		for _, meanShare := range []float64{0, 0.3, 0.7, 0.95, 0} {
			c.setEvenLoad(meanShare)
			c.requireNoChangeFor(3 * time.Minute)
		}
		c.foreignShares[1] = 0.9
		c.requireNoChangeFor(3 * time.Minute)
	}
}

func TestBurstsAndOutagesMoveNothingByLoad(t *testing.T) {
	c := newLoadedCluster(t, 1, 5, 20)
	c.setEvenLoad(0.3)
	for range 5 {
		c.foreignShares[1] = 0.7
		c.requireNoChangeFor(10 * time.Second)
		c.foreignShares[1] = 0
		c.requireNoChangeFor(20 * time.Second)
	}
	c.foreignShares[1], c.liveness[2] = 0.7, Silent
	c.requireNoChangeFor(3 * time.Minute)
}

func TestLeaderThatWouldOverloadAnyNodeStays(t *testing.T) {
	for _, leaderFactor := range []float64{1.5, 3, 20} {
		c := newLoadedCluster(t, 1, 30, 4)
		c.leaderFactor, c.followerShares[0] = leaderFactor, 0.85/leaderFactor
		c.requireNoChangeFor(10 * time.Minute)
	}
}

func TestSlowNodeGivesUpLeadersUntilItIsActivated(t *testing.T) {
	c := newLoadedCluster(t, 1, 5, 64)
	c.setEvenLoad(0.45)
	c.slowdowns[3] = 0.8
	c.runFor(time.Minute)
	require.LessOrEqual(t, CountLeaders(c.Topology, 3), 2)
	require.Greater(t, FindNode(c.Topology, 3).RelievedAtBusyPercent, uint32(60))
	c.runFor(2 * time.Minute)
	c.setEvenLoad(0)
	c.requireNoChangeFor(3 * time.Minute)

	require.NoError(t, c.setState(3, wire.NodeState_NODE_STATE_ACTIVE))
	c.runFor(roundDuration)
	require.GreaterOrEqual(t, CountLeaders(c.Topology, 3), 12)
}

func TestHotLeaderLosesItsOtherReplicas(t *testing.T) {
	c := newLoadedCluster(t, 1, 21, 16)
	c.leaderFactor = 3
	c.setEvenLoad(0.25)
	c.followerShares[0] = 0.2
	c.runFor(10 * time.Minute)
	require.Len(t, c.measureNode(c.Groups[0].Target[0], 0).Replicas, 1)
	c.requireZoneLimit(2)
	c.requireNoChangeFor(10 * time.Minute)

	// After its replacement, the node returns to an even share.
	relieved := c.Groups[0].Target[0]
	c.liveness[relieved] = Dead
	c.converge()
	c.liveness[relieved] = Alive
	c.converge()
	require.GreaterOrEqual(t, CountReplicas(c.Topology, relieved), 4)
}

func TestPlacementConvergesUnderNoisyAndShiftingLoad(t *testing.T) {
	for seed := range uint64(9) {
		c := newLoadedCluster(t, seed, []int{6, 12, 24}[seed%3], 24)
		c.leaderFactor = []float64{1.5, 2.5, 5}[seed/3%3]
		for _, node := range c.Nodes {
			c.slowdowns[node.Id] = c.random.Float64() / 2
		}
		for range 3 {
			c.setZipfLoad(0.36 - 0.008*float64(len(c.Nodes)-6))
			clear(c.formerTargets)
			initialShare := c.getMaxBusyShare()
			changeCount, replicaMoveCount := c.runFor(15 * time.Minute)
			finalShare := c.getMaxBusyShare()
			lateChangeCount, _ := c.runFor(15 * time.Minute)
			t.Logf("seed %d: busiest node from %.2f to %.2f by %d changes (%d of replicas); %d later ones, to %.2f",
				seed, initialShare, finalShare, changeCount, replicaMoveCount, lateChangeCount, c.getMaxBusyShare())
			// The hottest leader by itself may exceed the threshold.
			lowerBound := max(overloadedShare, 1.5*c.leaderFactor*slices.Max(c.followerShares))
			require.LessOrEqual(t, finalShare, min(initialShare, lowerBound+loadMargin/2))
			require.LessOrEqual(t, changeCount, len(c.followerShares))
			// Noise can carry a node that is near the threshold over it.
			require.LessOrEqual(t, lateChangeCount, 2)
			require.LessOrEqual(t, c.getMaxBusyShare(), finalShare)
			require.Zero(t, c.returnCount)
			c.requireZoneLimit(2)
		}
	}
}

func TestCooldownDoublesWhileAGroupKeepsMoving(t *testing.T) {
	c := newLoadedCluster(t, 1, 5, 1)
	c.followerShares[0] = 0.02
	totalCount := 0
	// A load that follows the leader, but not within its process, defeats the estimate of every move.
	for range time.Hour / roundDuration {
		c.foreignShares = map[uint32]float64{c.Groups[0].Target[0]: 0.8}
		changeCount, _ := c.runFor(roundDuration)
		totalCount += changeCount
	}
	require.Equal(t, 6, totalCount)
}
