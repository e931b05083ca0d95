package partition

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

type batchCounts struct{ total, withPositions, relayed int }

// countBatches runs the cluster for duration, and counts the batches for which isCounted is true.
func (c *testCluster) countBatches(duration time.Duration, isCounted func(from, to group.ID) bool) (counts batchCounts) {
	c.observeBatch = func(to group.ID, message *corepb.PeerMessage) {
		if message.Hop == corepb.Hop_HOP_TO_RELAY {
			to = group.ID(message.RelayPartition)
		}
		if !isCounted(group.ID(message.ChannelBatch.Sender), to) {
			return
		}
		counts.total++
		counts.withPositions += min(len(message.ChannelBatch.Positions), 1)
		if message.Hop != corepb.Hop_HOP_UNSPECIFIED {
			counts.relayed++
		}
	}
	c.RunFor(duration)
	c.observeBatch = nil
	return counts
}

func countEveryBatch(_, _ group.ID) bool { return true }

// newRelayingCluster returns a cluster whose followers can relay, and in which node 1 leads every partition.
func newRelayingCluster(t *testing.T, partitionCount int) *testCluster {
	c := newTestCluster(t, 1, partitionCount, 3)
	for _, g := range c.groups {
		g.status.CurrentNodes = g.status.Voters
		g.elect(1, true)
	}
	c.RunFor(time.Second)
	return c
}

// beginColdStartWithSilentPeer leaves every partition but the last compared with the others, and none confirmed.
func (c *testCluster) beginColdStartWithSilentPeer() (isAmongOthers func(from, to group.ID) bool) {
	silentID := group.ID(len(c.groups) - 1)
	c.blockMessagesTo(silentID)
	for _, g := range c.groups {
		g.beginEpoch(2)
	}
	c.RunFor(900 * time.Millisecond)
	return func(from, to group.ID) bool { return from != silentID && to != silentID }
}

