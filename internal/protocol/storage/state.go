package storage

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/prefetch"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// State is one group's kv.Store, used from its apply loop. A read looks at the read cache,
// the key filter, the dirty buffer, the frozen buffer and the engine, in that order.
//
// A cached value is always current, because every write of a key that can be cached goes
// through the cache. Whether it can depends on the key alone: all but ledger keys can.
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
	// keptIntervalCount counts the periods of Limits.DirtyInterval at whose end dirty was too small to be written.
	keptIntervalCount int
	// emptyEngineRanges may contain rows of frozen, and is therefore dropped with it.
	emptyEngineRanges emptyRanges
	// reportedDirtyBytes is this state's part of Store.dirtyBytes.
	reportedDirtyBytes int
	engineKey          []byte
	// valueChunk receives the copies that Get returns. It is never reused.
	valueChunk []byte
	filter     keyFilter
	cache      readCache
	overlay    Overlay
	classes    classRouter
	segments   *segment.Store
	charge     MemoryCharge
	// parallelReads is nil, or belongs to the last PrefetchKeys. uncachedIndexes is that method's buffer.
	parallelReads   *parallelReads
	uncachedIndexes []int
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
	attachment           *attachment
	committed, durable   stateMarker
	unflushedCheckpoints []classCheckpoint
	// pendingSnapshots get their view of the engine in the next commitFrozen.
	pendingSnapshots []*Snapshot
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
	s := &State{
		charge: MemoryCharge{memory: store.options.EntryMemory},
		store:  store,
		id:     id,
		prefix: newStatePrefix(id, 0),
		dirty:  newWriteBuffer(),
		cache:  readCache{budget: &store.cacheBudget},
	}
	s.overlay.state = s
	s.createSegments()
	s.filter.setCurrent(s.filter.allocateFilter(store, 0, 1), 0)
	return s
}

func (s *State) loadMarker(marker stateMarker) {
	s.prefix = newStatePrefix(s.id, marker.generation)
	s.stateMarker, s.frozenMarker, s.committed, s.durable = marker, marker, marker, marker
	s.durableIndex.Store(marker.applied.Index)
	s.lastGeneration.Store(marker.generation)
}

// prefetchIndexes overlaps the cache misses of the three hash tables that an access reads.
func (s *State) prefetchIndexes(hash uint64) {
	s.cache.prefetchBucket(hash)
	s.filter.prefetchBlocks(hash)
	prefetch.LoadLine(s.dirty.getFirstSlot(hash))
}

// PrefetchKeys implements kv.Store.
func (s *State) PrefetchKeys(keys [][]byte) {
	var hashes [32]uint64
	s.uncachedIndexes = s.uncachedIndexes[:0]
	for firstIndex := 0; firstIndex < len(keys); firstIndex += len(hashes) {
		batch := keys[firstIndex:min(firstIndex+len(hashes), len(keys))]
		for index, key := range batch {
			hashes[index] = hashKey(key)
			s.prefetchIndexes(hashes[index])
		}
		for index, hash := range hashes[:len(batch)] {
			if !s.cache.prefetchRow(hash) && s.filter.current.mayContain(hash) {
				s.uncachedIndexes = append(s.uncachedIndexes, firstIndex+index)
			}
		}
	}
	s.beginParallelReads(keys, s.uncachedIndexes)
}

// Get implements kv.Store.
func (s *State) Get(key []byte) []byte { return s.getValue(key, true) }

func (s *State) readValue(key []byte, hash uint64) []byte {
	if isLedgerKey(key) {
		return s.readUncachedValue(key, hash)
	}
	s.prefetchIndexes(hash)
	if value, isCached := s.cache.getValue(key, hash); isCached {
		return s.copyValue(value)
	}
	if !s.filter.current.mayContain(hash) {
		return nil
	}
	return s.readUncachedValue(key, hash)
}

// copyValue returns a copy that later writes leave alone, or nil if value is empty.
func (s *State) copyValue(value []byte) []byte {
	const chunkBytes = 4 << 10
	switch {
	case len(value) == 0:
		return nil
	case len(value) > chunkBytes/8:
		return bytes.Clone(value)
	case len(value) > len(s.valueChunk):
		s.valueChunk = make([]byte, chunkBytes)
	}
	length := copy(s.valueChunk, value)
	value, s.valueChunk = s.valueChunk[:length:length], s.valueChunk[length:]
	return value
}

// getBufferedValue reports whether the dirty or the frozen buffer decides the value of key.
func (s *State) getBufferedValue(key []byte, hash uint64) (value []byte, isDecided bool) {
	if value, isDecided = s.dirty.getValue(key, hash); !isDecided && s.frozen != nil {
		return s.frozen.getValue(key, hash)
	}
	return value, isDecided
}

