package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

type harness struct {
	*sdktest.Harness
	t *testing.T
}

// newHarness has three charges of payee P and two of Q in account A, and two of P in account B.
func newHarness(t *testing.T) harness {
	h := harness{sdktest.New(t, module), t}
	h.putCharges(chargesRequest{AccountID: "A", PayeeID: "P", KeyPrefix: "p", Count: 3, AmountCents: 10, Rank: 1})
	h.putCharges(chargesRequest{AccountID: "A", PayeeID: "Q", KeyPrefix: "q", Count: 2, AmountCents: 10, Rank: 2})
	h.putCharges(chargesRequest{AccountID: "B", PayeeID: "P", KeyPrefix: "p", Count: 2, AmountCents: 10})
	return h
}

func (h harness) putCharges(request chargesRequest) {
	_, err := sdktest.Call[sdk.Empty](h.Harness, "put_charges", request)
	require.NoError(h.t, err)
}

func (h harness) startJob(request startRequest) error {
	_, err := sdktest.Call[sdk.Empty](h.Harness, "start_job", request)
	return err
}

func (h harness) listReports(jobID string) []report {
	h.DeliverSends()
	result, err := sdktest.Call[page[report]](h.Harness, "list_reports", rowRequest{AccountID: jobID})
	require.NoError(h.t, err)
	return result.Rows
}

func TestJobVisitsTheSelectedRowsOnce(t *testing.T) {
	for name, test := range map[string]struct {
		request       startRequest
		expectedCount int
	}{
		"table":                    {startRequest{Name: "reprice"}, 7},
		"entity":                   {startRequest{Name: "reprice", AccountID: "A"}, 5},
		"prefix":                   {startRequest{Name: "reprice", KeyPrefix: "q"}, 2},
		"index whose entries move": {startRequest{Name: "rank", Step: 5}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			test.request.JobID = "j1"
			for _, expectedRunCount := range []int{1, 0} {
				require.NoError(t, h.startJob(test.request))
				require.Len(t, h.RunJobs(), expectedRunCount, "a job ID is used once")
			}
			require.Equal(t, []report{{RunID: "j1", CompletionCount: 1, VisitedCount: int64(test.expectedCount)}}, h.listReports("j1"))
		})
	}
}

func TestStartWithAUsedIDAndAnotherRequestReachesItsHandler(t *testing.T) {
	h := newHarness(t)
	h.SetCaller(sdk.Caller{Subject: "clinic", Tenant: "Q"})
	for _, step := range []int64{1, 1, 2} {
		require.NoError(t, h.startJob(startRequest{Name: "audit", JobID: "j2", Tenant: "Q", Step: step}))
	}
	require.Len(t, h.RunJobs(), 1)
	h.SetCaller(sdk.Caller{Subject: "office"})
	require.Equal(t, []report{
		{RunID: "conflict with step 2", CompletionCount: 1, Tenant: "Q"}, {RunID: "j2", CompletionCount: 1, VisitedCount: 2, Tenant: "Q"},
	}, h.listReports("j2"))
}

func TestRejectedVisitIsFinalAndFailedOneIsRetried(t *testing.T) {
	h := newHarness(t)
	h.putCharges(chargesRequest{AccountID: "A", PayeeID: "P", KeyPrefix: "\xc3\xa9", Count: 1})
	h.putCharges(chargesRequest{AccountID: "C", PayeeID: "P", KeyPrefix: "late", Count: 1, AmountCents: 1, InvalidMillis: 1000})
	require.NoError(t, h.startJob(startRequest{Name: "audit", JobID: "j1"}))
	run := h.RunJobs()[0]
	require.False(t, run.IsFinished)
	require.Len(t, run.Failures, 2)
	require.Empty(t, h.listReports("j1"))

	h.AdvanceTime(time.Second)
	run = h.RunJobs()[0]
	require.Equal(t, []sdktest.JobFailure{{EntityID: "A", Key: "\xc3\xa90", Err: sdk.Reject("no_amount", "amount_cents is 0")}}, run.Failures)
	require.Equal(t, []report{{RunID: "j1", CompletionCount: 1, VisitedCount: 8, FailedCount: 1}}, h.listReports("j1"))
}

