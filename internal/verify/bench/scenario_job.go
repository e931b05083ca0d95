package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
)

const (
	billingDirectory, billingModule = "internal/testmodules/billing", "billing"

	chargesPerAccount = 5
	billingPayeeCount = 10_000
	// accountConcurrency bounds the requests that load or read the accounts.
	accountConcurrency = 512
	jobPollInterval    = 200 * time.Millisecond
)

// Job measures the standard load alone, and beside each of the billing module's jobs with Names. Each visit changes its row. That
// of "transfer" also changes one of a payee, which is usually on another partition, and "rank" does so in the order of an index.
type Job struct {
	Rate, RowCount, RowsPerSecond int
	Names                         []string
}

type jobSummary struct {
	RowCount int         `json:"row_count"`
	Periods  []jobPeriod `json:"periods"`
}

type jobPeriod struct {
	// Name is that of the job, or "alone".
	Name string `json:"name"`
	// JobSeconds is the time from the run's beginning to its end. The load lasts for Foreground.DurationSeconds.
	JobSeconds float64 `json:"job_seconds,omitempty"`
	Foreground *Trial  `json:"foreground"`
}

// Configure selects the scenario in options.
func (s Job) Configure(options *Options) error {
	options.Scenario = s.runTrials
	return errors.Join(requireLocalCluster(options), requirePositive("job rows", s.RowCount/chargesPerAccount), requirePositive("job rate", s.RowsPerSecond))
}

func (s Job) runTrials(ctx context.Context, h *Harness) (*Trial, error) {
	if err := s.loadCharges(ctx, h); err != nil {
		return nil, err
	}
	summary, expectedCents := &jobSummary{RowCount: s.RowCount / chargesPerAccount * chargesPerAccount}, int64(chargesPerAccount)
	for index := 0; ; index++ {
		alone, err := h.RunTrial(ctx, TrialOptions{Rate: s.Rate})
		if err != nil {
			return nil, err
		}
		if summary.Periods = append(summary.Periods, jobPeriod{Name: "alone", Foreground: alone}); index == len(s.Names) {
			h.summary = summary
			return alone, s.verifyCharges(ctx, h, expectedCents)
		}
		period, err := s.runJob(ctx, h, client.JobKey{Module: billingModule, Name: s.Names[index], ID: fmt.Sprint("job", index)}, summary.RowCount)
		if err != nil {
			return nil, fmt.Errorf("job %s: %w", s.Names[index], err)
		}
		if summary.Periods = append(summary.Periods, period); period.Name != "rank" {
			expectedCents += chargesPerAccount
		}
	}
}

func (s Job) forEachAccount(ctx context.Context, visit func(ctx context.Context, index int) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(accountConcurrency)
	for index := 0; index < s.RowCount/chargesPerAccount && ctx.Err() == nil; index++ {
		workers.Go(func() error { return visit(ctx, index) })
	}
	return workers.Wait()
}

func submitToBilling(ctx context.Context, h *Harness, name, request string) error {
	result, err := h.submitUntilFinal(ctx, client.Command{ID: h.Client.NewCommandID(), Module: billingModule, Name: name, Request: request})
	if err == nil && result.Rejection != nil {
		return fmt.Errorf("%s was rejected with %s: %s", name, result.Rejection.Code, result.Rejection.Message)
	}
	return err
}

func (s Job) loadCharges(ctx context.Context, h *Harness) error {
	artifact, err := modulebuild.BuildExample(ctx, billingDirectory, 0)
	if err == nil {
		_, err = h.Client.Deploy(ctx, execution.CompressArtifact(artifact))
	}
	if err != nil {
		return err
	}
	return s.forEachAccount(ctx, func(ctx context.Context, index int) error {
		return submitToBilling(ctx, h, "put_charges", fmt.Sprintf(`{"account_id":"A%d","payee_id":"P%d","key_prefix":"c","count":%d,"amount_cents":1,"rank":%d}`,
			index, index%billingPayeeCount, chargesPerAccount, 1+index*7919%1_000_003))
	})
}

func (s Job) verifyCharges(ctx context.Context, h *Harness, expectedCents int64) error {
	return s.forEachAccount(ctx, func(ctx context.Context, index int) error {
		var sum struct{ Count int64 }
		result, err := h.Client.Query(ctx, client.Query{Module: billingModule, Name: "sum_charges", Request: fmt.Sprintf(`{"account_id":"A%d"}`, index)})
		if err == nil {
			err = result.Decode(&sum)
		}
		if err == nil && sum.Count != expectedCents {
			return fmt.Errorf("account A%d has %d cents, expected %d", index, sum.Count, expectedCents)
		}
		return err
	})
}

// runJob offers the load for as long as the job takes at its rate.
func (s Job) runJob(ctx context.Context, h *Harness, key client.JobKey, rowCount int) (period jobPeriod, err error) {
	runToEnd := func(ctx context.Context, _ time.Time) error {
		err := submitToBilling(ctx, h, "start_job", fmt.Sprintf(`{"name":%q,"job_id":%q,"tenant":"","step":1,"rows_per_second":%d}`, key.Name, key.ID, s.RowsPerSecond))
		for ; err == nil; err = sleepFor(ctx, jobPollInterval) {
			// The job is not found until its start has reached the owner.
			if job, err := h.Client.GetJob(ctx, key); err == nil && job.State == client.JobFinished {
				if period.JobSeconds = job.Run.EndedAt.Sub(job.Run.BeganAt).Seconds(); job.Run.VisitedCount != int64(rowCount) {
					return fmt.Errorf("it has visited %d rows, expected %d", job.Run.VisitedCount, rowCount)
				}
				return nil
			}
		}
		return err
	}
	period.Name = key.Name
	duration := time.Duration(rowCount) * time.Second / time.Duration(s.RowsPerSecond)
	period.Foreground, err = h.RunTrial(ctx, TrialOptions{Rate: s.Rate, Duration: duration, RunConcurrently: runToEnd})
	return period, err
}

// writeRows compares each job's period with the mean of those before and after it.
func (s *jobSummary) writeRows(writeRow rowWriter) {
	for index, period := range s.Periods {
		latency := period.Foreground.Commands
		if period.JobSeconds == 0 {
			writeRow("Alone", "%d/s offered: p50 / p99 %.1f / %.1f ms", period.Foreground.OfferedRate, latency.P50, latency.P99)
			continue
		}
		aloneP99 := (s.Periods[index-1].Foreground.Commands.P99 + s.Periods[index+1].Foreground.Commands.P99) / 2
		writeRow("Job "+period.Name, "%d rows in %.1f s, %.1f s of them under load: p50 / p99 %.1f / %.1f ms (%.2fx); failed attempts %s", s.RowCount, period.JobSeconds,
			min(period.JobSeconds, period.Foreground.DurationSeconds), latency.P50, latency.P99, computeRatio(latency.P99, aloneP99),
			formatCodeCounts(period.Foreground.FailedAttemptCounts))
	}
}
