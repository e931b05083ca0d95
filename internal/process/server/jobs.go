package server

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/sdk/jobrules"
)

const (
	jobPath = "/v1/jobs/{target_module}/{name}/{job_id}"
	// maxJobKeyBytes exceeds the length of any job's key.
	maxJobKeyBytes = 1 << 10
)

// jobRoutes serves the routes of jobs. A tenant's token can use none of them.
type jobRoutes struct{ *Server }

func (s jobRoutes) listRoutes() []route {
	return []route{
		{"GET /v1/jobs", access.RoleMonitor, s.getJobs},
		{"GET " + jobPath, access.RoleMonitor, s.getJob},
		// A failure names its row, and its message can quote it.
		{"GET " + jobPath + "/failures", access.RoleAdmin, s.getJobFailures},
		{"POST " + jobPath + "/pause", access.RoleAdmin, s.postJobAction(wire.EffectAction_EFFECT_ACTION_PAUSE_JOB)},
		{"POST " + jobPath + "/resume", access.RoleAdmin, s.postJobAction(wire.EffectAction_EFFECT_ACTION_RESUME_JOB)},
		{"POST " + jobPath + "/cancel", access.RoleAdmin, s.postJobAction(wire.EffectAction_EFFECT_ACTION_CANCEL_JOB)},
		{"POST " + jobPath + "/cancel-run", access.RoleAdmin, s.postJobAction(wire.EffectAction_EFFECT_ACTION_CANCEL_JOB_RUN)},
	}
}

func (p *parameters) getJobKey() placement.JobKey {
	r := p.request
	key := placement.JobKey{Module: r.PathValue("target_module"), Name: r.PathValue("name"), ID: r.PathValue("job_id"), Tenant: r.URL.Query().Get("tenant")}
	if err := jobrules.ValidateID(key.ID); err != nil {
		p.fail("%v", err)
	}
	if max(len(key.Module), len(key.Name)) > schema.MaxNameBytes || strings.Contains(key.Module+key.Name, "/") {
		p.fail("module or name has a slash, or more than %d bytes", schema.MaxNameBytes)
	}
	if text := key.String(); len(text) > maxJobKeyBytes || !utf8.ValidString(text) {
		p.fail("module, name or parameter tenant is too long, or is not UTF-8")
	}
	return key
}

func (s jobRoutes) listJobs(input *parameters, selection *wire.ListJobsRequest) (*wire.JobList, *problem) {
	if input.failure != nil {
		return nil, input.failure
	}
	request := &wire.Request{Group: uint32(placement.JobOwnerPartition), Operation: &wire.Request_ListJobs{ListJobs: selection}}
	response, failure := s.execute(input.request.Context(), request, requestTimeout)
	return response.GetJobs(), failure
}

func (s jobRoutes) getJobs(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	cursor, err := base64.RawURLEncoding.DecodeString(r.URL.Query().Get("cursor"))
	if err != nil || len(cursor) > maxJobKeyBytes {
		return nil, newInvalidRequest("parameter cursor is not the next_cursor of a page")
	}
	list, failure := s.listJobs(&parameters{request: r}, &wire.ListJobsRequest{Cursor: cursor})
	if failure != nil {
		return nil, failure
	}
	return client.JobPage{Jobs: convertSlice(list.GetJobs(), convertJob), NextCursor: base64.RawURLEncoding.EncodeToString(list.GetNextCursor())}, nil
}

func (s jobRoutes) findJob(r *http.Request, includesFailures bool) (client.JobFailureList, *problem) {
	input := &parameters{request: r}
	list, failure := s.listJobs(input, &wire.ListJobsRequest{Key: input.getJobKey().String(), IncludesFailures: includesFailures})
	if failure == nil && len(list.GetJobs()) == 0 {
		failure = newProblem(wire.Code_CODE_NOT_FOUND, "no job has been started with that module, name, ID and tenant")
	}
	if failure != nil {
		return client.JobFailureList{}, failure
	}
	for _, failed := range list.Failures {
		failed.RunId = cmp.Or(failed.RunId, list.Jobs[0].Run.GetRunId())
	}
	return client.JobFailureList{Job: convertJob(list.Jobs[0]), Failures: convertSlice(list.Failures, convertJobFailure)}, nil
}

