package coretest

// A version with AddJobs has these further steps:
//
//	rank:ID:KEY:RANK:PEER   stores a row with those two fields
//	start:NAME:JOB_ID:SCRIPT:ROWS_PER_SECOND:START_SECONDS:INTERVAL_SECONDS:ENTITY_ID   stop:NAME:JOB_ID
//
// A visit runs SCRIPT, which is written as for a send, and in which $id, $key, $peer and $run stand for its inputs.
// A completion increments row RUN_ID of entity a/done, and stores its counts in row RUN_ID of a/counts.

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// The jobs of AddJobs.
const (
	// TableJob visits the rows whose keys begin with "k". A row's peer is its tenant.
	TableJob = "table"
	// PeerJob is TableJob without tenants, and declares the entity that the row's peer names.
	PeerJob = "peer"
	// IndexJob visits the rows with a rank from "1" to "7".
	IndexJob = "index"

	// JobVersionPrefix begins the name of each version with AddJobs.
	JobVersionPrefix = "jobs"

	completionHandlerIndex = 2 + 2*maxIDCount
	// conflictHandlerIndex follows the visits of the three jobs.
	conflictHandlerIndex = completionHandlerIndex + 4
)

// AddJobs requires that no other handler has been added to manifest.
func AddJobs(manifest *wire.Manifest) {
	newInteger := func(number uint32, name string) *wire.Field {
		return &wire.Field{Number: number, Name: name, Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 64}
	}
	newHidden := func(name, idTemplate string, fields ...*wire.Field) *wire.Handler {
		request := &wire.Field{Number: 3, Name: "request", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Fields: []*wire.Field{schematest.NewString(1, "script")}}
		handler := &wire.Handler{
			Name: name, Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, HiddenFromClients: true,
			Request:  append([]*wire.Field{schematest.NewString(1, "job_id"), schematest.NewString(2, "run_id"), request, newInteger(4, "due")}, fields...),
			Entities: []*wire.EntityDeclaration{{EntityType: entityType, IdTemplate: idTemplate}},
		}
		manifest.Handlers = append(manifest.Handlers, handler)
		return handler
	}
	row := []*wire.Field{schematest.NewString(1, "rank"), schematest.NewString(2, "peer")}
	manifest.EntityTypes[0].Tables[0].Row = row
	manifest.Indexes = []*wire.TableIndex{{Name: "by_rank", EntityType: entityType, Table: string(table), KeyFields: []string{"rank"}}}
	newHidden("complete", "a/done", newInteger(5, "visited"), newInteger(6, "failed"), &wire.Field{Number: 7, Name: "is_cancelled", Kind: wire.FieldKind_FIELD_KIND_BOOL})
	for _, name := range []string{TableJob, PeerJob, IndexJob} {
		visit := newHidden(name, "{entity_id}", schematest.NewString(5, "entity_id"), schematest.NewString(6, "key"),
			&wire.Field{Number: 7, Name: "row", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Fields: row[1:]})
		job := &wire.JobDeclaration{Name: name, EntityType: entityType, Table: string(table), CompletionHandler: "complete"}
		switch name {
		case TableJob:
			visit.TenantField = "row.peer"
		case PeerJob:
			visit.Entities = append(visit.Entities, &wire.EntityDeclaration{EntityType: entityType, IdTemplate: "{row.peer}"})
		default:
			job.Index = "by_rank"
		}
		manifest.Jobs = append(manifest.Jobs, job)
		manifest.Targets = append(manifest.Targets, &wire.Target{Module: moduleName, Handler: name + schema.JobControlSuffix})
	}
}

// AddConflictHandler follows AddJobs. The handler takes the conflicting starts of TableJob, and increments row JOB_ID of entity a/conflicts.
// It stores the start's script and subject in its row last.
func AddConflictHandler(manifest *wire.Manifest) {
	request := &wire.Field{Number: 2, Name: "request", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Fields: []*wire.Field{schematest.NewString(1, "script")}}
	manifest.Handlers = append(manifest.Handlers, &wire.Handler{
		Name: "count_conflict", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, HiddenFromClients: true,
		RejectedTarget: moduleName + "/" + TableJob + schema.JobControlSuffix, Request: []*wire.Field{schematest.NewString(1, "job_id"), request},
		Entities: []*wire.EntityDeclaration{{EntityType: entityType, IdTemplate: "a/conflicts"}},
	})
}

func appendString(message []byte, number protowire.Number, value string) []byte {
	if value == "" {
		return message
	}
	return protowire.AppendString(protowire.AppendTag(message, number, protowire.BytesType), value)
}

// getOnlyString returns "" for an empty message.
func getOnlyString(message []byte) string {
	value, _ := protowire.ConsumeString(message[min(len(message), 1):])
	return value
}

// makeJobScript returns the script of a visit, a completion or a conflict. The runtime has encoded their requests.
func makeJobScript(invocation *execution.Invocation) string {
	if invocation.HandlerIndex == completionHandlerIndex {
		result := &wire.JobCompletionRequest{}
		_ = result.UnmarshalVT(invocation.Request)
		return fmt.Sprintf("add:a/done:%s put:a/counts:%[1]s:%d/%d/%t/$subject", FormatRunKey(result.RunId), result.VisitedCount, result.FailedCount, result.IsCancelled)
	}
	if invocation.HandlerIndex == conflictHandlerIndex {
		start := &wire.JobControlRequest{}
		_ = start.UnmarshalVT(invocation.Request)
		return fmt.Sprintf("add:a/conflicts:%s put:a/conflicts:last:%s/$subject", start.JobId, getOnlyString(start.Request))
	}
	visit := &wire.JobVisitRequest{}
	_ = visit.UnmarshalVT(invocation.Request)
	return strings.NewReplacer(".", ":", ",", " ", "$id", visit.EntityId, "$key", visit.Key, "$peer", getOnlyString(visit.Row), "$run", FormatRunKey(visit.RunId)).
		Replace(getOnlyString(visit.Request))
}

// FormatRunKey returns a run's ID as a script can name it.
func FormatRunKey(runID string) string { return strings.ReplaceAll(runID, ":", "") }

func runJobStep(host execution.SendHost, step []string) error {
	if step[0] == "rank" {
		entity, rows := resolveTable(step[1])
		return host.Put(entity, rows, []byte(step[2]), appendString(appendString(nil, 1, step[3]), 2, step[4]))
	}
	step = append(step, "", "", "")
	parse := func(text string) int64 {
		number, _ := strconv.ParseInt(text, 10, 64)
		return number
	}
	control := &wire.JobControlRequest{
		JobId: step[2], IsCancellation: step[0] == "stop", Request: appendString(nil, 1, step[3]), StartKey: []byte("k"), EndKey: []byte("l"),
		RowsPerSecond: parse(step[4]), StartUnixSeconds: parse(step[5]), IntervalNanos: parse(step[6]) * int64(time.Second), EntityId: step[7],
	}
	if step[1] == IndexJob {
		control.StartKey, control.EndKey = []byte("1"), []byte("8")
	}
	return host.Send([]byte(moduleName+"/"+step[1]+schema.JobControlSuffix), wire.Marshal(control))
}
