package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
)

// getInboundConnection returns nil before source has connected its normal lane.
func (n *testNode) getInboundConnection(source group.NodeID) net.Conn {
	inbound := &n.getPeers()[source].inbound
	inbound.mutex.Lock()
	defer inbound.mutex.Unlock()
	return inbound.byLane[network.LaneNormal]
}

func openStandbyPair(t *testing.T, first, second *testNode) {
	require.Eventually(t, func() bool {
		first.OpenStandby(2)
		return second.getInboundConnection(1) != nil && first.getInboundConnection(2) != nil
	}, testTimeout, pollInterval)
}

func TestFirstMessagesUseTheStandbyConnections(t *testing.T) {
	var dialCount atomic.Int32
	first, second := startPair(t, func(config *Config) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			dialCount.Add(1)
			return (&net.Dialer{}).DialContext(ctx, "tcp", address)
		}
	})
	openStandbyPair(t, first, second)
	forwardConnection, reverseConnection := second.getInboundConnection(1), first.getInboundConnection(2)
	// If the peer dials back before the first handshake has returned its process ID, refuseDuplicate probes it once.
	standbyDialCount := dialCount.Load()
	require.LessOrEqual(t, standbyDialCount, int32(2))
	require.True(t, first.Send(2, network.LaneNormal, newMessage("request")))
	require.Equal(t, newMessage("request"), receiveValue(t, second.messages))
	require.True(t, second.Send(1, network.LaneNormal, newMessage("reply")))
	require.Equal(t, newMessage("reply"), receiveValue(t, first.messages))
	require.Equal(t, standbyDialCount, dialCount.Load())
	require.Same(t, forwardConnection, second.getInboundConnection(1))
	require.Same(t, reverseConnection, first.getInboundConnection(2))
}

func TestLostStandbyConnectionIsNotReportedAndLosesNoMessage(t *testing.T) {
	var failedDialCount atomic.Int32
	first, second := startPair(t, func(config *Config) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
			if err != nil {
				failedDialCount.Add(1)
			}
			return connection, err
		}
	})
	openStandbyPair(t, first, second)
	second.stop()
	require.Eventually(t, func() bool {
		first.OpenStandby(2)
		return failedDialCount.Load() > 0
	}, testTimeout, pollInterval)

	second = startNode(t, openListener(t, second.address), newConfig(2, first.address))
	openStandbyPair(t, first, second)
	require.True(t, first.Send(2, network.LaneNormal, newMessage("request")))
	require.Equal(t, newMessage("request"), receiveValue(t, second.messages))
	require.Empty(t, first.disconnects)
}
