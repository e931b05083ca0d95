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
	"github.com/nivara-health/quorate/internal/verify/knownbug"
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

func TestLeadersLeaveARegionWithNarrowLinks(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, payloadBytes, sendInterval, maxLatency = 12_000, 8_000, 3 * time.Second, 500 * time.Millisecond
	// checkLatency judges the last command, which region b sends once the fault has lasted for regionFaultDuration.
	checkLatency := func(narrowZone string) error {
		c := startClusterLedFromRegionA(t)
		c.limitBandwidth(bytesPerSecond, narrowZone)
		var isTimely bool
		for range regionFaultDuration/sendInterval + 1 {
			request, deadline := c.newSingleCommand(), c.scheduler.GetElapsed()+maxLatency
			request.GetCommand().Payload, isTimely = make([]byte, payloadBytes), false
			c.machines[2].Handle(request, func(response *wire.Response) {
				// The payload is refused only when its committed entry is applied.
				isTimely = isTimely || response.Code == wire.Code_CODE_INVALID_REQUEST && c.scheduler.GetElapsed() <= deadline
			})
			c.scheduler.RunFor(sendInterval)
		}
		if !isTimely {
			return fmt.Errorf("a command of %d bytes has no answer after %v, and the leaders are in %v", payloadBytes, maxLatency, c.listLeaderZones())
		}
		return nil
	}
	require.NoError(t, checkLatency("c"))
	knownbug.ExpectFailure(t, "narrow_region_keeps_leaders", func() error { return checkLatency("a") })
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
		if c.scheduler.RunUntil(5*time.Second, func() bool { return c.getLeader(0) != leader }) {
			return fmt.Errorf("node %v has given up partition 0 at %d bytes a second", leader.id, bytesPerSecond)
		}
		return nil
	}
	require.NoError(t, checkLeader(10_000_000))
	knownbug.ExpectFailure(t, "burst_moves_sound_leader", func() error { return checkLeader(500_000) })
}
