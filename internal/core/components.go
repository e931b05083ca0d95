package core

import (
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
)

// Each component of a Machine owns its state in memory, and refers only to components that newMachine initializes
// before it, never to the Machine. They share Metadata, which is one stored record. The Machine holds them by
// value, so that they take one allocation.
//
// The accessors are for reading between entries. A component is valid for as long as its Machine.

// newMachine returns a Machine whose components are connected and have not read the store.
func newMachine(config Config) *Machine {
	m := &Machine{partition: config.Partition, metadata: &corepb.Metadata{Archive: &wire.ArchiveState{}}}
	m.store.Init(config.Store, &m.scratch.BufferSlot)
	m.locator = state.Locator{Partition: config.Partition, Placement: config.Placement}
	m.entry = state.Entry{Buffers: &m.scratch.BufferSlot}
	base := state.Base{
		Partition: config.Partition, Metadata: m.metadata, Buffers: &m.scratch.BufferSlot, Store: &m.store,
		Locator: &m.locator, Entry: &m.entry,
	}
	m.lineage = lineage.New(base)
	m.ledger = auditlog.NewLedger(base, &m.lineage)
	m.modules = modules.NewTable(base, config.Loader)
	m.calls = runner.CallResolver{Modules: &m.modules, Locator: &m.locator, Metadata: m.metadata}
	m.holds = holds.NewTable(base)
	m.waiters = holds.NewWaiterTable(base, &m.holds)
	m.runner.Init(base, runner.Config{
		Loader: config.Loader, Modules: &m.modules, Holds: &m.holds, Workers: config.Workers, Memory: config.Memory,
	})
	m.scratch.runner, m.scratch.ledger = &m.runner, &m.ledger
	m.scratch.setScratch(&scratch{})
	m.dedup = dedup.NewTable(base, &m.holds)
	m.channels = channels.NewTable(base, &m.lineage)
	m.references = reference.NewPublisher(base, &m.ledger, &m.channels, &m.runner)
	m.outboxes = outbox.NewTable(base, &m.modules)
	m.payments = outbox.NewPayments(&m.outboxes, &m.lineage)
	m.losses = losthistory.NewTable(base, &m.outboxes, &m.lineage, &m.modules)
	m.sends = sendqueue.New(base, &m.modules, &m.holds)
	m.scrubber = scrub.New(base)
	m.notes = notes.NewStore(base, &m.scrubber)
	m.indexes = index.NewTable(base, &m.modules)
	m.floors = expiry.NewFloors(base, &m.modules)
	m.sweeper = expiry.NewSweeper(base, expiry.Config{
		Floors: &m.floors, Lineage: &m.lineage, Holds: &m.holds, Outboxes: &m.outboxes, Channels: &m.channels, Ledger: &m.ledger, Runner: &m.runner,
		Payments: &m.payments,
	})
	m.store.InvalidateMark = m.sweeper.InvalidateMark
	m.jobs.Init(base, jobs.Config{Modules: &m.modules, Holds: &m.holds, Channels: &m.channels, Sends: &m.sends, Indexes: &m.indexes})
	m.committer = committer{
		partition: config.Partition, store: &m.store, entry: &m.entry, lineage: &m.lineage, ledger: &m.ledger,
		dedup: &m.dedup, floors: &m.floors, outboxes: &m.outboxes, payments: &m.payments, sends: &m.sends,
	}
	m.callbacks = callbackRunner{
		metadata: m.metadata, scratch: &m.scratch, store: &m.store, entry: &m.entry, modules: &m.modules,
		holds: &m.holds, outboxes: &m.outboxes, payments: &m.payments, losses: &m.losses,
		sends: &m.sends, runner: &m.runner, committer: &m.committer,
	}
	m.operations = operationRunner{
		metadata: m.metadata, scratch: &m.scratch, store: &m.store, locator: &m.locator, entry: &m.entry,
		lineage: &m.lineage, modules: &m.modules, dedup: &m.dedup, outboxes: &m.outboxes, losses: &m.losses, sends: &m.sends,
		runner: &m.runner, committer: &m.committer, callbacks: &m.callbacks, floors: &m.floors, jobs: &m.jobs,
	}
	m.coordinator = coordinator{
		partition: config.Partition, metadata: m.metadata, scratch: &m.scratch, store: &m.store, locator: &m.locator,
		entry: &m.entry, lineage: &m.lineage, ledger: &m.ledger, modules: &m.modules, calls: m.calls, holds: &m.holds,
		waiters: &m.waiters, dedup: &m.dedup, channels: &m.channels, references: &m.references, sends: &m.sends,
		scrubber: &m.scrubber, runner: &m.runner, committer: &m.committer, callbacks: &m.callbacks, sweeper: &m.sweeper, jobs: &m.jobs,
		indexes: &m.indexes,
	}
	m.deliveries = sendDeliverer{
		partition: config.Partition, metadata: m.metadata, scratch: &m.scratch, store: &m.store, locator: &m.locator,
		entry: &m.entry, modules: &m.modules, calls: m.calls, channels: &m.channels, sends: &m.sends, runner: &m.runner,
		callbacks: &m.callbacks, coordinator: &m.coordinator, jobs: &m.jobs,
	}
	return m
}

// GetLineage returns the Lineage of m.
func (m *Machine) GetLineage() *lineage.Lineage { return &m.lineage }

// GetLedger returns the Ledger of m.
func (m *Machine) GetLedger() *auditlog.Ledger { return &m.ledger }

// GetModules returns the Table of m.
func (m *Machine) GetModules() *modules.Table { return &m.modules }

// GetHolds returns the Table of m.
func (m *Machine) GetHolds() *holds.Table { return &m.holds }

// GetDedup returns the dedup.Table of m.
func (m *Machine) GetDedup() *dedup.Table { return &m.dedup }

// GetChannels returns the Table of m.
func (m *Machine) GetChannels() *channels.Table { return &m.channels }

// GetOutboxes returns the Table of m.
func (m *Machine) GetOutboxes() *outbox.Table { return &m.outboxes }

// GetPayments returns the tracked payments of m.
func (m *Machine) GetPayments() *outbox.Payments { return &m.payments }

// GetLostHistory returns the state of payment matching.
func (m *Machine) GetLostHistory() *losthistory.Table { return &m.losses }

// GetSends returns the Queue of m.
func (m *Machine) GetSends() *sendqueue.Queue { return &m.sends }

// GetScrubber returns the Scrubber of m.
func (m *Machine) GetScrubber() *scrub.Scrubber { return &m.scrubber }

// GetExpiryFloors returns the Floors of m.
func (m *Machine) GetExpiryFloors() *expiry.Floors { return &m.floors }

// GetJobs returns the jobs.Table of m.
func (m *Machine) GetJobs() *jobs.Table { return &m.jobs }

// GetNotes returns the Store of m.
func (m *Machine) GetNotes() *notes.Store { return &m.notes }

// GetRunner returns the runner of m.
func (m *Machine) GetRunner() *runner.Runner { return &m.runner }

// GetChangeLog returns the ChangeLog of m.
func (m *Machine) GetChangeLog() *auditlog.ChangeLog { return m.ledger.GetChangeLog() }
