// Package core is a partition's deterministic state machine: dedup, locks,
// transactions, channels, the outbox and the audit tree.
//
// Its state is a function of the log alone. It has no network, disk or clock:
// time and randomness come from entries. Whatever a Machine keeps in memory is
// written to its store by the end of each entry, and Open rebuilds it.
//
// The subpackages are its components. Package state holds what they share, and none imports core.
package core

import (
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/core/expiry"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/index"
	"github.com/nivara-health/quorate/internal/core/jobs"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/losthistory"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/notes"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/reference"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/scrub"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Config is fixed for the life of a partition.
type Config struct {
	Partition group.ID
	Placement *placement.Table
	Store     kv.Store
	Loader    execution.Loader
	// Workers and Memory may be nil. They change speed, never results.
	Workers runner.Workers
	Memory  runner.Memory
}

// Machine is one replica's state machine. It is not safe for concurrent use.
type Machine struct {
	partition   group.ID
	metadata    *corepb.Metadata
	scratch     scratchSlot
	store       state.Store
	locator     state.Locator
	entry       state.Entry
	lineage     lineage.Lineage
	ledger      auditlog.Ledger
	modules     modules.Table
	calls       runner.CallResolver
	holds       holds.Table
	waiters     holds.WaiterTable
	dedup       dedup.Table
	channels    channels.Table
	references  reference.Publisher
	outboxes    outbox.Table
	payments    outbox.Payments
	losses      losthistory.Table
	sends       sendqueue.Queue
	scrubber    scrub.Scrubber
	notes       notes.Store
	floors      expiry.Floors
	sweeper     expiry.Sweeper
	indexes     index.Table
	jobs        jobs.Table
	runner      runner.Runner
	committer   committer
	callbacks   callbackRunner
	operations  operationRunner
	coordinator coordinator
	deliveries  sendDeliverer
}

// Open returns the Machine whose store holds the entries up to appliedIndex.
func Open(config Config, appliedIndex uint64) (*Machine, error) {
	m := newMachine(config)
	m.entry.Index = appliedIndex
	m.store.ReadRecord([]byte{state.MetadataKey}, m.metadata)
	m.store.Checksums.IsEnabled = version.RowChecksums.AppliesAt(m.metadata.Version)
	if err := version.CheckSupported(m.metadata.Version); err != nil && m.metadata.Version != 0 {
		return nil, fmt.Errorf("partition state: %w", err)
	}
	treeErr := m.ledger.LoadTree(config.Store)
	m.ledger.LoadChangeLog()
	m.lineage.Load()
	m.outboxes.LoadOutboxes()
	m.modules.Load()
	m.indexes.Load()
	m.holds.Load()
	m.waiters.Load()
	m.jobs.Runs.Load()
	m.sends.Callers.Load()
	positionsErr := m.channels.Load()
	return m, errors.Join(m.Err(), positionsErr, treeErr)
}

// Err returns the first fault of the host. After one, nothing that the Machine returned may be released.
func (m *Machine) Err() error { return m.store.Err() }

// Apply applies the next entry. An error makes the Machine unusable, and is a fault of the host unless it is group.ErrEntryFailed.
func (m *Machine) Apply(entry group.Entry) (applied *state.Applied, err error) {
	defer func() { err = m.store.ClassifyFailure(recover(), m.scrubber.HasReadCorruptValue) }()
	m.prefetchState()
	m.entry.Index = entry.Index
	applied = &m.entry.Applied
	m.dedup.DiscardRecords()
	clear(applied.Results)
	clear(applied.Completions)
	*applied = state.Applied{
		Results: applied.Results[:0], Completions: applied.Completions[:0], ChangedChannels: applied.ChangedChannels[:0],
		ObservedLeaves: applied.ObservedLeaves[:0], Load: state.EntryLoad{WrittenEntities: applied.Load.WrittenEntities[:0]},
	}
	if entry.Epoch == nil && len(entry.Data) == 0 {
		return applied, nil
	}
	ownScratch := m.scratch.borrowScratch()
	if entry.Epoch != nil {
		m.ledger.RecordParentTree()
		m.beginEpoch(entry.Epoch)
	} else {
		m.applyItems(entry.Data)
	}
	m.finishEntry()
	m.scratch.returnScratch(ownScratch, len(entry.Data)+m.entry.Budget.CountAllBytes())
	return applied, nil
}

func (m *Machine) applyItems(data []byte) {
	p := &m.scratch.planner
	entry, err := p.decoder.DecodeEntry(data)
	if err == nil {
		err = state.ValidateCallerNumbers(entry)
	}
	if err != nil {
		m.store.RecordFault(fmt.Errorf("decode entry %d: %w", m.entry.Index, err))
		return
	}
	m.ledger.GetChangeLog().RecordVersion(entry.Version)
	m.losses.RecordHoldUpgrade(entry)
	addsIndexes := version.SecondaryIndexes.BeginsBetween(m.metadata.Version, entry.Version)
	recountsOversizedRows := version.OversizedRowsAreRecounted.BeginsBetween(m.metadata.Version, entry.Version)
	countsPausedJobs := version.PausedJobsAreCounted.BeginsBetween(m.metadata.Version, entry.Version)
	m.floors.RecordVersion(entry.Version)
	// The version never falls, even under a leader that has not heard of an upgrade.
	m.metadata.Version = max(m.metadata.Version, entry.Version)
	if err := version.CheckSupported(m.metadata.Version); err != nil {
		m.store.RecordHostFault(fmt.Errorf("entry %d: %w", m.entry.Index, err))
		return
	}
	m.store.Checksums.IsEnabled = version.RowChecksums.AppliesAt(m.metadata.Version)
	m.lineage.RecordTerm(entry.Term)
	m.ledger.RecordEntry(state.LedgerItemsSuffix, data)
	boundFirstReconciliation(m.metadata, entry)
	m.finalizeFence(entry.UnixNanos)
	m.correctFence(entry)
	m.losses.RecordAcceptedLoss(entry)
	m.runner.RenewCommandSeed(entry)
	m.entry.Budget = state.NewEntryBudget(m.metadata.Version, entry)
	m.metadata.LogUnixNanos = max(m.metadata.LogUnixNanos, entry.UnixNanos)
	m.entry.Seed, m.metadata.RoundTripMillis = entry.Seed, entry.RoundTripMillis
	m.entry.Callers, m.entry.MayVisitRows = entry.Callers, entry.MayVisitRows
	m.entry.OverduePeers, m.entry.AwaitedEntities = entry.OverduePeers, entry.AwaitedEntities
	m.dedup.AdoptRetention(entry)
	m.storeGatewayConfigs(entry.GatewayConfigs)
	m.dedup.AdvanceFloor(entry.ElapsedNanos, entry.DedupRetentionNanos)
	if addsIndexes {
		m.indexes.RecordUpgrade()
	}
	if recountsOversizedRows {
		for _, module := range m.indexes.RebuildUncountedIndexes() {
			m.jobs.Runs.RecordActivation(module)
		}
	}
	if countsPausedJobs {
		m.jobs.Owner.RecordUpgrade()
	}
	m.floors.AdvanceFloors(entry.ElapsedNanos)
	m.entry.SeedNumber = state.GetFirstSeedNumber(len(entry.Items) + 1) // No item or due send has this range.
	m.coordinator.advanceRunClock(m.metadata.LogUnixNanos)
	m.entry.SeedNumber = 0
	for index := 0; index < len(entry.Items); index++ {
		item := entry.Items[index]
		if item.GetCommand() != nil {
			index += m.coordinator.applyCommands(entry.Items, index) - 1
			continue
		}
		m.entry.SeedNumber = state.GetFirstSeedNumber(index)
		m.entry.Applied.Results = append(m.entry.Applied.Results, m.applyItem(item))
	}
	m.coordinator.applyAttemptMessage(m.entry.Budget.DeferredMessage, nil)
	m.entry.Budget.DeferredMessage = nil
	m.coordinator.resumeWaiters()
	m.deliveries.runDueWork()
	m.deliveries.reportSendBacklogs()
	m.losses.DeleteObsoleteSegments()
}

// applyItem takes any item but a command.
func (m *Machine) applyItem(item *corepb.Item) state.Result {
	if mark := item.GetArchiveMark(); mark != nil {
		m.ledger.ApplyArchiveMark(mark)
		return state.Result{}
	}
	if item.GetScrubStep() != nil {
		m.scrubber.ScrubState(scrub.StepScrubbedKeys)
		return state.Result{}
	}
	if item.GetFullScrubStep() != nil {
		m.scrubber.AdvanceFullScrub()
		return state.Result{}
	}
	if step := item.GetExpiryStep(); step != nil && !m.channels.IsHalted() {
		m.coordinator.beginExpiryAttempts(m.sweeper.ApplyStep(step.Module))
		return state.Result{}
	}
	if step := item.GetIndexStep(); step != nil {
		m.indexes.ApplyStep(step)
		return state.Result{}
	}
	m.ledger.RequireArchiving()
	if m.channels.IsHalted() && item.GetChannelBatch() == nil {
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "%s", m.channels.GetHaltReason())
	}
	switch operation := item.Operation.(type) {
	case *corepb.Item_Query:
		return m.coordinator.applyQuery(item)
	case *corepb.Item_ChannelBatch:
		m.references.AwaitOwnerVersion(operation.ChannelBatch)
		m.channels.ApplyChannelBatch(operation.ChannelBatch, m.coordinator.applyMessage)
	case *corepb.Item_EffectResult:
		m.callbacks.applyEffectResult(operation.EffectResult)
	case *corepb.Item_EffectResults:
		m.callbacks.applyResultBatch(operation.EffectResults)
	case *corepb.Item_PaymentReport:
		m.callbacks.applyPaymentReport(operation.PaymentReport)
	case *corepb.Item_JobCancellations:
		m.sends.ApplyLoggedCancellations(operation.JobCancellations)
	case *corepb.Item_Reservation:
		m.outboxes.ApplyReservation(operation.Reservation.Gateway, operation.Reservation.Sequence)
	case *corepb.Item_ScopeChange:
		m.outboxes.ApplyScopeChange(operation.ScopeChange)
	case *corepb.Item_SignedNote:
		m.notes.StoreSignedNote(operation.SignedNote)
	case *corepb.Item_EffectOperation:
		result := m.operations.applyEffectOperation(operation.EffectOperation, item.KnownGateways)
		if operation.EffectOperation.Action == wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS {
			return m.sends.ConfirmDiscard(operation.EffectOperation.Key, result)
		}
		return result
	case *corepb.Item_StageModule:
		return m.modules.StageModule(operation.StageModule)
	case *corepb.Item_ActivateModule:
		return m.activateModule(operation.ActivateModule)
	default:
		m.store.RecordFault(fmt.Errorf("entry %d has an item of an unknown kind", m.entry.Index))
	}
	return state.Result{}
}

