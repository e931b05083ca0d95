package node_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const (
	regionPartitionCount = 6
	// commandInterval separates the commands of the load.
	commandInterval = 3 * time.Millisecond
	// stallOffset separates the stalls of different links.
	retransmissionTime, stallOffset = 330 * time.Millisecond, 170 * time.Millisecond
	// localTime allows for the local hops, ticks and syncs of one entry.
	localTime = 12 * time.Millisecond
)

var regionRoundTrips = map[string]time.Duration{"ab": 25 * time.Millisecond, "ac": 45 * time.Millisecond, "bc": 65 * time.Millisecond}

// regionCluster has nine nodes, which belong to the zones a, b and c in turn. All its times are simulated.
type regionCluster struct {
	*testCluster
	// The links of faultyZone have addedLinkDelay more in each direction, or are cut if that is negative.
	faultyZone     string
	addedLinkDelay time.Duration
	// In each stallPeriod, unless that is 0, those links hold their messages for retransmissionTime, as TCP does after a loss.
	stallPeriod time.Duration
}

func getZone(id group.NodeID) string { return string(rune('a' + (id-1)%3)) }

func newRegionConfig() *config.Cluster {
	cluster := &config.Cluster{
		ID: "test", ProtocolVersion: version.Supported.Newest, DedupRetention: config.Duration(time.Hour),
		Placement: placement.Table{RootPartitionCount: regionPartitionCount, NamedGroups: map[string]group.ID{"home": 0, "other": 1}},
	}
	for id := group.NodeID(1); id <= 9; id++ {
		cluster.Nodes = append(cluster.Nodes, config.Peer{ID: id, Zone: getZone(id)})
	}
	topology.PlaceReplicas(cluster, 5, 5)
	return cluster
}

func startRegionCluster(t *testing.T, seed uint64, configure func(*config.Cluster)) *regionCluster {
	cluster := newRegionConfig()
	if configure != nil {
		configure(cluster)
	}
	c := &regionCluster{testCluster: &testCluster{t: t, scheduler: simloop.NewScheduler(seed), config: cluster}}
	c.getLinkDelay = func(from, to group.NodeID) time.Duration {
		fromZone, toZone := getZone(from), getZone(to)
		delay := max(regionRoundTrips[min(fromZone, toZone)+max(fromZone, toZone)]/2-time.Millisecond, 0)
		if fromZone == toZone || fromZone != c.faultyZone && toZone != c.faultyZone {
			return delay
		} else if c.addedLinkDelay < 0 {
			return -1
		}
		if c.stallPeriod > 0 {
			delay += max(retransmissionTime-(c.scheduler.GetElapsed()+time.Duration(from+to)*stallOffset)%c.stallPeriod, 0)
		}
		return delay + c.addedLinkDelay
	}
	c.startMachines()
	c.deployTwoPartitionModule()
	c.scheduler.RunFor(12 * time.Second)
	return c
}

// getLeader returns the leader of partition as a node outside faultyZone knows it, or else that node.
func (c *regionCluster) getLeader(partition group.ID) *machine {
	observer := c.machines[2]
	if c.faultyZone == "b" {
		observer = c.machines[1]
	}
	if leader := observer.GetLeader(partition); leader != 0 && (c.addedLinkDelay >= 0 || getZone(leader) != c.faultyZone) {
		return c.machines[leader]
	}
	return observer
}

func (c *regionCluster) listLeaderZones() []string {
	zones := map[string]bool{}
	for partition := range group.ID(regionPartitionCount) {
		zones[getZone(c.machines[2].GetLeader(partition))] = true
	}
	return slices.Sorted(maps.Keys(zones))
}

// runLoad sends commands to partition 0 for duration. It returns the greatest latency, and the longest time without a receipt.
func (c *regionCluster) runLoad(duration time.Duration) (maxLatency, longestGap time.Duration) {
	lastReceiptTime := c.scheduler.GetElapsed()
	for range duration / commandInterval {
		request, startTime := c.newCommand(), c.scheduler.GetElapsed()
		request.GetCommand().Handler = "single"
		c.getLeader(0).Handle(request, func(response *wire.Response) {
			if now := c.scheduler.GetElapsed(); response.Code == wire.Code_CODE_OK {
				maxLatency, longestGap, lastReceiptTime = max(maxLatency, now-startTime), max(longestGap, now-lastReceiptTime), now
			}
		})
		c.scheduler.RunFor(commandInterval)
	}
	return maxLatency, max(longestGap, c.scheduler.GetElapsed()-lastReceiptTime)
}

