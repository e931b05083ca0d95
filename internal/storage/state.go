package storage

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/loop"
)

// State is one group's kv.Store, used from its apply loop. A read looks at the
// key filter, the dirty buffer, the read cache, the frozen buffer and the engine,
// in that order; for a record key, at the read cache first. A cached value is always current.
type State struct {
	store *Store
	id    group.ID

	prefix statePrefix
	// stateMarker describes the state as of the last FinishEntry.
	stateMarker
	// isInEntry is true if there were writes after the last FinishEntry.
	isInEntry bool
	// frozenMarker is the marker of the last buffer that was frozen.
	frozenMarker stateMarker
	// frozen is nil, or on its way to the engine. spare is nil, or empty.
	dirty, frozen, spare *writeBuffer
	filter               *keyFilter
	cache                readCache
	engineKey            []byte
	// deferredFlushes wait for the current entry to finish.
	deferredFlushes []func()

	// commitMutex orders the group's batches. It is held during I/O.
	commitMutex sync.Mutex
	// uncommitted is frozen until its commit begins. commitMutex guards it.
	uncommitted *writeBuffer

	durableIndex   atomic.Uint64
	lastGeneration atomic.Uint32

	// mutex guards the fields below.
	mutex sync.Mutex
	// attachment is nil while the group is not open.
	attachment         *attachment
	committed, durable stateMarker
}

// attachment is one period between OpenGroup and Close.
type attachment struct {
	loop          loop.Loop
	isClosed      atomic.Bool
	isFlushForced atomic.Bool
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
	return &State{
		store:  store,
		id:     id,
		prefix: newStatePrefix(id, 0),
		dirty:  newWriteBuffer(),
		filter: &keyFilter{budget: &store.filterBudget},
		cache:  readCache{budget: &store.cacheBudget},
	}
}

func (s *State) loadMarker(marker stateMarker) {
	s.prefix = newStatePrefix(s.id, marker.generation)
	s.stateMarker, s.frozenMarker, s.committed, s.durable = marker, marker, marker, marker
	s.durableIndex.Store(marker.applied.Index)
	s.lastGeneration.Store(marker.generation)
}

// Get implements kv.Store.
func (s *State) Get(key []byte) []byte {
	hash, isRecord := hashKey(key), kv.IsRecordKey(key)
	if isRecord {
		if value, isCached := s.cache.getValue(key, hash); isCached {
			return value
		}
	}
	if !isLedgerKey(key) && !s.filter.mayContain(hash) {
		return nil
	}
	if value, isDecided := s.dirty.getValue(key, hash); isDecided {
		return value
	}
	if isLedgerKey(key) {
		return s.readOlderValue(key, hash)
	}
	if value, isCached := s.cache.getValue(key, hash); isCached {
		return value
	}
	value := s.readOlderValue(key, hash)
	// writeRow does not update the cache for a key that the filter excludes,
	// and a filter that is loading may exclude an absent key later.
	if value != nil || s.filter.loader == nil {
		s.cache.addRow(key, hash, value)
		s.cache.settleBudget()
	}
	return value
}

func (s *State) readOlderValue(key []byte, hash uint64) []byte {
	if s.frozen != nil {
		if value, isDecided := s.frozen.getValue(key, hash); isDecided {
			return value
		}
	}
	s.store.engineReadCount.Add(1)
	s.engineKey = s.prefix.encodeKey(s.engineKey, key)
	value, err := s.store.engine.Get(s.engineKey)
	if err != nil {
		s.store.reportFault(err)
	}
	return value
}

// Scan implements kv.Store.
func (s *State) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	scanEngine := func(visit visitFunc) error {
		return s.store.engine.Scan(s.prefix.encodeKey(nil, start), s.prefix.encodeKey(nil, end),
			func(key, value []byte) bool { return visit(key[statePrefixBytes:], value) })
	}
	scanOlder := scanEngine
	if frozen := s.frozen; frozen != nil && !frozen.isCommitted.Load() {
		scanOlder = func(visit visitFunc) error { return frozen.scanOver(start, end, visit, scanEngine) }
	}
	if err := s.dirty.scanOver(start, end, visit, scanOlder); err != nil {
		s.store.reportFault(err)
	}
}

// Set implements kv.Store.
func (s *State) Set(key, value []byte) { s.writeRow(key, value) }

// Delete implements kv.Store.
func (s *State) Delete(key []byte) { s.writeRow(key, nil) }

func (s *State) writeRow(key, value []byte) {
	s.isInEntry = true
	hash := hashKey(key)
	if kv.IsRecordKey(key) && !isLedgerKey(key) && !s.cache.updateRow(key, hash, value) {
		s.cache.addRow(key, hash, value)
	}
	row := s.dirty.findRow(key, hash)
	isNew := row != nil && row.isNew
	switch {
	case row != nil:
		s.dirty.updateRow(row, value)
	case isLedgerKey(key) || s.filter.mayContain(hash):
		if s.filter.loader != nil {
			s.filter.addKey(key)
		}
		s.dirty.addRow(key, hash, value, false)
	case value != nil:
		isNew = true
		s.filter.addHash(hash)
		s.dirty.addRow(key, hash, value, true)
	}
	if !isNew && !kv.IsRecordKey(key) {
		s.cache.updateRow(key, hash, value)
	}
}

// DeleteRange implements kv.Store.
func (s *State) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		s.isInEntry = true
		s.dirty.deleteRange(start, end)
		s.cache.invalidateRange(start, end)
	}
}

// Err implements kv.Store. A fault of any group is a fault of all.
func (s *State) Err() error { return s.store.Err() }

// GetApplied returns the position of the last finished entry.
func (s *State) GetApplied() Position { return s.applied }

// GetDurableIndex returns the index up to which the state survives a crash. It is safe for concurrent use.
func (s *State) GetDurableIndex() uint64 { return s.durableIndex.Load() }
