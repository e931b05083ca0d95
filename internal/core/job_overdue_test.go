package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/jobs"
	"github.com/nivara-health/quorate/internal/library/version"
)

// failingVisit counts itself in row n$run. It fails while the visited row names no peer.
const failingVisit = "add.$id.n$run,add.$peer.total"

// startFailingJob stores a valid row in b/1, and one without a peer in b/2.
func (c *jobCluster) startFailingJob(intervalSeconds int) {
	c.putRows("b/1", 1, "a/1")
	c.putRows("b/2", 1, "")
	c.run(fmt.Sprintf("start:peer:j:%s::%d:%d", failingVisit, startUnixNanos/1e9, intervalSeconds), "a/1")
	c.runFor(200 * time.Millisecond)
}

func (c *jobCluster) skipTime(duration time.Duration) {
	c.advanceTime(duration)
	c.runFor(2 * time.Second)
	for id := range group.ID(len(c.partitions)) {
		c.reopen(id)
	}
}

func (c *jobCluster) requireOverdueCount(expectedCount int) {
	job, partitionSum := c.getJob("peer/j/"), 0
	for _, partition := range c.partitions {
		partitionSum += int(partition.GetStatus().OverdueVisitCount)
	}
	listedCount := 0
	for _, failure := range job.Failures {
		if failure.IsRetrying && failure.RunId != "" {
			listedCount++
		}
	}
	require.Equal(c.t, []int{expectedCount, expectedCount, expectedCount}, []int{int(job.Jobs[0].OverdueVisitCount), partitionSum, listedCount})
}

func TestRunEndsWithoutAFailingVisitWhichCommitsLater(t *testing.T) {
	for _, partitions := range [][]group.ID{{0, 0}, {0, 1}} {
		c := newJobCluster(t, partitions...)
		c.startFailingJob(0)
		c.skipTime(59 * time.Minute)
		c.requireOverdueCount(0)
		c.skipTime(time.Minute)
		c.requireOverdueCount(1)
		c.requireCompletion("j", "1/1/false/")
		c.skipTime(30 * 24 * time.Hour)
		c.requireOverdueCount(1)

		c.putRows("b/2", 1, "a/1")
		c.skipTime(time.Hour)
		c.requireOverdueCount(0)
		require.Equal(t, "nj=1 nj=1", c.listVisits("b/1")+" "+c.listVisits("b/2"))
		counts := c.getJob("peer/j/").Jobs[0].Run.Counts
		require.Equal(t, []int64{2, 0}, []int64{counts.VisitedCount, counts.FailedCount})
		c.requireCompletion("j", "1/1/false/")
		c.requireNoRuns()
		c.requireReplayMatches()
	}
}

func TestEachRunKeepsItsScheduleAndItsVisitOfAFailingRow(t *testing.T) {
	c := newJobCluster(t, 0, 1)
	c.startFailingJob(10)
	c.runFor(41 * time.Second)
	require.Equal(t, 5, c.countVisits("b/1"))
	c.requireOverdueCount(4)
	c.putRows("b/2", 1, "a/1")
	c.deployJobs("2")
	c.runFor(2 * time.Second)
	c.requireOverdueCount(0)
	require.Equal(t, c.listVisits("b/1"), c.listVisits("b/2"))
	c.requireReplayMatches()
}

func TestVisitThatFailsOnAnotherPartitionBecomesOverdue(t *testing.T) {
	c := newJobCluster(t, 0, 1)
	c.putRows("b/1", 1, "a/1")
	c.run("start:peer:j:panic.jobs1,"+failingVisit, "a/1")
	c.runFor(200 * time.Millisecond)
	c.skipTime(time.Hour)
	c.requireOverdueCount(1)
	c.deployJobs("2")
	c.runFor(time.Second)
	require.Equal(t, "nj=1", c.listVisits("b/1"))
	c.requireNoRuns()
}

func TestOperatorGivesUpAnOverdueVisit(t *testing.T) {
	for _, isDiscard := range []bool{true, false} {
		c := newJobCluster(t, 0, 1)
		c.startFailingJob(0)
		c.skipTime(time.Hour)
		if isDiscard {
			require.Equal(t, wire.Code_CODE_OK, c.operate(1, wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, "peer"))
		} else {
			require.Equal(t, wire.Code_CODE_OK, c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "peer/j/"))
		}
		c.runFor(time.Second)
		c.requireOverdueCount(0)
		if job := c.getJob("peer/j/"); isDiscard {
			require.Equal(t, jobs.FailureDiscarded, job.Failures[0].Code)
		} else {
			require.True(t, job.Jobs[0].IsCancelled)
			require.Equal(t, "j", job.Failures[0].RunId, "the row stays listed")
		}
		c.putRows("b/2", 1, "a/1")
		c.skipTime(time.Hour)
		require.Empty(t, c.listVisits("b/2"))
		c.requireNoRuns()
	}
}