func (c *regionCluster) measureCrossCommand() time.Duration {
	request, startTime := c.newCommand(), c.scheduler.GetElapsed()
	request.GetCommand().Handler = "cross"
	c.getLeader(0).requireSuccess(request)
	return c.scheduler.GetElapsed() - startTime
}

// A control leader of the fifth release would never withdraw an acting leader.
func TestNoActingLeaderIsNamedUntilTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	for protocolVersion, isExpected := range map[uint32]bool{version.Fifth: false, version.Sixth: true} {
		c := startRegionCluster(t, 1, func(cluster *config.Cluster) { cluster.ProtocolVersion = protocolVersion })
		c.getLeader(0).killProcess()
		c.scheduler.RunFor(10 * time.Second)
		actingLeader := c.machines[3].getTopology().Groups[0].ActingLeader
		require.Equal(t, isExpected, actingLeader != 0, "protocol %d", protocolVersion)
	}
}

func TestCommandsTakeTheNearestQuorumsRoundTripThroughTheLossAndReturnOfARegion(t *testing.T) {
	t.Parallel()
	near, far := regionRoundTrips["ab"], regionRoundTrips["bc"]
	for seed := range uint64(3) {
		c := startRegionCluster(t, seed, nil)
		requireSteadyState := func(zone string, roundTrip time.Duration) {
			t.Helper()
			require.Equal(t, []string{zone}, c.listLeaderZones())
			maxLatency, _ := c.runLoad(time.Second)
			require.Less(t, maxLatency, roundTrip+localTime)
			c.scheduler.RunFor(2 * roundTrip)
			require.Less(t, c.measureCrossCommand(), 2*(roundTrip+localTime))
		}
		requireSteadyState("a", near)

		c.runLoad(time.Second + time.Duration(seed)*33*time.Millisecond)
		c.faultyZone, c.addedLinkDelay = "a", -1
		// The silence is followed by the pre-vote, the vote, the first entry and the command.
		_, longestGap := c.runLoad(6 * time.Second)
		require.Less(t, longestGap, 250*time.Millisecond+near+4*(far+localTime))
		requireSteadyState("b", far)

		c.faultyZone, c.addedLinkDelay = "", 0
		_, longestGap = c.runLoad(8 * time.Second)
		require.Less(t, longestGap, 4*near+localTime)
		requireSteadyState("a", near)
	}
}

func TestLeadersUseTheNearerFollowersAgainAfterTheirReturn(t *testing.T) {
	t.Parallel()
	c := startRegionCluster(t, 1, nil)
	c.faultyZone, c.addedLinkDelay = "b", -1
	_, longestGap := c.runLoad(3 * time.Second)
	require.Less(t, longestGap, 3*regionRoundTrips["ac"])
	c.faultyZone, c.addedLinkDelay = "", 0
	c.runLoad(3 * time.Second)
	maxLatency, _ := c.runLoad(time.Second)
	require.Less(t, maxLatency, regionRoundTrips["ab"]+localTime)
}

func TestLeadersLeaveASlowRegionEvenIfItIsPreferred(t *testing.T) {
	t.Parallel()
	c := startRegionCluster(t, 1, func(cluster *config.Cluster) { cluster.PreferredZone = "c" })
	require.Equal(t, []string{"c"}, c.listLeaderZones())
	c.faultyZone, c.addedLinkDelay = "c", 100*time.Millisecond
	c.runLoad(10 * time.Second)
	require.Equal(t, []string{"a"}, c.listLeaderZones())
	c.faultyZone, c.addedLinkDelay = "", 0
	c.scheduler.RunFor(20 * time.Second)
	require.Equal(t, []string{"c"}, c.listLeaderZones())
}

func TestSessionReadIsForwardedWithinItsRegion(t *testing.T) {
	t.Parallel()
	startRegionCluster(t, 1, nil).requireSessionReadsStayInRegionC()
}

func (c *regionCluster) requireSessionReadsStayInRegionC() {
	var receivers []string
	c.observeMessage = func(_, to group.NodeID, message network.Message) {
		if message.Kind == network.KindRequest {
			receivers = append(receivers, getZone(to))
		}
	}
	for _, id := range []group.NodeID{3, 6, 9} {
		query := &wire.Query{Module: "empty", Handler: "read", Home: "account:home", SessionConsistency: true}
		c.machines[id].requireSuccess(&wire.Request{Operation: &wire.Request_Query{Query: query}})
	}
	require.Equal(c.t, []string{"c"}, slices.Compact(receivers))
}

