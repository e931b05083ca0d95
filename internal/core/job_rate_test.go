package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVisitsThatHaveWaitedKeepTheRate(t *testing.T) {
	c := newJobCluster(t, 0)
	c.putRows("a/1", 40, "")
	c.run("start:table:j:panic.jobs1,"+countVisit+":10", "a/1")
	c.runFor(time.Minute)
	c.deployJobs("2")
	for previousCount, stepCount := 0, 0; previousCount < 40; stepCount++ {
		require.Less(t, stepCount, 10)
		c.runFor(time.Second)
		c.reopen(0)
		visitCount := c.countVisits("a/1")
		require.LessOrEqual(t, visitCount-previousCount, 16)
		previousCount = visitCount
	}
	c.runFor(time.Second)
	c.requireCompletion("j", "40/0/false/")
	c.requireNoRuns()
	c.requireReplayMatches()
}

func TestPartitionsDoNotAllVisitTheirFirstRowAtOnce(t *testing.T) {
	c, entityIDs := newJobCluster(t, 0, 1, 2, 3), []string{"a/1", "b/1", "c/1", "d/1"}
	for _, entityID := range entityIDs {
		c.putRows(entityID, 2, "")
	}
	c.run("start:table:j:"+countVisit+":1", "a/1")
	c.runFor(500 * time.Millisecond)
	for expectedCount := 1; expectedCount <= 4; expectedCount++ {
		visitCount := 0
		for _, entityID := range entityIDs {
			visitCount += c.countVisits(entityID)
		}
		require.Equal(t, expectedCount, visitCount)
		c.runFor(time.Second)
	}
}

func TestPartitionWithoutRowsFinishesBeforeItsTurn(t *testing.T) {
	c := newJobCluster(t, 0, 1, 2, 3)
	c.putRows("a/1", 1, "")
	c.run("start:table:j:"+countVisit+":1", "a/1")
	c.runFor(500 * time.Millisecond)
	c.requireCompletion("j", "1/0/false/")
}

func TestVisitThatFailsBeforeItsRunKeepsItsBackoffAfterADeployment(t *testing.T) {
	c := newJobCluster(t, 0, 1)
	c.putRows("b/1", 1, "a/1")
	c.run("start:peer:j:panic", "a/1")
	c.runFor(200 * time.Millisecond)
	c.run("rank:b/1:k0:2:", "b/1") // The row now names no valid entity.
	c.deployJobs("2")
	c.runFor(2 * time.Second)
	failed := c.partitions[1].sends.ListFailedSends(nil).Sends
	require.Len(t, failed, 1)
	require.Equal(t, "handler_error", failed[0].Failure.Code)
	require.Less(t, int(failed[0].Failure.TryCount), 5)
}
