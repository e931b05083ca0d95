package sdktest

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/jobrules"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// JobRun describes one run of a job.
type JobRun struct {
	Name, JobID, RunID string
	// VisitedCount counts the visits that have committed without an error.
	VisitedCount int
	// Failures has the rejected visits, and those that wait for a retry.
	Failures []JobFailure
	// IsFinished is false while the run waits for the retry of a visit. It is also true once the run is cancelled.
	IsFinished bool
}

// JobFailure is a row whose visit has ended with Err.
type JobFailure struct {
	EntityID, Key string
	Err           error
}

// jobControl is the decoded send that starts or cancels a job.
type jobControl struct {
	guest.JobOptions
	name, encodedRequest string
}

// startedJob has a zero nextDueTime once no further run follows.
type startedJob struct {
	jobControl
	tenant      string
	caller      *sdk.Caller
	declared    guest.Job
	indexID     uint64
	nextDueTime time.Time
	isCancelled bool
	// runs has the finished runs with overdue visits, and then the unfinished one, if any.
	runs []*startedRun
}

type startedRun struct {
	JobRun
	// firstVisitTime is zero until the run has tried its rows.
	dueTime, firstVisitTime time.Time
	// retries has the rows whose visit must be repeated.
	retries []rowAddress
}

// decodeJobControl returns nil unless target is that of a job.
func decodeJobControl(target guest.Target, encoded string) *jobControl {
	name, isControl := strings.CutSuffix(target.Handler, guest.JobControlSuffix)
	if !isControl {
		return nil
	}
	decoded := reflect.New(target.Request.Type)
	target.Request.Decode([]byte(encoded), decoded.UnsafePointer())
	request := target.Request.GetField("request").Struct.Append(nil, decoded.Elem().FieldByName("Request").Addr().UnsafePointer())
	return &jobControl{decoded.Elem().FieldByName("JobOptions").Interface().(guest.JobOptions), name, string(request)}
}

func (h *Harness) authorizeJobCaller(name string, caller *sdk.Caller) error {
	visit := h.getHandler(name)
	if caller != nil && caller.Tenant != "" && visit.TenantField == "" {
		return fmt.Errorf("job %s declares no tenant, so a caller with a tenant cannot use it", name)
	}
	return authorizeInherited(&guest.Handler{Name: name, RequiredRoles: visit.RequiredRoles}, caller, nil)
}

// checkJobControl applies a cluster's rules for a start or a cancellation.
func (t *transaction) checkJobControl(control *jobControl) error {
	job := t.harness.program.FindJob(control.name)
	if err := cmp.Or(t.harness.authorizeJobCaller(job.Name, t.caller), jobrules.ValidateID(control.JobID)); err != nil {
		return err
	}
	if control.EntityID != "" {
		if err := validateEntity(job.EntityType + ":" + control.EntityID); err != nil {
			return err
		}
	}
	return jobrules.Start{
		RequestBytes: len(control.encodedRequest), BoundBytes: max(len(control.StartKey), len(control.EndKey)), RowsPerSecond: control.RowsPerSecond,
		StartUnixSeconds: control.StartUnixSeconds, IntervalNanos: control.IntervalNanos, HasEntityID: control.EntityID != "", HasIndex: job.Index != "",
	}.Validate(t.now.UnixNano())
}

// tryApplyJobControl reports whether send, which has committed, starts or cancels a job.
func (h *Harness) tryApplyJobControl(send Send) bool {
	control := decodeJobControl(send.target, send.request)
	if control == nil {
		return false
	}
	job := &startedJob{jobControl: *control, caller: send.caller, declared: *h.program.FindJob(control.name), nextDueTime: h.now}
	if job.indexID = h.getIndexID(&job.declared); send.caller != nil {
		job.tenant = send.caller.Tenant
	}
	if control.StartUnixSeconds != 0 {
		job.nextDueTime = time.Unix(control.StartUnixSeconds, 0)
	}
	if index := slices.IndexFunc(h.jobs, func(other *startedJob) bool {
		return other.name == job.name && other.JobID == job.JobID && other.tenant == job.tenant
	}); index < 0 {
		h.jobs = append(h.jobs, job)
	} else if job = h.jobs[index]; !control.IsCancellation && !job.IsCancellation && !reflect.DeepEqual(*control, job.jobControl) {
		h.reportIDConflict(send, control)
	}
	if control.IsCancellation {
		job.isCancelled, job.nextDueTime = true, time.Time{}
	}
	return true
}

