package rowtable

// Eviction frees the oldest chunk of a queue, and moves the rows that stay to the newest. Hot rows that were read since
// their last move stay (the CLOCK algorithm). A recent row stays only while it is dirty: a claim is read by its
// callback and then rarely, so reads would promote nearly all. One that is really hot returns through Load.

import (
	"sync"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// One EvictRows visits about minVisitedRowCount rows, and visitsPerAllocation more for each row that was allocated.
	minVisitedRowCount  = 1024
	visitsPerAllocation = 8
	// A Table is compacted once its garbage exceeds its hot rows by maxGarbageChunks.
	maxGarbageChunks = 4
)

var (
	stepEvictRow = probe.NewStep("storage.evict_row")

	hashBufferPool = sync.Pool{New: func() any { return new([]uint64) }}
)

// EvictRows frees expired chunks, in a time that is proportional to the writes since its last call, and
// reports whether it has stopped for that reason. It frees nothing during a checkpoint or a scan, which read rows in place.
func (t *Table) EvictRows() (hasMore bool) {
	if t.reportSizes(); t.frozen != nil || t.scanDepth > 0 {
		return false
	}
	maxRowCount := minVisitedRowCount + visitsPerAllocation*t.arena.allocatedRowCount
	for id := range queueID(queueCount) {
		// If all rows stay, the queue never stops expiring.
		rowCount := 0
		for chunkCount := len(t.arena.queues[id].closed) + 1; chunkCount > 0 && rowCount < maxRowCount && t.shouldEvictChunk(id); chunkCount-- {
			rowCount += t.evictOldestChunk(id)
			t.reportSizes()
		}
		hasMore = hasMore || rowCount >= maxRowCount
	}
	t.arena.allocatedRowCount, t.arena.isEvictionDue = 0, hasMore
	return hasMore
}

// IsScanning reports whether the caller runs within a scan, where FinishCheckpoint is not allowed.
func (t *Table) IsScanning() bool { return t.scanDepth > 0 }

// IsEvictionDue is false if only the allocations of other Tables can have made a chunk expire.
func (t *Table) IsEvictionDue() bool { return t.arena.isEvictionDue && t.frozen == nil }

// CountChunks returns how many calls of EvictRows suffice to visit every row.
func (t *Table) CountChunks() int { return len(t.arena.chunks) - len(t.arena.freeNumbers) }

func (t *Table) reportSizes() {
	hot, recent := &t.arena.queues[hotQueue], &t.arena.queues[recentQueue]
	t.arena.reportSizes(arenaSizes{t.index.byteCount, hot.liveBytes, hot.heldBytes + recent.heldBytes})
}

func (t *Table) shouldEvictChunk(id queueID) bool {
	queue := &t.arena.queues[id]
	if id == recentQueue {
		return queue.getOldestChunk().firstSequence < t.dirty.firstSequence && t.arena.isOldestChunkExpired(id)
	}
	return t.arena.isOldestChunkExpired(id) || queue.heldBytes > 2*queue.liveBytes+maxGarbageChunks*t.arena.budget.chunkBytes
}

// evictOldestChunk returns the number of its rows.
func (t *Table) evictOldestChunk(id queueID) int {
	isExpired := t.arena.isOldestChunkExpired(id)
	isFull, mayKeepRows := isExpired && t.arena.budget.isFull(), id == hotQueue && (!isExpired || !t.arena.budget.HasShortage())
	oldest, buffer := t.arena.takeOldestChunk(id), hashBufferPool.Get().(*[]uint64)
	defer hashBufferPool.Put(buffer)
	hashes := (*buffer)[:0]
	for offset := 0; offset < oldest.usedBytes; {
		r := t.arena.getRow(oldest.getAddress(offset))
		hash := HashKey(r.getKey())
		t.index.prefetchSlot(hash)
		hashes, offset = append(hashes, hash), offset+r.getSize()
	}
	// A chunk of referenced rows frees a part of its bytes too, which bounds the work for each freed byte.
	offset, keepableBytes, evictedHashes := 0, oldest.usedBytes-oldest.usedBytes/garbageDivisor, hashes[:0]
	for _, hash := range hashes {
		address := oldest.getAddress(offset)
		r := t.arena.getRow(address)
		offset += r.getSize()
		found, position := t.index.findSlot(hash, address)
		isKept := mayKeepRows && (!isFull && r.valueLength > 0 || r.isReferenced && keepableBytes > 0)
		switch {
		case found == nil:
		case isKept || r.sequence >= t.dirty.firstSequence:
			keepableBytes -= r.getSize()
			t.moveRow(found, r, r.getValue(), int(r.valueLength)).isReferenced = false
		default:
			t.index.removeSlot(hash, position)
			t.arena.discardRow(r)
			if r.valueLength > 0 && GetKeyClass(r.getKey()) != kv.LedgerPrefix {
				evictedHashes = append(evictedHashes, hash)
			}
		}
	}
	if *buffer = hashes; len(evictedHashes) > 0 {
		stepEvictRow.Record()
		t.filter.AddHashes(evictedHashes)
	}
	t.arena.freeChunk(id, oldest)
	return len(hashes)
}
