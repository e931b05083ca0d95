//go:build !race

package topology

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallingCluster has 60 partitions on five nodes in each of three regions, and plans as often as a control leader.
type stallingCluster struct {
	*loadedCluster
	// stalls holds each node's latest stall. A new one begins meanStallGap after its end on average, or never if that is 0.
	stalls       map[uint32]hostStall
	meanStallGap time.Duration
}

// hostStall delays a node's answers, and takes half of its processors.
type hostStall struct{ delay, endTime time.Duration }

// placementChanges sums the rounds of one run.
type placementChanges struct {
	leaderMoveCount, regionExitCount, replicaMoveCount, maxLeaderCount int
	// meanCost is what its leader's delay and distance add to a command.
	meanCost time.Duration
}

func newStallingCluster(t *testing.T, seed uint64) *stallingCluster {
	loaded, _ := newRegionCluster(t, 25, 45, 65)
	c := &stallingCluster{loadedCluster: loaded, stalls: map[uint32]hostStall{}}
	c.runFor(rankSettleTime)
	c.setEvenLoad(80_000)
	c.delays = &Delays{}
	c.runRounds(5 * time.Second)
	c.random = rand.New(rand.NewPCG(seed, 1))
	return c
}

func (c *stallingCluster) drawLogNormal(median time.Duration) time.Duration {
	return time.Duration(float64(median) * math.Exp(0.8*c.random.NormFloat64()))
}

// reportRound returns each node's delay.
func (c *stallingCluster) reportRound() map[uint32]time.Duration {
	delays := map[uint32]time.Duration{}
	for _, node := range c.Nodes {
		if c.now > c.stalls[node.Id].endTime && c.meanStallGap > 0 && c.random.Int64N(int64(c.meanStallGap)) < int64(planInterval) {
			c.stalls[node.Id] = hostStall{c.drawLogNormal(8 * time.Millisecond), c.now + c.drawLogNormal(5*time.Second)}
		}
		delays[node.Id], c.stolenCores[node.Id] = time.Duration(c.random.Int64N(int64(time.Millisecond))), 0
		if stall := c.stalls[node.Id]; c.now <= stall.endTime {
			delays[node.Id], c.stolenCores[node.Id] = delays[node.Id]+stall.delay, modelCores/2
		}
	}
	c.delays.RecordReport(1, delays)
	return delays
}

func (c *stallingCluster) runRounds(duration time.Duration) (changes placementChanges) {
	partitions := c.Groups[:len(c.Groups)-1]
	for range duration / planInterval {
		delays := c.reportRound()
		previousLeaders := c.runRound()
		leaderCounts := map[uint32]int{}
		for index, placed := range partitions {
			from, to := FindNode(c.Topology, previousLeaders[index]), FindNode(c.Topology, placed.Target[0])
			leaderCounts[to.Id]++
			changes.maxLeaderCount = max(changes.maxLeaderCount, leaderCounts[to.Id])
			changes.meanCost += delayWeight*delays[from.Id] + c.distances.latest[[2]string{"0", from.Zone}]
			if from != to {
				changes.leaderMoveCount++
			}
			if to.LeaderRank > from.LeaderRank {
				changes.regionExitCount++
			}
		}
	}
	changes.replicaMoveCount = c.replicaMoveCount
	changes.meanCost /= duration / planInterval * time.Duration(len(partitions))
	return changes
}

func TestStallsThatAllHostsHaveMoveFewLeadersAndNoReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		c := newStallingCluster(t, seed)
		c.meanStallGap = 40 * time.Second
		// The control leader learns what is usual.
		c.runRounds(2 * time.Minute)
		changes := c.runRounds(10 * time.Minute)
		t.Logf("seed %d: %+v", seed, changes)
		require.Less(t, changes.leaderMoveCount, 100)
		require.Zero(t, changes.regionExitCount)
		require.Zero(t, changes.replicaMoveCount)
	}
}

func TestHostThatStaysSlowAmongStallingOnesLosesItsLeaders(t *testing.T) {
	t.Parallel()
	c := newStallingCluster(t, 0)
	c.meanStallGap = 40 * time.Second
	c.runRounds(5 * time.Minute)
	slowID := c.Groups[0].Target[0]
	c.stalls[slowID] = hostStall{15 * time.Millisecond, math.MaxInt64}
	c.runRounds(90 * time.Second)
	require.Zero(t, CountLeaders(c.Topology, slowID))
}

func TestSlowNodesGatherNoLeadersOrSuccessorsOnTheOthers(t *testing.T) {
	t.Parallel()
	c := newStallingCluster(t, 0)
	// The stalls overlap, so that each node is slow while the median of its region is not.
	for position := range 3 {
		for _, zone := range []string{"0", "1"} {
			c.stalls[c.listZoneNodes(zone)[position]] = hostStall{2500 * time.Microsecond << position, math.MaxInt64}
		}
		c.runRounds(10 * time.Second)
	}
	for _, lostZone := range []string{"", "0"} {
		byNode, _ := c.countFirstNodes(lostZone)
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(byNode))), 60/5*3/2, "without zone %q", lostZone)
	}
}

func TestStallOfSecondsMovesNoLeaderToAnotherRegion(t *testing.T) {
	t.Parallel()
	c := newStallingCluster(t, 0)
	for _, id := range c.Groups[0].Target {
		if FindNode(c.Topology, id).LeaderRank == 0 {
			c.stalls[id] = hostStall{27 * time.Millisecond, c.now + 8*time.Second}
		}
	}
	require.Zero(t, c.runRounds(time.Minute).regionExitCount)
}

func TestLeadersReturnToTheirRegionOnceTheDelayCostsLessThanTheDistance(t *testing.T) {
	t.Parallel()
	c := newStallingCluster(t, 0)
	for _, delay := range []time.Duration{27 * time.Millisecond, 4 * time.Millisecond} {
		for _, id := range c.Groups[0].Target {
			if FindNode(c.Topology, id).LeaderRank == 0 {
				c.stalls[id] = hostStall{delay, math.MaxInt64}
			}
		}
		require.Zero(t, c.runRounds(90*time.Second).replicaMoveCount)
		require.Equal(t, delay < 25*time.Millisecond, FindNode(c.Topology, c.Groups[0].Target[0]).LeaderRank == 0)
	}
}
