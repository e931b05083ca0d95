package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/jobs"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// countVisit increments row n$key of the visited entity.
const countVisit = "add.$id.n$key"

type jobCluster struct {
	*testCluster
	controlIndex uint64
}

func newJobCluster(t *testing.T, partitions ...group.ID) *jobCluster {
	return newJobClusterAtVersion(t, version.Supported.Newest, partitions...)
}

func newJobClusterAtVersion(t *testing.T, protocolVersion uint32, partitions ...group.ID) *jobCluster {
	c := &jobCluster{testCluster: newTestClusterAtVersion(t, protocolVersion, partitions...), controlIndex: 1}
	c.checksInvariants, c.mayVisitRows = true, true
	c.deployJobs("1")
	return c
}

func (c *jobCluster) deployJobs(suffix string) {
	c.controlIndex++
	c.deployChanged(coretest.JobVersionPrefix+suffix, c.controlIndex, coretest.AddJobs)
}

// putRows stores the rows k0 and so on, with rank 2.
func (c *jobCluster) putRows(entityID string, rowCount int, peer string) {
	var script string
	for index := range rowCount {
		script += fmt.Sprintf("rank:%s:k%d:2:%s ", entityID, index, peer)
	}
	require.Empty(c.t, c.run(script, entityID))
}

// runFor applies an entry on each partition every 20 ms, and delivers all messages.
func (c *jobCluster) runFor(duration time.Duration) {
	for range duration / (20 * time.Millisecond) {
		c.advanceTime(20 * time.Millisecond)
		for id := range group.ID(len(c.partitions)) {
			c.applyItems(id)
		}
		c.deliverAll()
	}
}

func (c *jobCluster) getJob(key string) *wire.JobList {
	list := c.partitions[0].jobs.Owner.ListJobs(&wire.ListJobsRequest{Key: "script/" + key, IncludesFailures: true}, false)
	require.Len(c.t, list.Jobs, 1)
	return list
}

func (c *jobCluster) operate(id group.ID, action wire.EffectAction, key string) wire.Code {
	operation := &wire.EffectOperation{OperationId: c.makeID(), Action: action, Key: "script/" + key}
	return c.applyItems(id, &corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: operation}})[0].Code
}

func (c *jobCluster) listVisits(entityID string) string {
	return c.run("scan:"+entityID+":n:o:1000", entityID)
}

func (c *jobCluster) countVisits(entityID string) int {
	return len(strings.Fields(c.listVisits(entityID)))
}

// requireCompletion takes "visited/failed/is_cancelled/subject".
func (c *jobCluster) requireCompletion(runID, expected string) {
	require.Equal(c.t, "1 "+expected, c.run(fmt.Sprintf("get:a/done:%s get:a/counts:%[1]s", coretest.FormatRunKey(runID)), "a/done"))
}

// requireNoRuns requires that only the owner's records are left.
func (c *jobCluster) requireNoRuns() {
	c.requireNoSends()
	for _, partition := range c.partitions {
		for key := range readPairs(partition.store, state.JobPrefix, state.JobPrefix+1) {
			require.Contains(c.t, "ojfd", key[1:2])
		}
	}
}

func TestJobVisitsEachRowOnceWhereverItsEntitiesAre(t *testing.T) {
	for _, name := range []string{coretest.TableJob, coretest.PeerJob, coretest.IndexJob} {
		for _, partitions := range [][]group.ID{{0, 0, 0}, {0, 1, 0}, {1, 0, 2}} {
			c := newJobCluster(t, partitions...)
			c.putRows("a/1", 3, "c/1")
			c.putRows("b/1", 2, "c/1")
			for range 2 {
				c.run("start:"+name+":j:"+countVisit+",add.$peer.total:50", "c/1")
			}
			for range 50 {
				c.runFor(20 * time.Millisecond)
				for id := range group.ID(len(partitions)) {
					c.reopen(id)
				}
			}
			require.Equal(t, "nk0=1 nk1=1 nk2=1 nk0=1 nk1=1 5", c.listVisits("a/1")+" "+c.listVisits("b/1")+" "+c.run("get:c/1:total", "c/1"))
			c.requireCompletion("j", "5/0/false/")
			c.requireNoRuns()
		}
	}
}

