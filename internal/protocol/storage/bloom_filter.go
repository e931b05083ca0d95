package storage

import (
	"math/bits"

	"github.com/nivara-health/quorate/internal/library/prefetch"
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

// bloomFilter is a set of key hashes. One without blocks is empty.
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
		return false
	}
	found, selectors := uint64(1), getBitSelectors(hash)
	for _, word := range f.getBlock(hash) {
		found &= word >> (selectors & 63)
		selectors >>= 6
	}
	return found != 0
}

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

func (f bloomFilter) addHashes(hashes []uint64) (newCount int) {
	for index, hash := range hashes {
		if f.prefetchBlock(hashes[min(index+prefetchDistance, len(hashes)-1)]); f.addHash(hash) {
			newCount++
		}
	}
	return newCount
}
