package storage

// Half of a command's reads look for a key that is new. Two Bloom filters rule out the keys that have left memory since the
// first of them began, and the filters of the engine's older tables rule out the rest. So no filter is ever loaded: a full
// one displaces its predecessor. A filter over all keys had to be read from them after each start, and saturated. With only one,
// each replacement made the 18 sublevels of level 0 older, and a test of each costs a cache miss. See journal/table-filters.md.

import (
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

const (
	// The absent keys take 1/absentKeysDivisor of a group's equal part of Limits.FilterBytes.
	absentKeysDivisor = 8
	maxAbsentKeyCount = 2048
)

var stepReplaceFilter = probe.NewStep("storage.replace_filter")

// keyCoverage contains every key that has a value in the engine and no row in memory.
type keyCoverage struct {
	// current has the keys that were evicted since it began, previous those of its own time, and older the others, or is nil.
	current, previous bloomFilter
	older             disk.KeySet
}

func (c *keyCoverage) mayBeEvicted(hash uint64) bool {
	return c.current.mayContain(hash) || c.previous.mayContain(hash)
}

// allKeys stands for the older keys until the engine has flushed them.
type allKeys struct{}

func (allKeys) MayContain([]byte) bool { return true }

// mayContainKey takes the engine's key.
func (c *keyCoverage) mayContainKey(engineKey []byte) bool {
	return c.mayBeEvicted(rowtable.HashKey(engineKey[statePrefixBytes:])) || c.older != nil && c.older.MayContain(engineKey)
}

// absentKey is a key that is not among the older ones. It fills a cache line, and is unused if length is 0.
type absentKey struct {
	length uint8
	bytes  [cacheLineBytes - 1]byte
}

// keyFilter implements rowtable.Filter. A key is added when its row leaves
// memory, not when it is written, so hot rows and short-lived ones cost it nothing.
type keyFilter struct {
	state *State
	keyCoverage
	// keyCount counts the keys of current.
	keyCount int
	// olderThanCurrent is nil, or receives the keys that precede current once the engine has flushed them.
	olderThanCurrent *atomic.Pointer[disk.KeySet]
	// absentKeys is indexed by hash. A new key is tested for its prefetch, its read and its write, and a table's filter may be on disk.
	absentKeys []absentKey
	engineKey  []byte
	// chargedBytes is this filter's part of Store.filterBytes.
	chargedBytes int
}

// PrefetchHash implements rowtable.Filter.
func (c *keyCoverage) PrefetchHash(hash uint64) {
	c.current.prefetchBlock(hash)
	c.previous.prefetchBlock(hash)
}

// MayContain implements rowtable.Filter.
func (f *keyFilter) MayContain(key []byte, hash uint64) bool {
	if f.mayBeEvicted(hash) {
		return true
	}
	if f.older == nil || f.isAbsentFromOlder(key, hash) {
		return false
	}
	if f.engineKey = f.state.prefix.encodeKey(f.engineKey, key); f.older.MayContain(f.engineKey) {
		return true
	}
	if f.absentKeys == nil {
		f.absentKeys = make([]absentKey, min(max(f.getEqualShare()/absentKeysDivisor/cacheLineBytes, 1), maxAbsentKeyCount))
		f.chargeMemory()
	}
	if absent := f.getAbsentKey(hash); len(key) <= len(absent.bytes) {
		absent.length = uint8(copy(absent.bytes[:], key))
	}
	return false
}

// IsKnownAbsent implements rowtable.Filter.
func (f *keyFilter) IsKnownAbsent(key []byte, hash uint64) bool {
	return f.isAbsentFromOlder(key, hash) && !f.mayBeEvicted(hash)
}

func (f *keyFilter) getAbsentKey(hash uint64) *absentKey {
	return &f.absentKeys[uint64(uint32(hash))*uint64(len(f.absentKeys))>>32]
}

func (f *keyFilter) isAbsentFromOlder(key []byte, hash uint64) bool {
	if f.absentKeys == nil || len(key) == 0 {
		return false
	}
	absent := f.getAbsentKey(hash)
	return string(absent.bytes[:absent.length]) == string(key)
}

// AddHashes implements rowtable.Filter. It allocates the first filter, so that an idle group has none.
func (f *keyFilter) AddHashes(hashes []uint64) {
	if f.current == nil {
		f.allocateCurrent()
	}
	f.keyCount += f.current.addHashes(hashes)
}

// allocateCurrent takes half of the group's equal part of the budget. A busy group doubles its filter while the node has room.
func (f *keyFilter) allocateCurrent() {
	store := f.state.store
	spareBytes := store.limits.FilterBytes - int(store.filterBytes.Load())
	byteCount := max(f.getEqualShare()/2, min(2*len(f.previous)*cacheLineBytes, spareBytes/4), cacheLineBytes)
	f.current, f.keyCount = make(bloomFilter, byteCount/cacheLineBytes), 0
	f.chargeMemory()
}

func (f *keyFilter) getEqualShare() int {
	return f.state.store.limits.FilterBytes / len(f.state.store.listGroups())
}

func (f *keyFilter) chargeMemory() {
	lineCount := len(f.current) + len(f.previous) + len(f.absentKeys)
	f.state.store.filterBytes.Add(int64(lineCount*cacheLineBytes - f.chargedBytes))
	f.chargedBytes = lineCount * cacheLineBytes
}

// resetFilter requires a state without rows in memory, whose keys are among older.
func (f *keyFilter) resetFilter(older disk.KeySet) {
	*f = keyFilter{state: f.state, keyCoverage: keyCoverage{older: older}, chargedBytes: f.chargedBytes}
	f.chargeMemory()
}

// maintainFilter replaces a full filter, and allKeys.
func (f *keyFilter) maintainFilter() {
	_, isUnknown := f.older.(allKeys)
	isFull := f.keyCount > len(f.current)*keysPerFilterBlock
	if isUnknown && f.olderThanCurrent == nil {
		f.captureOlderKeys()
	}
	if f.olderThanCurrent != nil && (isUnknown || isFull) {
		older := f.olderThanCurrent.Load()
		if older == nil {
			return
		}
		f.older, f.previous, f.absentKeys, f.olderThanCurrent = *older, nil, nil, nil
		f.chargeMemory()
	}
	if isFull {
		stepReplaceFilter.Record()
		f.previous = f.current
		f.allocateCurrent()
		f.captureOlderKeys()
	}
}

func (f *keyFilter) captureOlderKeys() {
	store, captured := f.state.store, new(atomic.Pointer[disk.KeySet])
	f.olderThanCurrent = captured
	store.requestFlush(func() { captured.Store(new(store.engine.CaptureKeys())) })
}
