package partition

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// gatedCluster has three partitions on three nodes, all with the archive.
type gatedCluster struct {
	*archivedCluster
	checkpoint.ArchiveClient
	// isFailing and writeCounts are indexed by partition.
	isFailing   [3]bool
	writeCounts [3]int
}

// settleTime exceeds the time in which an idle cluster logs its acknowledgements and archives them.
const settleTime = 10 * time.Second

func newGatedCluster(t *testing.T, protocolVersion uint32) *gatedCluster {
	c := &gatedCluster{archivedCluster: attachArchive(t, newTestClusterAtVersion(t, 1, 3, 3, protocolVersion))}
	c.ArchiveClient, c.archive.Client = c.archive.Client, c
	for _, g := range c.groups {
		for _, replica := range g.replicas {
			replica.setArchive(c.archive)
			replica.archiving.ReplaceArchiver(nil)
		}
		g.elect(1, true)
	}
	c.RunFor(settleTime)
	return c
}

func (c *gatedCluster) WriteSegment(ctx context.Context, segment *auditlog.Segment, cluster *config.Cluster) error {
	if c.isFailing[segment.Partition] {
		return errors.New("outage")
	}
	c.writeCounts[segment.Partition]++
	return c.ArchiveClient.WriteSegment(ctx, segment, cluster)
}

func (c *gatedCluster) commitCommand(script string, entityIDs ...string) {
	c.t.Helper()
	response := c.call(c.newCommand(script, entityIDs...))
	require.NotNil(c.t, response.Receipt, response.Message)
}

func (c *gatedCluster) requireCallCount(expected int) {
	c.t.Helper()
	c.RunFor(settleTime)
	require.Len(c.t, c.gateway.Log.Calls, expected)
}

func (c *gatedCluster) requireAwaited(expected ...uint32) {
	c.t.Helper()
	request := &wire.Request{Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}}
	status := c.group.getLeader().call(request).GetPartitionStatus()
	require.Equal(c.t, expected, status.AwaitedPartitions)
	require.Greater(c.t, time.Duration(status.FrontierLagNanos), settleTime/2)
	require.Greater(c.t, c.group.getLeader().GetArchiving().GetFrontierLag(), settleTime/2)
}

func TestIntentWaitsUntilTheArchiveHasItsCauses(t *testing.T) {
	for awaited, name := range []string{"its own entry", "a direct cause", "a transitive cause"} {
		t.Run(name, func(t *testing.T) {
			c := newGatedCluster(t, version.Supported.Newest)
			c.isFailing[awaited] = true
			c.commitCommand("add:c/1:a add:b/1:a", "c/1", "b/1")
			c.commitCommand("add:b/1:a emit:a/1:claim", "b/1", "a/1")
			c.requireCallCount(0)
			c.requireAwaited(uint32(awaited))
			c.group.elect(2, true)
			c.requireCallCount(0)
			c.isFailing[awaited] = false
			c.requireCallCount(1)
			require.Zero(t, c.group.getLeader().GetArchiving().GetFrontierLag())
		})
	}
}

func TestIntentDoesNotWaitForAnUnrelatedPartition(t *testing.T) {
	c := newGatedCluster(t, version.Supported.Newest)
	c.commitCommand("add:c/1:a add:a/1:a", "c/1", "a/1")
	c.RunFor(settleTime)
	c.isFailing[2] = true
	c.commitCommand("add:c/1:a", "c/1")
	c.commitCommand("emit:a/1:claim", "a/1")
	c.requireCallCount(1)
}

func TestIntentBecomesStableUnderContinuousTransactions(t *testing.T) {
	c := newGatedCluster(t, version.Supported.Newest)
	c.latency = 8 * time.Second // The queue of samples fills.
	c.commitCommand("add:b/1:a emit:a/1:claim", "b/1", "a/1")
	for deadline := c.GetElapsed() + 3*c.latency; len(c.gateway.Log.Calls) == 0; c.RunFor(90 * time.Millisecond) {
		require.Less(t, c.GetElapsed(), deadline)
		c.commitCommand("add:b/1:a add:a/1:a", "b/1", "a/1")
	}
}

func TestEveryLoggedBatchNamesThePositionOfItsSender(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Third, version.Fourth} {
		c := newTestClusterAtVersion(t, 1, 2, 1, protocolVersion)
		c.call(c.newCommand("add:b/1:a add:a/1:a", "b/1", "a/1"))
		c.RunFor(settleTime)
		c.groups[1].beginEpoch(2)
		c.RunFor(settleTime)
		emptyBatchCounts := map[uint64]int{}
		for _, logged := range c.groups[0].log {
			entry := &corepb.Entry{}
			require.NoError(t, entry.UnmarshalVT(logged.Data))
			for _, item := range entry.Items {
				if batch := item.GetChannelBatch(); batch != nil && len(batch.Messages) == 0 {
					positions, err := session.Decode(batch.Positions)
					require.NoError(t, err)
					require.Len(t, positions.GetPositions(1), 1)
					emptyBatchCounts[positions.GetPositions(1)[0].Epoch]++
				}
			}
		}
		require.Len(t, emptyBatchCounts, 2, "expected an acknowledgement in epoch 1 and a comparison in epoch 2")
	}
}

