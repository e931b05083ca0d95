package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/library/yield"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// applier is the part of a replica that belongs to the apply loop.
type applier struct {
	replica     *Replica
	application group.Application
	// speculator is application, or nil. executed are its uncommitted entries, whose writes only the overlay shows.
	speculator group.Speculator
	executed   []group.Entry
	// deferred follow those entries. They have met a full overlay, and wait for the next append or for their commit.
	deferred []*raftpb.Entry
	watcher  *snapshot.Watcher
	observer Observer // May be nil.
	status   atomic.Pointer[group.Status]
	// isStateWrong is true from Rebuild until the state is replaced. Entries are skipped meanwhile.
	isStateWrong bool
	hasFailed    bool
	reads        []func(confirmed bool)
	queueReads   func()
	// mayYield is true while all the entries that wait for the loop are trailing, and few.
	mayYield atomic.Bool
	pacer    yield.Pacer
}

func (a *applier) initialize(r *Replica) {
	a.replica, a.watcher = r, r.comparer.GetWatcher()
	a.status.Store(&group.Status{})
	a.queueReads = loop.NewTrigger(r.config.ApplyLoop, func() {
		reads := a.reads
		a.reads = nil
		r.tasks.post(func() { r.enqueueReads(reads) })
	})
}

// ConfirmRead implements group.Replica.
func (r *Replica) ConfirmRead(done func(confirmed bool)) {
	r.applier.reads = append(r.applier.reads, done)
	r.applier.queueReads()
}

// Rebuild implements group.Replica. The data stays on disk until other replicas
// have proved that they can replace it, so a group never deletes its last copy.
func (r *Replica) Rebuild(reason string) {
	if len(r.config.Nodes) == 1 || len(r.GetStatus().Voters) == 1 {
		r.applier.fail(errors.New("the only replica cannot be rebuilt: " + reason))
		return
	}
	if !r.applier.isStateWrong {
		r.applier.isStateWrong = true
		r.tasks.post(func() { r.recovery.ScheduleRebuild(reason) })
	}
}

// IsStateUsable implements snapshot.Applier.
func (a *applier) IsStateUsable() bool { return !a.isStateWrong && !a.hasFailed }

// OpenSnapshot implements snapshot.Applier.
func (a *applier) OpenSnapshot(marks storage.Marks) *storage.Snapshot {
	opened, err := a.replica.config.State.NewMarkedSnapshot(marks)
	if err != nil {
		a.fail(fmt.Errorf("open snapshot: %w", err))
	}
	return opened
}

// HandleDivergence implements snapshot.Applier.
func (a *applier) HandleDivergence(index uint64, agreeingNodes []group.NodeID) {
	if handler, isHandler := a.application.(group.DivergenceHandler); isHandler {
		handler.HandleDivergence(index, agreeingNodes)
	} else {
		a.replica.Rebuild(fmt.Sprintf("the state diverged from nodes %v at log index %d", agreeingNodes, index))
	}
}

func (a *applier) fail(err error) {
	if !a.hasFailed {
		a.hasFailed = true
		// The node may keep running, so the entry must hold none of its memory, and it must not take this replica for a leader.
		a.dropExecuted()
		a.updateStatus(group.Status{})
		a.replica.tasks.post(func() { a.replica.fail(err) })
	}
}

// restore makes the application read the state, which holds the entries up to appliedIndex.
func (a *applier) restore(appliedIndex uint64) {
	if a.hasFailed {
		return
	}
	a.isStateWrong = false
	a.dropExecuted()
	a.watcher.ObserveRestore()
	if a.observer != nil {
		a.observer.ObserveRestore()
	}
	if err := errors.Join(a.application.Restore(appliedIndex), a.replica.config.State.Err()); err != nil {
		a.fail(fmt.Errorf("restore state at index %d: %w", appliedIndex, err))
	}
}

func (a *applier) applyEntries(entries []*raftpb.Entry, isTrailing bool) {
	for _, entry := range entries {
		if !a.IsStateUsable() {
			return
		}
		if isTrailing && a.mayYield.Load() {
			a.pacer.YieldIfDue()
		}
		if err := a.applyEntry(entry, isTrailing); err != nil {
			a.fail(fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err))
		}
	}
}

