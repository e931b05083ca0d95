package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// limitBandwidth gives each connection between one of zones and another zone bytesPerSecond in each direction.
func (c *regionCluster) limitBandwidth(bytesPerSecond int, zones ...string) {
	type connection struct {
		from, to group.NodeID
		lane     network.Lane
	}
	idleTimes := map[connection]time.Duration{}
	c.getTransmissionDelay = func(from, to group.NodeID, lane network.Lane, byteCount int) time.Duration {
		if getZone(from) == getZone(to) || !slices.Contains(zones, getZone(from)) && !slices.Contains(zones, getZone(to)) {
			return 0
		}
		key, now := connection{from, to, lane}, c.scheduler.GetElapsed()
		idleTimes[key] = max(idleTimes[key], now) + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)
		return idleTimes[key] - now
	}
}

const largePayloadBytes, largeCommandInterval, maxLargeLatency = 8_000, 3 * time.Second, 500 * time.Millisecond

// isLargeCommandTimely sends a command from region b, and runs for largeCommandInterval.
func (c *regionCluster) isLargeCommandTimely() (isTimely bool) {
	request, deadline := c.newSingleCommand(), c.scheduler.GetElapsed()+maxLargeLatency
	request.GetCommand().Payload = make([]byte, largePayloadBytes)
	c.machines[2].Handle(request, func(response *wire.Response) {
		// The payload is refused only when its committed entry is applied.
		isTimely = response.Code == wire.Code_CODE_INVALID_REQUEST && c.scheduler.GetElapsed() <= deadline
	})
	c.scheduler.RunFor(largeCommandInterval)
	return isTimely
}

func TestLeadersLeaveARegionWithNarrowLinks(t *testing.T) {
	t.Parallel()
	// checkLatency judges the last command, which region b sends once the fault has lasted for regionFaultDuration.
	checkLatency := func(narrowZone string) error {
		c := startClusterLedFromRegionA(t)
		c.limitBandwidth(12_000, narrowZone)
		for range regionFaultDuration / largeCommandInterval {
			c.isLargeCommandTimely()
		}
		if !c.isLargeCommandTimely() {
			return fmt.Errorf("a command of %d bytes has no answer after %v, and the leaders are in %v", largePayloadBytes, maxLargeLatency, c.listLeaderZones())
		}
		return nil
	}
	require.NoError(t, checkLatency("c"))
	require.NoError(t, checkLatency("a"))
}

func TestFewCommandsAreSlowWhileTheLeadersRegionHasNarrowLinks(t *testing.T) {
	t.Parallel()
	const commandCount = 60
	c := startClusterLedFromRegionA(t)
	c.limitBandwidth(12_000, "a")
	timelyCount := 0
	for range commandCount {
		if c.isLargeCommandTimely() {
			timelyCount++
		}
	}
	// Each return of the leader costs up to three commands.
	require.GreaterOrEqual(t, timelyCount, commandCount*5/6)
}

func TestLeaderLeavesARegionWhoseLinksStayTooNarrowForItsLoad(t *testing.T) {
	t.Parallel()
	c := startClusterLedFromRegionA(t)
	c.limitBandwidth(500_000, "a")
	for range 12 {
		request := c.newSingleCommand()
		request.GetCommand().Payload = make([]byte, 700_000)
		c.getLeader(0).Handle(request, func(*wire.Response) {})
		c.scheduler.RunFor(time.Second)
	}
	require.Equal(t, "b", getZone(c.getLeader(0).id))
}

func TestBurstMovesNoLeaderIfAllLinksHaveTheSameBandwidth(t *testing.T) {
	t.Parallel()
	const commandCount, payloadBytes = 8, 200_000
	checkLeader := func(bytesPerSecond int) error {
		c := startClusterLedFromRegionA(t)
		c.limitBandwidth(bytesPerSecond, "a", "b", "c")
		leader := c.getLeader(0)
		for partition := range group.ID(2) {
			for range commandCount {
				request := c.newSingleCommand()
				request.GetCommand().Payload = make([]byte, payloadBytes)
				request.GetCommand().Home = []string{"account:home", "account:other"}[partition]
				c.getLeader(partition).Handle(request, func(*wire.Response) {})
			}
		}
		if c.scheduler.RunUntil(15*time.Second, func() bool { return c.getLeader(0) != leader }) {
			return fmt.Errorf("node %v has given up partition 0 at %d bytes a second", leader.id, bytesPerSecond)
		}
		return nil
	}
	require.NoError(t, checkLeader(10_000_000))
	require.NoError(t, checkLeader(500_000))
}

func TestThrottledRegionMovesNoLeaderBetweenTheOthers(t *testing.T) {
	t.Parallel()
	for throttledZone, expectedZone := range map[string]string{"a": "b", "c": "a"} {
		c := startRegionCluster(t, 1, nil)
		// Heartbeats queue at this rate, so the round trips are long and vary.
		c.limitBandwidth(2000, throttledZone)
		c.scheduler.RunFor(10 * time.Second)
		for range 50 {
			require.Equal(t, expectedZone, getZone(c.machines[2].GetLeader(0)), "at %v", c.scheduler.GetElapsed())
			c.scheduler.RunFor(time.Second)
		}
	}
}
