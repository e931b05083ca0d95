package jobs

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// reportIntervalNanos is the least time between two reports that only have counts.
const reportIntervalNanos = state.NanosPerSecond

// Runs holds the runs that this partition has not finished, in order of their serials.
type Runs struct {
	*environment
	list []*Run
}

// Run is this partition's part of one run.
type Run struct {
	*environment
	start    *corepb.JobRunStart
	progress *corepb.JobProgress
	key      placement.JobKey
	// isChanged is true if progress differs from its stored record.
	isChanged bool
	// batch is nil, or has the remaining rows of the stored JobBatch.
	batch *candidateBatch
	// job and jobErr cache findRunnableJob and checkCaller for version, protocolVersion and holdRevision.
	holdRevision    uint64
	version         *modules.Version
	protocolVersion uint32
	job             *schema.Job
	jobErr          error
	// indexKeys is the memory of one row's keys.
	indexKeys rowindex.Keys
}

// ReadProgresses returns the stored progress of each unfinished run.
func ReadProgresses(store *state.Store) (progresses []*corepb.JobProgress) {
	prefix := []byte{state.JobPrefix, progressKind}
	store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		progress := &corepb.JobProgress{}
		store.DecodeRecord(key, value, progress)
		progresses = append(progresses, progress)
		return true
	})
	return progresses
}

// Load reads the unfinished runs.
func (t *Runs) Load() {
	for _, progress := range ReadProgresses(t.base.Store) {
		if run := t.addRun(progress); run != nil {
			run.loadBatch()
		}
	}
}

// addRun reads the run's start from the store, so that it aliases no log entry. It returns nil after a fault.
func (t *Runs) addRun(progress *corepb.JobProgress) *Run {
	run, serial := &Run{environment: t.environment, start: &corepb.JobRunStart{}, progress: progress}, progress.Directive.GetSerial()
	t.base.Store.ReadRecord(makeRunKey(startKind, serial, nil), run.start)
	if specification := run.start.Specification; specification.GetOptions() == nil || specification.Declaration == nil || progress.UnreportedCounts == nil {
		t.base.Store.RecordFault(fmt.Errorf("the records of run %d of a job are missing or malformed", serial))
		return nil
	}
	index, _ := slices.BinarySearchFunc(t.list, serial, func(other *Run, serial uint64) int { return cmp.Compare(other.progress.Directive.Serial, serial) })
	run.key, t.list = placement.ParseJobKey(run.start.Key), slices.Insert(slices.Clip(t.list), index, run)
	return run
}

// ListRuns returns a list that is valid until the end of the entry. The caller must not modify it.
func (t *Runs) ListRuns() []*Run { return t.list }

// FindRun returns nil if this partition has finished the run with serial.
func (t *Runs) FindRun(serial uint64) *Run {
	for _, run := range t.list {
		if run.progress.Directive.Serial == serial {
			return run
		}
	}
	return nil
}

func (t *Runs) applyDirective(directive *corepb.JobDirective) {
	start, stored := directive.Start, directive.CloneVT()
	t.redirectOverdueRun(directive, t.FindRun(directive.Serial))
	if stored.Start, stored.OverdueKey, stored.IsJobCancelled = nil, "", false; start == nil {
		if run := t.FindRun(directive.Serial); run != nil {
			run.progress.Directive, run.isChanged = stored, true
			run.progress.NextVisitUnixNanos = min(run.progress.NextVisitUnixNanos, t.base.Metadata.LogUnixNanos+run.getVisitIntervalNanos()+run.getStaggerNanos())
		}
		return
	}
	t.base.Store.WriteRecord(makeRunKey(startKind, directive.Serial, nil), start)
	run := t.addRun(&corepb.JobProgress{Directive: stored, UnreportedCounts: &wire.JobCounts{}, NextVisitUnixNanos: t.base.Metadata.LogUnixNanos})
	if run == nil {
		return
	}
	if staggerNanos := run.getStaggerNanos(); staggerNanos > 0 {
		run.progress.NextVisitUnixNanos, run.progress.IsBeforeFirstRow = run.progress.NextVisitUnixNanos+staggerNanos, true
	}
	// A client can have the receipt of a transaction whose rows are not here yet, and can then have started the job.
	run.isChanged = true
	for _, id := range t.Holds.ListLockingAttempts(run.coversEntity) {
		run.progress.AwaitedAttempts = append(run.progress.AwaitedAttempts, &corepb.AwaitedAttempt{Home: uint32(id.Home), Number: id.Number})
	}
}

