package sdk

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// JobSource is a *[Table], a *[Record] or an *[Index].
type JobSource[Row any] interface {
	getJobSource(*Row) (table *binding, indexName string)
}

func (t *Table[Row]) getJobSource(*Row) (*binding, string)  { return &t.binding, "" }
func (r *Record[Row]) getJobSource(*Row) (*binding, string) { return &r.binding, "" }
func (i *Index[Row]) getJobSource(*Row) (*binding, string)  { return &i.binding, i.name }

// Job visits the rows of a table or an index, each in a transaction of its own.
type Job[Request any] struct{ jobBinding }

type jobBinding struct {
	declared guest.Job
	visit    Handler
	control  guest.Target
}

// AnyJob is a [Job] with any request type.
type AnyJob interface{ getJobBinding() *jobBinding }

func (j *jobBinding) getJobBinding() *jobBinding { return j }

// JobVisit is one row of one run of a job.
type JobVisit[Row, Request any] struct {
	// JobID is the argument of [Job.Start].
	JobID string `quorate:"1,job_id"`
	// RunID is JobID or, for a recurring job, JobID, "@" and the run's due time, as in "weekly@2027-01-11T06:00:00Z".
	// A run that is repeated after a restore has the same one, so use it in business keys.
	RunID          string  `quorate:"2,run_id"`
	Request        Request `quorate:"3,request"`
	DueUnixSeconds int64   `quorate:"4,due_unix_seconds"`
	EntityID       string  `quorate:"5,entity_id"`
	// Key is empty for a record.
	Key string `quorate:"6,key"`
	// Row is read in the visit's transaction.
	Row Row `quorate:"7,row"`
}

type jobVisitRequest[Row, Request any] struct {
	JobVisit[Row, Request]
	BinaryKey []byte `quorate:"8,binary_key"`
}

type jobControlRequest[Request any] struct {
	guest.JobOptions
	Request Request `quorate:"2,request"`
}

// NewJob declares a job. The name is permanent, and no handler may have it. Assign the result to a
// package-level variable and list it in [Module.Jobs].
//
// visitRow runs as a command whose home is the row's entity. An error from [Reject] is final, and lists the row as failed.
// After a panic or any other error, the visit is retried like a send. Declare its other entities as for [Command], with the
// templates "{entity_id}", "{key}", "{request.FIELD}" and "{row.FIELD}" for a top-level string field of Row.
func NewJob[Row, Request any](
	name string, source JobSource[Row], visitRow func(*Context, JobVisit[Row, Request]) error, others ...EntityDeclaration,
) *Job[Request] {
	table, indexName := source.getJobSource(nil)
	job := &Job[Request]{}
	job.declare(name, table, indexName, reflect.TypeFor[jobVisitRequest[Row, Request]](), reflect.TypeFor[jobControlRequest[Request]](), others)
	requestPlan := job.visit.compiled.Request
	job.visit.compiled.Run = func(call *guest.Call, encoded []byte) ([]byte, error) {
		var request jobVisitRequest[Row, Request]
		if !guest.Decode(requestPlan, encoded, unsafe.Pointer(&request)) {
			return nil, errors.New("the request does not match the job's request type")
		}
		if len(request.BinaryKey) > 0 {
			request.Key = string(request.BinaryKey)
		}
		var row Row
		if !call.Get(&table.compiled, request.EntityID, request.Key, unsafe.Pointer(&row)) {
			return nil, errors.New("the visited row does not exist")
		}
		request.Row = row
		return nil, visitRow((*Context)(call.GetContextAddress()), request.JobVisit)
	}
	return job
}

func (j *jobBinding) declare(name string, table *binding, indexName string, visitType, controlType reflect.Type, others []EntityDeclaration) {
	j.declared = guest.Job{Name: name, EntityType: table.entityType, Table: table.compiled.Name, Index: indexName}
	home := EntityDeclaration{entityType: table.entityType, idTemplate: "{entity_id}", rows: []RowDeclaration{{entityType: table.entityType, table: table.compiled.Name, keyTemplate: "{key}"}}}
	j.visit.compiled = guest.Handler{Name: name, Kind: guest.KindCommand, HiddenFromClients: true}
	j.visit.err = j.visit.setSignature(visitType, reflect.TypeFor[Empty](), append([]EntityDeclaration{home}, others...))
	guest.DefineStruct(j.visit.compiled.Request, "", "")
	// The visit's request has the job's, so its error covers this one.
	controlPlan, _ := codec.NewPlan(controlType)
	guest.DefineStruct(controlPlan, "", "")
	j.control = guest.Target{Handler: name + guest.JobControlSuffix, Request: controlPlan}
}

