package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/notes"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/scrub"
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
	m.ledger = Ledger{
		partition: config.Partition, metadata: m.metadata, scratch: &m.scratch, store: &m.store, entry: &m.entry,
		lineage: &m.lineage,
	}
	m.modules = modules.NewTable(base, config.Loader)
	m.calls = runner.CallResolver{Modules: &m.modules, Locator: &m.locator}
	m.holds = holds.NewTable(base)
	m.waiters = holds.NewWaiterTable(base, &m.holds)
	m.runner.Init(base, runner.Config{
		Loader: config.Loader, Modules: &m.modules, Holds: &m.holds, Workers: config.Workers, Memory: config.Memory,
	})
	m.scratch.runner = &m.runner
	m.scratch.setScratch(&scratch{})
	m.dedup = dedup.NewTable(base, &m.holds)
	m.channels = channels.NewTable(base, &m.lineage)
	m.references = referencePublisher{
		partition: config.Partition, metadata: m.metadata, store: &m.store, locator: &m.locator, entry: &m.entry,
		ledger: &m.ledger, channels: &m.channels, runner: &m.runner,
	}
	m.outboxes = OutboxTable{
		metadata: m.metadata, scratch: &m.scratch, store: &m.store, lineage: &m.lineage, modules: &m.modules,
	}
	m.sends = SendQueue{
		partition: config.Partition, metadata: m.metadata, store: &m.store, locator: &m.locator, entry: &m.entry,
		modules: &m.modules, holds: &m.holds,
	}
	m.scrubber = scrub.New(base)
	m.notes = notes.NewStore(base, &m.scrubber)
	m.committer = committer{
		partition: config.Partition, store: &m.store, entry: &m.entry, lineage: &m.lineage, ledger: &m.ledger,
		dedup: &m.dedup, outboxes: &m.outboxes, sends: &m.sends,
	}
	m.callbacks = callbackRunner{
		metadata: m.metadata, scratch: &m.scratch, store: &m.store, entry: &m.entry, modules: &m.modules,
		holds: &m.holds, outboxes: &m.outboxes, sends: &m.sends, runner: &m.runner, committer: &m.committer,
	}
	m.operations = operationRunner{
		metadata: m.metadata, scratch: &m.scratch, store: &m.store, locator: &m.locator, entry: &m.entry,
		lineage: &m.lineage, modules: &m.modules, dedup: &m.dedup, outboxes: &m.outboxes, sends: &m.sends,
		runner: &m.runner, committer: &m.committer, callbacks: &m.callbacks,
	}
	m.coordinator = coordinator{
		partition: config.Partition, metadata: m.metadata, scratch: &m.scratch, store: &m.store, locator: &m.locator,
		entry: &m.entry, lineage: &m.lineage, ledger: &m.ledger, modules: &m.modules, calls: m.calls, holds: &m.holds,
		waiters: &m.waiters, dedup: &m.dedup, channels: &m.channels, references: &m.references, sends: &m.sends,
		scrubber: &m.scrubber, runner: &m.runner, committer: &m.committer, callbacks: &m.callbacks,
	}
	m.deliveries = sendDeliverer{
		partition: config.Partition, metadata: m.metadata, scratch: &m.scratch, store: &m.store, locator: &m.locator,
		entry: &m.entry, modules: &m.modules, calls: m.calls, channels: &m.channels, sends: &m.sends, runner: &m.runner,
		callbacks: &m.callbacks, coordinator: &m.coordinator,
	}
	return m
}

// GetLineage returns the Lineage of m.
func (m *Machine) GetLineage() *lineage.Lineage { return &m.lineage }

// GetLedger returns the Ledger of m.
func (m *Machine) GetLedger() *Ledger { return &m.ledger }

// GetModules returns the Table of m.
func (m *Machine) GetModules() *modules.Table { return &m.modules }

// GetHolds returns the Table of m.
func (m *Machine) GetHolds() *holds.Table { return &m.holds }

// GetDedup returns the dedup.Table of m.
func (m *Machine) GetDedup() *dedup.Table { return &m.dedup }

// GetChannels returns the Table of m.
func (m *Machine) GetChannels() *channels.Table { return &m.channels }

// GetOutboxes returns the OutboxTable of m.
func (m *Machine) GetOutboxes() *OutboxTable { return &m.outboxes }

// GetSends returns the SendQueue of m.
func (m *Machine) GetSends() *SendQueue { return &m.sends }

// GetScrubber returns the Scrubber of m.
func (m *Machine) GetScrubber() *scrub.Scrubber { return &m.scrubber }

// GetNotes returns the Store of m.
func (m *Machine) GetNotes() *notes.Store { return &m.notes }

// GetRunner returns the runner of m.
func (m *Machine) GetRunner() *runner.Runner { return &m.runner }
