package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/client"
)

const jobPollInterval = 100 * time.Millisecond

type jobsCommand struct {
	List     jobsListCommand     `cmd:"" help:"List the started jobs, with the progress of their current or last run."`
	Failures jobsFailuresCommand `cmd:"" help:"List a job's overdue visits, and the rows whose visit has failed in its current or last run."`
	Pause    jobsPauseCommand    `cmd:"" help:"Suspend a job's run and schedule, and wait until no visit is in flight."`
	Resume   jobsResumeCommand   `cmd:"" help:"Continue a paused job."`
	Cancel   jobsCancelCommand   `cmd:"" help:"End a job's run and schedule for good, and wait until no visit is in flight. Committed visits stay."`
}

type jobsListCommand struct {
	Unfinished bool `help:"Omit the jobs that are finished or cancelled."`
	JSON       bool `help:"Print JSON Lines."`
	clientFlags
}

func (c *jobsListCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) (err error) {
		var jobs table
		if !c.JSON {
			jobs = newTable("MODULE", "NAME", "ID", "TENANT", "STATE", "RUNS", "VISITED", "FAILED", "RETRYING", "OVERDUE", "NEXT RUN", "DETAIL")
			defer func() { err = errors.Join(err, jobs.Flush()) }()
		}
		for cursor := ""; ; {
			page, err := clusterClient.ListJobs(ctx, cursor)
			for _, job := range page.Jobs {
				switch {
				case c.Unfinished && (job.State == client.JobFinished || job.State == client.JobCancelled):
				case c.JSON:
					err = cmp.Or(err, printJSON(job))
				default:
					addJobRow(jobs, job)
				}
			}
			if cursor = page.NextCursor; err != nil || cursor == "" {
				return err
			}
		}
	})
}

func addJobRow(jobs table, job client.Job) {
	run, tenant, nextRun := cmp.Or(job.Run, &client.JobRun{}), "-", "-"
	if job.Tenant != "" {
		tenant = strconv.Quote(job.Tenant)
	}
	if !job.NextDueAt.IsZero() {
		nextRun = job.NextDueAt.Format(time.RFC3339)
	}
	jobs.addRow(job.Module, job.Name, job.ID, tenant, job.State, job.RunCount, run.VisitedCount, run.FailedCount, run.RetryingCount, job.OverdueVisitCount, nextRun, describeJob(job))
}

func describeJob(job client.Job) string {
	switch run := job.Run; {
	case job.WaitingReason != "":
		return "waiting: " + job.WaitingReason
	case run == nil:
		return "-"
	case run.EndedAt.IsZero():
		return fmt.Sprintf("began %s; %d partitions are unfinished", run.BeganAt.Format(time.RFC3339), len(run.UnfinishedPartitions))
	default:
		return fmt.Sprintf("began %s; took %v", run.BeganAt.Format(time.RFC3339), run.EndedAt.Sub(run.BeganAt).Round(time.Millisecond))
	}
}

func printJobWarnings(partitions []client.PartitionStatus) {
	var blockedCount, overdueCount, pausedCount uint64
	for _, partition := range partitions {
		blockedCount += uint64(partition.BlockedJobRunCount)
		overdueCount += partition.OverdueVisitCount
		pausedCount += partition.PausedJobCount
	}
	if blockedCount > 0 {
		fmt.Println("A job waits for a version of its module that can run it, or its caller is held; see 'quorate jobs list --unfinished'.")
	}
	if overdueCount > 0 {
		fmt.Printf("Overdue visits of jobs: %d. Their runs have gone on without them; see 'quorate jobs list --unfinished' and 'jobs failures'.\n", overdueCount)
	}
	if pausedCount > 0 {
		fmt.Printf("Paused jobs: %d. They visit no row until 'quorate jobs resume'; see 'quorate jobs list --unfinished'.\n", pausedCount)
	}
}