func (r *Run) coversEntity(entity string) bool {
	entityType, entityID := placement.ParseEntity(entity)
	selectedID := r.start.Specification.Options.EntityId
	return entityType == r.start.Specification.Declaration.EntityType && (selectedID == "" || entityID == selectedID)
}

// findRunnableJob returns the job of active, which may be nil, if it can continue what specification describes. Unlike a send,
// a run has no fallback: a rollback must stop the code that it removes, which could otherwise run for good.
func findRunnableJob(active *modules.Version, specification *corepb.JobSpecification, protocolVersion uint32) (*schema.Job, error) {
	started := specification.Declaration
	if active == nil || active.FindJob(started.GetName()) == nil {
		return nil, errors.New("the active version lacks the job")
	}
	job := active.FindJob(started.Name)
	if job.EntityType != started.EntityType || job.Table != started.Table || job.GetIndexID() != specification.IndexId {
		return nil, errors.New("the active version gives the job another table or index, or the index other keys")
	}
	if err := job.ValidateRequest(specification.Options.GetRequest()); err != nil {
		return nil, fmt.Errorf("the active version cannot take the job's request: %w", err)
	}
	return job, job.AuthorizeCaller(specification.Caller, protocolVersion)
}

// checkCaller returns an error while the caller that has started a job is held.
func (e *environment) checkCaller(specification *corepb.JobSpecification) error {
	return e.Sends.Callers.CheckCaller(specification.Caller, specification.OriginUnixNanos)
}

// IsCancelled reports whether the pending visits of r are to be dropped.
func (r *Run) IsCancelled() bool { return r.progress.Directive.IsCancelled }

// CanVisit reports whether r is neither paused, cancelled nor held, and the active version can run it.
func (r *Run) CanVisit() bool {
	active, holdRevision := r.Modules.GetActiveVersion(r.key.Module), r.Sends.Callers.GetRevision()
	if active != r.version || active == nil || r.protocolVersion != r.base.Metadata.Version || r.holdRevision != holdRevision {
		r.version, r.protocolVersion, r.holdRevision = active, r.base.Metadata.Version, holdRevision
		r.job, r.jobErr = findRunnableJob(active, r.start.Specification, r.protocolVersion)
		r.jobErr = cmp.Or(r.jobErr, r.checkCaller(r.start.Specification))
	}
	return r.jobErr == nil && !r.progress.Directive.IsPaused && !r.IsCancelled()
}

// CountBlockedRuns counts the runs that wait for a deployment, or for the release of their caller.
func (t *Runs) CountBlockedRuns() (runCount uint32) {
	for _, run := range t.list {
		if !run.CanVisit() && !run.progress.Directive.IsPaused && !run.IsCancelled() {
			runCount++
		}
	}
	return runCount
}

// GetBudgetKey returns the budget of the first tries of the visits.
func (r *Run) GetBudgetKey() sendqueue.BudgetKey { return sendqueue.BudgetKey{Module: r.key.Module} }

func (r *Run) isAttemptUndecided(awaited *corepb.AwaitedAttempt) bool {
	return r.Holds.FindHold(holds.AttemptID{Home: group.ID(awaited.Home), Number: awaited.Number}) != nil
}

func (r *Run) hasVisitInFlight() bool {
	for held := range r.Holds.ListHomeCommands() {
		if held.Attempt.Send.GetJobVisit().GetSerial() == r.progress.Directive.Serial {
			return true
		}
	}
	return false
}

func (r *Run) isFinished() bool {
	if r.IsCancelled() {
		return !r.hasVisitInFlight()
	}
	return r.progress.Phase == corepb.JobPhase_JOB_PHASE_SELECTED && r.progress.PendingCount == 0
}

