package storage

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/library/prefetch"
)

const (
	// A row's address is the number of its chunk, and then its offset in units of cachedRowAlignment.
	cacheOffsetBits    = 15
	cachedRowAlignment = 8
	maxCacheChunkBytes = cachedRowAlignment << cacheOffsetBits
	// minRowsPerCacheChunk bounds the size of a cached row, which must fit 16 bits.
	minRowsPerCacheChunk = 5
	// A cache is compacted while 1/compactionDivisor of the budget is garbage, and frees that share of each chunk.
	compactionDivisor = 8
)

// cacheBudget is shared by the caches of a node. A chunk expires once all of them together
// have allocated the limit since, so busy groups get more memory without a shared lock.
type cacheBudget struct {
	limitBytes int64
	// allocatedBytes counts all chunks ever allocated, and indexBytes the present indexes.
	allocatedBytes, indexBytes atomic.Int64
	// garbageBytes is the space in the present chunks that rows have left because their values grew.
	garbageBytes atomic.Int64
}

// hasSpareBytes reports whether the rows would fit the limit with a margin, if they were compacted.
func (b *cacheBudget) hasSpareBytes() bool {
	return b.garbageBytes.Load() >= b.limitBytes/compactionDivisor
}

func (b *cacheBudget) getChunkBytes() int { return int(min(b.limitBytes/4, maxCacheChunkBytes)) }

func (b *cacheBudget) isExpired(chunk *cacheChunk) bool {
	return b.allocatedBytes.Load()-chunk.allocatedBytes >= max(b.limitBytes-b.indexBytes.Load(), b.limitBytes/2)
}

type cacheChunk struct {
	rows []byte
	// allocatedBytes is that of the budget just after this chunk's allocation.
	allocatedBytes int64
	garbageBytes   int
}

// cachedRow is: its tag (4), the version of its key's class (4), its size (2), the key's length (2), the
// value's length (2), which is 0 for an absent key, isReferenced (1), the key, the value, and free space.
type cachedRow []byte

const (
	cachedRowHeaderBytes = 15
	isReferencedOffset   = 14
)

func (r cachedRow) getTag() uint32 { return binary.LittleEndian.Uint32(r) }

func (r cachedRow) getClassVersion() uint32 { return binary.LittleEndian.Uint32(r[4:]) }

func (r cachedRow) getSize() int { return int(binary.LittleEndian.Uint16(r[8:])) }

func (r cachedRow) getKey() []byte {
	return r[cachedRowHeaderBytes:][:binary.LittleEndian.Uint16(r[10:])]
}

func (r cachedRow) getValue() []byte {
	return r[cachedRowHeaderBytes+len(r.getKey()):][:binary.LittleEndian.Uint16(r[12:])]
}

func (r cachedRow) setValue(value []byte, classVersion uint32) {
	binary.LittleEndian.PutUint32(r[4:], classVersion)
	binary.LittleEndian.PutUint16(r[12:], uint16(len(value)))
	copy(r.getValue(), value)
}

// readCache holds rows in a queue of chunks without pointers, and updates them in place. When the
// oldest chunk expires, its rows that were read again move to the newest (the CLOCK algorithm).
//
// The index has at most one slot for a key, and a row without a slot is garbage.
type readCache struct {
	budget *cacheBudget
	index  cacheIndex
	chunks []cacheChunk
	// firstChunkNumber is that of chunks[0].
	firstChunkNumber uint64
	// reportedIndexBytes is this cache's part of budget.indexBytes.
	reportedIndexBytes int
	// unreportedGarbageBytes has yet to be added to budget.garbageBytes.
	unreportedGarbageBytes int
	// A row with an older version of its class may have been covered by a DeleteRange.
	classVersions [256]uint32
}

func (c *readCache) getChunk(slot cacheSlot) *cacheChunk {
	return &c.chunks[(uint64(slot)>>cacheOffsetBits-c.firstChunkNumber)%(1<<(cacheAddressBits-cacheOffsetBits))]
}

func (c *readCache) getRow(slot cacheSlot) cachedRow {
	return c.getChunk(slot).rows[slot%(1<<cacheOffsetBits)*cachedRowAlignment:]
}

func (c *readCache) makeSlot(tag uint32, chunkIndex, offset int) cacheSlot {
	return makeCacheSlot(tag, (c.firstChunkNumber+uint64(chunkIndex))<<cacheOffsetBits|uint64(offset/cachedRowAlignment))
}

func (c *readCache) prefetchBucket(hash uint64) {
	prefetch.LoadLine(c.index.findBucket(getCacheTag(hash)))
}

// prefetchRow waits for the bucket of hash. It reports whether a row has the same tag.
func (c *readCache) prefetchRow(hash uint64) (isLikelyCached bool) {
	tag := getCacheTag(hash)
	if bucket := c.index.findBucket(tag); bucket != nil {
		for _, slot := range bucket {
			if slot.getTag() == tag {
				prefetchBytes(c.getRow(slot))
				isLikelyCached = true
			}
		}
	}
	return isLikelyCached
}