func TestTableScanSeeksPastOtherRowsAndStaysInItsEntity(t *testing.T) {
	c := newJobCluster(t, 0, 1)
	for _, entityID := range []string{"b/1", "b/10", "b/2"} {
		c.putRows(entityID, 2, "")
		for index := range 40 {
			c.run(fmt.Sprintf("put:%s:a%d:1 put:%[1]s:z%[2]d:1", entityID, index), entityID)
		}
	}
	c.run("start:table:all:"+countVisit+" start:table:one:"+countVisit+"::::b/1", "a/1")
	c.runFor(200 * time.Millisecond)
	require.Equal(t, "nk0=2 nk1=2 nk0=1 nk1=1 nk0=1 nk1=1", c.listVisits("b/1")+" "+c.listVisits("b/10")+" "+c.listVisits("b/2"))
	c.requireNoRuns()
}

func TestRateBoundsAllPartitionsAndMakesUpForNoOutage(t *testing.T) {
	c := newJobCluster(t, 0, 1, 2, 3)
	c.checksInvariants = false
	c.putRows("a/1", 300, "")
	c.putRows("b/1", 300, "")
	c.run("start:table:j:"+countVisit+":100", "a/1")
	c.runFor(time.Second)
	visitCount := c.countVisits("a/1") + c.countVisits("b/1")
	require.InDelta(t, 95, visitCount, 10, "the partitions without rows have passed on their share")
	c.advanceTime(time.Hour)
	c.runFor(20 * time.Millisecond)
	require.InDelta(t, visitCount+5, c.countVisits("a/1")+c.countVisits("b/1"), 3)
}

func TestRunWaitsForTheRowsOfAnAcknowledgedTransaction(t *testing.T) {
	c := newJobCluster(t, 0, 1, 2)
	c.submit(c.newCommand("rank:b/1:k0:2:", "b/1", "c/1"))
	c.deliver(1, 2)
	c.submit(c.newCommand("start:table:j:"+countVisit, "a/1"))
	for range 5 {
		c.advanceTime(20 * time.Millisecond)
		c.applyItems(0)
		c.deliver(0, 1)
	}
	require.Len(t, c.partitions[1].jobs.Runs.ListRuns(), 1, "partition 2 has decided, and its outcome is on the way")
	c.runFor(200 * time.Millisecond)
	require.Equal(t, "nk0=1", c.listVisits("b/1"))
}

func TestIndexJobVisitsMovingRowsOnce(t *testing.T) {
	c := newJobCluster(t, 0)
	c.run("rank:a/1:first:2: rank:a/1:backward:5: rank:a/1:leaving:5: rank:a/1:deleted:5: rank:a/1:last:6: rank:a/1:outside:9:", "a/1")
	c.run("start:index:j:"+countVisit+",rank.$id.$key.7.:1", "a/1")
	c.runFor(100 * time.Millisecond)
	require.Equal(t, "nfirst=1", c.listVisits("a/1"))
	c.run("rank:a/1:backward:1: rank:a/1:leaving:8: delete:a/1:deleted", "a/1")
	c.runFor(4 * time.Second)
	require.Equal(t, "nbackward=1 nfirst=1 nlast=1", c.listVisits("a/1"))
	c.requireCompletion("j", "3/0/false/")
	c.requireNoRuns()
}

func TestIndexJobSurvivesTheRebuildOfItsIndex(t *testing.T) {
	c := newJobCluster(t, 0)
	c.run("rank:a/1:first:2: rank:a/1:second:5: rank:a/1:third:6:", "a/1")
	c.run("start:index:j:"+countVisit+":1", "a/1")
	c.runFor(100 * time.Millisecond)
	c.controlIndex++
	c.deploy("v1", c.controlIndex)
	c.advanceTime(2 * time.Hour)
	indexedCluster{expiringCluster{c.testCluster}}.finishIndexSteps()
	require.Contains(t, c.getJob("index/j/").Jobs[0].WaitingReason, "lacks the job")
	require.EqualValues(t, 1, c.partitions[0].GetStatus().BlockedJobRunCount)
	c.run("rank:a/1:third:1:", "a/1")
	c.deployJobs("1")
	c.runFor(4 * time.Second)
	require.Equal(t, "nfirst=1 nsecond=1 nthird=1", c.listVisits("a/1"))
}

