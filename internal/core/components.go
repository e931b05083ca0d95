package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/notes"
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
	m.scratch = newScratchSlot()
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
	m.calls = callResolver{&m.modules, &m.locator}
	m.holds = HoldTable{partition: config.Partition, metadata: m.metadata, scratch: &m.scratch, store: &m.store}
	m.waiters = waiterTable{metadata: m.metadata, scratch: &m.scratch, store: &m.store, holds: &m.holds}
	m.dedup = DedupTable{
		metadata: m.metadata, scratch: &m.scratch, store: &m.store, ledger: &m.ledger, holds: &m.holds,
	}
	m.channels = ChannelTable{
		partition: config.Partition, scratch: &m.scratch, store: &m.store, locator: &m.locator, entry: &m.entry,
		lineage: &m.lineage, metadata: m.metadata,
	}
	m.references = referencePublisher{
		partition: config.Partition, metadata: m.metadata, store: &m.store, locator: &m.locator, entry: &m.entry,
		ledger: &m.ledger, channels: &m.channels,
		indexes: &referenceIndexCache{store: &m.store, storeMutex: &m.speculator.storeMutex},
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
	m.runner = handlerRunner{
		memory: config.Memory,
		loader: config.Loader, metadata: m.metadata, scratch: &m.scratch, store: &m.store, locator: &m.locator,
		entry: &m.entry, modules: &m.modules, holds: &m.holds, referenceIndexes: m.references.indexes,
	}
	m.speculator = speculator{
		workers: config.Workers, metadata: m.metadata, scratch: &m.scratch, store: &m.store, entry: &m.entry,
		modules: &m.modules, holds: &m.holds, runner: &m.runner,
	}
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
	return m
}

// GetLineage returns the Lineage of m.
func (m *Machine) GetLineage() *lineage.Lineage { return &m.lineage }

// GetLedger returns the Ledger of m.
func (m *Machine) GetLedger() *Ledger { return &m.ledger }

// GetModules returns the Table of m.
func (m *Machine) GetModules() *modules.Table { return &m.modules }

// GetHolds returns the HoldTable of m.
func (m *Machine) GetHolds() *HoldTable { return &m.holds }

// GetDedup returns the DedupTable of m.
func (m *Machine) GetDedup() *DedupTable { return &m.dedup }

// GetChannels returns the ChannelTable of m.
func (m *Machine) GetChannels() *ChannelTable { return &m.channels }

// GetOutboxes returns the OutboxTable of m.
func (m *Machine) GetOutboxes() *OutboxTable { return &m.outboxes }

// GetSends returns the SendQueue of m.
func (m *Machine) GetSends() *SendQueue { return &m.sends }

// GetScrubber returns the Scrubber of m.
func (m *Machine) GetScrubber() *scrub.Scrubber { return &m.scrubber }

// GetNotes returns the Store of m.
func (m *Machine) GetNotes() *notes.Store { return &m.notes }