func (c *readCache) findRow(key []byte, hash uint64) (cachedRow, cacheSlot) {
	tag := getCacheTag(hash)
	if bucket := c.index.findBucket(tag); bucket != nil {
		for _, slot := range bucket {
			if slot.getTag() != tag {
				continue
			}
			if row := c.getRow(slot); bytes.Equal(row.getKey(), key) {
				return row, slot
			}
		}
	}
	return nil, 0
}

// getValue reports whether key is cached. The value is empty if the key is
// known to be absent, and is valid until the next write to the cache.
func (c *readCache) getValue(key []byte, hash uint64) (value []byte, isCached bool) {
	row, _ := c.findRow(key, hash)
	if row == nil || row.getClassVersion() != c.classVersions[getKeyClass(key)] {
		return nil, false
	}
	row[isReferencedOffset] = 1
	return row.getValue(), true
}

// writeRow leaves key either cached with value or not cached. It admits a new key only if shouldAdmit is set.
func (c *readCache) writeRow(key []byte, hash uint64, value []byte, shouldAdmit bool) {
	size := cachedRowHeaderBytes + len(key) + len(value)
	row, slot := c.findRow(key, hash)
	switch {
	case row != nil && size <= row.getSize():
		row.setValue(value, c.classVersions[getKeyClass(key)])
		return
	case row != nil:
		c.index.removeSlot(slot)
		c.getChunk(slot).garbageBytes += row.getSize()
		c.unreportedGarbageBytes += row.getSize()
	case !shouldAdmit:
		return
	}
	// The free space lets the counters in a value grow without moving the row.
	if size = roundUp(size+cachedRowAlignment, cachedRowAlignment); size > c.budget.getChunkBytes()/minRowsPerCacheChunk {
		return
	}
	row = c.addRow(getCacheTag(hash), size)
	binary.LittleEndian.PutUint16(row[10:], uint16(len(key)))
	copy(row.getKey(), key)
	row.setValue(value, c.classVersions[getKeyClass(key)])
	c.evictExpiredChunks()
}

func (c *readCache) addRow(tag uint32, size int) cachedRow {
	last, chunkBytes := len(c.chunks)-1, c.budget.getChunkBytes()
	if last < 0 || len(c.chunks[last].rows)+size > chunkBytes {
		allocatedBytes := c.budget.allocatedBytes.Add(int64(chunkBytes))
		c.chunks = append(c.chunks, cacheChunk{rows: make([]byte, 0, chunkBytes), allocatedBytes: allocatedBytes})
		last++
		c.reportSizes()
	}
	chunk := &c.chunks[last]
	offset := len(chunk.rows)
	chunk.rows = chunk.rows[:offset+size]
	c.index.addSlot(c.makeSlot(tag, last, offset))
	row := cachedRow(chunk.rows[offset:])
	binary.LittleEndian.PutUint32(row, tag)
	binary.LittleEndian.PutUint16(row[8:], uint16(size))
	return row
}

// invalidateRange drops at least the rows in [start, end), in constant time.
func (c *readCache) invalidateRange(start, end []byte) {
	for class, lastClass := getClassRange(start, end); class <= lastClass; class++ {
		c.classVersions[class]++
	}
}

func (c *readCache) evictExpiredChunks() {
	for len(c.chunks) > 0 && c.budget.isExpired(&c.chunks[0]) {
		c.evictOldestChunk()
	}
}

// evictOldestChunk keeps only part of the chunk's bytes, so that eviction always frees memory.
// While the budget has spare bytes, it also keeps rows that were not read again.
func (c *readCache) evictOldestChunk() {
	rows := cachedRow(c.chunks[0].rows)
	maxKeptBytes, isCompacting := cap(rows)/2, c.budget.hasSpareBytes()
	if isCompacting {
		// Large rows can leave more than that share of cap(rows) unused, and would then all be kept for ever.
		maxKeptBytes = len(rows) - len(rows)/compactionDivisor
	}
	c.unreportedGarbageBytes -= c.chunks[0].garbageBytes
	c.chunks[0], c.chunks = cacheChunk{}, c.chunks[1:]
	c.firstChunkNumber++
	for offset := 0; offset < len(rows); offset += rows[offset:].getSize() {
		prefetch.LoadLine(c.index.findBucket(rows[offset:].getTag()))
	}
	keptBytes := 0
	for offset := 0; offset < len(rows); offset += rows[offset:].getSize() {
		row := rows[offset:]
		isLive := c.index.removeSlot(c.makeSlot(row.getTag(), -1, offset))
		if isLive && (isCompacting || row[isReferencedOffset] != 0) && keptBytes+row.getSize() <= maxKeptBytes {
			row[isReferencedOffset] = 0
			keptBytes += copy(c.addRow(row.getTag(), row.getSize()), row)
		}
	}
	c.reportSizes()
}

func (c *readCache) reportSizes() {
	indexBytes := c.index.bucketCount * cacheLineBytes
	c.budget.indexBytes.Add(int64(indexBytes - c.reportedIndexBytes))
	c.budget.garbageBytes.Add(int64(c.unreportedGarbageBytes))
	c.reportedIndexBytes, c.unreportedGarbageBytes = indexBytes, 0
}

func (c *readCache) dropRows() {
	for _, chunk := range c.chunks {
		c.unreportedGarbageBytes -= chunk.garbageBytes
	}
	c.index, c.chunks = cacheIndex{}, nil
	c.reportSizes()
}
