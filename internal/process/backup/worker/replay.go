package worker

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/causality"
	"github.com/nivara-health/quorate/internal/process/ledger"
	archivereplay "github.com/nivara-health/quorate/internal/process/replay"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	defaultMaxUncommittedEntries = 512
	// The partitions of a store share uncommittedBudgetBytes for the writes of their uncommitted entries.
	uncommittedBudgetBytes = 128 << 20
	maxUncommittedBytes    = 4 << 20
)

var (
	stepApplyArchived  = probe.NewStep("backup.apply_archived_entry")
	stepDiscardEntries = probe.NewStep("backup.discard_executed_entries")
)

// executedEntry describes the partition after an entry.
type executedEntry struct {
	position     *backuppb.Position
	logUnixNanos int64
}

// replay executes a partition's History on the overlay of its state.
type replay struct {
	attempt *attempt
	history *backup.History
	state   *storage.State
	record  *backuppb.WorkerRecord
	machine *core.Machine

	readEntry   func() (*backup.HistoryEntry, error, bool)
	stopReading func()
	committed   executedEntry
	// uncommitted has an element for each entry of the overlay.
	uncommitted []executedEntry
	// isStopped is set once no further entry is executed, and isAtEnd if that is because none follows.
	isStopped, isAtEnd bool
	// failure is why the entry at failedIndex could not be read or applied. It counts only if the cut reaches that entry.
	failure     error
	failedIndex uint64
}

func openReplay(a *attempt, id group.ID, state *storage.State, record *backuppb.WorkerRecord, selection *backuppb.History) (*replay, error) {
	// The plan covers the names of the segments, but a failed read or a new record of a restore can change the selection too.
	if record.History == nil {
		record.History = selection.CloneVT()
		if err := writeRecord(a.Store, id, record); err != nil {
			return nil, err
		}
	} else if !bytes.Equal(wire.Marshal(record.History), wire.Marshal(selection)) {
		return nil, errors.New("an earlier attempt has selected another history; delete the data directories, and repeat the restore")
	}
	r := &replay{attempt: a, history: &backup.History{History: record.History, Partition: id}, state: state, record: record}
	err := r.history.LoadRecorded(a.ctx, a.Backups, a.manifest)
	if err != nil {
		return nil, err
	}
	applied := state.GetApplied()
	if r.machine, err = a.openMachine(id, state.GetOverlay(), applied.Index); err != nil {
		return nil, err
	}
	record.Stagings = slices.DeleteFunc(record.Stagings, func(staging *backuppb.Staging) bool { return staging.Index > applied.Index })
	record.EpochStarts = slices.DeleteFunc(record.EpochStarts, func(start *backuppb.TracedEntry) bool { return start.Index > applied.Index })
	r.committed = r.describeExecuted(applied, r.machine.GetStatus().LogUnixNanos)
	r.beginReading()
	return r, nil
}

func (r *replay) describeExecuted(position storage.Position, logUnixNanos int64) executedEntry {
	tree := r.machine.GetTree()
	return executedEntry{
		&backuppb.Position{Index: position.Index, Term: position.Term, TreeSize: tree.GetSize(), AuditRoot: bytes.Clone(tree.GetRoot())}, logUnixNanos,
	}
}

func (r *replay) getLastExecuted() executedEntry {
	if len(r.uncommitted) == 0 {
		return r.committed
	}
	return r.uncommitted[len(r.uncommitted)-1]
}

func (r *replay) beginReading() {
	archive, last := r.attempt.Archive, r.getLastExecuted().position
	if r.history.ExcludesArchive {
		archive = nil
	}
	r.readEntry, r.stopReading = iter.Pull2(r.history.ListEntries(r.attempt.ctx, archive, ledger.Position{Index: last.Index, TreeSize: last.TreeSize}))
	r.isStopped, r.isAtEnd = false, false
}

// traceStart returns a trace without dependencies that leads to the committed state.
func (r *replay) traceStart() *backuppb.Trace {
	trace := &backuppb.Trace{LastIndex: r.committed.position.Index}
	for _, start := range r.record.EpochStarts {
		trace.Entries = append(trace.Entries, &backuppb.TracedEntry{Channels: start.Channels}, &backuppb.TracedEntry{Epoch: start.Epoch})
	}
	trace.Entries = append(trace.Entries, &backuppb.TracedEntry{Channels: r.attempt.describeAllChannels(r.machine)})
	return trace
}

func describeChannel(machine *core.Machine, peer group.ID) *backuppb.ChannelProgress {
	channel := machine.GetChannels().GetChannel(peer)
	return &backuppb.ChannelProgress{Peer: uint32(peer), Sent: channel.GetSent().GetSequence(), Received: channel.GetReceived().GetSequence()}
}

func (a *attempt) describeAllChannels(machine *core.Machine) (channels []*backuppb.ChannelProgress) {
	for peer := range group.ID(a.partitionCount) {
		if channel := describeChannel(machine, peer); channel.Sent > 0 || channel.Received > 0 {
			channels = append(channels, channel)
		}
	}
	return channels
}