func TestVisitIsSkippedIfItsRowChangesWhileItsHomeHoldsNoLock(t *testing.T) {
	c := newJobCluster(t, 0, 1)
	c.run("rank:a/1:row:2:b/1", "a/1")
	c.submit(c.newCommand("start:index:j:"+countVisit+",add.$peer.total", "a/1"))
	c.applyItems(0)
	require.EqualValues(t, 1, c.partitions[0].GetStatus().PendingAttemptCount)
	require.NotNil(t, c.submit(c.newCommand("rank:a/1:row:9:b/1", "a/1")).Record)
	c.runFor(200 * time.Millisecond)
	require.Empty(t, c.listVisits("a/1"))
	c.requireCompletion("j", "0/0/false/")
}

func TestFailedVisitsAreListedAndRetriedUntilAFixOrADiscard(t *testing.T) {
	for _, isFixed := range []bool{true, false} {
		c := newJobCluster(t, 0, 1)
		c.putRows("b/1", 2, "a/1")
		c.run("put:b/1:rk1:1 rank:b/1:k2:2:", "b/1")
		c.run("start:peer:j:absent.$id.r$key,panic.jobs1,"+countVisit, "a/1")
		c.runFor(2 * time.Second)
		describeFailures := func() (text string) {
			for _, failure := range c.getJob("peer/j/").Failures {
				text += fmt.Sprintf("%s %s %t,", failure.RowKey[len(failure.RowKey)-2:], failure.Code, failure.IsRetrying)
			}
			return text
		}
		require.Equal(t, "k0 handler_panic true,k1 rejected false,k2 handler_error true,", describeFailures(), "k2 names no valid entity")
		require.EqualValues(t, 2, c.getJob("peer/j/").Jobs[0].Run.Counts.RetryingCount)
		if isFixed {
			c.run("rank:b/1:k2:2:a/1", "b/1")
			c.deployJobs("2")
			c.runFor(time.Second)
			require.Equal(t, "k1 rejected false,", describeFailures())
			c.requireCompletion("j", "2/1/false/")
		} else {
			require.Equal(t, wire.Code_CODE_OK, c.operate(1, wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, "peer"))
			c.runFor(time.Second)
			require.Equal(t, "k0 discarded false,k1 rejected false,k2 discarded false,", describeFailures())
			c.requireCompletion("j", "0/3/false/")
		}
		c.requireNoRuns()
	}
}

func TestFailuresAndPendingVisitsAreBounded(t *testing.T) {
	c := newJobCluster(t, 0)
	c.checksInvariants = false
	c.putRows("a/1", 1100, "")
	c.run("start:table:rejected:fail.$id:100000 start:table:failing:panic:100000", "a/1")
	c.runFor(200 * time.Millisecond)
	c.requireCompletion("rejected", "0/1100/false/")
	require.Len(t, c.getJob("table/rejected/").Failures, jobs.MaxListedFailureCount)
	require.EqualValues(t, jobs.MaxPendingVisitCount, c.getJob("table/failing/").Jobs[0].Run.Counts.RetryingCount)

	c.run("stop:table:failing", "a/1")
	c.runFor(400 * time.Millisecond)
	c.requireCompletion("failing", fmt.Sprintf("0/%d/true/", jobs.MaxPendingVisitCount))
	c.requireNoRuns()
}