func TestIdleClusterWritesNoSegment(t *testing.T) {
	c := newGatedCluster(t, version.Supported.Newest)
	c.commitCommand("add:b/1:a emit:a/1:claim", "b/1", "a/1")
	c.requireCallCount(1)
	c.RunFor(time.Minute)
	writeCounts := c.writeCounts
	c.RunFor(5 * time.Minute)
	require.Equal(t, writeCounts, c.writeCounts)
	for _, g := range c.groups {
		require.EqualValues(t, len(g.log), g.getLeader().leader.effects.GetStableIndex())
	}
}

func TestFinalizedUpgradeGatesOnlyLaterIntents(t *testing.T) {
	c := newGatedCluster(t, version.Third)
	c.isFailing = [3]bool{true, true, true}
	c.commitCommand("emit:a/1:earlier", "a/1")
	c.requireCallCount(1)
	c.protocolVersion = version.OldestServed
	c.RunFor(settleTime)
	c.commitCommand("emit:a/1:later", "a/1")
	c.requireCallCount(1)
	c.isFailing = [3]bool{false, false, true}
	c.requireCallCount(1)
	c.requireAwaited(2) // It is idle and unrelated, but has never published.
	c.isFailing[2] = false
	c.requireCallCount(2)
}

func TestEpochIsPublishedOnlyOnceItsChannelsAreConfirmed(t *testing.T) {
	c := newGatedCluster(t, version.Supported.Newest)
	newEpoch := session.Position{Partition: 1, Epoch: 2}
	c.blockMessagesTo(1)
	c.groups[1].beginEpoch(2)
	c.RunFor(time.Minute)
	require.False(t, c.frontier.CoversPosition(newEpoch))
	c.getDelays = getDefaultDelays
	c.RunFor(settleTime)
	require.True(t, c.frontier.CoversPosition(newEpoch))
}

func TestLaterEpochDoesNotCoverTheEntriesOfAnEarlierLeader(t *testing.T) {
	c := newGatedCluster(t, version.Supported.Newest)
	c.isFailing[0] = true
	c.commitCommand("emit:a/1:claim", "a/1")
	c.frontier.PublishPositions(session.Position{Partition: 0, Epoch: 2, Index: 1000})
	c.requireCallCount(0)
}

func TestStabilityWaiterHasItsCausesArchivedAtOnce(t *testing.T) {
	c := newGatedCluster(t, version.Supported.Newest)
	var results []bool
	commitAndWait := func() {
		c.commitCommand("add:b/1:a add:a/1:a", "b/1", "a/1")
		l := c.group.getLeader().leader
		l.effects.WaitUntilStable(l.outputs.GetExecutedIndex(), func(isStable bool) { results = append(results, isStable) })
		c.RunFor(3 * view.NodeTickInterval)
	}
	commitAndWait()
	commitAndWait()
	c.isFailing[1] = true
	commitAndWait()
	require.Equal(t, []bool{true, true}, results)
	c.group.elect(2, true)
	require.Equal(t, []bool{true, true, false}, results)
}

func TestIntentsOfOneSegmentAreNotSentInABurst(t *testing.T) {
	const intentCount, intentsPerTick = 1000, 10
	c := newGatedCluster(t, version.Supported.Newest)
	c.commitCommand("emit:a/1:first", "a/1")
	c.requireCallCount(1)
	startTime := c.GetElapsed()
	for index := range intentCount {
		c.commitCommand(fmt.Sprint("emit:a/1:", index), "a/1")
		c.RunFor(startTime + time.Duration(index+1)*view.NodeTickInterval/intentsPerTick - c.GetElapsed())
	}
	callsUnderLoad := c.gateway.Log.Calls[1:]
	require.Greater(t, len(callsUnderLoad), intentCount/2)
	c.requireCallCount(1 + intentCount)
	callCounts := map[time.Time]int{}
	for _, call := range c.gateway.Log.Calls {
		callCounts[call.Time.Truncate(view.NodeTickInterval)]++
	}
	maxCallCount := slices.Max(slices.Collect(maps.Values(callCounts)))
	t.Logf("at most %d calls in %s", maxCallCount, view.NodeTickInterval)
	require.LessOrEqual(t, maxCallCount, 3*intentsPerTick)
	var longestGap time.Duration
	for index, call := range callsUnderLoad[1:] {
		longestGap = max(longestGap, call.Time.Sub(callsUnderLoad[index].Time))
	}
	t.Logf("at most %s between two calls", longestGap)
	require.LessOrEqual(t, longestGap, 2*view.NodeTickInterval, "the calls of one segment last until the next segment")
}
