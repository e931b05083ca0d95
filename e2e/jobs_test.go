package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// jobCluster has the billing module, with the accounts r00/A on partition 0 and r01/A on partition 1.
type jobCluster struct{ feedCluster }

func startJobCluster(t *testing.T, chargeCount int, options localcluster.Options) jobCluster {
	options.ReplicaCount, options.PartitionCount, options.ModuleDirectory = options.NodeCount, 2, "../internal/testmodules/billing"
	c := jobCluster{startFeedCluster(t, options)}
	for partition := range 2 {
		c.putCharges(fmt.Sprintf(`"account_id": "r0%d/A", "payee_id": "r0%d/P", "key_prefix": "c", "count": %d, "amount_cents": 5`, partition, 1-partition, chargeCount))
	}
	return c
}

func (c jobCluster) putCharges(fields string) {
	submitAccepted(c.t, c.Client, "billing", "put_charges", `{"rank": 1, `+fields+`}`)
}

func (c jobCluster) startJob(name, jobID, fields string) client.JobKey {
	submitAccepted(c.t, c.Client, "billing", "start_job", fmt.Sprintf(`{"name": %q, "job_id": %q, "tenant": "", %s}`, name, jobID, fields))
	return client.JobKey{Module: "billing", Name: name, ID: jobID}
}

func (c jobCluster) waitForJob(key client.JobKey, isExpected func(client.Job) bool) client.Job {
	c.t.Helper()
	return waitForJob(c.t, c.Client, key, isExpected)
}

func waitForJob(t *testing.T, connection *client.Client, key client.JobKey, isExpected func(client.Job) bool) (job client.Job) {
	t.Helper()
	waitUntil(t, func() (err error) {
		if job, err = connection.GetJob(t.Context(), key); err == nil && (job.Run == nil || !isExpected(job)) {
			return fmt.Errorf("the job is %+v, with the run %+v", job, job.Run)
		}
		return err
	})
	return job
}

func isJobFinished(job client.Job) bool { return job.State == client.JobFinished }

// requireSingleVisits requires that each account has chargeCount visits of the run, of as many rows.
func (c jobCluster) requireSingleVisits(runID string, chargeCount int) {
	c.t.Helper()
	for _, accountID := range []string{"r00/A", "r01/A"} {
		var page struct {
			Rows []struct {
				Key   string
				Count int
			}
		}
		require.NoError(c.t, json.Unmarshal([]byte(queryJSON(c.t, c.Cluster, "billing", "list_visits", fmt.Sprintf(`{"account_id": %q, "key": %q}`, accountID, runID))), &page))
		visitedCount := 0
		for _, row := range page.Rows {
			if strings.HasPrefix(row.Key, runID+" ") {
				require.Equal(c.t, 1, row.Count, row.Key)
				visitedCount++
			}
		}
		require.Equal(c.t, chargeCount, visitedCount)
	}
}

func (c jobCluster) waitForSinglePayments(expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		callLog, err := os.ReadFile(c.GetClusterFile().Gateway.CallLog)
		isPaid := map[string]bool{}
		for _, call := range parseJSONLines[struct {
			Outcome string
			Body    json.RawMessage
		}](c.t, string(callLog[:strings.LastIndexByte(string(callLog), '\n')+1])) {
			if call.Outcome == "applied" {
				require.False(c.t, isPaid[string(call.Body)], "%s was paid twice", call.Body)
				isPaid[string(call.Body)] = true
			}
		}
		if err == nil && len(isPaid) != expectedCount {
			return fmt.Errorf("%d charges are paid, expected %d", len(isPaid), expectedCount)
		}
		return err
	})
}