func TestPauseAndCancellationAreConfirmedOnlyWithoutAVisitInFlight(t *testing.T) {
	for _, action := range []wire.EffectAction{wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB} {
		c := newJobCluster(t, 0, 1)
		c.putRows("a/1", 3, "b/1")
		c.submit(c.newCommand("start:peer:j:"+countVisit+":1000:::a/1", "a/1"))
		for range 3 {
			c.advanceTime(20 * time.Millisecond)
			c.applyItems(0)
		}
		require.Equal(t, wire.Code_CODE_NOT_FOUND, c.operate(0, action, "peer/other/"))
		require.Equal(t, wire.Code_CODE_OK, c.operate(0, action, "peer/j/"))
		run := c.getJob("peer/j/").Jobs[0].Run
		require.NotEmpty(t, run.UnfinishedPartitions)
		require.Equal(t, action == wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, len(run.UnpausedPartitions) > 0)

		c.runFor(10 * time.Second)
		require.Equal(t, "nk0=1", c.listVisits("a/1"))
		require.Empty(t, c.getJob("peer/j/").Jobs[0].Run.UnpausedPartitions)
		c.operate(0, wire.EffectAction_EFFECT_ACTION_RESUME_JOB, "peer/j/")
		c.runFor(6 * time.Second)
		if action == wire.EffectAction_EFFECT_ACTION_PAUSE_JOB {
			c.requireCompletion("j", "3/0/false/")
		} else {
			c.requireCompletion("j", "1/0/true/")
		}
		c.requireNoRuns()
	}
}

func TestScheduleNeitherOverlapsNorBursts(t *testing.T) {
	c, key := newJobCluster(t, 0, 1), "table/daily/"
	c.putRows("b/1", 2, "")
	c.run(fmt.Sprintf("start:table:daily:%s::%d:86400", countVisit, startUnixNanos/1e9+3600), "a/1")
	requireRun := func(delay time.Duration, expectedCount uint64, expectedRunID string) {
		t.Helper()
		c.advanceTime(delay)
		c.runFor(200 * time.Millisecond)
		status := c.getJob(key).Jobs[0]
		require.Equal(t, []any{expectedCount, expectedRunID}, []any{status.RunCount, status.Run.GetRunId()})
	}
	requireRun(59*time.Minute, 0, "")
	requireRun(time.Minute, 1, "daily@2027-01-01T01:00:00Z")
	requireRun(5*24*time.Hour, 2, "daily@2027-01-02T01:00:00Z")
	requireRun(23*time.Hour, 2, "daily@2027-01-02T01:00:00Z")

	c.mayVisitRows = false
	requireRun(time.Hour, 3, "daily@2027-01-07T01:00:00Z")
	requireRun(3*24*time.Hour, 3, "daily@2027-01-07T01:00:00Z")
	require.Equal(t, "nk0=2 nk1=2", c.listVisits("b/1"))
	c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB_RUN, key)
	c.deliverAll()
	c.mayVisitRows = true
	requireRun(0, 4, "daily@2027-01-08T01:00:00Z")
	c.requireCompletion("daily@2027-01-07T01:00:00Z", "0/0/true/")
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB_RUN, key))

	c.operate(0, wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, key)
	requireRun(3*24*time.Hour, 4, "daily@2027-01-08T01:00:00Z")
	c.operate(0, wire.EffectAction_EFFECT_ACTION_RESUME_JOB, key)
	requireRun(0, 5, "daily@2027-01-11T01:00:00Z")
	c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, key)
	requireRun(2*24*time.Hour, 5, "daily@2027-01-11T01:00:00Z")
	require.Equal(t, "nk0=4 nk1=4", c.listVisits("b/1"))
	c.requireNoRuns()
}

func TestCancellationBeforeTheStartPreventsIt(t *testing.T) {
	c := newJobCluster(t, 0)
	c.putRows("a/1", 1, "")
	c.run("stop:table:j", "a/1")
	c.run("start:table:j:"+countVisit, "a/1")
	c.runFor(100 * time.Millisecond)
	require.Empty(t, c.listVisits("a/1"))
	c.requireNoRuns()
}