func TestVisitGetsAKeyThatIsNotText(t *testing.T) {
	h := sdktest.New(t, module)
	require.NoError(t, h.Run(func(ctx *sdk.Context) error {
		charges.Put(ctx, "A", "\xff", charge{PayeeID: "P"})
		return nil
	}))
	require.NoError(t, harness{h, t}.startJob(startRequest{Name: "reprice", JobID: "j1", Step: 3}))
	h.RunJobs()
	sum, err := sdktest.Call[counter](h, "sum_charges", rowRequest{AccountID: "A"})
	require.NoError(t, err)
	require.EqualValues(t, 3, sum.Count)
}

func TestRecurringJobRunsOnceForAllMissedTimes(t *testing.T) {
	h, week := newHarness(t), 7*24*time.Hour
	start := time.Date(2030, time.January, 7, 6, 0, 0, 0, time.UTC)
	require.NoError(t, h.startJob(startRequest{Name: "pay", JobID: "weekly", StartUnixSeconds: start.Unix(), IntervalSeconds: int64(week.Seconds())}))
	var runIDs []string
	for _, offset := range []time.Duration{-1, 0, 0, 3*week + time.Hour, 3*week + 2*time.Hour, 4 * week} {
		h.SetTime(start.Add(offset))
		for _, run := range h.RunJobs() {
			runIDs = append(runIDs, run.RunID)
		}
	}
	require.Equal(t, []string{"weekly@2030-01-07T06:00:00Z", "weekly@2030-01-14T06:00:00Z", "weekly@2030-02-04T06:00:00Z"}, runIDs)
	require.Len(t, h.GetPendingIntents(), 7)

	require.NoError(t, h.startJob(startRequest{Name: "pay", JobID: "weekly", IsCancellation: true}))
	h.AdvanceTime(week)
	require.Empty(t, h.RunJobs())
}

func TestTenantReachesOnlyItsOwnRowsAndJobs(t *testing.T) {
	h := newHarness(t)
	for _, tenant := range []string{"P", "Q"} {
		h.SetCaller(sdk.Caller{Subject: "clinic", Tenant: tenant})
		require.ErrorContains(t, h.startJob(startRequest{Name: "reprice", JobID: "j1", Tenant: tenant}), "declares no tenant")
		require.NoError(t, h.startJob(startRequest{Name: "audit", JobID: "j1", Tenant: tenant}))
	}
	require.NoError(t, h.startJob(startRequest{Name: "audit", JobID: "j1", Tenant: "Q", IsCancellation: true}))
	require.Equal(t, []sdktest.JobRun{{Name: "audit", JobID: "j1", RunID: "j1", VisitedCount: 5, IsFinished: true}}, h.RunJobs())
}

func TestJobWaitsWhileTheDeployedVersionLacksIt(t *testing.T) {
	h, earlier := newHarness(t), *module
	earlier.Jobs, earlier.Handlers = nil, slices.Clone(module.Handlers[:2])
	require.NoError(t, h.startJob(startRequest{Name: "reprice", JobID: "j1"}))
	h.Deploy(&earlier)
	require.Empty(t, h.RunJobs())
	h.Deploy(module)
	require.Equal(t, 7, h.RunJobs()[0].VisitedCount)
}

