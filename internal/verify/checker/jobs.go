package checker

// With the fault "jobs", the module billing runs one job after another beside the claims, over a table and over an index,
// while clients add rows and move them in that index. It is not among faultKinds, since it lasts for the whole run.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	faultJobs = "jobs"
	// CheckJobs is the name of the check of the jobs' visits, completions and payments.
	CheckJobs = "jobs"

	billingModule    = "billing"
	billingDirectory = "internal/testmodules/billing"

	billingAccountCount = 32
	// Each account has permanentChargeCount charges from before the first job. The clients add at most maxAddedChargeCount others in all.
	permanentChargeCount = 4
	maxAddedChargeCount  = 256
	permanentKeyPrefix   = "permanent"
	maxChargeInterval    = 100 * time.Millisecond
	jobPollInterval      = 200 * time.Millisecond
	jobRowsPerSecond     = 100
)

// jobNames are started in turn. The first reads the index, and the last pays each unpaid charge.
var jobNames = []string{"rank", "audit", "pay"}

type jobRun struct {
	*runner
	// acknowledgedKeys has the jobs whose start has a receipt.
	acknowledgedKeys []client.JobKey
	// sendCount is the number of visits and completions, once they have been verified.
	sendCount uint64
}

func isChargePayment(body []byte) bool { return strings.Contains(string(body), `"charge_key"`) }

func formatBillingAccount(index int) string { return fmt.Sprintf("r%02d/B", index) }

func (r *runner) setUpJobs(ctx context.Context) error {
	if !slices.Contains(r.Faults, faultJobs) {
		return nil
	}
	r.jobs, r.recorder.history.Header.HasJobs = &jobRun{runner: r}, true
	err := r.deployFaultModule(ctx, &deployedModule{name: billingModule, directory: billingDirectory})
	for account := 0; account < billingAccountCount && err == nil; account++ {
		err = r.jobs.putCharges(ctx, account, permanentKeyPrefix, permanentChargeCount)
	}
	return err
}

func (j *jobRun) submitBillingCommand(ctx context.Context, handler, request string) error {
	return j.submitCommand(ctx, CheckJobs, client.Command{Module: billingModule, Name: handler, Request: json.RawMessage(request)})
}

// putCharges gives the charges a random rank, and an account on another partition as their payee.
func (j *jobRun) putCharges(ctx context.Context, account int, keyPrefix string, count int) error {
	return j.submitBillingCommand(ctx, "put_charges", fmt.Sprintf(`{"account_id":%q,"payee_id":%q,"key_prefix":%q,"count":%d,"amount_cents":100,"rank":%d}`,
		formatBillingAccount(account), formatBillingAccount((account+1)%billingAccountCount), keyPrefix, count, 1+rand.IntN(100)))
}

func (j *jobRun) sendJobLoad(ctx, loadContext context.Context) {
	if j == nil {
		return
	}
	fault := &Fault{Name: faultJobs, Start: j.recorder.getElapsed()}
	var charges sync.WaitGroup
	charges.Go(func() {
		for number := 0; delay.SleepFor(loadContext, rand.N(maxChargeInterval)); number++ {
			keyPrefix, count := permanentKeyPrefix, permanentChargeCount
			if number%4 == 0 && number/4 < maxAddedChargeCount {
				keyPrefix, count = fmt.Sprint("added", number, "-"), 1
			}
			_ = j.putCharges(ctx, rand.IntN(billingAccountCount), keyPrefix, count) // It reports a wrong answer itself.
		}
	})
	for number := 0; delay.SleepFor(loadContext, jobPollInterval); number++ {
		key := client.JobKey{Module: billingModule, Name: jobNames[number%len(jobNames)], ID: fmt.Sprint("job", number)}
		request := fmt.Sprintf(`{"name":%q,"job_id":%q,"tenant":"","step":%d,"rows_per_second":%d}`, key.Name, key.ID, rand.IntN(101)-50, jobRowsPerSecond)
		if j.submitBillingCommand(ctx, "start_job", request) != nil {
			continue
		}
		j.acknowledgedKeys = append(j.acknowledgedKeys, key)
		for delay.SleepFor(loadContext, jobPollInterval) {
			if job, err := j.cluster.Client.GetJob(loadContext, key); err == nil && job.State == client.JobFinished {
				break
			}
		}
	}
	charges.Wait()
	fault.Detail = fmt.Sprintf("%d jobs", len(j.acknowledgedKeys))
	j.recordFault(fault)
}

// verifyJobs repeats its comparison, because no status shows a start or a completion that is in a channel.
func (j *jobRun) verifyJobs(ctx context.Context) error {
	if j == nil {
		return nil
	}
	if err := retryUntilRecovered(ctx, func() error { return j.compareJobState(ctx) }); err != nil && ctx.Err() == nil {
		j.addFinding(CheckJobs, err.Error())
	}
	return ctx.Err()
}

// billingRow is a counter or a report of the module.
type billingRow struct {
	Key             string `json:"key"`
	Count           int    `json:"count"`
	RunID           string `json:"run_id"`
	CompletionCount int    `json:"completion_count"`
	VisitedCount    int    `json:"visited_count"`
	FailedCount     int    `json:"failed_count"`
}

