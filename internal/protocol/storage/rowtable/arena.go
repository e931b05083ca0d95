package rowtable

// Rows are named by numbers, so the garbage collector traces one pointer for each chunk and none for a row.

import (
	"math"
	"unsafe"

	"github.com/nivara-health/quorate/internal/library/prefetch"
)

const (
	offsetBits    = 13
	maxChunkBytes = rowAlignment << offsetBits
	// maxChunkCount chunks hold at least 32 GiB.
	maxChunkCount = 1 << (32 - offsetBits)
	// growthBytes let the counters in a hot row grow without moving it.
	growthBytes = 8
)

// rowAddress is the number of a chunk, and then an offset in units of rowAlignment.
type rowAddress uint32

const noAddress rowAddress = 0

type queueID uint8

const (
	// recentQueue has the rows that were written but are not records. Most are never written again.
	recentQueue queueID = 0
	// hotQueue has the records, and the rows that were loaded from the engine.
	hotQueue   queueID = flagHot
	queueCount         = 2
)

type chunk struct {
	number              uint32
	usedBytes, capacity int
	// allocatedBytes is the Budget's clock of the queue just after this chunk's allocation.
	allocatedBytes int64
	// firstSequence is the Table's next sequence at that time.
	firstSequence uint64
	// spillFile is nil for a chunk on the heap.
	spillFile *spillFile
}

// chunkQueue is oldest first.
type chunkQueue struct {
	closed []chunk
	// open receives the next row, if it fits. Its capacity is 0 if there is none.
	open chunk
	// liveBytes counts the rows that have a slot and the free ends of the closed chunks, and heldBytes the chunks.
	liveBytes, heldBytes int
}

func (q *chunkQueue) getOldestChunk() *chunk {
	if len(q.closed) > 0 {
		return &q.closed[0]
	}
	return &q.open
}

type arena struct {
	// chunks is indexed by number. While a checkpoint runs, the elements that are in use do not change.
	chunks      []unsafe.Pointer
	queues      [queueCount]chunkQueue
	freeNumbers []uint32
	budget      *Budget
	reported    arenaSizes
	// spillFile receives the next chunk while the arena is oversized.
	spillFile *spillFile
	// allocatedRowCount counts the rows since the last eviction.
	allocatedRowCount int
	// isEvictionDue means that a chunk was added since then, or that eviction has not finished.
	isEvictionDue bool
}

func newArena(budget *Budget) arena { return arena{chunks: []unsafe.Pointer{nil}, budget: budget} }

func (a *arena) getRow(address rowAddress) *row {
	return (*row)(unsafe.Add(a.chunks[address>>offsetBits], address%(1<<offsetBits)*rowAlignment))
}

func (c *chunk) getAddress(offset int) rowAddress {
	return rowAddress(c.number<<offsetBits | uint32(offset/rowAlignment))
}

// allocateRow returns a row of noSequence, with space for a value of about valueCapacity bytes.
func (a *arena) allocateRow(id queueID, key, value []byte, valueCapacity int, nextSequence uint64) (*row, rowAddress) {
	usedBytes := rowHeaderBytes + len(key) + len(value)
	size := usedBytes + min(valueCapacity-len(value), math.MaxUint16/2) + int(id)*growthBytes
	size = (size + rowAlignment - 1) &^ (rowAlignment - 1)
	queue := &a.queues[id]
	target := &queue.open
	if size > target.capacity-target.usedBytes {
		target = a.addChunk(id, size, nextSequence)
	}
	address := target.getAddress(target.usedBytes)
	r := a.getRow(address)
	// The next rows are written too much later for the processor's own prefetcher.
	if target.usedBytes += size; target.capacity-target.usedBytes > 2*cacheLineBytes {
		prefetch.LoadLines((*byte)(unsafe.Add(unsafe.Pointer(r), size+cacheLineBytes)), 2)
	}
	*r = row{keyLength: uint32(len(key)), valueLength: uint32(len(value)), freeBytes: uint16(size - usedBytes), flags: uint8(id)}
	copy(r.getKey(), key)
	copy(r.getValue(), value)
	queue.liveBytes += size
	a.allocatedRowCount++
	return r, address
}

// discardRow makes r garbage.
func (a *arena) discardRow(r *row) { a.queues[r.getQueue()].liveBytes -= r.getSize() }

// addChunk returns a chunk for a row of rowBytes. A row that exceeds the usual size has one of its own.
func (a *arena) addChunk(id queueID, rowBytes int, nextSequence uint64) *chunk {
	queue, added := &a.queues[id], chunk{capacity: a.budget.chunkBytes, firstSequence: nextSequence}
	isExclusive := rowBytes > added.capacity
	if isExclusive {
		added.capacity = rowBytes
	}
	if last := len(a.freeNumbers) - 1; last >= 0 {
		added.number, a.freeNumbers = a.freeNumbers[last], a.freeNumbers[:last]
	} else if added.number, a.chunks = uint32(len(a.chunks)), append(a.chunks, nil); added.number == maxChunkCount {
		panic("rowtable: the rows of one group exceed maxChunkCount")
	}
	a.chunks[added.number] = a.allocateChunk(&added)
	added.allocatedBytes = a.budget.allocatedBytes[id].Add(int64(added.capacity))
	queue.heldBytes, a.isEvictionDue = queue.heldBytes+added.capacity, true
	if isExclusive {
		queue.closed = append(queue.closed, added)
		return &queue.closed[len(queue.closed)-1]
	}
	if queue.open.capacity > 0 {
		queue.closed = append(queue.closed, queue.open)
		queue.liveBytes += queue.open.capacity - queue.open.usedBytes
	}
	queue.open = added
	return &queue.open
}

// takeOldestChunk leaves the chunk's rows readable until freeChunk.
func (a *arena) takeOldestChunk(id queueID) (oldest chunk) {
	if queue := &a.queues[id]; len(queue.closed) > 0 {
		oldest, queue.closed[0] = queue.closed[0], chunk{}
		queue.closed = queue.closed[1:]
		queue.liveBytes -= oldest.capacity - oldest.usedBytes
	} else {
		oldest, queue.open = queue.open, chunk{}
	}
	return oldest
}

func (a *arena) freeChunk(id queueID, freed chunk) {
	if freed.spillFile == nil {
		a.budget.freeMemory(a.chunks[freed.number], freed.capacity)
	}
	a.chunks[freed.number], a.freeNumbers = nil, append(a.freeNumbers, freed.number)
	a.queues[id].heldBytes -= freed.capacity
}