type jobArguments struct {
	Module string `arg:"" help:"The job's module."`
	Name   string `arg:"" help:"Its name, as in sdk.NewJob."`
	ID     string `arg:"" help:"The ID with which it was started."`
	Tenant string `help:"The tenant that has started it, if 'jobs list' shows one."`
	clientFlags
}

func (a *jobArguments) getKey() client.JobKey {
	return client.JobKey{Module: a.Module, Name: a.Name, ID: a.ID, Tenant: a.Tenant}
}

type jobsFailuresCommand struct {
	jobArguments
	JSON bool `help:"Print JSON Lines."`
}

func (c *jobsFailuresCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		list, err := clusterClient.ListJobFailures(ctx, c.getKey())
		if err != nil {
			return err
		}
		if run := list.Job.Run; run != nil && run.FailedCount+run.RetryingCount > int64(len(list.Failures)) {
			fmt.Fprintf(os.Stderr, "The list has %d of the %d failed rows of run %s.\n", len(list.Failures), run.FailedCount+run.RetryingCount, run.RunID)
		}
		if overdueCount := list.Job.OverdueVisitCount; overdueCount > 0 {
			fmt.Fprintf(os.Stderr, "Overdue visits: %d. Each is retried until it commits, or until 'quorate sends discard %s %s' gives it up.\n", overdueCount, c.Module, c.Name)
		}
		if c.JSON {
			for _, failure := range list.Failures {
				err = cmp.Or(err, printJSON(failure))
			}
			return err
		}
		failures := newTable("RUN", "ENTITY", "KEY", "RETRYING", "CODE", "MESSAGE")
		for _, failure := range list.Failures {
			failures.addRow(failure.RunID, failure.Entity, strconv.Quote(failure.Key+string(failure.KeyBase64)), failure.IsRetrying, strconv.Quote(failure.Code), strconv.Quote(failure.Message))
		}
		return failures.Flush()
	})
}

type jobsResumeCommand struct{ jobArguments }

func (c *jobsResumeCommand) Run(ctx context.Context) error {
	return c.operateJob(ctx, (*client.Client).ResumeJob, "", 0)
}

type jobWaitFlags struct {
	Wait time.Duration `default:"1m" help:"How long to wait for the partitions."`
}

type jobsPauseCommand struct {
	jobArguments
	jobWaitFlags
}

func (c *jobsPauseCommand) Run(ctx context.Context) error {
	return c.operateJob(ctx, (*client.Client).PauseJob, client.JobPausing, c.Wait)
}

type jobsCancelCommand struct {
	jobArguments
	RunOnly bool `help:"End only the current run, and keep the schedule."`
	jobWaitFlags
}

func (c *jobsCancelCommand) Run(ctx context.Context) error {
	if c.RunOnly {
		return c.operateJob(ctx, (*client.Client).CancelJobRun, client.JobCancelling, c.Wait)
	}
	return c.operateJob(ctx, (*client.Client).CancelJob, client.JobCancelling, c.Wait)
}

// operateJob calls operate, and then waits until the job has left transientState.
func (a *jobArguments) operateJob(
	ctx context.Context, operate func(*client.Client, context.Context, client.JobKey) error, transientState client.JobState, timeout time.Duration,
) error {
	return a.useClient(func(clusterClient *client.Client) error {
		if err := operate(clusterClient, ctx, a.getKey()); err != nil {
			return err
		}
		for deadline := time.Now().Add(timeout); ; time.Sleep(jobPollInterval) {
			switch job, err := clusterClient.GetJob(ctx, a.getKey()); {
			case err != nil:
				return fmt.Errorf("the action is recorded, but the job's state is unknown: %w", err)
			case job.State != transientState:
				fmt.Printf("Job %s is %s.\n", job.ID, job.State)
				return nil
			case time.Now().After(deadline):
				return fmt.Errorf("the action is recorded, but the job is still %s, and visits may commit on a partition that has not confirmed it; see 'quorate status'", job.State)
			}
		}
	})
}
