package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// requireNoService requires that the partition of entityID refuses commands, and reads on every replica.
func (c *testCluster) requireNoService(partition int, entityID string) {
	c.t.Helper()
	require.Equal(c.t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("add:"+entityID+":a", entityID)).Code)
	query := newQuery("get:"+entityID+":a", entityID)
	require.Equal(c.t, wire.Code_CODE_UNAVAILABLE, c.call(query).Code)
	query.GetQuery().SessionConsistency = true
	for _, replica := range c.groups[partition].replicas {
		require.Equal(c.t, wire.Code_CODE_UNAVAILABLE, replica.call(query).Code)
	}
}

func TestLostHalfIsNotReadableWhileThePeerIsUnreachable(t *testing.T) {
	for restoredID, entityID := range []string{"a/1", "b/1"} {
		c := newTestCluster(t, 1, 3, 3)
		restored := c.groups[restoredID]
		entryCount := len(restored.log)
		c.requireResult("1 1", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
		c.blockMessagesTo(c.groups[1-restoredID].replicas[0].config.ID)
		restored.rollBack(entryCount)
		restored.beginEpoch(2)
		c.RunFor(5 * time.Second)
		c.requireNoService(restoredID, entityID)
	}
}

func TestColdStartServesOnceEveryPeerHasAnswered(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	c.blockMessagesTo(2)
	c.groups[0].rollBack(len(c.groups[0].log))
	c.groups[0].beginEpoch(2)
	c.RunFor(5 * time.Second)
	c.requireNoService(0, "a/1")
	require.Contains(t, c.call(newQuery("get:a/1:a", "a/1")).Message, "[2]")
	c.getDelays = getDefaultDelays
	c.RunFor(time.Second)
	// The comparison is replicated, so the next leader does not repeat it.
	c.blockMessagesTo(2)
	c.groups[0].elect(2, true)
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestPeerWithAnUnappliedMessageOfLostHistoryDoesNotSettleTheComparison(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	home, decider := c.groups[0], c.groups[1]
	entryCount := len(home.log)
	decider.commitInterval = 10 * time.Second
	c.start(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	require.Len(t, decider.uncommitted, 1)
	home.rollBack(entryCount)
	home.beginEpoch(2)
	c.RunFor(3 * time.Second)
	c.requireNoService(0, "a/1")
	c.RunFor(30 * time.Second)
	require.True(t, home.getLeader().machine.GetChannels().IsHalted())
}

func TestDeciderDoesNotAbortALostDecisionBeforeTheComparison(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	decider := c.groups[2]
	entryCount := len(decider.log)
	command := c.start(c.newCommand("add:a/1:a add:b/1:a add:c/1:a", "a/1", "b/1", "c/1"))
	require.True(t, c.RunUntil(time.Second, func() bool { return len(decider.uncommitted) > 0 }))
	// The home learns the decision. Partition 1 does not, and offers the attempt again.
	c.blockMessagesTo(1)
	c.requireResult("1 1 1", command.waitForResponse())
	decider.rollBack(entryCount)
	c.blockMessagesTo(0)
	decider.beginEpoch(2)
	c.RunFor(5 * time.Second)
	require.NotEqual(t, wire.Code_CODE_OK, c.call(newQuery("get:b/1:a", "b/1")).Code)
}

func TestHomeDoesNotServeIfTheNextPartitionLostTheAttemptToo(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	entryCounts := []int{len(c.groups[0].log), len(c.groups[1].log)}
	decider := c.groups[2]
	c.start(c.newCommand("add:a/1:a add:b/1:a add:c/1:a", "a/1", "b/1", "c/1"))
	require.True(t, c.RunUntil(time.Second, func() bool { return len(decider.uncommitted) > 0 }))
	// No outcome is delivered, so both of the home's channels agree after the rollback.
	c.getDelays = func(group.NodeID, group.ID) []time.Duration { return nil }
	c.RunFor(10 * time.Millisecond)
	c.requireResult("1", c.call(newQuery("get:c/1:a", "c/1")))
	for index, entryCount := range entryCounts {
		c.groups[index].rollBack(entryCount)
		c.groups[index].beginEpoch(2)
	}
	c.getDelays = getDefaultDelays
	c.RunFor(5 * time.Second)
	require.False(t, c.groups[0].getLeader().machine.GetChannels().IsHalted())
	c.requireNoService(0, "a/1")
}

func TestComparisonIsLoggedOnlyWithTheCausesOfThePeersEpoch(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.requireResult("1 1", c.call(c.newCommand("add:b/1:a add:c/1:a", "b/1", "c/1")))
	c.RunFor(time.Second)
	cause := c.groups[1].getLeader().machine.Summarize().GetPositions().GetPositions(2)[0]
	observer := c.groups[0].getLeader().machine.GetChannels()
	require.False(t, observer.CoversPosition(cause))

	c.groups[1].rollBack(len(c.groups[1].log))
	c.groups[1].beginEpoch(2)
	for range 10_000 {
		c.RunFor(100 * time.Microsecond)
		if observer.GetChannel(1).GetPeerEpoch() == 2 {
			require.True(t, observer.CoversPosition(cause), "a restore that lacks the cause would discard the logged batch")
			return
		}
	}
	t.Fatal("partition 0 has not logged the new epoch of partition 1")
}

func TestColdStartLogsFewPositionsForEachPartition(t *testing.T) {
	const partitionCount = 128
	c := newTestCluster(t, 1, partitionCount, 1)
	c.RunFor(time.Second)
	for _, g := range c.groups {
		g.rollBack(len(g.log))
		g.beginEpoch(2)
	}
	c.RunFor(5 * time.Second)
	vectorCount := 0
	for _, g := range c.groups {
		require.Empty(t, g.getLeader().machine.GetChannels().ListUnconfirmedPeers())
		for _, logged := range g.log {
			entry := &corepb.Entry{}
			require.NoError(t, entry.UnmarshalVT(logged.Data))
			for _, item := range entry.Items {
				vectorCount += min(len(item.GetChannelBatch().GetPositions()), 1)
			}
		}
	}
	require.Less(t, vectorCount/partitionCount, partitionCount/2, "each partition logs up to three batches of each peer")
}
