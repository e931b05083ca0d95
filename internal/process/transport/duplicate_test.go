package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/network"
)

func TestSecondProcessWithOneIdentityIsRefusedAndTold(t *testing.T) {
	first, second := startPair(t, nil)
	require.True(t, first.Send(2, network.LaneUrgent, newMessage("before")))
	require.Equal(t, "before", string(receiveValue(t, second.messages).Payload))

	faults := make(chan error, 1024)
	cloneConfig := newConfig(1, second.address)
	cloneConfig.OnFault = func(err error) { faults <- err }
	clone := startNode(t, openListener(t, "127.0.0.1:0"), cloneConfig)
	require.True(t, clone.Send(2, network.LaneUrgent, newMessage("from the clone")))
	require.ErrorIs(t, receiveValue(t, faults), ErrDuplicateNode)
	require.NotZero(t, second.GetStatistics().DuplicateCount)

	require.True(t, first.Send(2, network.LaneUrgent, newMessage("after")))
	require.Equal(t, "after", string(receiveValue(t, second.messages).Payload))
}

func TestRestartedProcessIsNoDuplicate(t *testing.T) {
	first, second := startPair(t, nil)
	require.True(t, first.Send(2, network.LaneUrgent, newMessage("before")))
	receiveValue(t, second.messages)
	first.stop()

	restarted := startNode(t, openListener(t, first.address), newConfig(1, second.address))
	require.True(t, restarted.Send(2, network.LaneUrgent, newMessage("after")))
	require.Equal(t, "after", string(receiveValue(t, second.messages).Payload))
	require.Zero(t, second.GetStatistics().DuplicateCount)
}