func (s jobRoutes) getJob(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	found, failure := s.findJob(r, false)
	return found.Job, failure
}

func (s jobRoutes) getJobFailures(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	return s.findJob(r, true)
}

func (s jobRoutes) postJobAction(action wire.EffectAction) endpoint {
	return func(w http.ResponseWriter, r *http.Request) (any, *problem) {
		input := parameters{request: r}
		key := input.getJobKey()
		operation := &wire.EffectOperation{OperationId: input.getIdempotencyKey(), Action: action, Key: key.String()}
		if input.failure != nil {
			return nil, input.failure
		}
		if key.Tenant != "" {
			describeAction(r, "tenant %q", key.Tenant)
		}
		request := &wire.Request{Group: uint32(placement.JobOwnerPartition), Operation: &wire.Request_EffectOperation{EffectOperation: operation}}
		response, failure := s.execute(r.Context(), request, requestTimeout)
		if failure != nil {
			return nil, failure
		}
		return formatResponse(w, response, []byte("{}")), nil
	}
}

func getJobState(status *wire.JobStatus) client.JobState {
	switch isRunning, isRetrying := len(status.Run.GetUnfinishedPartitions()) > 0, len(status.OverduePartitions) > 0; {
	case isRunning && status.Run.IsCancelled || isRetrying && status.IsCancelled:
		return client.JobCancelling
	case status.IsCancelled:
		return client.JobCancelled
	case !isRunning && !isRetrying && status.NextDueUnixNanos == 0:
		return client.JobFinished
	case len(status.Run.GetUnpausedPartitions()) > 0:
		return client.JobPausing
	case status.IsPaused:
		return client.JobPaused
	case isRunning:
		return client.JobRunning
	case isRetrying:
		return client.JobRetrying
	}
	return client.JobScheduled
}

func convertJob(status *wire.JobStatus) client.Job {
	job := client.Job{
		JobKey: client.JobKey(placement.ParseJobKey(status.Key)), State: getJobState(status), WaitingReason: status.WaitingReason, Subject: status.Subject,
		RowsPerSecond: status.RowsPerSecond, IntervalSeconds: status.IntervalNanos / int64(time.Second),
		NextDueAt: convertTime(status.NextDueUnixNanos), RunCount: status.RunCount, OverdueVisitCount: status.OverdueVisitCount,
	}
	if run := status.Run; run != nil {
		job.Run = &client.JobRun{
			RunID: run.RunId, DueAt: convertTime(run.DueUnixNanos), BeganAt: convertTime(run.BeginUnixNanos), EndedAt: convertTime(run.EndUnixNanos),
			IsCancelled: run.IsCancelled, VisitedCount: run.Counts.GetVisitedCount(), FailedCount: run.Counts.GetFailedCount(),
			RetryingCount:        run.Counts.GetRetryingCount(),
			UnfinishedPartitions: convertSlice(run.UnfinishedPartitions, func(partition uint32) int { return int(partition) }),
		}
	}
	return job
}

func convertJobFailure(source *wire.JobFailure) client.JobFailure {
	entity, rest, _ := bytes.Cut(source.RowKey[min(len(source.RowKey), 1):], []byte{0})
	failure := client.JobFailure{Entity: string(entity), Code: source.Code, Message: source.Message, IsRetrying: source.IsRetrying, RunID: source.RunId}
	if _, key, _ := bytes.Cut(rest, []byte{0}); utf8.Valid(key) {
		failure.Key = string(key)
	} else {
		failure.KeyBase64 = key
	}
	return failure
}