func convertEntry(entry *raftpb.Entry) (group.Entry, error) {
	converted := group.Entry{Index: entry.GetIndex(), Term: entry.GetTerm()}
	if entry.GetType() != raftpb.EntryNormal {
		_, record, err := membership.DecodeEntry(entry)
		if err != nil {
			return converted, err
		}
		if epoch := record.Epoch; epoch != nil {
			converted.Epoch = &group.Epoch{
				ID: epoch.Id, FirstIndex: converted.Index, UnixNanos: epoch.UnixNanos,
				Genesis: epoch.Genesis, Forced: epoch.Forced,
			}
		}
	} else if len(entry.Data) > 0 {
		converted.Data = entry.Data
	}
	return converted, nil
}

func (a *applier) applyEntry(entry *raftpb.Entry, isTrailing bool) error {
	committed, err := convertEntry(entry)
	if err != nil {
		return err
	}
	committed.IsTrailing = isTrailing
	state, position := a.replica.config.State, storage.Position{Index: committed.Index, Term: committed.Term}
	switch {
	case len(a.executed) == 0:
		if err := errors.Join(a.application.Apply(committed), state.Err()); err != nil {
			return err
		}
		state.FinishEntry(position)
		a.deferred = slices.Delete(a.deferred, 0, min(len(a.deferred), 1))
	case a.executed[0].Index == committed.Index && a.executed[0].Term == committed.Term:
		a.executed = slices.Delete(a.executed, 0, 1)
		state.GetOverlay().CommitEntry()
		state.FinishEntry(position)
		a.speculator.CommitExecuted()
	default:
		return fmt.Errorf("its term is %d, but entry %d of term %d was executed",
			committed.Term, a.executed[0].Index, a.executed[0].Term)
	}
	if a.observer != nil {
		a.observer.ObserveEntry(committed)
	}
	a.watcher.CheckPositions()
	a.replica.health.ObserveApplyProgress()
	return nil
}

// executeEntries executes uncommitted entries, which follow those that it has been given before.
// It returns the last one that it has executed, or 0.
func (a *applier) executeEntries(entries []*raftpb.Entry) (executedIndex, digest uint64) {
	state := a.replica.config.State
	if len(a.deferred) > 0 {
		entries, a.deferred = append(a.deferred, entries...), nil
	}
	for entryIndex, entry := range entries {
		if !a.IsStateUsable() {
			return 0, 0
		}
		appended := group.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data}
		expected := state.GetApplied().Index + uint64(len(a.executed)) + 1
		if state.GetOverlay().IsFull() {
			stepDeferExecution.Record()
			a.deferred = slices.Clone(entries[entryIndex:])
			break
		}
		if appended.Index != expected {
			a.fail(fmt.Errorf("execute entry %d: expected index %d", appended.Index, expected))
			return 0, 0
		}
		a.executed = append(a.executed, appended)
		state.GetOverlay().BeginEntry()
		var err error
		if digest, err = a.speculator.Execute(appended); err != nil || state.Err() != nil {
			a.fail(fmt.Errorf("execute entry %d: %w", appended.Index, errors.Join(err, state.Err())))
		}
		state.GetOverlay().EndExecution()
		a.replica.health.ObserveApplyProgress()
		executedIndex = appended.Index
	}
	if !a.IsStateUsable() {
		return 0, 0
	}
	return executedIndex, digest
}

// rollBack discards the uncommitted entries.
func (a *applier) rollBack() {
	if a.deferred = nil; len(a.executed) == 0 || !a.IsStateUsable() {
		return
	}
	stepRollBack.Record()
	a.dropExecuted()
	index := a.replica.config.State.GetApplied().Index
	if err := a.speculator.RollBack(index); err != nil {
		a.fail(fmt.Errorf("roll back to index %d: %w", index, err))
	}
}

func (a *applier) dropExecuted() {
	a.executed, a.deferred = nil, nil
	a.replica.config.State.GetOverlay().RollBack()
}

func (a *applier) updateStatus(status group.Status) {
	if !a.IsStateUsable() {
		status.Leading, status.CaughtUp = false, false
	}
	if a.hasFailed {
		status.Leader = 0
	}
	a.application.UpdateStatus(status)
	a.status.Store(&status)
	if onStatus := a.replica.config.OnStatus; onStatus != nil {
		onStatus(status)
	}
}

func (a *applier) finishReads(reads []func(confirmed bool), confirmed bool) {
	for _, done := range reads {
		done(confirmed && a.IsStateUsable())
	}
}