func TestStartWithAUsedIDAndAnotherRequestFailsUntilItIsDiscarded(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		c := newJobCluster(t, 0, 1)
		c.putRows("b/1", 2, "")
		c.run("start:table:j:"+countVisit+":10", "b/1")
		c.runFor(20*time.Millisecond + delay)
		c.run("start:table:j:"+countVisit+":10 start:table:j:"+countVisit+":11 start:table:j:add.$id.other:10", "b/1")
		c.runFor(4 * time.Second)
		c.reopen(0)
		failed := c.partitions[0].sends.ListFailedSends(nil).Sends
		require.Len(t, failed, 2, "an equal start is a repeat")
		require.Equal(t, []string{"table.control", "job_id_conflict"}, []string{failed[0].Handler, failed[0].Failure.Code})
		require.EqualValues(t, 2, c.partitions[0].GetStatus().Sends.FailedCount)

		require.Equal(t, wire.Code_CODE_OK, c.operate(0, wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, "table.control"))
		c.runFor(100 * time.Millisecond)
		require.Equal(t, "nk0=1 nk1=1", c.listVisits("b/1"))
		c.requireCompletion("j", "2/0/false/")
		c.requireNoRuns()
	}
}

func TestStartWithAUsedIDAndAnotherRequestReachesItsHandlerOnce(t *testing.T) {
	c := newJobCluster(t, 0, 1)
	c.deployChanged(coretest.JobVersionPrefix+"conflicts", c.controlIndex+1, func(manifest *wire.Manifest) {
		coretest.AddJobs(manifest)
		coretest.AddConflictHandler(manifest)
	})
	for _, script := range []string{"first", "first", "second"} {
		c.callers = [][]byte{wire.NewCaller(script+"-caller", "", []string{"admin"})}
		command := c.newCommand("start:table:j:"+script, "b/1")
		item := makeCommandItem(command)
		item.CallerNumber = 1
		require.NotNil(t, c.applyItems(1, item)[0].Record)
		c.runFor(200 * time.Millisecond)
	}
	require.Equal(t, "1 second/second-caller", c.run("get:a/conflicts:j get:a/conflicts:last", "a/conflicts"))
	c.requireCompletion("j", "0/0/false/first-caller")
	c.requireNoRuns()
}

func TestTenantReachesOnlyItsOwnRowsAndJobs(t *testing.T) {
	c := newJobCluster(t, 0, 1)
	c.putRows("b/1", 2, "north")
	c.putRows("b/2", 3, "south")
	c.controlIndex++
	c.deployChanged(coretest.JobVersionPrefix+"tenants", c.controlIndex, func(manifest *wire.Manifest) {
		coretest.AddJobs(manifest)
		manifest.Handlers[2].TenantField = "id0"
	})
	runAsTenant := func(tenant, script string) string {
		c.callers = [][]byte{wire.NewCaller(tenant+"-clinic", tenant, []string{"submit"})}
		command := c.newCommand(script, tenant)
		item := makeCommandItem(command)
		item.CallerNumber = 1
		return c.formatResult(c.applyItems(c.placement.GetPartition(command.Home), item)[0])
	}
	require.Equal(t, "handler_error", runAsTenant("north", "start:peer:j:"+countVisit))
	runAsTenant("south", "stop:table:j")
	runAsTenant("north", "start:table:j:"+countVisit+":2 start:table:second:"+countVisit+":2")
	c.runFor(100 * time.Millisecond)
	require.Len(t, c.partitions[1].jobs.Runs.ListRuns(), 1, "a tenant has one run at a time")
	c.runFor(4 * time.Second)
	require.Equal(t, "nk0=2 nk1=2", c.listVisits("b/1"))
	require.Empty(t, c.listVisits("b/2"))
	c.requireCompletion("j", "2/0/false/north-clinic")

	c.mayVisitRows = false
	runAsTenant("north", "start:table:third:"+countVisit)
	c.controlIndex++
	c.deployChanged(coretest.JobVersionPrefix+"closed", c.controlIndex, func(manifest *wire.Manifest) {
		coretest.AddJobs(manifest)
		for _, handler := range manifest.Handlers {
			handler.TenantField = ""
		}
	})
	c.mayVisitRows = true
	c.runFor(time.Second)
	require.Empty(t, c.listVisits("b/2"))
	require.Contains(t, c.getJob("table/third/north").Jobs[0].WaitingReason, "declares no tenant")
}

