package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// JobKey names a job that a module has started.
type JobKey struct {
	Module string `json:"module"`
	// Name is the argument of sdk.NewJob, and ID that of Job.Start.
	Name string `json:"name"`
	ID   string `json:"id"`
	// Tenant is that of the caller that has started the job, if it had one.
	Tenant string `json:"tenant,omitempty"`
}

// JobState is one of the constants below.
type JobState string

// The states of a job. No visit commits while it is scheduled, paused, cancelled or finished; the last two are final.
// A job is retrying while it has overdue visits and no unfinished run.
const (
	JobScheduled  JobState = "scheduled"
	JobRunning    JobState = "running"
	JobRetrying   JobState = "retrying"
	JobPausing    JobState = "pausing"
	JobPaused     JobState = "paused"
	JobCancelling JobState = "cancelling"
	JobCancelled  JobState = "cancelled"
	JobFinished   JobState = "finished"
)

// Job describes a started job.
type Job struct {
	JobKey
	State JobState `json:"state"`
	// WaitingReason says why the job cannot proceed, such as a rollback to a version that lacks it.
	WaitingReason string `json:"waiting_reason,omitempty"`
	// Subject is that of the caller that has started the job.
	Subject         string `json:"subject,omitempty"`
	RowsPerSecond   int64  `json:"rows_per_second"`
	IntervalSeconds int64  `json:"interval_seconds,omitempty"`
	// NextDueAt is zero if no further run follows.
	NextDueAt time.Time `json:"next_due_at,omitzero"`
	RunCount  uint64    `json:"run_count"`
	// OverdueVisitCount counts the failing visits, of all runs, for which those no longer wait. Each is retried until it commits or is discarded.
	OverdueVisitCount int64 `json:"overdue_visit_count,omitempty"`
	// Run is the current or the last run, and is nil before the first.
	Run *JobRun `json:"run,omitempty"`
}

// JobRun describes one run of a job. Its counts lag by about a second until it has ended.
type JobRun struct {
	RunID   string    `json:"run_id"`
	DueAt   time.Time `json:"due_at"`
	BeganAt time.Time `json:"began_at"`
	// EndedAt is zero while any partition is unfinished.
	EndedAt     time.Time `json:"ended_at,omitzero"`
	IsCancelled bool      `json:"is_cancelled"`
	// VisitedCount counts the visits that have committed without an error, FailedCount those that have ended with one or are overdue, and
	// RetryingCount those whose last try ended in a panic, an error or an exhausted limit.
	VisitedCount         int64 `json:"visited_count"`
	FailedCount          int64 `json:"failed_count"`
	RetryingCount        int64 `json:"retrying_count"`
	UnfinishedPartitions []int `json:"unfinished_partitions"`
}

// JobPage is a result of ListJobs. NextCursor is empty on the last page.
type JobPage struct {
	Jobs       []Job  `json:"jobs"`
	NextCursor string `json:"next_cursor,omitempty"`
}

// JobFailure is a row whose visit has failed.
type JobFailure struct {
	// Entity is "type:id".
	Entity string `json:"entity"`
	Key    string `json:"key"`
	// KeyBase64 replaces a Key that is not valid UTF-8.
	KeyBase64 []byte `json:"key_base64,omitempty"`
	// Code is that of the rejection, or "discarded". For a visit that is retrying, it and Message describe the first try.
	Code       string `json:"code"`
	Message    string `json:"message"`
	IsRetrying bool   `json:"is_retrying"`
	// RunID differs from that of Job.Run for an overdue visit of an earlier run.
	RunID string `json:"run_id"`
}

// JobFailureList is a result of ListJobFailures.
type JobFailureList struct {
	Job Job `json:"job"`
	// Failures has at most 1,000 overdue visits, and then at most 1,000 rows of Job.Run. The counts include any others.
	Failures []JobFailure `json:"failures"`
}

func (k JobKey) formatPath(suffix string) string {
	return "/v1/jobs/" + url.PathEscape(k.Module) + "/" + url.PathEscape(k.Name) + "/" + url.PathEscape(k.ID) + suffix + "?tenant=" + url.QueryEscape(k.Tenant)
}

// ListJobs returns a page of the started jobs. The first page has an empty cursor. It needs the role monitor, as GetJob does.
func (c *Client) ListJobs(ctx context.Context, cursor string) (page JobPage, err error) {
	err = c.callHTTP(ctx, httpCall{method: http.MethodGet, path: "/v1/jobs?cursor=" + url.QueryEscape(cursor)}, &page)
	return page, err
}

// GetJob fails with CodeNotFound until the job's start, which follows the receipt of the command that has made it.
func (c *Client) GetJob(ctx context.Context, key JobKey) (job Job, err error) {
	err = c.callHTTP(ctx, httpCall{method: http.MethodGet, path: key.formatPath("")}, &job)
	return job, err
}

// ListJobFailures returns the job's overdue visits, and the failed rows of its current or last run. It needs the role admin, as the methods below do.
func (c *Client) ListJobFailures(ctx context.Context, key JobKey) (list JobFailureList, err error) {
	err = c.callHTTP(ctx, httpCall{method: http.MethodGet, path: key.formatPath("/failures")}, &list)
	return list, err
}

// PauseJob suspends the job's run and its schedule. It returns once a restore would keep that; visits commit while the job is JobPausing.
func (c *Client) PauseJob(ctx context.Context, key JobKey) error {
	return c.operateJob(ctx, key, "/pause")
}

// ResumeJob reverses PauseJob.
func (c *Client) ResumeJob(ctx context.Context, key JobKey) error {
	return c.operateJob(ctx, key, "/resume")
}

// CancelJob ends the job's run and its schedule for good. It returns once a restore would keep that; visits commit while the job is JobCancelling.
func (c *Client) CancelJob(ctx context.Context, key JobKey) error {
	return c.operateJob(ctx, key, "/cancel")
}

// CancelJobRun is CancelJob for the current run alone. It fails with CodeInvalidRequest between runs.
func (c *Client) CancelJobRun(ctx context.Context, key JobKey) error {
	return c.operateJob(ctx, key, "/cancel-run")
}

func (c *Client) operateJob(ctx context.Context, key JobKey, suffix string) error {
	if err := c.Connect(ctx); err != nil {
		return err
	}
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: key.formatPath(suffix), id: c.NewCommandID()}, &struct{}{})
}