// FinishEntry computes the entry's root and stores everything that changed in memory.
func (m *Machine) finishEntry() {
	m.ledger.CommitLeaves()
	m.ledger.GetChangeLog().FinishEntry(m.ledger.GetTree().GetSize())
	m.completeDecisions()
	m.dedup.StoreRecords(m.ledger.GetTree().GetSize(), m.ledger.GetTree().GetRoot())
	m.channels.StoreChannels()
	m.outboxes.StoreFinishedKeys(m.entry.Index)
	m.entry.Applied.OutboxesChanged = m.outboxes.StoreOutboxes()
	m.ledger.RequireOutputArchiving()
	m.scrubber.DigestCorruptReads()
	m.advanceOutputDigest()
	NewCutReader(m).finishEntry()
	m.metadata.TreeSize = m.ledger.GetTree().GetSize()
	m.store.WriteRecord(m.scratch.BuildKey(state.MetadataKey, ""), m.metadata)
}

// GetTree returns the audit tree, for reading.
func (m *Machine) GetTree() *audit.Tree { return m.ledger.GetTree() }

// GetStatus describes the replicated state.
func (m *Machine) GetStatus() *wire.PartitionStatus {
	status := &wire.PartitionStatus{
		Partition:           uint32(m.partition),
		Epoch:               m.lineage.GetEpoch(),
		AppliedIndex:        m.entry.Index,
		ArchivedIndex:       m.metadata.Archive.ArchivedIndex,
		LastArchivableIndex: m.metadata.Archive.RequiredIndex,
		TreeSize:            m.ledger.GetTree().GetSize(),
		AuditRoot:           m.ledger.GetTree().GetRoot(),
		LogUnixNanos:        m.metadata.LogUnixNanos,
		DedupFloorUnixNanos: m.metadata.FloorUnixNanos,
		DedupRecordCount:    m.metadata.DedupRecordCount,
		FenceUnixNanos:      m.metadata.FenceUnixNanos,
		HaltReason:          m.channels.GetHaltReason(),
		Sends:               m.metadata.Sends.CloneVT(),
		Outboxes:            m.outboxes.CopyOutboxes(),
		Expiries:            state.ListExpiries(m.metadata),
		Indexes:             m.indexes.ListStatuses(),
		BlockedJobRunCount:  m.jobs.Runs.CountBlockedRuns(),
		OverdueVisitCount:   m.jobs.Runs.CountOverdueVisits(),
		PausedJobCount:      m.jobs.Owner.CountPausedJobs(),
		ActiveCodeHashes:    m.modules.ListActiveCodeHashes(),
	}
	m.holds.DescribeLocks(status)
	if retryCount := len(m.sends.ListRetriesInFlight()); retryCount > 0 {
		status.Sends.FailedCount += uint64(retryCount)
	}
	return status
}

// GetProtocolVersion returns the version of the last entry, or 0 before the first.
func (m *Machine) GetProtocolVersion() uint32 { return m.metadata.Version }

// GetNextDueTime returns the log time at which an entry would deliver a send, or end a wait or a retained lock, and whether there is one.
func (m *Machine) GetNextDueTime() (unixNanos int64, isPending bool) {
	unixNanos, isPending = m.waiters.FindNextDueTime()
	if sendUnixNanos, isQueued := m.sends.GetNextSendTime(); isQueued {
		return min(unixNanos, sendUnixNanos), true
	}
	return unixNanos, isPending
}

// RecordReads calls read outside an entry, and returns its reads of the store.
// read must not use the ledger, which replicas move to the archive at different times.
func (m *Machine) RecordReads(read func()) *corepb.ReadSet {
	return m.store.RecordReads(read)
}