// RequireTenant lets a caller with a tenant start the job, whose runs then visit only the rows in which field equals that tenant.
// field is "entity_id", or "row." and a top-level string field of the row. Without this, such a caller's start is a "handler_error".
func (j *Job[Request]) RequireTenant(field string) *Job[Request] {
	j.visit = j.visit.RequireTenant(field)
	return j
}

// RequireRole is [Handler.RequireRole] for the caller that starts or cancels the job.
func (j *Job[Request]) RequireRole(role string) *Job[Request] {
	j.visit = j.visit.RequireRole(role)
	return j
}

// JobOptions select the rows, the rate and the schedule. The zero value visits every row once, from now on.
type JobOptions struct {
	// EntityID limits a job over a table to one entity.
	EntityID string
	// Keys selects the row keys in each entity, or the keys of the index. Its Limit must be 0.
	Keys Range
	// RowsPerSecond bounds the visits of all partitions together; 0 selects 1,000.
	RowsPerSecond int
	// StartTime is the due time of the first run, rounded up to a second. It is required with Interval.
	StartTime time.Time
	// Interval repeats the run until the job is cancelled. Runs never overlap, and one stands for all that were missed.
	Interval time.Duration
}

// Start starts the job once this handler has committed. It counts as a send, and the job inherits the handler's caller.
//
// jobID has up to 128 letters, digits and characters of "_.:-". Build it from business identifiers, so that it is the same
// if the command is ever resubmitted. Each ID is used once, for each job and tenant. A later Start with it is
// ignored if it has the same request and options, and otherwise is a conflict; see [Job.OnIDConflict].
func (j *Job[Request]) Start(ctx *Context, jobID string, request Request, options JobOptions) {
	control := jobControlRequest[Request]{options.convert(jobID), request}
	ctx.call.Send(&j.control, unsafe.Pointer(&control))
}

func (o *JobOptions) convert(jobID string) guest.JobOptions {
	if o.Keys.Limit != 0 {
		guest.Abort("JobOptions.Keys.Limit is set, expected 0")
	}
	start, end, _ := o.Keys.resolveBounds("job", jobID)
	converted := guest.JobOptions{
		JobID: jobID, EntityID: o.EntityID, StartKey: []byte(start), EndKey: []byte(end),
		RowsPerSecond: int64(o.RowsPerSecond), IntervalNanos: int64(o.Interval),
	}
	if !o.StartTime.IsZero() {
		converted.StartUnixSeconds = o.StartTime.Add(time.Second - 1).Unix()
	}
	return converted
}

// Cancel ends the schedule and the current run of the job with jobID, of the caller's own tenant if it has one, soon
// after this handler has committed. Visits commit until then. If no job has jobID yet, none can start with it.
func (j *Job[Request]) Cancel(ctx *Context, jobID string) {
	control := jobControlRequest[Request]{JobOptions: guest.JobOptions{JobID: jobID, IsCancellation: true}}
	ctx.call.Send(&j.control, unsafe.Pointer(&control))
}

// JobResult describes a run that has ended. Its first four fields are those of [JobVisit].
type JobResult[Request any] struct {
	JobID          string  `quorate:"1,job_id"`
	RunID          string  `quorate:"2,run_id"`
	Request        Request `quorate:"3,request"`
	DueUnixSeconds int64   `quorate:"4,due_unix_seconds"`
	// VisitedCount counts the visits that have committed without an error, and FailedCount those that have ended with one or are
	// overdue. A visit is overdue once it has failed for an hour, or until the next run was due. It is still retried, and may commit later.
	VisitedCount int64 `quorate:"5,visited_count"`
	FailedCount  int64 `quorate:"6,failed_count"`
	IsCancelled  bool  `quorate:"7,is_cancelled"`
}

// OnCompletion declares the command that is sent once for each run, after its last visit that is not overdue. List it in [Module.Handlers].
// Clients cannot call it. Its entities are declared as for [Command], with templates such as "{job_id}" or "{request.region}".
func (j *Job[Request]) OnCompletion(
	name string, function func(*Context, JobResult[Request]) error, home EntityDeclaration, others ...EntityDeclaration,
) Handler {
	run := func(ctx *Context, result JobResult[Request]) (Empty, error) { return Empty{}, function(ctx, result) }
	handler := Command(name, run, home, others...).HideFromClients()
	handler.completedJob = j.declared.Name
	return handler
}