// advance executes a bounded number of entries, so that each step is short.
func (r *replay) advance(step *backuppb.AdvanceStep) (*backuppb.WorkerResponse, error) {
	maxEntryCount := cmp.Or(r.attempt.MaxUncommittedEntries, defaultMaxUncommittedEntries)
	maxBytes := min(uncommittedBudgetBytes/len(r.attempt.replicas), maxUncommittedBytes)
	isBehindCut := func() bool { return r.getLastExecuted().position.Index < step.CommitIndex }
	if r.isAtEnd && isBehindCut() {
		// A running cluster has archived more since this replica listed the segments.
		r.stopReading()
		r.beginReading()
	}
	canExecute := func() bool {
		return !r.isStopped && (isBehindCut() ||
			step.IsTracing && len(r.uncommitted) < maxEntryCount && r.state.GetOverlay().CountEntryBytes() < maxBytes)
	}
	trace := &backuppb.Trace{}
	r.commitEntries(step.CommitIndex)
	for entryCount := 0; entryCount < maxEntryCount && canExecute(); entryCount++ {
		if traced := r.executeNext(); traced != nil && step.IsTracing {
			trace.Entries = append(trace.Entries, traced)
		}
		r.commitEntries(step.CommitIndex)
	}
	trace.LastIndex = max(r.getLastExecuted().position.Index, r.failedIndex)
	response := &backuppb.WorkerResponse{Trace: trace, HasMore: canExecute(), LogUnixNanos: r.committed.logUnixNanos}
	switch {
	case r.failure != nil && r.failedIndex <= step.CommitIndex:
		return nil, r.failure
	case r.isStopped && isBehindCut():
		return nil, fmt.Errorf("%w: this replica's history ends at index %d, expected %d", backup.ErrArchive, r.getLastExecuted().position.Index, step.CommitIndex)
	}
	return response, r.attempt.ctx.Err()
}

func (r *replay) commitEntries(commitIndex uint64) {
	for len(r.uncommitted) > 0 && r.uncommitted[0].position.Index <= commitIndex {
		r.committed, r.uncommitted = r.uncommitted[0], r.uncommitted[1:]
		r.state.GetOverlay().CommitEntry()
		r.state.FinishEntry(storage.Position{Index: r.committed.position.Index, Term: r.committed.position.Term})
	}
}

// executeNext returns nil unless the entry concerns another partition.
func (r *replay) executeNext() *backuppb.TracedEntry {
	previous := r.getLastExecuted()
	entry, err, _ := r.readEntry()
	switch {
	case err != nil:
		r.isStopped, r.failure, r.failedIndex = true, err, previous.position.Index+1
		return nil
	case entry == nil || r.history.IsExcluded(entry, r.machine.GetLineage().GetEpoch()):
		r.isStopped, r.isAtEnd = true, entry == nil
		return nil
	}
	dependencies := causality.ListDependencies(r.machine, r.attempt.partitionCount, &entry.Decoded)
	changedPeers, err := r.applyEntry(entry)
	if err != nil {
		r.isStopped, r.failure, r.failedIndex = true, err, entry.Index
		return &backuppb.TracedEntry{Index: entry.Index, PreviousIndex: previous.position.Index, Dependencies: dependencies}
	}
	position := storage.Position{Index: entry.Index, Term: entry.Term}
	r.uncommitted = append(r.uncommitted, r.describeExecuted(position, max(previous.logUnixNanos, entry.Decoded.UnixNanos)))
	if len(dependencies) == 0 && len(changedPeers) == 0 && entry.Epoch == nil {
		return nil
	}
	traced := &backuppb.TracedEntry{Index: entry.Index, PreviousIndex: previous.position.Index, Dependencies: dependencies}
	if entry.Epoch != nil {
		traced.Epoch = entry.Epoch.ID
	}
	for _, peer := range changedPeers {
		traced.Channels = append(traced.Channels, describeChannel(r.machine, peer))
	}
	return traced
}

// applyEntry leaves a failed entry on the overlay, where it is never committed.
func (r *replay) applyEntry(entry *backup.HistoryEntry) (changedPeers []group.ID, err error) {
	if err := r.extendRecord(entry); err != nil {
		return nil, err
	}
	overlay := r.state.GetOverlay()
	overlay.BeginEntry()
	defer overlay.EndExecution()
	var applied *state.Applied
	if entry.Archived != nil {
		stepApplyArchived.Record()
		if applied, err = archivereplay.Apply(r.machine, entry.Archived); err != nil {
			err = fmt.Errorf("%w: %w", backup.ErrArchive, err)
		}
	} else {
		applied, err = core.ApplyRecorded(r.machine, entry.Entry, func(executed *core.Machine) error { return checkRoot(executed, entry.Recorded) })
	}
	if err != nil {
		return nil, err
	}
	return applied.ChangedChannels, nil
}

// extendRecord makes durable what only entry shows, before the entry can be committed.
func (r *replay) extendRecord(entry *backup.HistoryEntry) error {
	isExtended := entry.Epoch != nil
	if isExtended {
		start := &backuppb.TracedEntry{Index: entry.Index, Epoch: entry.Epoch.ID, Channels: r.attempt.describeAllChannels(r.machine)}
		r.record.EpochStarts = append(r.record.EpochStarts, start)
	}
	for _, item := range entry.Decoded.Items {
		if stage := item.GetStageModule(); stage != nil {
			staging := &backuppb.Staging{Index: entry.Index, CodeHash: bytes.Clone(stage.CodeHash), UnixNanos: entry.Decoded.UnixNanos}
			r.record.Stagings, isExtended = append(r.record.Stagings, staging), true
		}
	}
	if !isExtended {
		return nil
	}
	return writeRecord(r.attempt.Store, r.history.Partition, r.record)
}

func (r *replay) describeCommitted() *backuppb.SealedPartition {
	if len(r.uncommitted) > 0 {
		stepDiscardEntries.Record()
	}
	sealed := &backuppb.SealedPartition{Position: r.committed.position, IsAtEnd: r.isAtEnd && len(r.uncommitted) == 0 && !r.history.ExcludesArchive}
	for _, staging := range r.record.Stagings {
		if staging.Index <= sealed.Position.Index {
			sealed.Stagings = append(sealed.Stagings, staging)
		}
	}
	return sealed
}
