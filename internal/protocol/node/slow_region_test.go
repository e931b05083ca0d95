package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// regionFaultDuration is several times the documented 4 s after which leaders leave a slow or lossy region.
const regionFaultDuration = 30 * time.Second

func startClusterLedFromRegionA(t *testing.T) *regionCluster {
	c := startRegionCluster(t, 1, func(cluster *config.Cluster) { cluster.PreferredZone = "a" })
	require.Equal(t, []string{"a"}, c.listLeaderZones())
	return c
}

func (c *regionCluster) newSingleCommand() *wire.Request {
	request := c.newCommand()
	request.GetCommand().Handler = "single"
	return request
}

// checkReceiptInRegionB sends a command to node 2 each second, and returns an error if none succeeds within regionFaultDuration.
func (c *regionCluster) checkReceiptInRegionB() error {
	hasReceipt := false
	for range regionFaultDuration / time.Second {
		c.machines[2].Handle(c.newSingleCommand(), func(response *wire.Response) { hasReceipt = hasReceipt || response.Code == wire.Code_CODE_OK })
		if c.scheduler.RunFor(time.Second); hasReceipt {
			return nil
		}
	}
	return fmt.Errorf("no command has a receipt after %v, and the leaders are in %v", regionFaultDuration, c.listLeaderZones())
}

func TestLeadersLeaveARegionWhoseRoundTripJumps(t *testing.T) {
	t.Parallel()
	checkAfterDelay := func(oneWayDelay time.Duration) error {
		c := startClusterLedFromRegionA(t)
		// A rise in steps opens no gap between heartbeats, which would begin an election.
		for c.faultyZone = "a"; c.addedLinkDelay < oneWayDelay; c.scheduler.RunFor(50 * time.Millisecond) {
			c.addedLinkDelay += 50 * time.Millisecond
		}
		return c.checkReceiptInRegionB()
	}
	require.NoError(t, checkAfterDelay(400*time.Millisecond))
	require.NoError(t, checkAfterDelay(time.Second))
}

func TestLeadersLeaveARegionThatLosesOnlyLargeMessages(t *testing.T) {
	t.Parallel()
	const maxDeliveredBytes = 8 << 10
	c := startClusterLedFromRegionA(t)
	c.isDropped = func(to group.NodeID, message network.Message) bool {
		return getZone(to) != "a" && len(message.Payload) > maxDeliveredBytes
	}
	require.NoError(t, c.checkReceiptInRegionB())
	large := c.newSingleCommand()
	large.GetCommand().Payload = make([]byte, 2*maxDeliveredBytes)
	c.getLeader(0).Handle(large, func(*wire.Response) {})
	c.scheduler.RunFor(time.Second)
	require.NoError(t, c.checkReceiptInRegionB())
}

func TestControlLeaderLeavesASlowRegion(t *testing.T) {
	t.Parallel()
	c := startRegionCluster(t, 1, nil)
	c.faultyZone = getZone(c.machines[1].GetLeader(group.ControlID))
	for ; c.addedLinkDelay < 400*time.Millisecond; c.scheduler.RunFor(100 * time.Millisecond) {
		c.addedLinkDelay += 50 * time.Millisecond
	}
	c.scheduler.RunFor(regionFaultDuration)
	require.NotContains(t, c.listLeaderZones(), c.faultyZone)
	leader := c.machines[1].GetLeader(group.ControlID)
	require.NotZero(t, leader)
	require.NotEqual(t, c.faultyZone, getZone(leader))
}
