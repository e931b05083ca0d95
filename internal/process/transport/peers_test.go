package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
)

func TestRemovedPeerIsDisconnectedAndRefusedUntilListedAgain(t *testing.T) {
	first, second := startPair(t, nil)
	require.True(t, first.Send(2, network.LaneNormal, newMessage("before")))
	require.Equal(t, newMessage("before"), receiveValue(t, second.messages))

	second.SetAddresses(nil)
	require.False(t, second.Send(1, network.LaneNormal, newMessage("to a removed peer")))
	require.Equal(t, group.NodeID(2), receiveValue(t, first.disconnects))
	_, err := first.dialPeer(first.getPeers()[2], network.LaneNormal)
	require.ErrorContains(t, err, "the node has been removed")

	second.SetAddresses(map[group.NodeID]string{1: first.address})
	require.Eventually(t, func() bool { return first.Send(2, network.LaneNormal, newMessage("after")) }, testTimeout, pollInterval)
	require.Equal(t, newMessage("after"), receiveValue(t, second.messages))
}