func TestInvalidStartRejectsItsCommand(t *testing.T) {
	for expectedText, request := range map[string]startRequest{
		"job ID is invalid":             {Name: "pay", JobID: "a/b"},
		"RowsPerSecond is -1":           {Name: "pay", JobID: "j", RowsPerSecond: -1},
		"StartTime is not":              {Name: "pay", JobID: "j", IntervalSeconds: 60},
		"the job's source is an index":  {Name: "rank", JobID: "j", AccountID: "A"},
		"more than 100 years":           {Name: "pay", JobID: "j", StartUnixSeconds: 1 << 40},
		"without control characters":    {Name: "pay", JobID: "j", AccountID: "\n"},
		"expected whole seconds from 0": {Name: "pay", JobID: "j", StartUnixSeconds: 1, IntervalSeconds: -1},
	} {
		h := newHarness(t)
		require.ErrorContains(t, h.startJob(request), expectedText)
		require.Empty(t, h.RunJobs())
	}
}

func TestInvalidJobDeclarationIsRefused(t *testing.T) {
	completion := repriceJob.OnCompletion("finish_again", recordResult, reportEntity.Declare("{job_id}"))
	for expectedText, change := range map[string]func(*sdk.Module){
		"is missing from Module.Jobs":        func(m *sdk.Module) { m.Jobs = nil },
		"already has the completion handler": func(m *sdk.Module) { m.Handlers = append(slices.Clip(m.Handlers), completion) },
		"already has a handler of OnIDConflict": func(m *sdk.Module) {
			m.Handlers = append(slices.Clip(m.Handlers), auditJob.OnIDConflict("refuse_again", recordConflict, reportEntity.Declare("{job_id}")))
		},
		"the name is used twice": func(m *sdk.Module) { m.Jobs = append(slices.Clip(m.Jobs), repriceJob) },
		`tenant field "request.step"`: func(m *sdk.Module) {
			m.Jobs = append(slices.Clip(m.Jobs), sdk.NewJob("other", charges, repriceCharge).RequireTenant("request.step"))
		},
	} {
		changed := *module
		change(&changed)
		_, err := changed.Compile()
		require.ErrorContains(t, err, expectedText)
	}
}

func TestFailingVisitOutlivesItsRunAndCommitsOnce(t *testing.T) {
	start := time.Date(2030, time.January, 7, 6, 0, 0, 0, time.UTC)
	for interval, deadline := range map[time.Duration]time.Duration{0: time.Hour, time.Minute: time.Minute, 24 * time.Hour: time.Hour} {
		h := newHarness(t)
		h.SetTime(start)
		h.putCharges(chargesRequest{AccountID: "C", PayeeID: "P", KeyPrefix: "late", Count: 1, AmountCents: 1, InvalidMillis: (48 * time.Hour).Milliseconds()})
		require.NoError(t, h.startJob(startRequest{Name: "audit", JobID: "j", StartUnixSeconds: start.Unix(), IntervalSeconds: int64(interval.Seconds())}))
		for _, offset := range []time.Duration{0, deadline - 1, deadline} {
			h.SetTime(start.Add(offset))
			run := h.RunJobs()[0]
			require.Len(t, run.Failures, 1)
			require.Equal(t, offset == deadline, run.IsFinished)
		}
		completed := h.listReports("j")[0]
		require.Equal(t, []int64{1, 7, 1}, []int64{completed.CompletionCount, completed.VisitedCount, completed.FailedCount})

		h.SetTime(start.Add(24 * time.Hour))
		require.Len(t, h.RunJobs(), 1+int(min(interval, 1)), "the overdue visit is retried beside any next run")
		h.SetTime(start.Add(48 * time.Hour))
		require.Equal(t, sdktest.JobRun{Name: "audit", JobID: "j", RunID: completed.RunID, VisitedCount: 8, Failures: []sdktest.JobFailure{}, IsFinished: true}, h.RunJobs()[0])
		h.RunJobs()
		visits, err := sdktest.Call[page[counter]](h.Harness, "list_visits", rowRequest{AccountID: "C"})
		require.NoError(t, err)
		require.Len(t, visits.Rows, len(h.listReports("j")), "each run has visited the row")
		require.Equal(t, counter{Key: completed.RunID + " late0 P", Count: 1}, visits.Rows[0])
		require.Equal(t, completed, h.listReports("j")[0])
	}
}