func TestCompletionRunsUnderTheStartingVersionIfTheActiveOneLacksItsHandler(t *testing.T) {
	for _, testCase := range []struct {
		protocolVersion uint32
		hasJob          bool
		expectedRow     string
	}{{version.Fifth, false, "1"}, {version.Fifth, true, "1"}, {version.Fourth, false, "1"}, {version.Fourth, true, "-"}} {
		c := newJobClusterAtVersion(t, testCase.protocolVersion, 0)
		c.putRows("a/1", 2, "")
		c.run("start:table:j:"+countVisit+":1", "a/1")
		c.runFor(100 * time.Millisecond)
		c.deployChanged(coretest.JobVersionPrefix+"2", c.controlIndex+1, func(manifest *wire.Manifest) {
			if testCase.hasJob {
				coretest.AddJobs(manifest)
				manifest.Jobs[0].CompletionHandler = ""
			}
		})
		c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "table/j/")
		c.runFor(100 * time.Millisecond)
		require.Equal(t, testCase.expectedRow, c.run("get:a/done:j", "a/done"), "%+v", testCase)
		c.requireNoRuns()
	}
}

func TestRunsBeyondTheLimitWaitAndEveryJobIsListed(t *testing.T) {
	const jobCount = jobs.MaxListedJobCount + 10
	c := newJobCluster(t, 0)
	c.checksInvariants, c.mayVisitRows = false, false
	c.putRows("a/1", 1, "")
	for index := range jobCount {
		c.run(fmt.Sprintf("start:table:j%03d:%s", index, countVisit), "a/1")
	}
	c.runFor(100 * time.Millisecond)
	require.Len(t, c.partitions[0].jobs.Runs.ListRuns(), jobs.MaxRunCount)
	owner := &c.partitions[0].jobs.Owner
	first := owner.ListJobs(&wire.ListJobsRequest{}, false)
	second := owner.ListJobs(&wire.ListJobsRequest{Cursor: first.NextCursor}, false)
	require.Len(t, append(first.Jobs, second.Jobs...), jobCount)
	require.Empty(t, second.NextCursor)
	require.Contains(t, second.Jobs[0].WaitingReason, "limit of unfinished runs")

	c.mayVisitRows = true
	c.runFor(5 * time.Second)
	require.Equal(t, fmt.Sprint("nk0=", jobCount), c.listVisits("a/1"))
	c.requireNoRuns()
}

func TestRecurringJobsThatAreAlwaysDueStarveNoWaitingRun(t *testing.T) {
	c := newJobCluster(t, 0)
	c.checksInvariants = false
	c.putRows("a/1", 3, "")
	for index := range jobs.MaxRunCount {
		c.run(fmt.Sprintf("start:table:busy%d::1:%d:1", index, startUnixNanos/1e9), "a/1")
	}
	c.runFor(100 * time.Millisecond)
	c.run("start:table:waiting:"+countVisit, "a/1")
	c.runFor(8 * time.Second)
	c.requireCompletion("waiting", "3/0/false/")
	for index := range jobs.MaxRunCount {
		require.Greater(t, c.getJob(fmt.Sprintf("table/busy%d/", index)).Jobs[0].RunCount, uint64(2))
	}
}

func TestReplicaThatRestartsSelectsTheSameRowsAcrossBatches(t *testing.T) {
	var states []map[string]string
	for _, restarts := range []bool{false, true} {
		c := newJobCluster(t, 0)
		c.checksInvariants = false
		for index := range 3 {
			c.putRows(fmt.Sprint("a/", index), 900, "")
		}
		c.run("start:table:j:"+countVisit+":5000", "a/1")
		for index := range 40 {
			if c.runFor(20 * time.Millisecond); restarts {
				c.reopen(0)
			}
			c.run(fmt.Sprintf("rank:a/2:k5-%d:2: delete:a/2:k%[1]d", index), "a/2")
		}
		require.Equal(t, []int{900, 900}, []int{c.countVisits("a/0"), c.countVisits("a/1")})
		require.NotContains(t, c.listVisits("a/2"), "=2")
		c.requireNoRuns()
		states = append(states, readPairs(c.partitions[0].store, state.MetadataKey, state.RowPrefix+1))
	}
	require.Equal(t, states[0], states[1])
}