// reportIDConflict fails the test where a cluster would alert its operator.
func (h *Harness) reportIDConflict(send Send, control *jobControl) {
	index := slices.IndexFunc(h.program.Handlers, func(handler guest.Handler) bool { return handler.RejectedTarget == send.target.Name })
	if index < 0 {
		h.t.Fatalf("sdktest: "+jobrules.IDConflictFormat+", and job %s has no handler of OnIDConflict", control.JobID, control.name)
		return
	}
	handler := &h.program.Handlers[index]
	request, own := reflect.New(handler.Request.Type), handler.Request.GetField("request")
	request.Elem().FieldByName("JobID").SetString(control.JobID)
	own.Struct.Decode([]byte(control.encodedRequest), unsafe.Add(request.UnsafePointer(), own.Offset))
	h.queueSends(newNotice(h.program, send.caller, handler, request, h.now))
}

// RunJobs begins the run of each job that is due at the harness's time, and visits its rows, without a limit on their rate. It
// returns those runs. The completion of one that has finished is then a pending send, for [Harness.DeliverSends].
//
// Each call retries the visits that have ended in a panic or in an error that is not from sdk.Reject. Their run waits for them for an hour,
// or until the job's next run is due. It then finishes, and later calls return it again for as long as they retry those overdue visits.
// A job that the deployed version cannot run waits. As on a cluster, a test must not depend on the order of the visits.
func (h *Harness) RunJobs() (runs []JobRun) {
	h.t.Helper()
	for _, job := range slices.Clone(h.jobs) {
		isRunning := slices.ContainsFunc(job.runs, func(run *startedRun) bool { return !run.IsFinished })
		if !isRunning && !job.nextDueTime.IsZero() && !job.nextDueTime.After(h.now) {
			job.beginRun(h.now)
		}
		if len(job.runs) == 0 || !h.canRunJob(job) {
			continue
		}
		for _, run := range job.runs {
			isOverdue := job.isPastDeadline(run, h.now)
			if h.visitRows(job, run); !run.IsFinished && (isOverdue || len(run.retries) == 0) {
				run.IsFinished = true
				h.queueCompletion(job, run)
			}
			described := run.JobRun
			described.Failures = slices.Clone(run.Failures)
			runs = append(runs, described)
		}
		job.runs = slices.DeleteFunc(job.runs, func(run *startedRun) bool { return len(run.retries) == 0 })
	}
	return runs
}

func (j *startedJob) beginRun(now time.Time) {
	run := &startedRun{dueTime: j.nextDueTime}
	run.JobRun = JobRun{Name: j.name, JobID: j.JobID, RunID: jobrules.FormatRunID(j.JobID, run.dueTime.UnixNano(), j.IntervalNanos)}
	j.runs, j.nextDueTime = append(j.runs, run), time.Time{}
	if unixNanos := jobrules.GetNextDueTime(run.dueTime.UnixNano(), now.UnixNano(), j.IntervalNanos); unixNanos != 0 {
		j.nextDueTime = time.Unix(0, unixNanos)
	}
}

// isPastDeadline reports whether a visit of run that fails again at now is overdue.
func (j *startedJob) isPastDeadline(run *startedRun, now time.Time) bool {
	var nextDueUnixNanos int64
	if !j.nextDueTime.IsZero() {
		nextDueUnixNanos = j.nextDueTime.UnixNano()
	}
	return len(run.retries) > 0 && now.UnixNano() >= jobrules.GetVisitDeadline(run.firstVisitTime.UnixNano(), nextDueUnixNanos)
}

// getIndexID returns 0 for a job over a table.
func (h *Harness) getIndexID(job *guest.Job) uint64 {
	if job.Index == "" {
		return 0
	}
	return h.findIndex(job.Index).ID
}

func (h *Harness) canRunJob(job *startedJob) bool {
	active := h.program.FindJob(job.name)
	if active == nil || active.EntityType != job.declared.EntityType || active.Table != job.declared.Table || h.getIndexID(active) != job.indexID {
		return false
	}
	// A field that the version lacks does not survive its codec.
	plan := h.getHandler(job.name).Request.GetField("request").Struct
	request := reflect.New(plan.Type).UnsafePointer()
	plan.Decode([]byte(job.encodedRequest), request)
	return string(plan.Append(nil, request)) == job.encodedRequest && h.authorizeJobCaller(job.name, job.caller) == nil
}

