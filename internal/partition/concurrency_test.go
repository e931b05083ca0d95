package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/wire"
)

// offerCommands sends commandsPerMillisecond for duration. It counts the receipts, and the refusals that Handle did and did not return itself.
func (c *testCluster) offerCommands(commandsPerMillisecond int, duration time.Duration) (receiptCount, immediateCount, delayedCount int) {
	var calls []*pendingCall
	for range duration.Milliseconds() {
		for range commandsPerMillisecond {
			if call := c.start(c.newCommand("add:a/1:a", "a/1")); call.Response != nil {
				immediateCount++
			} else {
				calls = append(calls, call)
			}
		}
		c.RunFor(time.Millisecond)
	}
	for _, call := range calls {
		if call.waitForResponse().Code == wire.Code_CODE_OK {
			receiptCount++
		}
	}
	return receiptCount, immediateCount, len(calls) - receiptCount
}

func TestSustainedOverloadIsRefusedBeforeTheApplyLoop(t *testing.T) {
	const capacityPerMillisecond = 16
	c := newTestCluster(t, 1, 1, 1)
	c.groups[0].commitInterval = maxItemsPerEntry / capacityPerMillisecond * time.Millisecond
	totalCount, _, _ := c.offerCommands(3*capacityPerMillisecond, 600*time.Millisecond)
	receiptCount, immediateCount, delayedCount := c.offerCommands(3*capacityPerMillisecond, 500*time.Millisecond)
	require.Greater(t, receiptCount, 500*capacityPerMillisecond*95/100)
	require.Less(t, delayedCount, immediateCount/100)
	totalCount += receiptCount

	c.RunFor(2 * time.Second)
	limits := &c.groups[0].getLeader().limits
	require.Zero(t, limits.normal.maxCount.Load()+limits.normal.pendingCount.Load())
	c.requireResult(fmt.Sprint(totalCount), c.call(newQuery("get:a/1:a", "a/1")))
}

func TestSlowerCommitsCauseNoLimitBelowThePipelineCapacity(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.offerCommands(1, 100*time.Millisecond)
	c.groups[0].commitInterval = 32 * time.Millisecond
	_, immediateCount, _ := c.offerCommands(2, 2*time.Second)
	require.Zero(t, immediateCount)
}

func TestLongCommitTimeAloneBeginsNoLimit(t *testing.T) {
	var limits concurrencyLimits
	limits.recordCommit(80*time.Millisecond, 0)
	for period := range time.Duration(limitPeriodCount) {
		limits.normal.resultCount, limits.normal.totalLatency = 1000, 1000*120*time.Millisecond
		limits.totalLoopDelay = 1000 * 5 * time.Millisecond
		limits.updateLimits((period + 1) * limitPeriod)
	}
	require.Zero(t, limits.normal.maxCount.Load())
}

func TestLimitLeavesANodeItsPipelineCapacity(t *testing.T) {
	for _, row := range []struct {
		nodeShare     float64
		resultCount   int
		expectedLimit int64
	}{{1, 400, pipelineCapacity}, {1, 100, 150}, {0.5, 300, pipelineCapacity / 2}, {0.01, 300, 96}} {
		limits := concurrencyLimits{nodeShare: row.nodeShare}
		limits.recordCommit(time.Millisecond, 0)
		for period := range time.Duration(limitPeriodCount) {
			limits.normal.resultCount, limits.normal.totalLatency = row.resultCount, time.Duration(row.resultCount)*64*time.Millisecond
			limits.totalLoopDelay = limits.normal.totalLatency / 4
			limits.updateLimits((period + 1) * limitPeriod)
		}
		require.Equal(t, row.expectedLimit, limits.normal.maxCount.Load(), "%+v", row)
	}
}

func TestBusyPartitionGathersRequestsWhileAnEntryIsInFlight(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	g := c.groups[0]
	c.call(c.newCommand("add:a/1:a", "a/1"))
	leader := g.getLeader().leader
	g.isStalled = true
	for range 3 {
		c.start(c.newCommand("add:a/1:a", "a/1"))
		c.RunFor(time.Millisecond)
	}
	require.Len(t, leader.proposals, 2)
	for range maxItemsPerEntry {
		c.start(c.newCommand("add:a/1:a", "a/1"))
	}
	c.RunFor(time.Millisecond)
	require.Len(t, leader.proposals, 3)
}

func TestBatchPriorityIsLimitedWhenItDelaysOtherRequests(t *testing.T) {
	var limits concurrencyLimits
	limits.recordCommit(time.Millisecond, 0)
	for period := range time.Duration(limitPeriodCount) {
		limits.normal.resultCount, limits.normal.totalLatency = 100, 100*100*time.Millisecond
		limits.totalLoopDelay = 1100 * 5 * time.Millisecond
		limits.batch.resultCount, limits.batch.totalLatency = 1000, 1000*100*time.Millisecond
		limits.updateLimits((period + 1) * limitPeriod)
	}
	require.Zero(t, limits.normal.maxCount.Load())
	require.EqualValues(t, 100, limits.batch.maxCount.Load(), "a tenth of the mean concurrency of 1,000")
}

func TestOldLockQueueRefusesAtOnce(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.blockMessagesTo(1)
	c.start(c.newCommand("add:a/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	waiting := c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(maxLockQueueDelay + time.Millisecond)
	refused := c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(time.Millisecond)
	require.Equal(t, wire.Code_CODE_OVERLOADED, refused.GetCode())
	require.Zero(t, c.groups[0].getLeader().limits.normal.pendingCount.Load())
	c.getDelays = getDefaultDelays
	c.requireResult("2", waiting.waitForResponse())
}
