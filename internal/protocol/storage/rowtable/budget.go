package rowtable

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// 1/recentDivisor of a Budget keeps recent rows after their checkpoint, for the callbacks that read them.
	recentDivisor = 8
	// maxRecentBytes hold about a million claims. More would only make every table's index miss the processor's caches.
	maxRecentBytes = 384 << 20
	// Hot rows are evicted once they fill all but 1/garbageDivisor of their part. Below that they are only compacted.
	garbageDivisor = 8
	minChunkBytes  = 256
	// A small Budget has chunks of 1/minChunksPerBudget of its size.
	minChunksPerBudget = 16
)

// Budget is the memory of a node's Tables, and is safe for concurrent use. A chunk expires once all of them together
// have allocated its queue's limit since, so busy groups get more memory without a shared lock.
// Recent rows that are dirty or frozen may exceed it; the caller bounds them by its checkpoints.
type Budget struct {
	// limitBytes is at most maxLimitBytes.
	limitBytes    atomic.Int64
	maxLimitBytes int64
	// isShort is the last argument of SetShortage.
	isShort    atomic.Bool
	chunkBytes int
	// allocatedBytes counts all chunks that each queue has ever allocated.
	allocatedBytes [queueCount]atomic.Int64
	// These are the sums of the Tables' arenaSizes.
	indexBytes, liveHotBytes, heldBytes atomic.Int64
	freeChunks                          sync.Pool
	// mapFile, unless it is nil, backs the chunks of a Table beyond spillBytes.
	mapFile    MapFileFunc
	spillBytes int
}

// NewBudget returns a Budget of limitBytes.
func NewBudget(limitBytes int) *Budget {
	chunkBytes := min(max(limitBytes/minChunksPerBudget, minChunkBytes), maxChunkBytes)
	b := &Budget{maxLimitBytes: int64(limitBytes), chunkBytes: chunkBytes &^ (rowAlignment - 1)}
	b.limitBytes.Store(b.maxLimitBytes)
	return b
}

// SetLimitBytes changes the size of b, between an eighth of its initial size and all of it.
func (b *Budget) SetLimitBytes(limitBytes int64) {
	b.limitBytes.Store(min(max(limitBytes, b.maxLimitBytes/8), b.maxLimitBytes))
}

// SetShortage decides whether the rows of an expired chunk are evicted even if they were read since their last move.
func (b *Budget) SetShortage(isShort bool) { b.isShort.Store(isShort) }

// HasShortage returns the last argument of SetShortage.
func (b *Budget) HasShortage() bool { return b.isShort.Load() }

// GetHeldBytes returns the memory of all Tables, as of their last evictions.
func (b *Budget) GetHeldBytes() int64 { return b.heldBytes.Load() + b.indexBytes.Load() }

// GetLimitBytes returns the size of b.
func (b *Budget) GetLimitBytes() int64 { return b.limitBytes.Load() }

// GetAllocatedBytes counts the chunks that all rows have ever allocated.
func (b *Budget) GetAllocatedBytes() int64 {
	return b.allocatedBytes[recentQueue].Load() + b.GetAllocatedHotBytes()
}

// GetAllocatedHotBytes counts the chunks that hot rows have ever allocated, evicted ones included.
func (b *Budget) GetAllocatedHotBytes() int64 { return b.allocatedBytes[hotQueue].Load() }

func (b *Budget) getQueueLimit(id queueID) int64 {
	limitBytes := b.limitBytes.Load()
	recentBytes := min(limitBytes/recentDivisor, maxRecentBytes)
	if id == recentQueue {
		return recentBytes
	}
	return max(limitBytes-recentBytes-b.indexBytes.Load(), limitBytes/2)
}

func (b *Budget) isFull() bool {
	limitBytes := b.getQueueLimit(hotQueue)
	return b.liveHotBytes.Load() > limitBytes-limitBytes/garbageDivisor
}

// allocateMemory returns byteCount aligned bytes with arbitrary content.
func (b *Budget) allocateMemory(byteCount int) unsafe.Pointer {
	if byteCount == b.chunkBytes {
		if memory, isFree := b.freeChunks.Get().(unsafe.Pointer); isFree {
			return memory
		}
	}
	return unsafe.Pointer(unsafe.SliceData(make([]uint64, byteCount/rowAlignment)))
}

func (b *Budget) freeMemory(memory unsafe.Pointer, byteCount int) {
	if byteCount == b.chunkBytes {
		b.freeChunks.Put(memory)
	}
}

// arenaSizes is one Table's part of a Budget.
type arenaSizes struct{ indexBytes, liveHotBytes, heldBytes int }

func (a *arena) reportSizes(sizes arenaSizes) {
	if sizes != a.reported {
		a.budget.indexBytes.Add(int64(sizes.indexBytes - a.reported.indexBytes))
		a.budget.liveHotBytes.Add(int64(sizes.liveHotBytes - a.reported.liveHotBytes))
		a.budget.heldBytes.Add(int64(sizes.heldBytes - a.reported.heldBytes))
		a.reported = sizes
	}
}

func (a *arena) isOldestChunkExpired(id queueID) bool {
	oldest := a.queues[id].getOldestChunk()
	return oldest.capacity > 0 && a.budget.allocatedBytes[id].Load()-oldest.allocatedBytes >= a.budget.getQueueLimit(id)
}