func (j *jobRun) listBillingRows(ctx context.Context, handler, entityID string) (rows []billingRow, _ error) {
	for key := ""; ; {
		request := json.RawMessage(fmt.Sprintf(`{"account_id":%q,"key":%q}`, entityID, key))
		result, err := j.cluster.Client.Query(ctx, client.Query{Module: billingModule, Name: handler, Request: request})
		if err != nil {
			return nil, err
		}
		var page struct {
			Rows    []billingRow `json:"rows"`
			NextKey string       `json:"next_key"`
		}
		encoded, err := result.GetJSON()
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(encoded, &page); err != nil {
			return nil, err
		}
		if rows, key = append(rows, page.Rows...), page.NextKey; key == "" {
			return rows, nil
		}
	}
}

func (j *jobRun) listFinishedJobs(ctx context.Context) (jobs []client.Job, _ error) {
	for cursor := ""; ; {
		page, err := j.cluster.Client.ListJobs(ctx, cursor)
		if err != nil {
			return nil, err
		}
		if jobs, cursor = append(jobs, page.Jobs...), page.NextCursor; cursor == "" {
			break
		}
	}
	for _, job := range jobs {
		if job.State != client.JobFinished || job.RunCount != 1 {
			return nil, fmt.Errorf("job %s is %s after %d runs, expected one finished run", job.ID, job.State, job.RunCount)
		}
	}
	for _, key := range j.acknowledgedKeys {
		if !slices.ContainsFunc(jobs, func(job client.Job) bool { return job.JobKey == key }) {
			return nil, fmt.Errorf("the start of job %s has a receipt, but the job is not listed", key.ID)
		}
	}
	return jobs, nil
}

// runVisits describes the visits that one run has committed. Each also adds one to a tally on another partition, unless it pays.
type runVisits struct{ visitCount, permanentCount, tallyCount int }

// readVisits returns the visits by run ID.
func (j *jobRun) readVisits(ctx context.Context) (map[string]runVisits, error) {
	visitsByRunID := map[string]runVisits{}
	for account := range billingAccountCount {
		rows, visitsErr := j.listBillingRows(ctx, "list_visits", formatBillingAccount(account))
		tallies, talliesErr := j.listBillingRows(ctx, "list_tallies", formatBillingAccount(account))
		if err := errors.Join(visitsErr, talliesErr); err != nil {
			return nil, err
		}
		for _, row := range rows {
			if row.Count != 1 {
				return nil, fmt.Errorf("the run, key and payee %q of account %d have %d visits, expected 1", row.Key, account, row.Count)
			}
			runID, chargeKey, _ := strings.Cut(row.Key, " ")
			visits := visitsByRunID[runID]
			if visits.visitCount++; strings.HasPrefix(chargeKey, permanentKeyPrefix) {
				visits.permanentCount++
			}
			visitsByRunID[runID] = visits
		}
		for _, tally := range tallies {
			visits := visitsByRunID[tally.Key]
			visits.tallyCount += tally.Count
			visitsByRunID[tally.Key] = visits
		}
	}
	delete(visitsByRunID, "") // That tally counts the clients' commands.
	return visitsByRunID, nil
}

// compareJobState requires that each job has visited each permanent charge once, no charge twice, and has reported that once.
func (j *jobRun) compareJobState(ctx context.Context) error {
	jobs, err := j.listFinishedJobs(ctx)
	if err != nil {
		return err
	}
	visitsByRunID, err := j.readVisits(ctx)
	if err != nil {
		return err
	}
	if len(visitsByRunID) != len(jobs) {
		return fmt.Errorf("%d runs have visited charges, expected %d", len(visitsByRunID), len(jobs))
	}
	visitCount := 0
	for _, job := range jobs {
		reports, err := j.listBillingRows(ctx, "list_reports", job.ID)
		if err != nil {
			return err
		}
		visits := visitsByRunID[job.Run.RunID]
		expected := billingRow{RunID: job.Run.RunID, CompletionCount: 1, VisitedCount: visits.visitCount}
		if !slices.Equal(reports, []billingRow{expected}) || job.Run.VisitedCount != int64(visits.visitCount) ||
			visits.permanentCount != billingAccountCount*permanentChargeCount || job.Name != "pay" && visits.tallyCount != visits.visitCount {
			return fmt.Errorf("job %s has the run %+v and the completions %+v for the visits %+v, expected one of each of %d permanent charges",
				job.ID, *job.Run, reports, visits, billingAccountCount*permanentChargeCount)
		}
		visitCount += visits.visitCount
	}
	j.sendCount, j.recorder.history.Header.JobVisitCount = uint64(visitCount+len(jobs)), visitCount
	return nil
}

// checkJobs checks the payments of the jobs, whose key differs in each run. The live run checks their visits.
func (x *index) checkJobs(result *CheckResult) {
	result.SubjectCount = x.Header.JobVisitCount
	x.checkSinglePayments(result, isChargePayment)
}