// visitRows reaches the rows that exist before the first visit, and no others: a cluster promises no more.
func (h *Harness) visitRows(job *startedJob, run *startedRun) {
	h.t.Helper()
	addresses := run.retries
	run.retries = nil
	run.Failures = slices.DeleteFunc(run.Failures, func(failure JobFailure) bool { return isRetried(failure.Err) })
	if run.firstVisitTime.IsZero() {
		run.firstVisitTime = h.now
		addresses = slices.SortedFunc(maps.Keys(h.rows), func(a, b rowAddress) int { return cmp.Compare(a.String(), b.String()) })
	}
	for _, address := range addresses {
		request := h.buildVisitRequest(job, run, address)
		if request == nil || job.isCancelled {
			continue
		}
		handler := h.getHandler(job.name)
		declared := expandSentRequest(handler, string(request))
		err := declared.validate()
		if err == nil {
			_, err = h.invoke(handler, job.caller, declared, request)
		}
		if err == nil {
			run.VisitedCount++
			continue
		}
		_, entityID, _ := strings.Cut(address.entity, ":")
		if run.Failures = append(run.Failures, JobFailure{entityID, address.key, err}); isRetried(err) {
			run.retries = append(run.retries, address)
		}
	}
}

func isRetried(err error) bool {
	code := GetRejectionCode(err)
	return code == guest.CodeHandlerError || code == guest.CodeHandlerPanic
}

func (j *startedJob) containsKey(key string) bool {
	return key >= string(j.StartKey) && (len(j.EndKey) == 0 || key < string(j.EndKey))
}

// buildVisitRequest returns nil unless job selects the row at address, as it is now.
func (h *Harness) buildVisitRequest(job *startedJob, run *startedRun, address rowAddress) []byte {
	row, found := h.rows[address]
	entityID, hasType := strings.CutPrefix(address.entity, job.declared.EntityType+":")
	if !found || !hasType || address.table != job.declared.Table || job.EntityID != "" && entityID != job.EntityID || !h.isInJobRange(job, address) {
		return nil
	}
	handler := h.getHandler(job.name)
	request := job.newRunRequest(handler, run)
	fields := request.Elem()
	fields.FieldByName("EntityID").SetString(entityID)
	if utf8.ValidString(address.key) {
		fields.FieldByName("Key").SetString(address.key)
	} else {
		fields.FieldByName("BinaryKey").SetBytes([]byte(address.key))
	}
	handler.Request.GetField("row").Struct.Decode([]byte(row), fields.FieldByName("Row").Addr().UnsafePointer())
	encoded := handler.Request.Append(nil, request.UnsafePointer())
	if authorizeInherited(handler, job.caller, encoded) != nil {
		return nil
	}
	return encoded
}

func (h *Harness) isInJobRange(job *startedJob, address rowAddress) bool {
	if job.declared.Index == "" {
		return job.containsKey(address.key)
	}
	index := h.findIndex(job.declared.Index)
	entityID, _ := address.findIndexedEntity(index)
	keys, _ := index.ListKeys(&rowindex.Keys{}, []byte(h.rows[address])) // A row that exceeds a limit has no entries.
	return slices.ContainsFunc(keys, func(key []byte) bool {
		return job.containsKey(string(rowindex.AppendPosition(nil, key, entityID, address.key)))
	})
}

// newRunRequest returns a pointer to the request of handler, with the fields that sdk.JobVisit and sdk.JobResult share.
func (j *startedJob) newRunRequest(handler *guest.Handler, run *startedRun) reflect.Value {
	request := reflect.New(handler.Request.Type)
	fields, own := request.Elem(), handler.Request.GetField("request")
	fields.FieldByName("JobID").SetString(j.JobID)
	fields.FieldByName("RunID").SetString(run.RunID)
	fields.FieldByName("DueUnixSeconds").SetInt(run.dueTime.Unix())
	own.Struct.Decode([]byte(j.encodedRequest), unsafe.Add(request.UnsafePointer(), own.Offset))
	return request
}

func (h *Harness) queueCompletion(job *startedJob, run *startedRun) {
	handler := h.getHandler(h.program.FindJob(job.name).CompletionHandler)
	if handler == nil {
		return
	}
	request := job.newRunRequest(handler, run)
	request.Elem().FieldByName("VisitedCount").SetInt(int64(run.VisitedCount))
	request.Elem().FieldByName("FailedCount").SetInt(int64(len(run.Failures)))
	request.Elem().FieldByName("IsCancelled").SetBool(job.isCancelled)
	h.queueSends(newNotice(h.program, job.caller, handler, request, h.now))
}