func TestDistanceAloneSendsNoSessionReadToTheLeader(t *testing.T) {
	t.Parallel()
	c := startRegionCluster(t, 1, nil)
	// The round trips of region c become 245 and 265 ms.
	for c.faultyZone = "c"; c.addedLinkDelay < 100*time.Millisecond; c.scheduler.RunFor(time.Second) {
		c.addedLinkDelay += 25 * time.Millisecond
	}
	c.scheduler.RunFor(3 * time.Second)
	c.requireSessionReadsStayInRegionC()
}

func TestLeadersLeaveALossyRegion(t *testing.T) {
	t.Parallel()
	c := startRegionCluster(t, 1, nil)
	c.faultyZone, c.stallPeriod = "a", time.Second
	c.runLoad(8 * time.Second)
	require.Equal(t, []string{"b"}, c.listLeaderZones())
}

func TestDelayOfAllMessagesDoesNotGatherTheLeaders(t *testing.T) {
	t.Parallel()
	c := &regionCluster{testCluster: &testCluster{t: t, scheduler: simloop.NewScheduler(1), config: newRegionConfig(), addedDelay: 10 * time.Millisecond}}
	c.startMachines()
	c.scheduler.RunFor(12 * time.Second)
	require.NotEmpty(t, c.machines[1].ListRoundTrips())
	require.Equal(t, []string{"a", "b", "c"}, c.listLeaderZones())
}

func TestNearerRegionThatHasNotCaughtUpNarrowsNoWindow(t *testing.T) {
	t.Parallel()
	c := startRegionCluster(t, 1, nil)
	c.faultyZone, c.addedLinkDelay = "a", -1
	c.runLoad(5 * time.Second)
	c.faultyZone, c.addedLinkDelay = "", 0
	c.isDropped = func(to group.NodeID, message network.Message) bool {
		return getZone(to) == "a" && message.Kind == network.KindReplica
	}
	maxLatency, _ := c.runLoad(2 * time.Second)
	require.Less(t, maxLatency, regionRoundTrips["bc"]+localTime)
}

// The region regains a vote and the leaders at the same moment.
func TestHandoverToARegionThatWasLostTakesNoLongerThanAnother(t *testing.T) {
	t.Parallel()
	// The region counts as lost after 3 s.
	c := startRegionCluster(t, 1, func(cluster *config.Cluster) { cluster.ReplaceAfter = config.Duration(30 * time.Second) })
	c.faultyZone, c.addedLinkDelay = "a", -1
	c.scheduler.RunFor(10 * time.Second)
	c.faultyZone, c.addedLinkDelay = "", 0
	_, longestGap := c.runLoad(7 * time.Second)
	require.Equal(t, []string{"a"}, c.listLeaderZones())
	require.Less(t, longestGap, 4*regionRoundTrips["ab"]+localTime)
}

func TestLateHeartbeatsDoNotProlongTheLossOfARegion(t *testing.T) {
	t.Parallel()
	c := startRegionCluster(t, 1, nil)
	c.faultyZone, c.addedLinkDelay = "a", 120*time.Millisecond
	c.scheduler.RunFor(300 * time.Millisecond)
	c.faultyZone, c.addedLinkDelay = "", 0
	c.runLoad(time.Second)
	require.Equal(t, []string{"a"}, c.listLeaderZones())
	c.faultyZone, c.addedLinkDelay = "a", -1
	_, longestGap := c.runLoad(1500 * time.Millisecond)
	require.Less(t, longestGap, 250*time.Millisecond+regionRoundTrips["ab"]+4*(regionRoundTrips["bc"]+localTime))
}

func TestFirstCandidateWinsAlthoughItsRequestToTheSecondIsLate(t *testing.T) {
	t.Parallel()
	c := startRegionCluster(t, 1, nil)
	getLinkDelay := c.getLinkDelay
	c.getLinkDelay = func(from, to group.NodeID) time.Duration {
		if getZone(from) == "b" && getZone(to) == "b" {
			return regionRoundTrips["bc"]/2 - 2*time.Millisecond
		}
		return getLinkDelay(from, to)
	}
	c.faultyZone, c.addedLinkDelay = "a", -1
	_, longestGap := c.runLoad(1500 * time.Millisecond)
	require.Less(t, longestGap, 250*time.Millisecond+regionRoundTrips["ab"]+4*(regionRoundTrips["bc"]+localTime))
}
