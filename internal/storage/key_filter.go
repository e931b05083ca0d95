package storage

import (
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	filterBlockBytes = 64
	// keysPerFilterBlock gives 16 bits per key, and about 0.1% false positives per layer.
	keysPerFilterBlock = 32
	filterGrowthFactor = 4
)

func hashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// filterBudget is shared by the filters of a node.
type filterBudget struct {
	minLayerBytes int
	limitBytes    int64
	usedBytes     atomic.Int64
}

// filterBlock is one cache line, in which a key sets one bit of each word.
type filterBlock [filterBlockBytes / 8]uint64

// keyFilter is a Bloom filter over all the keys of a state, except ledger
// keys. Half of a command's reads look for a key that is new, and the filter
// answers those without a search of each level of the engine.
//
// It grows by adding layers. Once the budget is spent its last layer fills
// up, which only sends more reads to the engine.
type keyFilter struct {
	budget *filterBudget
	layers [][]filterBlock
	// freeCount is the number of keys that the last layer can still take.
	freeCount int
	// loader is set while the filter lacks the stored keys, and so excludes none.
	loader *filterLoader
}

func getFilterBlock(layer []filterBlock, hash uint64) *filterBlock {
	index, _ := bits.Mul64(hash, uint64(len(layer)))
	return &layer[index]
}

// getBitSelectors returns 6 bits for each word of a block, independent of the block's index.
func getBitSelectors(hash uint64) uint64 { return (hash * 0x9E3779B97F4A7C15) >> 16 }

func (f *keyFilter) mayContain(hash uint64) bool {
	selectors := getBitSelectors(hash)
	// No branch depends on a block, so the cache misses of all layers overlap.
	var found uint64
	for _, layer := range f.layers {
		b := getFilterBlock(layer, hash)
		found |= (b[0] >> (selectors & 63)) & (b[1] >> (selectors >> 6 & 63)) &
			(b[2] >> (selectors >> 12 & 63)) & (b[3] >> (selectors >> 18 & 63)) &
			(b[4] >> (selectors >> 24 & 63)) & (b[5] >> (selectors >> 30 & 63)) &
			(b[6] >> (selectors >> 36 & 63)) & (b[7] >> (selectors >> 42 & 63))
	}
	return found&1 != 0 || f.loader != nil
}

func (f *keyFilter) addKey(key []byte) {
	if !isLedgerKey(key) {
		f.addHash(hashKey(key))
	}
}

func (f *keyFilter) addHash(hash uint64) {
	if f.freeCount == 0 {
		f.addLayer()
	}
	f.freeCount--
	block, selectors := getFilterBlock(f.layers[len(f.layers)-1], hash), getBitSelectors(hash)
	for word := range block {
		block[word] |= 1 << (selectors & 63)
		selectors >>= 6
	}
}

func (f *keyFilter) addLayer() {
	blockCount := max(f.budget.minLayerBytes/filterBlockBytes, 1)
	if len(f.layers) > 0 {
		lastCount := len(f.layers[len(f.layers)-1])
		blockCount = lastCount * filterGrowthFactor
		if f.budget.usedBytes.Load()+int64(blockCount*filterBlockBytes) > f.budget.limitBytes {
			f.freeCount = lastCount // Check the budget again later.
			return
		}
	}
	f.budget.usedBytes.Add(int64(blockCount * filterBlockBytes))
	f.layers = append(f.layers, make([]filterBlock, blockCount))
	f.freeCount = blockCount * keysPerFilterBlock
}

func (f *keyFilter) releaseLayers() {
	if f.loader != nil && f.loader.isSettled.Swap(true) {
		f.adoptLoadedKeys()
	}
	for _, layer := range f.layers {
		f.budget.usedBytes.Add(-int64(len(layer) * filterBlockBytes))
	}
	f.layers, f.freeCount, f.loader = nil, 0, nil
}
