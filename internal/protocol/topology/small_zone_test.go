package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestAnySingleDeadNodeOfASmallZoneIsReplaced(t *testing.T) {
	// With eight partitions, the nodes of a zone have 8 and 7 votes. With one, some have none.
	for _, partitionCount := range []int{1, 8} {
		for id := uint32(1); id <= 6; id++ {
			c := newTestCluster(t, 6, partitionCount)
			c.zones = NewZoneHistory(testDeadRounds)
			c.liveness[id] = Dead
			_, last := c.planRounds(2 * testDeadRounds)
			require.Zero(t, CountReplicas(c.Topology, id), "node %d, %d partitions", id, partitionCount)
			require.Empty(t, last.LostZones)
		}
	}
}

func TestOneLaggingNodeOfTwoLosesNoZone(t *testing.T) {
	for id := uint32(1); id <= 6; id++ {
		c := newTestCluster(t, 6, 8)
		c.zones, c.isLagging = NewZoneHistory(testDeadRounds), map[uint32]bool{id: true}
		_, last := c.planRounds(testDeadRounds)
		require.Empty(t, last.LostZones, "node %d", id)
	}
}

func TestRanksFollowAZoneThatIsAddedWhileAnotherIsLost(t *testing.T) {
	c, zones := newRegionCluster(t, 25, 45, 65)
	c.runFor(rankSettleTime)
	c.zones = NewZoneHistory(testDeadRounds)
	c.setZoneLiveness(zones[2], Dead)
	c.planRounds(testHealingRounds + testMoveRounds)
	require.NoError(t, ChangeNode(c.Topology, &wire.TopologyNode{Id: 16, Url: "16", Zone: "added"}))
	c.distances.RecordReport(16, map[string]time.Duration{zones[0]: 150 * time.Millisecond, zones[1]: 150 * time.Millisecond})
	for range 2 * settleRoundCount {
		observation := c.observe()
		observation.Distances = c.distances
		Plan(c.Topology, observation)
	}
	require.Equal(t, zones[:1], ListLeaderZones(c.Topology))
}

func TestDeathOfTheOnlyVoterOfAZoneIsNoFaultOfThatZone(t *testing.T) {
	c := newTestCluster(t, 6, 8)
	// Nodes 3 and 4 form one zone.
	c.liveness[3] = Dead
	observation := c.observe()
	observation.Groups = []*GroupReport{{Voters: []uint32{1, 3, 5}, CurrentNodes: []uint32{1, 5}}}
	tally := tallyZones(c.Topology, observation)[FindNode(c.Topology, 3).Zone]
	require.Equal(t, []int{2, 1}, []int{tally.nodeCount, tally.laggingVoterCount})
	require.False(t, tally.isFaulty())
}
