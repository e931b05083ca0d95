package storage

import (
	"math/bits"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/library/prefetch"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

// keysPerFilterBlock gives a full filter 16 bits per key, and about 0.1% false positives.
const keysPerFilterBlock = 32

const (
	cacheLineBytes = 64
	// prefetchDistance is how many keys ahead a loop starts to load their blocks.
	prefetchDistance = 16
)

// filterBlock is one cache line, in which a key sets one bit of each word.
type filterBlock [cacheLineBytes / 8]uint64

// bloomFilter is a set of key hashes. One without blocks contains every hash.
type bloomFilter []filterBlock

func (f bloomFilter) getBlock(hash uint64) *filterBlock {
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index]
}

// getBitSelectors returns 6 bits for each word of a block, independent of the block's index.
func getBitSelectors(hash uint64) uint64 { return (hash * 0x9E3779B97F4A7C15) >> 16 }

func (f bloomFilter) prefetchBlock(hash uint64) {
	if len(f) > 0 {
		prefetch.LoadLine(f.getBlock(hash))
	}
}

func (f bloomFilter) mayContain(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	found, selectors := uint64(1), getBitSelectors(hash)
	for _, word := range f.getBlock(hash) {
		found &= word >> (selectors & 63)
		selectors >>= 6
	}
	return found != 0
}

func (f bloomFilter) mayContainKey(key []byte) bool { return f.mayContain(rowtable.HashKey(key)) }

// addHash reports whether the filter excluded hash before.
func (f bloomFilter) addHash(hash uint64) (isNew bool) {
	if f.mayContain(hash) {
		return false
	}
	block, selectors := f.getBlock(hash), getBitSelectors(hash)
	for index := range block {
		block[index] |= 1 << (selectors & 63)
		selectors >>= 6
	}
	return true
}

// addHashAtomically is addHash for concurrent use.
func (f bloomFilter) addHashAtomically(hash uint64) (isNew bool) {
	block, selectors := f.getBlock(hash), getBitSelectors(hash)
	for index := range block {
		if bit := uint64(1) << (selectors & 63); atomic.LoadUint64(&block[index])&bit == 0 {
			atomic.OrUint64(&block[index], bit)
			isNew = true
		}
		selectors >>= 6
	}
	return isNew
}

func (f bloomFilter) addHashesAtomically(hashes []uint64) (newCount int) {
	for index, hash := range hashes {
		f.prefetchBlock(hashes[min(index+prefetchDistance, len(hashes)-1)])
		if f.addHashAtomically(hash) {
			newCount++
		}
	}
	return newCount
}

// mergeAdjacentBlocks returns a filter of half the size that contains every hash of f. len(f) must be even.
func (f bloomFilter) mergeAdjacentBlocks() bloomFilter {
	merged := make(bloomFilter, len(f)/2)
	for blockIndex := range f {
		for wordIndex, word := range f[blockIndex] {
			merged[blockIndex/2][wordIndex] |= word
		}
	}
	return merged
}

// keyFilter implements rowtable.Filter. Half of a command's reads look for a key that is new, and the filter answers
// those without a search of each level of the engine. A key is added when its row leaves memory, not when it is
// written, so hot rows and short-lived ones cost it nothing.
//
// A Bloom filter can neither grow nor delete. So a full one is replaced by one
// that is loaded from the engine, and its size follows the number of live keys.
type keyFilter struct {
	// current has no blocks until the first load has finished.
	current bloomFilter
	// keyCount includes deleted keys, and false positives: a saturated filter
	// recognizes no key as new. At maxKeyCount the filter is full.
	keyCount, maxKeyCount int
	// loadedKeyCount is keyCount after the last load, and estimatedKeyCount the estimate before it.
	loadedKeyCount, estimatedKeyCount int
	// loader is nil unless a replacement is being loaded.
	loader *filterLoader
	// chargedBytes is this filter's part of Store.filterBytes.
	chargedBytes int
}

// PrefetchHash implements rowtable.Filter.
func (f *keyFilter) PrefetchHash(hash uint64) { f.current.prefetchBlock(hash) }

// MayContain implements rowtable.Filter.
func (f *keyFilter) MayContain(hash uint64) bool { return f.current.mayContain(hash) }

// AddHashes implements rowtable.Filter.
func (f *keyFilter) AddHashes(hashes []uint64) {
	if f.loader != nil {
		f.loader.evictedKeyCount += f.loader.filter.addHashesAtomically(hashes)
	}
	for index, hash := range hashes {
		if f.current.prefetchBlock(hashes[min(index+prefetchDistance, len(hashes)-1)]); f.current.addHash(hash) {
			f.keyCount++
		}
	}
}

func (f *keyFilter) needsLoad() bool { return f.loader == nil && f.keyCount >= f.maxKeyCount }