func TestOperatorListsPausesResumesAndCancelsJobs(t *testing.T) {
	t.Parallel()
	c := startJobCluster(t, 3, localcluster.Options{NodeCount: 1})
	require.Len(t, strings.Split(strings.TrimSpace(c.runCommand(0, "jobs", "list").stdout), "\n"), 1)
	require.Contains(t, c.runCommand(1, "jobs", "pause", "billing", "audit", "missing").stderr, "no job has been started")
	require.Contains(t, c.runCommand(1, "jobs", "pause", "billing", "audit", "a b").stderr, "job ID is invalid")

	// The run cannot end while the visit of late0 fails.
	c.putCharges(`"account_id": "r01/B", "payee_id": "r00/P", "key_prefix": "late", "count": 1, "amount_cents": 5, "invalid_millis": 86400000`)
	c.putCharges(`"account_id": "r01/B", "payee_id": "r00/P", "key_prefix": "zero", "count": 1, "amount_cents": 0`)
	key := c.startJob("rank", "first", `"step": 1`)
	c.waitForJob(key, func(job client.Job) bool { return job.Run.VisitedCount+job.Run.FailedCount+job.Run.RetryingCount == 8 })
	require.Equal(t, []client.JobFailure{
		{Entity: "billing_account:r01/B", Key: "late0", Code: "handler_error", Message: "the charge is not valid yet", IsRetrying: true, RunID: "first"},
		{Entity: "billing_account:r01/B", Key: "zero0", Code: "no_amount", Message: "amount_cents is 0", RunID: "first"},
	}, parseJSONLines[client.JobFailure](t, c.runCommand(0, "jobs", "failures", "billing", "rank", "first", "--json").stdout))
	require.Contains(t, c.runCommand(0, "jobs", "failures", "billing", "rank", "first").stdout, `"no_amount"`)
	require.Equal(t, "Job first is paused.\n", c.runCommand(0, "jobs", "pause", "billing", "rank", "first", "--wait", "10m").stdout)
	require.Equal(t, "Job first is running.\n", c.runCommand(0, "jobs", "resume", "billing", "rank", "first").stdout)
	c.runCommand(0, "sends", "discard", "billing", "rank")
	require.EqualValues(t, 2, c.waitForJob(key, isJobFinished).Run.FailedCount)
	c.requireSingleVisits("first", 3)

	key = c.startJob("pay", "weekly", `"start_unix_seconds": 1767225600, "interval_seconds": 315360000, "key_prefix": "c"`)
	c.waitForJob(key, func(job client.Job) bool { return job.State == client.JobScheduled })
	c.waitForSinglePayments(6)
	jobs := parseJSONLines[client.Job](t, c.runCommand(0, "jobs", "list", "--unfinished", "--json").stdout)
	require.Len(t, jobs, 1)
	require.Equal(t, "weekly@2026-01-01T00:00:00Z", jobs[0].Run.RunID)
	require.Contains(t, c.runCommand(1, "jobs", "cancel", "billing", "pay", "weekly", "--run-only").stderr, "no unfinished run")
	require.Equal(t, "Job weekly is cancelled.\n", c.runCommand(0, "jobs", "cancel", "billing", "pay", "weekly").stdout)
	require.Contains(t, c.runCommand(0, "jobs", "list").stdout, "cancelled")
	waitUntil(t, func() error {
		if actions := c.runCommand(0, "cluster", "actions").stdout; !strings.Contains(actions, "/v1/jobs/billing/rank/first/pause") ||
			!strings.Contains(actions, "/v1/jobs/billing/pay/weekly/cancel") {
			return fmt.Errorf("the operator actions are %s", actions)
		}
		return nil
	})
}

func TestFailingRowIsShownAndPaidOnceWhileItsScheduleContinues(t *testing.T) {
	t.Parallel()
	c := startJobCluster(t, 1, localcluster.Options{NodeCount: 1})
	const lateCharge = `"account_id": "r01/B", "payee_id": "r00/P", "key_prefix": "late", "count": 1, "amount_cents": 5`
	c.putCharges(lateCharge + `, "invalid_millis": 86400000`)
	key := c.startJob("pay", "often", `"start_unix_seconds": 1767225600, "interval_seconds": 1`)
	c.waitForJob(key, func(job client.Job) bool { return job.OverdueVisitCount >= 2 })
	c.waitForSinglePayments(2)
	c.runCommand(0, "jobs", "pause", "billing", "pay", "often")
	status := c.runCommand(0, "status").stdout
	require.Contains(t, status, "Overdue visits of jobs: ")
	require.Contains(t, status, "Paused jobs: 1.")
	failures := parseJSONLines[client.JobFailure](t, c.runCommand(0, "jobs", "failures", "billing", "pay", "often", "--json").stdout)
	require.Equal(t, client.JobFailure{
		Entity: "billing_account:r01/B", Key: "late0", Code: "handler_error", Message: "the charge is not valid yet", IsRetrying: true, RunID: "often@2026-01-01T00:00:00Z",
	}, failures[0])

	c.putCharges(lateCharge)
	c.runCommand(0, "jobs", "resume", "billing", "pay", "often")
	c.waitForJob(key, func(job client.Job) bool { return job.OverdueVisitCount == 0 })
	c.requireSingleVisits(failures[0].RunID, 1)
	require.Contains(t, queryJSON(t, c.Cluster, "billing", "list_visits", `{"account_id": "r01/B"}`), failures[0].RunID+" late0 ")
	c.waitForSinglePayments(3)
}
