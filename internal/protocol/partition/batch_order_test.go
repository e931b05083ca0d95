package partition

// The comparisons of a cold start wait for a shared entry. No later batch of the same peer may pass them.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/session"
)

// newComparingCluster returns a cluster whose partition 0 has had a cold start, holds a position of partition 1, and receives no batch.
func newComparingCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, 2, 3)
	c.requireResult("1 1", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
	c.RunFor(2 * time.Second)
	c.blockMessagesTo(0)
	c.groups[0].beginEpoch(2)
	c.RunFor(time.Second)
	return c
}

// buildBatchMessage returns the batch, with its positions, that sender would now send to receiver.
func (c *testCluster) buildBatchMessage(sender, receiver group.ID) *corepb.PeerMessage {
	machine := c.groups[sender].getLeader().machine
	summary, batch := machine.Summarize(), machine.BuildChannelBatch(receiver, 0, 0, 0)
	batch.Positions = summary.EncodePositions()
	return &corepb.PeerMessage{ChannelBatch: batch, ReceiverEpoch: c.groups[receiver].getLeader().machine.GetLineage().GetEpoch()}
}

// receiveBeforeHousekeeping lets the leader of partition 0 receive messages, and propose its acknowledgements at once.
func (c *testCluster) receiveBeforeHousekeeping(messages ...*corepb.PeerMessage) {
	receiver := c.groups[0].getLeader().leader
	for _, message := range messages {
		receiver.channels.ReceiveBatch(1, message)
	}
	receiver.proposeHousekeeping()
	c.getDelays = getDefaultDelays
	c.RunFor(5 * time.Second)
}

func TestPeerFenceIsLoggedIfHousekeepingFollowsTheComparison(t *testing.T) {
	t.Parallel()
	c := newComparingCluster(t)
	id := coretest.MakeID(c.GetUnixNanos(), 1)
	c.groups[1].beginEpoch(3)
	c.receiveBeforeHousekeeping(c.buildBatchMessage(1, 0))
	require.True(t, c.groups[0].getLeader().machine.GetChannels().MayPrecedePeerFence(id))
}

func TestComparisonEndsIfThePeerBeginsAnEpochBeforeItIsLogged(t *testing.T) {
	t.Parallel()
	c := newComparingCluster(t)
	c.groups[1].getLeader().leader.channels.ReceiveBatch(1, c.buildBatchMessage(0, 1))
	c.RunFor(time.Second)
	confirmation := c.buildBatchMessage(1, 0)
	require.True(t, confirmation.ChannelBatch.LoggedReceiverEpoch == 2 && confirmation.ChannelBatch.AllChannelsAgree)
	c.groups[1].beginEpoch(3)
	c.receiveBeforeHousekeeping(confirmation, c.buildBatchMessage(1, 0))
	for _, g := range c.groups {
		require.Empty(t, g.getLeader().machine.GetChannels().ListUnconfirmedPeers())
	}
}

// Partition 0 has lost its record of the peer's epoch, so the peer requests no comparison. Only the acknowledgement logs that epoch.
func TestAcknowledgementOfAPeerEpochHasItsCauses(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 2, 3)
	c.requireResult("1 1", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
	c.RunFor(5 * time.Second)
	entryCount := len(c.groups[0].log)
	epochStart := session.Position{Partition: 1, Epoch: 2, Index: uint64(len(c.groups[1].log) + 1)}
	c.groups[1].beginEpoch(epochStart.Epoch)
	c.RunFor(5 * time.Second)

	c.groups[1].isStalled = true // It never logs epoch 3, so none of its batches advances the comparison.
	c.groups[0].installOldDisks(entryCount)
	c.groups[0].beginEpoch(3)
	c.RunFor(5 * time.Second)
	channels := c.groups[0].getLeader().machine.GetChannels()
	require.Equal(t, []group.ID{1}, channels.ListUnconfirmedPeers())
	require.Equal(t, epochStart.Epoch, channels.GetChannel(1).PeerEpoch)
	require.True(t, channels.CoversPosition(epochStart))
}
