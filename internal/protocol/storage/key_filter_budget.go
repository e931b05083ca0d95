package storage

// A node's groups share Limits.FilterBytes in proportion to their keys, so that all have the same rate of false
// positives. Serving them in order of arrival left the last ones, or the fastest growing, with no usable filter.

import (
	"math/bits"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

const (
	// Within its share, a new filter has room for minFilterGrowth times its keys,
	// and within an equal part of the node's budget for up to maxFilterGrowth times.
	minFilterGrowth = 2
	maxFilterGrowth = 8
)

// updateKeyCount sets keyCount to the engine's keys plus expectedCount. It reads the properties of every table.
func (s *Store) updateKeyCount(expectedCount int) error {
	start := []byte{stateTag}
	keyCount, err := s.engine.EstimateKeyCount(start, kv.GetPrefixEnd(start))
	s.keyCount.Store(int64(keyCount + expectedCount))
	return err
}

// getFilterShare returns the bytes of the budget for keyCount of the node's keys.
func (s *Store) getFilterShare(keyCount int) int {
	return int(float64(s.limits.FilterBytes) * float64(keyCount) / float64(max(int(s.keyCount.Load()), keyCount, 1)))
}

// getFilterBlockCount returns the size of a filter for keyCount keys and their growth.
// Past the node's budget a filter is too small, which only sends more reads to the engine.
func (s *Store) getFilterBlockCount(keyCount, groupCount int) int {
	size := keyCount * cacheLineBytes / keysPerFilterBlock
	size = max(minFilterGrowth*size, min(maxFilterGrowth*size, s.limits.FilterBytes/groupCount))
	blockCount := max(min(size, s.getFilterShare(keyCount)), s.limits.MinFilterBytes, cacheLineBytes) / cacheLineBytes
	// Trailing zero bits let shrinkFilter halve it.
	const significantBitCount = 5
	shift := max(bits.Len(uint(blockCount))-significantBitCount, 0)
	return blockCount >> shift << shift
}

// isReplacementSparser reports whether a new filter for keyCount keys would have at least a quarter fewer
// keys in each block. Past the node's budget that needs deleted keys; otherwise a load reads all keys for nothing.
func (f *keyFilter) isReplacementSparser(store *Store, keyCount int) bool {
	blockCount := store.getFilterBlockCount(keyCount, len(store.listGroups()))
	return 4*float64(keyCount)*float64(len(f.current)) <= 3*float64(f.keyCount)*float64(blockCount)
}

// allocateFilter returns an empty filter for keyCount keys, and charges it in place of f's previous one.
func (f *keyFilter) allocateFilter(store *Store, keyCount, groupCount int) bloomFilter {
	filter := make(bloomFilter, store.getFilterBlockCount(keyCount, groupCount))
	f.estimatedKeyCount = keyCount
	f.chargeFilter(store, filter)
	return filter
}

func (f *keyFilter) chargeFilter(store *Store, filter bloomFilter) {
	size := len(filter) * cacheLineBytes
	store.filterBytes.Add(int64(size - f.chargedBytes))
	f.chargedBytes = size
}

// shrinkFilter halves a filter that has more than 4/3 of its share, while the node is over its budget.
func (f *keyFilter) shrinkFilter(store *Store) {
	for f.loader == nil && len(f.current) > 0 && len(f.current)%2 == 0 && f.chargedBytes >= 2*store.limits.MinFilterBytes &&
		store.filterBytes.Load() > int64(store.limits.FilterBytes) &&
		3*f.chargedBytes > 4*store.getFilterShare(max(f.keyCount, f.estimatedKeyCount)) {
		f.current = f.current.mergeAdjacentBlocks()
		f.maxKeyCount = max(f.maxKeyCount/2, f.keyCount+f.keyCount/4)
		f.chargeFilter(store, f.current)
	}
}
