package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// limitBandwidth gives each connection between zone and another zone bytesPerSecond in each direction.
func (c *regionCluster) limitBandwidth(zone string, bytesPerSecond int) {
	type connection struct {
		from, to group.NodeID
		lane     network.Lane
	}
	idleTimes := map[connection]time.Duration{}
	c.getTransmissionDelay = func(from, to group.NodeID, lane network.Lane, byteCount int) time.Duration {
		if (getZone(from) == zone) == (getZone(to) == zone) {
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
		c.limitBandwidth(narrowZone, bytesPerSecond)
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
