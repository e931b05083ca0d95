package jobs

// A job that can still have a run is in exactly one of four states: its run is unfinished, its timer is in the send queue,
// its due run waits in a list, or it is overdue and paused. Only the end of a run queues the next timer, so runs never overlap.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/jobrules"
	"github.com/nivara-health/quorate/sdk/limits"
)

const (
	// MaxRunCount bounds a module's unfinished runs without a tenant, and separately those with one. Each tenant has at most one.
	// With version.JobWaitLists, a paused or held run counts only for its tenant, and resumes even if the module then has more.
	MaxRunCount = 16
	// Without version.JobWaitLists, a run that would exceed these limits is tried again after a quarter of its wait, within these bounds.
	minAdmissionDelayNanos = 200 * state.NanosPerMillisecond
	maxAdmissionDelayNanos = 60 * state.NanosPerSecond
	// MaxListedFailureCount bounds the stored failures of one run.
	MaxListedFailureCount = 1000
)

// Owner stores the started jobs. It has no state in memory.
type Owner struct{ *environment }

func makeRecordKey(key string) []byte { return append([]byte{state.JobPrefix, recordKind}, key...) }

// readRecord returns nil if no job has key.
func (o *Owner) readRecord(key string) *corepb.JobRecord {
	if record := (&corepb.JobRecord{}); o.base.Store.ReadRecord(makeRecordKey(key), record) && record.Status != nil {
		return record
	}
	return nil
}

func (o *Owner) storeRecord(record *corepb.JobRecord) {
	if isFinal(record) { // The request may have patient data.
		record.Specification, record.CausePeriods = &corepb.JobSpecification{Caller: record.Specification.GetCaller()}, nil
	}
	o.updatePausedCount(record)
	o.base.Store.WriteRecord(makeRecordKey(record.Status.Key), record)
}

func (o *Owner) readState() *corepb.JobOwnerState {
	ownerState := &corepb.JobOwnerState{}
	o.base.Store.ReadRecord([]byte{state.JobPrefix, ownerStateKind}, ownerState)
	return ownerState
}

func (o *Owner) storeState(ownerState *corepb.JobOwnerState) {
	o.base.Store.WriteRecord([]byte{state.JobPrefix, ownerStateKind}, ownerState)
}

func isRunning(record *corepb.JobRecord) bool {
	return len(record.Status.Run.GetUnfinishedPartitions()) > 0
}

// isFinal reports whether no visit of the job can commit again.
func isFinal(record *corepb.JobRecord) bool {
	return !isRunning(record) && record.Status.NextDueUnixNanos == 0 && len(record.Status.OverduePartitions) == 0
}

// listActivePartitions returns a new list of the partitions on which a visit of the job can commit.
func listActivePartitions(status *wire.JobStatus) []uint32 {
	partitions := slices.Concat(status.Run.GetUnfinishedPartitions(), status.OverduePartitions)
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// ApplyControl takes a due send with a JobControl, on any partition.
func (o *Owner) ApplyControl(send *corepb.Send) {
	if o.base.Partition != placement.JobOwnerPartition {
		send.Entity = ""
		o.Channels.SendMessage(placement.JobOwnerPartition, &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Send{Send: send}})
		return
	}
	control := send.JobControl
	record := o.readRecord(control.Key)
	switch {
	case control.IsCancellation && record == nil: // Sends have no order, so the start may follow.
		record = &corepb.JobRecord{Status: &wire.JobStatus{Key: control.Key, IsCancelled: true}, Specification: &corepb.JobSpecification{Caller: send.Caller}}
	case control.IsCancellation:
		o.cancelJob(record)
	case control.Start != nil && record == nil:
		options := control.Start.GetOptions()
		if version.CallerHolds.AppliesAt(o.base.Metadata.Version) {
			control.Start.OriginUnixNanos = sendqueue.GetOriginTime(send.CausePeriods)
		}
		record = &corepb.JobRecord{Specification: control.Start, StartHash: hashStart(send), CausePeriods: send.CausePeriods, Status: &wire.JobStatus{
			Key: control.Key, RowsPerSecond: getRowsPerSecond(options), IntervalNanos: options.GetIntervalNanos(),
			NextDueUnixNanos: cmp.Or(options.GetStartUnixSeconds()*state.NanosPerSecond, send.DueUnixNanos),
		}}
		o.queueTimer(record, 0)
	case control.Start != nil:
		o.refuseStart(send, record)
		return
	case record == nil || record.Status.IsCancelled:
		return
	case record.Status.IsPaused:
		record.IsOverdue = true
	case o.checkCaller(record.Specification) != nil:
		o.Sends.BlockSend(send, fmt.Errorf("a run in 'quorate jobs list' waits, because %w", o.checkCaller(record.Specification)))
		return
	case o.admitsRun(placement.ParseJobKey(control.Key)):
		o.beginRun(record)
	case version.JobWaitLists.AppliesAt(o.base.Metadata.Version):
		o.addWaitingRun(control.Key)
		return
	default:
		o.postponeRun(send)
		return
	}
	o.storeRecord(record)
}