func (s *State) readUncachedValue(key []byte, hash uint64) []byte {
	if value, isDecided := s.getBufferedValue(key, hash); isDecided {
		return s.copyValue(value)
	}
	value, isFound := s.parallelReads.getValue(key, hash)
	if !isFound {
		s.engineKey = s.prefix.encodeKey(s.engineKey, key)
		value = s.store.readEngine(s.engineKey)
	}
	if isLedgerKey(key) || s.Err() != nil {
		return value
	}
	s.cache.writeRow(key, hash, value, value != nil && kv.IsRecordKey(key) || s.store.missHistory.recordMiss(hash))
	if value == nil {
		s.filter.keyCount++
	}
	return value
}

// Scan implements kv.Store.
func (s *State) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.scanRange(start, end, true, visit)
}

func (s *State) scanCommittedRows(start, end []byte, visit visitFunc) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	scanEngine := func(start, end []byte, visit visitFunc) error {
		return s.emptyEngineRanges.scanAround(start, end, visit, s.scanEngine)
	}
	scanOlder := scanEngine
	if frozen := s.frozen; frozen != nil {
		scanOlder = func(start, end []byte, visit visitFunc) error { return frozen.scanOver(start, end, visit, scanEngine) }
	}
	if err := s.dirty.scanOver(start, end, visit, scanOlder); err != nil {
		s.store.reportFault(err)
	}
}

func (s *State) scanEngine(start, end []byte, skippedCount *int, visit visitFunc) error {
	return s.store.engine.ScanCounting(s.prefix.encodeKey(nil, start), s.prefix.encodeKey(nil, end), skippedCount,
		func(key, value []byte) bool { return visit(key[statePrefixBytes:], value) })
}

// Set implements kv.Store.
func (s *State) Set(key, value []byte) { s.setValue(key, value) }

// Delete implements kv.Store.
func (s *State) Delete(key []byte) { s.setValue(key, nil) }

func (s *State) writeRow(key, value []byte) {
	if layers := s.overlay.layers; len(layers) > 0 {
		layers[len(layers)-1].writeRow(key, hashKey(key), value, false)
		return
	}
	hash := hashKey(key)
	s.prefetchIndexes(hash)
	s.writeHashedRow(key, hash, value)
}

func (s *State) writeHashedRow(key []byte, hash uint64, value []byte) {
	s.isInEntry = true
	isAbsent := false
	if !isLedgerKey(key) {
		s.cache.writeRow(key, hash, value, kv.IsRecordKey(key))
		if len(value) > 0 {
			isAbsent = s.filter.addHash(hash)
		} else {
			isAbsent = !s.filter.current.mayContain(hash)
		}
	}
	s.dirty.writeRow(key, hash, value, isAbsent)
}

// DeleteRange implements kv.Store.
func (s *State) DeleteRange(start, end []byte) {
	s.classes.splitRange(start, end, func(storeIndex int, start, end []byte) bool {
		if s.isInEntry = s.isInEntry || len(s.overlay.layers) == 0; storeIndex < 0 {
			s.deleteRows(start, end)
		} else {
			s.classes.stores[storeIndex].DeleteRange(start, end)
		}
		return true
	})
}

func (s *State) getValue(key []byte, isCommitted bool) []byte {
	if store := s.classes.findStore(key); store != nil {
		return s.copyValue(store.Get(key, isCommitted))
	}
	return s.readRow(key, isCommitted)
}

func (s *State) readRow(key []byte, isCommitted bool) []byte {
	if isCommitted {
		return s.readValue(key, hashKey(key))
	}
	return readLayers(s, s.overlay.layers, key)
}

func (s *State) scanRange(start, end []byte, isCommitted bool, visit visitFunc) {
	_ = s.store.recordFault(s.classes.scanParts(start, end, visit, func(storeIndex int, start, end []byte, visit visitFunc) error {
		if storeIndex < 0 {
			return s.scanRows(start, end, isCommitted, visit)
		}
		return s.classes.stores[storeIndex].Scan(start, end, isCommitted, visit)
	}))
}

func (s *State) scanRows(start, end []byte, isCommitted bool, visit visitFunc) error {
	layers := s.overlay.layers
	if isCommitted {
		layers = nil
	}
	scanLayers(layers, start, end, visit, s.scanCommittedRows)
	return s.Err()
}

func (s *State) setValue(key, value []byte) {
	if store := s.classes.findStore(key); store != nil {
		s.isInEntry = s.isInEntry || len(s.overlay.layers) == 0
		store.Set(key, value)
		return
	}
	s.writeRow(key, value)
}

func (s *State) deleteRows(start, end []byte) {
	if layers := s.overlay.layers; len(layers) > 0 {
		layers[len(layers)-1].deleteRange(start, end)
		return
	}
	s.deleteCommittedRows(start, end)
}

func (s *State) deleteCommittedRows(start, end []byte) {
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