func TestComparedPeersAreSilentWhileAnotherIsMissing(t *testing.T) {
	t.Parallel()
	c := newRelayingCluster(t, 6)
	isAmongOthers := c.beginColdStartWithSilentPeer()
	require.Zero(t, c.countBatches(10*time.Second, isAmongOthers))
	c.getDelays = getDefaultDelays
	c.RunFor(5 * time.Second)
	c.requireResult("1 1", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
}

func TestPeerThatAnswersIsNotRelayedToWhileItIsUnconfirmed(t *testing.T) {
	t.Parallel()
	c := newRelayingCluster(t, 3)
	c.groups[0].beginEpoch(2)
	c.groups[2].isStalled = true // It answers, but never logs the new epoch.
	counts := c.countBatches(10*time.Second, countEveryBatch)
	require.Positive(t, counts.total)
	require.Zero(t, counts.relayed)
}

func TestNewLeaderSendsNoPositionsDuringAComparison(t *testing.T) {
	t.Parallel()
	c := newRelayingCluster(t, 6)
	isAmongOthers := c.beginColdStartWithSilentPeer()
	c.groups[0].elect(2, true)
	counts := c.countBatches(time.Second, isAmongOthers)
	require.Positive(t, counts.total)
	require.Zero(t, counts.withPositions)
}

func TestNewLeaderAndItsPeersExchangeNoPositionsOnSettledChannels(t *testing.T) {
	t.Parallel()
	c := newRelayingCluster(t, 6)
	c.requireResult("1 1 1", c.call(c.newCommand("add:a/1:a add:b/1:a add:c/1:a", "a/1", "b/1", "c/1")))
	c.RunFor(5 * time.Second)
	c.groups[0].elect(2, true)
	counts := c.countBatches(5*time.Second, countEveryBatch)
	require.Positive(t, counts.total)
	require.Zero(t, counts.withPositions)
	c.requireResult("2 2 2", c.call(c.newCommand("add:a/1:a add:b/1:a add:c/1:a", "a/1", "b/1", "c/1")))
}

func TestCrossPartitionCommandDoesNotWaitForTheProbesOfQuietChannels(t *testing.T) {
	t.Parallel()
	const partitionCount = 200
	c := newTestCluster(t, 1, partitionCount, 1)
	// Partition 1 probes partition 0 last, and one peer in each tick.
	c.groups[1].getLeader().config.CountReplicas = func() int { return 1 << 20 }
	c.groups[1].elect(1, true)
	require.Less(t, c.countBatches(200*time.Millisecond, func(from, _ group.ID) bool { return from == 1 }).total, partitionCount-1)
	startTime := c.GetElapsed()
	c.requireResult("1 1", c.call(c.newCommand("add:b/1:a add:a/1:a", "b/1", "a/1")))
	require.Less(t, c.GetElapsed()-startTime, 50*time.Millisecond)
}

func TestComparisonsShareTheirEntries(t *testing.T) {
	t.Parallel()
	const partitionCount = 128
	c := newTestCluster(t, 1, partitionCount, 1)
	entryCount := 0
	for _, g := range c.groups {
		entryCount -= len(g.log)
		g.beginEpoch(2)
	}
	c.RunFor(5 * time.Second)
	for _, g := range c.groups {
		require.Empty(t, g.getLeader().machine.GetChannels().ListUnconfirmedPeers())
		entryCount += len(g.log)
	}
	require.Less(t, entryCount/partitionCount, partitionCount/8, "each partition logs up to three batches of each peer")
}

func TestLostAnnouncementIsPolledForOnAChannelThatHasCarriedMessages(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 2, 3)
	c.requireResult("1 1", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
	c.RunFor(2 * time.Second)
	c.groups[1].commitInterval, c.groups[1].lastCommitTime = time.Second, c.GetElapsed()
	c.groups[0].beginEpoch(2)
	c.RunFor(100 * time.Millisecond)
	c.blockMessagesTo(0)
	c.RunFor(3 * time.Second)
	require.NotEmpty(t, c.groups[0].getLeader().machine.GetChannels().ListUnconfirmedPeers())
	c.getDelays = getDefaultDelays
	c.RunFor(5 * time.Second)
	require.Empty(t, c.groups[0].getLeader().machine.GetChannels().ListUnconfirmedPeers())
}

func TestComparisonsEndOnceBatchesAreNoLongerLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c := newTestCluster(t, seed, 3, 3)
		c.runTransactionsAndColdStarts(rand.New(rand.NewPCG(seed, 1)))
		c.groups[seed%3].beginEpoch(100)
		c.RunFor(300 * time.Millisecond)
		c.getDelays = getDefaultDelays
		c.RunFor(5 * time.Second)
		for _, g := range c.groups {
			require.Empty(t, g.getLeader().machine.GetChannels().ListUnconfirmedPeers(), "seed %d", seed)
		}
	}
}

func TestSettledLeaderLeavesARelayThatLosesItsReplies(t *testing.T) {
	t.Parallel()
	c := newRelayingCluster(t, 2)
	c.blockMessagesTo(1)
	c.groups[0].elect(2, true)
	c.RunFor(2500 * time.Millisecond) // Partition 0 has tried the direct path and node 1, and now relays through node 3.
	c.getDelays = getDefaultDelays
	require.Positive(t, c.countBatches(time.Second, countEveryBatch).relayed)

	c.isLinkCut = func(from, to group.NodeID) bool { return from == 3 && to == 1 }
	c.groups[1].beginEpoch(2)
	c.RunFor(5 * time.Second)
	require.Empty(t, c.groups[1].getLeader().machine.GetChannels().ListUnconfirmedPeers())
}

func TestLateComparisonIsNotRelayedWhileItsNodeAnswersOthers(t *testing.T) {
	t.Parallel()
	c := newRelayingCluster(t, 12)
	// The peers answer one after another, and the last one never does.
	c.getDelays = func(_ group.NodeID, to group.ID) []time.Duration {
		if to == 11 {
			return nil
		}
		return []time.Duration{transitDelay + time.Duration(to)*300*time.Millisecond}
	}
	c.groups[0].beginEpoch(2)
	isFromStarting := func(from, _ group.ID) bool { return from == 0 }
	require.Zero(t, c.countBatches(3*time.Second, isFromStarting).relayed)
	require.Positive(t, c.countBatches(30*time.Second, isFromStarting).relayed)
}