func getRowsPerSecond(options *wire.JobControlRequest) int64 {
	return cmp.Or(options.GetRowsPerSecond(), limits.DefaultJobRowsPerSecond)
}

// newSend returns a send from a job's module to its own handler.
func (e *environment) newSend(module, handler string, dueUnixNanos int64) *corepb.Send {
	return &corepb.Send{DueUnixNanos: dueUnixNanos, SenderModule: module, Command: &wire.Command{
		Id: state.MakeSentID(e.base.Entry.DeriveSeed(), dueUnixNanos), Module: module, Handler: handler,
	}}
}

// listCausePeriods returns those of work that a run causes now. A restore may have lost any part of the run since its due time.
func (e *environment) listCausePeriods(inherited []*wire.CausePeriod, dueUnixNanos int64) []*wire.CausePeriod {
	cause := state.LeafCause{DueUnixNanos: dueUnixNanos, Inherited: inherited}
	return cause.ListPeriods(e.base.Metadata.LogUnixNanos)
}

func (o *Owner) queueTimer(record *corepb.JobRecord, minUnixNanos int64) {
	key := placement.ParseJobKey(record.Status.Key)
	timer := o.newSend(key.Module, key.Name+schema.JobControlSuffix, max(record.Status.NextDueUnixNanos, o.base.Metadata.LogUnixNanos, minUnixNanos))
	timer.JobControl = &corepb.JobControl{Key: record.Status.Key}
	o.Sends.QueueSend(timer)
}

// listBlockingRuns returns the indexes of the runningKeys because of which added exceeds a limit, or nil.
func listBlockingRuns(runningKeys []string, added placement.JobKey) (indexes []int) {
	for index, text := range runningKeys {
		running := placement.ParseJobKey(text)
		if running.Module != added.Module || (running.Tenant == "") != (added.Tenant == "") {
			continue
		}
		if indexes = append(indexes, index); added.Tenant != "" && running.Tenant == added.Tenant {
			return []int{index}
		}
	}
	if len(indexes) < MaxRunCount {
		return nil
	}
	return indexes
}

func (o *Owner) admitsRun(added placement.JobKey) bool {
	runningKeys := o.readState().RunningKeys
	if version.JobWaitLists.AppliesAt(o.base.Metadata.Version) && listBlockingRuns(runningKeys, added) != nil {
		runningKeys = slices.DeleteFunc(runningKeys, func(text string) bool {
			running := placement.ParseJobKey(text)
			return running.Module == added.Module && (added.Tenant == "" || running.Tenant != added.Tenant) && o.isJobSuspended(text)
		})
	}
	return listBlockingRuns(runningKeys, added) == nil
}

// isJobSuspended reports whether a job is paused, or its caller is held.
func (o *Owner) isJobSuspended(key string) bool {
	record := o.readRecord(key)
	return record != nil && (record.Status.IsPaused || o.checkCaller(record.Specification) != nil)
}

// postponeRun queues the timer of a run that exceeds a limit. The blocking jobs yield until it
// is due: one whose runs outlast its interval would otherwise take its slot back each time.
func (o *Owner) postponeRun(timer *corepb.Send) {
	o.Sends.PostponeSend(timer, minAdmissionDelayNanos, maxAdmissionDelayNanos)
	ownerState := o.readState()
	for _, index := range listBlockingRuns(ownerState.RunningKeys, placement.ParseJobKey(timer.JobControl.Key)) {
		ownerState.YieldUnixNanos[index] = max(ownerState.YieldUnixNanos[index], timer.DueUnixNanos+1)
	}
	o.storeState(ownerState)
}

func (o *Owner) beginRun(record *corepb.JobRecord) {
	status, ownerState, now := record.Status, o.readState(), o.base.Metadata.LogUnixNanos
	key, dueUnixNanos := placement.ParseJobKey(status.Key), status.NextDueUnixNanos
	ownerState.LastRunSerial, ownerState.RunningKeys = ownerState.LastRunSerial+1, append(ownerState.RunningKeys, status.Key)
	ownerState.YieldUnixNanos = append(ownerState.YieldUnixNanos, 0)
	o.storeState(ownerState)
	if record.ListedFailureCount > 0 {
		o.deleteRunKeys(failureKind, status.Run.GetSerial())
	}
	status.RunCount, status.NextDueUnixNanos = status.RunCount+1, jobrules.GetNextDueTime(dueUnixNanos, now, status.IntervalNanos)
	status.Run = &wire.JobRunStatus{
		Serial: ownerState.LastRunSerial, RunId: jobrules.FormatRunID(key.ID, dueUnixNanos, status.IntervalNanos), DueUnixNanos: dueUnixNanos,
		BeginUnixNanos: now, Counts: &wire.JobCounts{}, UnfinishedPartitions: o.listPartitions(record.Specification),
	}
	record.ListedFailureCount, record.PartitionCount = 0, uint32(len(status.Run.UnfinishedPartitions))
	start := &corepb.JobRunStart{
		Key: status.Key, RunId: status.Run.RunId, DueUnixNanos: dueUnixNanos, Specification: record.Specification, CausePeriods: record.CausePeriods,
	}
	if version.OverdueVisitsFail.AppliesAt(o.base.Metadata.Version) {
		start.NextDueUnixNanos = status.NextDueUnixNanos
	}
	o.sendDirectives(record, start)
}

