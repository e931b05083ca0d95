package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyNodeThatAnswersPromptlyKeepsItsWork(t *testing.T) {
	c, _ := newRegionCluster(t, 25, 45, 65)
	c.runFor(rankSettleTime)
	c.getDelay = func(float64) time.Duration { return 500 * time.Microsecond }
	c.setEvenLoad(0.4)
	c.foreignShares[c.Groups[0].Target[0]] = 0.35
	c.requireNoChangeFor(10 * time.Minute)
}

func TestLeaderStaysInItsZoneWhileItsDelayCostsLessThanTheDistance(t *testing.T) {
	c, zones := newRegionCluster(t, 25, 45, 65)
	c.runFor(rankSettleTime)
	c.getDelay = func(demandShare float64) time.Duration {
		if demandShare > overloadedShare {
			return 6 * time.Millisecond
		}
		return 0
	}
	c.setEvenLoad(0.5)
	c.runFor(10 * time.Minute)
	_, byZone := c.countFirstNodes("")
	require.Equal(t, map[string]int{zones[0]: 60}, byZone)
}

func TestOverloadedLeaderIsRelievedWhileAZoneIsLost(t *testing.T) {
	c, zones := newRegionCluster(t, 25, 45, 65)
	c.runFor(rankSettleTime)
	c.zones = NewZoneHistory(20 * testDeadRounds)
	c.setZoneLiveness(zones[0], Silent)
	c.planRounds(4 * testDeadRounds)
	overloaded := c.Groups[0].Target[0]
	leaderCount := CountLeaders(c.Topology, overloaded)
	c.setEvenLoad(0.25)
	c.foreignShares[overloaded] = 0.5
	c.runFor(time.Minute)
	require.Less(t, CountLeaders(c.Topology, overloaded), leaderCount)
}

func TestLeadersReturnToTheRelievedNodesOfAZoneThatWasLost(t *testing.T) {
	c, zones := newRegionCluster(t, 25, 45, 65)
	c.runFor(rankSettleTime)
	for _, id := range c.listZoneNodes(zones[0]) {
		FindNode(c.Topology, id).RelievedAtBusyPercent = 70
	}
	c.zones = NewZoneHistory(10 * testDeadRounds)
	c.setZoneLiveness(zones[0], Silent)
	c.planRounds(2 * testDeadRounds)
	c.setZoneLiveness(zones[0], Alive)
	c.planRounds(2 * testDeadRounds)
	_, byZone := c.countFirstNodes("")
	require.Equal(t, map[string]int{zones[0]: 60}, byZone)
}