// canConfirmPause answers for both runs that a job can have on a partition.
func (t *Runs) canConfirmPause(run *Run) bool {
	directive := run.progress.Directive
	return directive.IsPaused && run.progress.PausedRevision != directive.Revision &&
		!slices.ContainsFunc(t.list, func(other *Run) bool { return other.start.Key == run.start.Key && other.hasVisitInFlight() })
}

func (r *Run) hasUnreportedCounts() bool { return r.progress.UnreportedCounts.SizeVT() > 0 }

// GetNextDueTime returns the log time at which an entry would advance a run, or math.MaxInt64. mayVisitRows is that of the entry.
func (t *Runs) GetNextDueTime(mayVisitRows bool) int64 {
	unixNanos := int64(math.MaxInt64)
	for _, run := range t.list {
		if run.isFinished() || t.canConfirmPause(run) {
			return 0
		}
		if run.hasUnreportedCounts() {
			unixNanos = min(unixNanos, run.progress.NextReportUnixNanos)
		}
		if mayVisitRows && run.canSelectRows() {
			throttleEnd := sendqueue.FindThrottle(t.base.Metadata.Sends, run.GetBudgetKey()).GetEndUnixNanos()
			unixNanos = min(unixNanos, max(run.getNextStepTime(), throttleEnd))
		}
	}
	return unixNanos
}

// ReportProgress sends the reports that are due, and forgets the runs that have finished.
func (t *Runs) ReportProgress() {
	now := t.base.Metadata.LogUnixNanos
	for _, run := range slices.Clone(t.list) {
		switch progress := run.progress; {
		case run.isFinished():
			if run.deleteMarkers() {
				t.finishRun(run)
			}
		case t.canConfirmPause(run):
			progress.PausedRevision = progress.Directive.Revision
			run.sendReport(&corepb.JobReport{PausedRevision: progress.PausedRevision})
		case !run.hasUnreportedCounts() || now < progress.NextReportUnixNanos:
		case slices.Contains(t.base.Entry.OverduePeers, uint32(placement.JobOwnerPartition)): // Its channel would grow for as long as it is down.
			progress.NextReportUnixNanos, run.isChanged = now+reportIntervalNanos, true
		default:
			run.sendReport(&corepb.JobReport{})
		}
	}
}

// sendReport adds the unreported counts to report.
func (r *Run) sendReport(report *corepb.JobReport) {
	progress := r.progress
	report.Key, report.Counts, progress.UnreportedCounts = r.start.Key, progress.UnreportedCounts, &wire.JobCounts{}
	report.IsFromOverdueRun = r.isOverdueRun()
	progress.NextReportUnixNanos, r.isChanged = r.base.Metadata.LogUnixNanos+reportIntervalNanos, true
	r.sendMessage(placement.JobOwnerPartition, &corepb.ChannelMessage{Body: &corepb.ChannelMessage_JobReport{JobReport: report}})
}

// finishRun leaves the queued visits of a cancelled run where they are. Each is dropped once it is due.
func (t *Runs) finishRun(run *Run) {
	progress, serial := run.progress, run.progress.Directive.Serial
	if progress.RetryingCount > 0 {
		progress.UnreportedCounts.RetryingCount -= int64(progress.RetryingCount)
		progress.UnreportedCounts.FailedCount += int64(progress.RetryingCount)
		sendqueue.ExpediteRetries(t.base.Metadata, run.key.Module)
	}
	t.list = slices.DeleteFunc(t.list, func(other *Run) bool { return other == run })
	t.base.Store.Delete(makeRunKey(startKind, serial, nil))
	t.base.Store.Delete(makeRunKey(progressKind, serial, nil))
	run.replaceBatch(nil)
	if run.hasIndex() && !version.BoundedRangeDeletions.AppliesAt(t.base.Metadata.Version) {
		t.deleteRunKeys(selectedKind, serial)
		t.deleteRunKeys(movedKind, serial)
	}
	run.sendReport(&corepb.JobReport{IsFinished: true})
}

// StoreRuns runs at the end of each entry.
func (t *Runs) StoreRuns() {
	for _, run := range t.list {
		if run.isChanged {
			run.isChanged = false
			t.base.Store.WriteRecord(makeRunKey(progressKind, run.progress.Directive.Serial, nil), run.progress)
		}
	}
}

// truncateText returns valid UTF-8.
func truncateText(text string, maxBytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
}