func TestPauseCoversOverdueVisitsOfWhichTheOwnerHasNotHeard(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		c := newJobCluster(t, 0, 1)
		c.startFailingJob(0)
		c.advanceTime(time.Hour)
		if c.applyItems(1); isReported {
			c.deliverAll()
		}
		c.operate(0, wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, "peer/j/")
		c.deliver(1, 0)
		require.Equal(t, []uint32{1}, c.getJob("peer/j/").Jobs[0].Run.UnpausedPartitions)
		c.runFor(time.Second)
		require.Empty(t, c.getJob("peer/j/").Jobs[0].Run.UnpausedPartitions)
		c.putRows("b/2", 1, "a/1")
		c.skipTime(time.Hour)
		require.Empty(t, c.listVisits("b/2"))
		require.EqualValues(t, 1, c.partitions[0].GetStatus().PausedJobCount)

		c.operate(0, wire.EffectAction_EFFECT_ACTION_RESUME_JOB, "peer/j/")
		c.skipTime(5 * time.Second)
		c.skipTime(5 * time.Second)
		require.Equal(t, "nj=1", c.listVisits("b/2"))
		require.Zero(t, c.partitions[0].GetStatus().PausedJobCount)
		c.requireNoRuns()
	}
}

func TestUpgradeCountsAPausedJobAndKeepsAFailingVisit(t *testing.T) {
	c := newJobClusterAtVersion(t, version.Fifth, 0, 1)
	c.startFailingJob(0)
	c.run(fmt.Sprintf("start:table:later:%s::%d", countVisit, startUnixNanos/1e9+86400), "a/1")
	c.operate(0, wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, "table/later/")
	c.protocolVersion = version.Sixth
	c.skipTime(time.Hour)
	c.requireOverdueCount(1)
	require.EqualValues(t, 1, c.partitions[0].GetStatus().PausedJobCount)
	c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "table/later/")
	require.Zero(t, c.partitions[0].GetStatus().PausedJobCount)
}

func TestVisitStaysInItsRunAtTheLimitOfOverdueRuns(t *testing.T) {
	c := newJobCluster(t, 0)
	c.checksInvariants = false
	c.putRows("a/1", 1, "")
	for index := range jobs.MaxOverdueRunCount + 1 {
		c.run(fmt.Sprintf("start:peer:j%d:%s", index, failingVisit), "a/1")
	}
	for range 2 + jobs.MaxOverdueRunCount/jobs.MaxRunCount {
		c.runFor(200 * time.Millisecond)
		c.advanceTime(time.Hour)
	}
	status := c.partitions[0].GetStatus()
	require.Equal(t, []uint64{jobs.MaxOverdueRunCount, jobs.MaxOverdueRunCount + 1}, []uint64{status.OverdueVisitCount, status.Sends.FailedCount})
}

func TestProtocol5DropsAVisitThatDelaysTheNextRun(t *testing.T) {
	for _, peer := range []string{"b/2", "a/1"} {
		c := newJobClusterAtVersion(t, version.Fifth, 0, 1)
		c.putRows("b/1", 1, "b/1")
		c.putRows("b/3", 1, peer)
		// The visit panics for the row of b/3, and is rejected for that of b/1.
		c.run("put:b/1:rk0:1", "b/1")
		c.run(fmt.Sprintf("start:peer:daily:absent.$id.r$key,panic::%d:86400 start:peer:once:absent.$id.r$key,panic", startUnixNanos/1e9), "a/1")
		for _, step := range []struct {
			delay            time.Duration
			expectedRunCount uint64
		}{{0, 1}, {23 * time.Hour, 1}, {2 * time.Hour, 2}} {
			c.advanceTime(step.delay)
			c.runFor(3 * time.Second)
			require.Equal(t, step.expectedRunCount, c.getJob("peer/daily/").Jobs[0].RunCount, peer)
		}
		c.requireCompletion("daily@2027-01-01T00:00:00Z", "0/2/false/")
		c.runFor(2 * time.Second)
		for _, key := range []string{"peer/daily/", "peer/once/"} {
			require.EqualValues(t, 1, c.getJob(key).Jobs[0].Run.Counts.RetryingCount, key)
		}
		c.requireReplayMatches()
	}
}