// JobStart has two arguments of [Job.Start].
type JobStart[Request any] struct {
	JobID   string  `quorate:"1,job_id"`
	Request Request `quorate:"2,request"`
}

// OnIDConflict declares the command that is sent once for each Start whose ID an earlier one has used with another request or other
// options. Such a Start starts nothing. Without this command it stays a failed send, which alerts the operator.
// List it in [Module.Handlers]. Clients cannot call it. Its entities are declared as for [Job.OnCompletion].
func (j *Job[Request]) OnIDConflict(
	name string, function func(*Context, JobStart[Request]) error, home EntityDeclaration, others ...EntityDeclaration,
) Handler {
	run := func(ctx *Context, start JobStart[Request]) (Empty, error) { return Empty{}, function(ctx, start) }
	handler := Command(name, run, home, others...).HideFromClients()
	handler.conflictingJob = j.declared.Name
	return handler
}

// addJobs requires that every entity type has been added, and precedes the handlers.
func (b *programBuilder) addJobs(jobs []AnyJob) error {
	for _, listed := range jobs {
		job := listed.getJobBinding()
		visit := job.visit
		if visit.err == nil {
			visit.compiled.Request, visit.err = projectVisitRequest(&visit.compiled)
		}
		if err := b.addHandler(visit); err != nil {
			return wrapError("job", job.declared.Name, err)
		}
		job.control.Module, job.control.Name = b.program.Name, b.program.Name+"/"+job.control.Handler
		b.program.Jobs, b.program.Targets = append(b.program.Jobs, job.declared), append(b.program.Targets, job.control)
	}
	return nil
}

// projectVisitRequest returns the request of visit with only those fields of the row that its declarations name. The
// runtime copies them into each request, which may travel to other partitions.
func projectVisitRequest(visit *guest.Handler) (*codec.Plan, error) {
	if field := visit.TenantField; field != "" && field != "entity_id" && !strings.HasPrefix(field, "row.") {
		return nil, errors.New(`tenant field "` + field + `" is invalid, expected "entity_id" or "row.FIELD"`)
	}
	templates := "{" + visit.TenantField + "}"
	for _, entity := range visit.Entities {
		templates += entity.IDTemplate
		for _, row := range entity.Rows {
			templates += row.KeyTemplate
		}
	}
	for _, call := range visit.Calls {
		for _, argument := range call.Arguments {
			templates += argument.Template
		}
	}
	request := *visit.Request
	request.Fields = slices.Clone(request.Fields)
	row := *request.GetField("row").Struct
	request.GetField("row").Struct = &row
	row.Fields = slices.DeleteFunc(slices.Clone(row.Fields), func(field codec.Field) bool {
		return field.Kind != codec.KindString || field.Repeated ||
			!strings.Contains(templates, "{row."+field.Name+"}") && !strings.Contains(templates, "{row."+field.Name+":")
	})
	for index := range row.Fields {
		row.Fields[index].Optional, row.Fields[index].Nonzero = false, false
	}
	return &request, nil
}

// bindIDConflict makes handler, which is not yet in the program, receive the rejections of the job's starts.
func (b *programBuilder) bindIDConflict(jobName string, handler *guest.Handler) error {
	handler.RejectedTarget = b.program.Name + "/" + jobName + guest.JobControlSuffix
	switch {
	case b.program.FindJob(jobName) == nil:
		return errors.New(`job "` + jobName + `" is missing from Module.Jobs`)
	case slices.ContainsFunc(b.program.Handlers, func(other guest.Handler) bool { return other.RejectedTarget == handler.RejectedTarget }):
		return errors.New(`job "` + jobName + `" already has a handler of OnIDConflict`)
	}
	return nil
}

func (b *programBuilder) bindCompletion(jobName, handlerName string) error {
	job := b.program.FindJob(jobName)
	switch {
	case job == nil:
		return errors.New(`job "` + jobName + `" is missing from Module.Jobs`)
	case job.CompletionHandler != "":
		return errors.New(`job "` + jobName + `" already has the completion handler "` + job.CompletionHandler + `"`)
	}
	job.CompletionHandler = handlerName
	return nil
}
