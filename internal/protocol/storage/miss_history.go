package storage

import (
	"math/bits"
	"sync/atomic"
)

// cacheBytesPerMissSlot gives a missHistory about a quarter as many slots as the cache holds rows.
const cacheBytesPerMissSlot = 512

// missHistory remembers the hashes of recent cache misses of a node, one for each slot. Most rows that are
// read from the engine are read once: the dedup record of a retry, the claim of a reversal, or a new key on which
// the filter erred. Caching those made memory rise for hours, and then evicted rows that are read repeatedly.
type missHistory []atomic.Uint32

func newMissHistory(cacheBytes int) missHistory {
	return make(missHistory, max(cacheBytes/cacheBytesPerMissSlot, 1))
}

// recordMiss reports whether the previous miss in the slot of hash was of the same key.
func (h missHistory) recordMiss(hash uint64) (isRepeated bool) {
	index, _ := bits.Mul64(hash, uint64(len(h)))
	return h[index].Swap(uint32(hash)) == uint32(hash)
}
