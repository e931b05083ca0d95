package storage

import (
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// State is one group's kv.Store, used from its apply loop. Its reads see the committed entries, and those of its
// Overlay the uncommitted ones too. The segment store has the append-only keys. Any other
// read looks at the row table, the key filter and the engine, in that order.
type State struct {
	store *Store
	id    group.ID

	prefix statePrefix
	// stateMarker describes the state as of the last FinishEntry.
	stateMarker
	// isInEntry is true if there were writes after the last FinishEntry.
	isInEntry bool
	// hasUnfrozenWrites is true if a finished entry has writes that no checkpoint has. Those of the segment store
	// are no dirty rows, and a ChangeLoader keeps the position.
	hasUnfrozenWrites bool
	rows              *rowtable.Table
	// frozen is nil, or the checkpoint on its way to the engine. frozenMarker is that of the last one that began.
	frozen       *checkpoint
	frozenMarker stateMarker
	// keptIntervalCount counts the periods of Limits.DirtyInterval at whose end the dirty rows were too few to be written.
	keptIntervalCount int
	// hasRecentSnapshot is true if a snapshot has begun a checkpoint in the current period.
	hasRecentSnapshot bool
	// reportedDirtyBytes is this state's part of Store.dirtyBytes.
	reportedDirtyBytes int
	engineKey          []byte
	// valueChunk receives the copies that Get returns. It is never reused.
	valueChunk []byte
	filter     keyFilter
	overlay    Overlay
	segments   *segment.Store
	charge     MemoryCharge
	// parallelReads is nil, or belongs to the last PrefetchKeys. uncachedIndexes is that method's buffer.
	parallelReads   *parallelReads
	uncachedIndexes []int
	recentReads     recentReads
	// deferredFlushes wait for the current entry to finish.
	deferredFlushes []func()

	// commitMutex orders the group's batches. It is held during I/O.
	commitMutex sync.Mutex
	// unwritten is frozen until its write begins. commitMutex guards it.
	unwritten *checkpoint
	summary   summary
	// isSummaryUnwritten means that summary has changed since the last checkpoint began.
	isSummaryUnwritten atomic.Bool

	durableIndex   atomic.Uint64
	lastGeneration atomic.Uint32

	// mutex guards the fields below.
	mutex sync.Mutex
	// attachment is nil while the group is not open.
	attachment           *attachment
	committed, durable   storedMarker
	unflushedCheckpoints []*segment.Checkpoint
	// pendingSnapshots get their view of the engine in the next commitFrozen.
	pendingSnapshots []*Snapshot
	// confirmed and retainedIndex are those of summary.
	confirmed     ConfirmedCheckpoint
	retainedIndex uint64
	// transferMarks are those of summary.
	transferMarks []historyMark
	// suspended is nil, or an Install that a later transfer may resume.
	suspended *Install
}

// attachment is one period between OpenGroup and Close.
type attachment struct {
	loop             loop.Loop
	isClosed         atomic.Bool
	isFlushForced    atomic.Bool
	isEvictionQueued atomic.Bool
}

func (a *attachment) post(task func()) {
	a.loop.Post(func() {
		if !a.isClosed.Load() {
			task()
		}
	})
}

var _ kv.Store = (*State)(nil)

func newState(store *Store, id group.ID) *State {
	s := &State{store: store, id: id}
	s.charge = MemoryCharge{memory: store.options.EntryMemory, state: s}
	s.overlay.state, s.rows = s, rowtable.New(store.rowBudget, &s.filter)
	s.segments = store.segments.NewStore(segmentRows{s})
	s.filter.state = s
	s.loadSummary(summary{isSumKnown: true})
	return s
}

// loadSummary follows the load of the marker's manifest.
func (s *State) loadSummary(loaded summary) {
	marker := loaded.marker
	loaded.segments = s.segments.GetLastCheckpoint()
	s.prefix, s.summary = newStatePrefix(s.id, marker.generation), loaded
	s.stateMarker, s.frozenMarker, s.committed, s.durable = marker, marker, loaded.getStoredMarker(), loaded.getStoredMarker()
	s.publishConfirmed()
	s.durableIndex.Store(marker.applied.Index)
	s.lastGeneration.Store(marker.generation)
}

// Err implements kv.Store. A fault of any group is a fault of all.
func (s *State) Err() error { return s.store.Err() }

// GetApplied returns the position of the last finished entry.
func (s *State) GetApplied() Position { return s.applied }

// GetDurableIndex returns the index up to which the state survives a crash. It is safe for concurrent use.
func (s *State) GetDurableIndex() uint64 { return s.durableIndex.Load() }
