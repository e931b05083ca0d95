package storage

// Half of a command's reads look for a key that is new. One Bloom filter rules out the keys that have left memory since
// it was created, and the filters of the engine's older tables rule out the rest. So a filter is never loaded, and a
// full one is replaced by an empty one. A filter over all keys had to be read from them after each start, and saturated.
// The tables' filters alone would cost a test in each of about 20 levels. See journal/table-filters.md.

import (
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

const (
	// The first filters of all groups take 1/firstFilterDivisor of Limits.FilterBytes. A group that fills one doubles it within the budget.
	firstFilterDivisor = 4
	// The absent keys take 1/absentKeysDivisor of a group's equal part of that budget.
	absentKeysDivisor = 8
	maxAbsentKeyCount = 2048
)

var stepReplaceFilter = probe.NewStep("storage.replace_filter")

// keyCoverage contains every key that has a value in the engine and no row in memory.
type keyCoverage struct {
	// evicted has the keys that were evicted since its creation, and older the others. older is nil if there are none.
	evicted bloomFilter
	older   disk.KeySet
}

// allKeys stands for the older keys until the engine has flushed them.
type allKeys struct{}

func (allKeys) MayContain([]byte) bool { return true }

// mayContainKey takes the engine's key.
func (c keyCoverage) mayContainKey(engineKey []byte) bool {
	return c.evicted.mayContain(rowtable.HashKey(engineKey[statePrefixBytes:])) || c.older != nil && c.older.MayContain(engineKey)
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
	keyCount int
	// successor is nil, or receives the evicted keys too, until the engine has flushed the earlier ones.
	successor *filterSuccessor
	// absentKeys is indexed by hash. A new key is tested for its prefetch, its read and its write, and a table's filter may be on disk.
	absentKeys []absentKey
	engineKey  []byte
	// chargedBytes is this filter's part of Store.filterBytes.
	chargedBytes int
}

type filterSuccessor struct {
	evicted  bloomFilter
	keyCount int
	older    atomic.Pointer[disk.KeySet]
}

// PrefetchHash implements rowtable.Filter.
func (f *keyFilter) PrefetchHash(hash uint64) { f.evicted.prefetchBlock(hash) }

// MayContain implements rowtable.Filter.
func (f *keyFilter) MayContain(key []byte, hash uint64) bool {
	if f.evicted.mayContain(hash) {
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
	return f.isAbsentFromOlder(key, hash) && !f.evicted.mayContain(hash)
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

// AddHashes implements rowtable.Filter.
func (f *keyFilter) AddHashes(hashes []uint64) {
	f.keyCount += f.addToFilter(&f.evicted, hashes)
	if next := f.successor; next != nil {
		next.keyCount += f.addToFilter(&next.evicted, hashes)
	}
}

// addToFilter allocates a first filter only now, so that an idle group has none, and the node's groups are known.
func (f *keyFilter) addToFilter(filter *bloomFilter, hashes []uint64) (newCount int) {
	if len(*filter) == 0 {
		*filter = make(bloomFilter, max(f.getEqualShare()/firstFilterDivisor/cacheLineBytes, 1))
		f.chargeMemory()
	}
	return filter.addHashes(hashes)
}

func (f *keyFilter) getEqualShare() int {
	return f.state.store.limits.FilterBytes / len(f.state.store.listGroups())
}

func (f *keyFilter) chargeMemory() {
	lineCount := len(f.evicted) + len(f.absentKeys)
	if f.successor != nil {
		lineCount += len(f.successor.evicted)
	}
	f.state.store.filterBytes.Add(int64(lineCount*cacheLineBytes - f.chargedBytes))
	f.chargedBytes = lineCount * cacheLineBytes
}

// resetFilter requires a state without rows in memory, whose keys are among older.
func (f *keyFilter) resetFilter(older disk.KeySet) {
	*f = keyFilter{state: f.state, keyCoverage: keyCoverage{older: older}, chargedBytes: f.chargedBytes}
	f.chargeMemory()
}

// maintainFilter replaces a filter that is full or rules out nothing.
func (f *keyFilter) maintainFilter() {
	if next := f.successor; next != nil {
		if older := next.older.Load(); older != nil {
			f.keyCoverage, f.keyCount, f.successor, f.absentKeys = keyCoverage{next.evicted, *older}, next.keyCount, nil, nil
			f.chargeMemory()
		}
		return
	}
	if _, isUnknown := f.older.(allKeys); isUnknown || f.keyCount > len(f.evicted)*keysPerFilterBlock {
		f.beginSuccessor()
	}
}

func (f *keyFilter) beginSuccessor() {
	stepReplaceFilter.Record()
	store, blockCount := f.state.store, len(f.evicted)
	if int(store.filterBytes.Load())+2*blockCount*cacheLineBytes <= store.limits.FilterBytes {
		blockCount *= 2
	}
	next := &filterSuccessor{evicted: make(bloomFilter, blockCount)}
	f.successor = next
	f.chargeMemory()
	store.requestFlush(func() { next.older.Store(new(store.engine.CaptureKeys())) })
}
