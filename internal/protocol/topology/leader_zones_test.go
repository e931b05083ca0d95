package topology

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newRegionCluster has five nodes in each of three zones. The round trips, in milliseconds, are between zones 0-1, 0-2 and 1-2.
func newRegionCluster(t *testing.T, roundTrips ...time.Duration) (c *loadedCluster, zones []string) {
	c = newLoadedCluster(t, 15, 60)
	c.distances, zones = &Distances{}, []string{"0", "1", "2"}
	reportRoundTrips(c, zones, roundTrips...)
	return c, zones
}

func reportRoundTrips(c *loadedCluster, zones []string, roundTrips ...time.Duration) {
	for _, node := range c.Nodes {
		report := map[string]time.Duration{}
		for index, zone := range zones {
			if zone != node.Zone {
				report[zone] = roundTrips[index+slices.Index(zones, node.Zone)-1] * time.Millisecond
			}
		}
		c.distances.RecordReport(node.Id, report)
	}
}

const rankSettleTime = settleRoundCount * planInterval

// countFirstNodes counts, for each node, the partitions whose target has it first among the nodes outside lostZone.
func (c *loadedCluster) countFirstNodes(lostZone string) (byNode map[uint32]int, byZone map[string]int) {
	byNode, byZone = map[uint32]int{}, map[string]int{}
	for _, placement := range c.Groups[:len(c.Groups)-1] {
		id := placement.Target[slices.IndexFunc(placement.Target, func(id uint32) bool { return FindNode(c.Topology, id).Zone != lostZone })]
		byNode[id]++
		byZone[FindNode(c.Topology, id).Zone]++
	}
	return byNode, byZone
}

func TestLeadersAndTheirSuccessorsAreEvenWithinTheBestZones(t *testing.T) {
	c, zones := newRegionCluster(t, 65, 25, 45)
	c.runFor(rankSettleTime)
	for lostZone, expectedZone := range map[string]string{"": zones[2], zones[2]: zones[0]} {
		byNode, byZone := c.countFirstNodes(lostZone)
		require.Equal(t, map[string]int{expectedZone: 60}, byZone)
		require.Len(t, byNode, 5)
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(byNode))), 60/5+3)
	}
	c.requireNoChangeFor(time.Minute)
}

func TestNearZonesShareTheLeadersUnlessOneIsPreferred(t *testing.T) {
	c, zones := newRegionCluster(t, 0, 0, 0)
	c.requireNoChangeFor(2 * rankSettleTime)
	reportRoundTrips(c, zones, 0, 60, 60)
	c.runFor(rankSettleTime)
	require.ElementsMatch(t, zones[:2], ListLeaderZones(c.Topology))
	c.distances.PreferredZone = zones[1]
	c.runFor(rankSettleTime)
	_, byZone := c.countFirstNodes("")
	require.Equal(t, map[string]int{zones[1]: 60}, byZone)
}

func TestSmallOrBriefChangesOfRoundTripsMoveNothing(t *testing.T) {
	c, zones := newRegionCluster(t, 30, 40, 41)
	c.runFor(rankSettleTime)
	reportRoundTrips(c, zones, 30, 43, 38)
	c.requireNoChangeFor(2 * rankSettleTime)
	reportRoundTrips(c, zones, 300, 300, 38)
	c.requireNoChangeFor(rankSettleTime - planInterval)
	// A new control leader has no reports yet.
	c.distances = &Distances{}
	c.requireNoChangeFor(2 * rankSettleTime)
}

func TestOverloadMovesLeadersToTheNextZoneUntilItEnds(t *testing.T) {
	c, zones := newRegionCluster(t, 25, 45, 65)
	c.runFor(rankSettleTime)
	c.setEvenLoad(210_000)
	c.runFor(time.Minute)
	_, byZone := c.countFirstNodes("")
	require.Greater(t, byZone[zones[0]], byZone[zones[1]])
	require.Positive(t, byZone[zones[1]])
	require.Zero(t, byZone[zones[2]], "the next zone has room")

	c.setEvenLoad(260_000)
	require.Greater(t, c.getMaxUtilization(), 0.8)
	c.runFor(3 * time.Minute)
	require.Less(t, c.getMaxUtilization(), 0.72)
	_, byZone = c.countFirstNodes("")
	require.Greater(t, byZone[zones[1]], byZone[zones[2]])
	c.requireNoChangeFor(time.Minute)

	c.setEvenLoad(120_000)
	c.runFor(time.Minute)
	_, byZone = c.countFirstNodes("")
	require.Equal(t, map[string]int{zones[0]: 60}, byZone)
	c.setEvenLoad(170_000)
	c.requireNoChangeFor(time.Minute)
}

func TestZoneThatHasLostTheLeadersWaitsLongerToGetThemBack(t *testing.T) {
	c, zones := newRegionCluster(t, 25, 45, 65)
	c.runFor(rankSettleTime)
	reportRoundTrips(c, zones, 125, 145, 65)
	c.runFor(rankSettleTime)
	require.Equal(t, zones[1:2], ListLeaderZones(c.Topology))
	reportRoundTrips(c, zones, 25, 45, 65)
	c.requireNoChangeFor((returnRoundCount - 1) * planInterval)
	c.runFor(planInterval)
	require.Equal(t, zones[:1], ListLeaderZones(c.Topology))
}

func TestReturningZoneMovesNoLeaderBetweenTheOthers(t *testing.T) {
	c, zones := newRegionCluster(t, 25, 45, 65)
	c.runFor(rankSettleTime)
	c.zones, c.isLagging = NewZoneHistory(10*testDeadRounds), map[uint32]bool{}
	c.setZoneLiveness(zones[0], Silent)
	c.planRounds(2 * testDeadRounds)
	c.setEvenLoad(70_000)
	c.runFor(5 * time.Second)
	c.setZoneLiveness(zones[0], Alive)
	for _, id := range c.listZoneNodes(zones[0]) {
		c.isLagging[id] = true
	}
	c.requireNoChangeFor(15 * time.Second)
	clear(c.isLagging)
	c.planRounds(testDeadRounds)
	_, byZone := c.countFirstNodes("")
	require.Equal(t, map[string]int{zones[0]: 60}, byZone)
}

func TestLostZoneThatNoNodeMeasuresAnyMoreReordersNoOthers(t *testing.T) {
	c, zones := newRegionCluster(t, 25, 45, 65)
	c.runFor(rankSettleTime)
	c.zones = NewZoneHistory(20 * testDeadRounds)
	c.setZoneLiveness(zones[2], Silent)
	c.planRounds(4 * testDeadRounds)
	// Processes that start during the loss have no round trip to that zone.
	clear(c.distances.reports)
	for index, zone := range zones[:2] {
		for _, id := range c.listZoneNodes(zone) {
			c.distances.RecordReport(id, map[string]time.Duration{zones[1-index]: 25 * time.Millisecond})
		}
	}
	c.runFor(2 * rankSettleTime)
	require.Equal(t, zones[:1], ListLeaderZones(c.Topology))
}