// listPartitions returns those that can have a row of the job.
func (e *environment) listPartitions(specification *corepb.JobSpecification) (partitions []uint32) {
	if entityID := specification.Options.GetEntityId(); entityID != "" {
		return []uint32{uint32(e.base.Locator.GetPartition(placement.FormatEntity(specification.Declaration.GetEntityType(), entityID)))}
	}
	for partition := range e.base.Locator.Placement.GetPartitionCount() {
		partitions = append(partitions, uint32(partition))
	}
	return partitions
}

// sendDirectives takes a nil start after the first call of a run.
func (o *Owner) sendDirectives(record *corepb.JobRecord, start *corepb.JobRunStart) {
	for _, partition := range listActivePartitions(record.Status) {
		o.sendDirective(record, start, partition)
	}
}

func (o *Owner) sendDirective(record *corepb.JobRecord, start *corepb.JobRunStart, partition uint32) {
	status := record.Status
	directive := &corepb.JobDirective{
		Serial: status.Run.Serial, Revision: record.Revision, IsPaused: status.IsPaused, IsCancelled: status.Run.IsCancelled,
		PartitionCount: record.PartitionCount, Start: start,
	}
	if slices.Contains(status.OverduePartitions, partition) {
		directive.OverdueKey, directive.IsJobCancelled = status.Key, status.IsCancelled
	}
	o.sendMessage(group.ID(partition), &corepb.ChannelMessage{Body: &corepb.ChannelMessage_JobDirective{JobDirective: directive}})
}

// cancelJob leaves a finished job as it is.
func (o *Owner) cancelJob(record *corepb.JobRecord) {
	if status := record.Status; status.NextDueUnixNanos != 0 {
		status.IsCancelled, status.NextDueUnixNanos, record.IsOverdue = true, 0, false
		o.removeWaitingRun(status.Key)
	}
	if o.cancelRun(record); len(record.Status.OverduePartitions) > 0 {
		record.Status.IsCancelled = true
		o.sendDirectives(record, nil)
	}
}

func (o *Owner) cancelRun(record *corepb.JobRecord) {
	if status := record.Status; isRunning(record) && !status.Run.IsCancelled {
		status.Run.IsCancelled, status.IsCancelled = true, status.NextDueUnixNanos == 0
		o.sendDirectives(record, nil)
	}
}

// ApplyAction returns the refusal of an operator's action on the job with key, or the zero Result.
func (o *Owner) ApplyAction(action wire.EffectAction, key string) state.Result {
	if !version.Jobs.AppliesAt(o.base.Metadata.Version) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "jobs need 'quorate cluster finalize-upgrade'")
	}
	record := o.readRecord(key)
	switch {
	case record == nil:
		return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "no job has been started with that module, name, ID and tenant")
	case action == wire.EffectAction_EFFECT_ACTION_CANCEL_JOB:
		o.cancelJob(record)
	case action == wire.EffectAction_EFFECT_ACTION_CANCEL_JOB_RUN && !isRunning(record):
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the job has no unfinished run")
	case action == wire.EffectAction_EFFECT_ACTION_CANCEL_JOB_RUN:
		o.cancelRun(record)
	default:
		o.setPaused(record, action == wire.EffectAction_EFFECT_ACTION_PAUSE_JOB)
	}
	o.storeRecord(record)
	o.fillSlots(placement.ParseJobKey(key))
	return state.Result{}
}

func (o *Owner) setPaused(record *corepb.JobRecord, isPaused bool) {
	status := record.Status
	if status.IsPaused == isPaused {
		return
	}
	if status.IsPaused = isPaused; isRunning(record) || len(status.OverduePartitions) > 0 {
		if status.Run.UnpausedPartitions = nil; isPaused {
			record.Revision, status.Run.UnpausedPartitions = record.Revision+1, listActivePartitions(status)
		}
		o.sendDirectives(record, nil)
	}
	if record.IsOverdue {
		record.IsOverdue = false
		o.queueTimer(record, 0)
	} else if isPaused {
		record.IsOverdue = o.removeWaitingRun(status.Key)
	}
}
