package segment

// A memtable is a log of records that carry the numbers of the entries that wrote and deleted them. So it serves the
// committed and the uncommitted view at once, a commit changes nothing in it, and a rollback is a truncation.
// While its keys ascend it has no index. The first key that does not ascend adds a hash table.

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/library/prefetch"
)

const (
	// noEntry is above every entry number.
	noEntry = math.MaxUint64
	// recordOverheadBytes estimates a record's memory beyond its key and value.
	recordOverheadBytes = 64
	minTableSlots       = 16
	// prefetchDistance is how many records ahead a sequential reader starts to load memory.
	prefetchDistance = 4
)

// record is one version of a key. A tombstone is a record that its own entry has deleted.
type record struct {
	position uint64
	// replacedEntry is the createdEntry of the key's next version. It and deletedEntry may be noEntry.
	createdEntry, deletedEntry, replacedEntry uint64
	// The key and then the value lie at offset of the chunk.
	chunkNumber, offset, keyBytes, valueBytes uint32
	// If isShared, the value is instead the one with sharedNumber.
	sharedNumber uint32
	isShared     bool
}

// isCurrent reports whether r decides the value of its key as of entry.
func (r *record) isCurrent(entry uint64) bool {
	return r.createdEntry <= entry && entry < r.replacedEntry
}

func (r *record) isLive(entry uint64) bool { return r.isCurrent(entry) && entry < r.deletedEntry }

func (r *record) getSize() int { return int(r.keyBytes) + int(r.valueBytes) + recordOverheadBytes }

// memtable holds records in the order of their createdEntry. The zero value is empty.
// The fields that an append uses come first, since other groups have run since the last one.
type memtable struct {
	// records[:firstIndex] have been released.
	records    []record
	firstIndex int
	// Every record's position lies in [minPosition, maxPosition].
	minPosition, maxPosition uint64
	size                     int
	// lastChunk is the used part of the last of chunks, which has number chunkCount-1.
	lastChunk  []byte
	chunkCount uint32
	// slots is nil while the keys strictly ascend. Otherwise it is a hash table with linear probing, at most half full,
	// and firstIndex is 0. A slot is 0, or has 32 bits of a key's hash above one more than its record's index.
	slots []uint64
	// sharedValues[0] has firstSharedNumber, and chunks[0] has firstChunkNumber.
	sharedValues                        [][]byte
	firstSharedNumber, firstChunkNumber uint32
	chunks                              [][]byte
	// order is built on demand if there are slots, and sorts the first len(order) records.
	order []uint32
	// expectedCount sizes the first allocation of records and slots.
	expectedCount int
}

func (m *memtable) isEmpty() bool { return m.firstIndex == len(m.records) }

func (m *memtable) getKey(r *record) []byte {
	return m.chunks[r.chunkNumber-m.firstChunkNumber][r.offset:][:r.keyBytes]
}

func (m *memtable) getValue(r *record) []byte {
	if r.isShared {
		return m.sharedValues[r.sharedNumber-m.firstSharedNumber]
	}
	return m.chunks[r.chunkNumber-m.firstChunkNumber][r.offset+r.keyBytes:][:r.valueBytes:r.valueBytes]
}

func (m *memtable) prefetchRecord(r *record) {
	const maxPrefetchedBytes = 256
	chunk := m.chunks[r.chunkNumber-m.firstChunkNumber][r.offset:]
	prefetch.LoadSlice(chunk[:min(int(r.keyBytes+r.valueBytes), maxPrefetchedBytes, len(chunk))])
}

// compareRecord compares the key of r with key, which has position.
func (m *memtable) compareRecord(r *record, position uint64, key []byte) int {
	switch {
	case r.position < position:
		return -1
	case r.position > position:
		return 1
	}
	return bytes.Compare(m.getKey(r), key)
}

func hashKey(key []byte) uint32 { return uint32(xxhash.Sum64(key)) }

// findRecord returns the record that decides the value of key as of entry, or nil.
func (m *memtable) findRecord(position uint64, key []byte, entry uint64) *record {
	if m.isEmpty() || position < m.minPosition || position > m.maxPosition {
		if m.slots != nil {
			// A new key is usually written at the end of its entry.
			prefetch.LoadLine(&m.slots[hashKey(key)&uint32(len(m.slots)-1)])
		}
		return nil
	}
	if m.slots != nil {
		r, _ := m.probeSlots(hashKey(key), key, entry)
		return r
	}
	if index, isFound := m.searchAscending(position, key); isFound && m.records[index].isCurrent(entry) {
		return &m.records[index]
	}
	return nil
}

// searchAscending returns the index of the first record at or above key. It requires that there are no slots.
func (m *memtable) searchAscending(position uint64, key []byte) (index int, isFound bool) {
	low, high := m.firstIndex, len(m.records)
	// Consecutive positions need no search, and are usually read in order.
	if distance := position - m.minPosition; distance < uint64(high-low) {
		index = low + int(distance)
		if index+2*prefetchDistance < high {
			prefetch.LoadLine(&m.records[index+2*prefetchDistance])
			m.prefetchRecord(&m.records[index+prefetchDistance])
		}
		if m.compareRecord(&m.records[index], position, key) == 0 {
			return index, true
		}
	}
	for low < high {
		if middle := (low + high) / 2; m.compareRecord(&m.records[middle], position, key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(m.records) && m.compareRecord(&m.records[low], position, key) == 0
}

// probeSlots returns what findRecord does, and the slot at which the search has ended.
func (m *memtable) probeSlots(hash uint32, key []byte, entry uint64) (found *record, slotIndex uint32) {
	mask := uint32(len(m.slots) - 1)
	for slotIndex = hash & mask; m.slots[slotIndex] != 0; slotIndex = (slotIndex + 1) & mask {
		if slot := m.slots[slotIndex]; uint32(slot>>32) == hash {
			if r := &m.records[uint32(slot)-1]; r.isCurrent(entry) && bytes.Equal(m.getKey(r), key) {
				return r, slotIndex
			}
		}
	}
	return nil, slotIndex
}

// insertSlot uses the first free slot from slotIndex on.
func (m *memtable) insertSlot(slotIndex uint32, slot uint64) {
	mask := uint32(len(m.slots) - 1)
	for slotIndex &= mask; m.slots[slotIndex] != 0; {
		slotIndex = (slotIndex + 1) & mask
	}
	m.slots[slotIndex] = slot
}

func makeSlot(hash uint32, recordIndex int) uint64 { return uint64(hash)<<32 | uint64(recordIndex+1) }

func (m *memtable) buildSlots() {
	m.records, m.firstIndex, m.order = slices.Delete(m.records, 0, m.firstIndex), 0, nil
	m.slots = make([]uint64, max(minTableSlots, 1<<bits.Len(uint(2*max(len(m.records), m.expectedCount)))))
	for index := range m.records {
		hash := hashKey(m.getKey(&m.records[index]))
		m.insertSlot(hash, makeSlot(hash, index))
	}
}

func (m *memtable) growSlots() {
	oldSlots := m.slots
	m.slots = make([]uint64, 2*len(oldSlots))
	for _, slot := range oldSlots {
		if slot != 0 {
			m.insertSlot(uint32(slot>>32), slot)
		}
	}
}

// addRecord adds the newest version of key. createdEntry must be at least that of every record.
func (m *memtable) addRecord(position uint64, key, value []byte, createdEntry, deletedEntry uint64) {
	if m.isEmpty() {
		m.minPosition, m.maxPosition = position, position
	} else if m.slots == nil && position <= m.maxPosition && m.compareRecord(&m.records[len(m.records)-1], position, key) >= 0 {
		m.buildSlots()
	}
	if m.slots != nil {
		if 2*len(m.records) >= len(m.slots) {
			m.growSlots()
		}
		hash := hashKey(key)
		previous, slotIndex := m.probeSlots(hash, key, createdEntry)
		if previous != nil {
			previous.replacedEntry = createdEntry
		}
		m.insertSlot(slotIndex, makeSlot(hash, len(m.records)))
	}
	if len(m.records) == cap(m.records) {
		m.records = slices.Grow(m.records, max(len(m.records), m.expectedCount+m.expectedCount/4, 1))
	}
	if byteCount := len(key) + len(value); cap(m.lastChunk)-len(m.lastChunk) < byteCount {
		m.addChunk(byteCount)
	}
	m.records = append(m.records, record{
		position: position, createdEntry: createdEntry, deletedEntry: deletedEntry, replacedEntry: noEntry,
		chunkNumber: m.chunkCount - 1, offset: uint32(len(m.lastChunk)), keyBytes: uint32(len(key)), valueBytes: uint32(len(value)),
	})
	m.lastChunk = append(append(m.lastChunk, key...), value...)
	m.minPosition, m.maxPosition = min(m.minPosition, position), max(m.maxPosition, position)
	m.size += len(key) + len(value) + recordOverheadBytes
}

// shareLastValue gives value to the last record, which has none.
func (m *memtable) shareLastValue(value []byte) {
	last := &m.records[len(m.records)-1]
	last.isShared, last.sharedNumber, last.valueBytes = true, m.firstSharedNumber+uint32(len(m.sharedValues)), uint32(len(value))
	m.sharedValues, m.size = append(m.sharedValues, slices.Clip(value)), m.size+len(value)
}

// addChunk makes room for byteCount bytes. Little of a chunk stays unused if it is large beside its records, and small beside the memtable.
func (m *memtable) addChunk(byteCount int) {
	preferredBytes := max(min(m.size/8, maxChunkBytes/4), min(4*byteCount, maxChunkBytes))
	m.lastChunk = allocateChunk(max(preferredBytes, byteCount))
	m.chunks, m.chunkCount = append(m.chunks, m.lastChunk[:cap(m.lastChunk)]), m.chunkCount+1
}

// deleteRange deletes, in entry, the keys that the memtable has in keys, a range within space.
func (m *memtable) deleteRange(space *keySpace, keys keyRange, entry uint64) {
	for c := m.newCursor(space, keys, entry); c.advance(); {
		c.current.deletedEntry = min(c.current.deletedEntry, entry)
	}
}

// rollBack undoes the entries after committedEntry.
func (m *memtable) rollBack(committedEntry uint64) {
	for !m.isEmpty() && m.records[len(m.records)-1].createdEntry > committedEntry {
		last := &m.records[len(m.records)-1]
		if m.size -= last.getSize(); last.isShared {
			m.sharedValues = slices.Delete(m.sharedValues, len(m.sharedValues)-1, len(m.sharedValues))
		}
		m.freeChunksFrom(int(last.chunkNumber-m.firstChunkNumber) + 1)
		m.lastChunk = m.chunks[len(m.chunks)-1][:last.offset]
		m.records = m.records[:len(m.records)-1]
	}
	for index := range m.records {
		r := &m.records[index]
		if r.deletedEntry > committedEntry {
			r.deletedEntry = noEntry
		}
		if r.replacedEntry > committedEntry {
			r.replacedEntry = noEntry
		}
	}
	if m.slots != nil {
		m.buildSlots()
	}
}

func (m *memtable) freeChunksFrom(chunkIndex int) {
	for _, chunk := range m.chunks[chunkIndex:] {
		freeChunk(chunk)
	}
	m.chunks, m.chunkCount = slices.Delete(m.chunks, chunkIndex, len(m.chunks)), m.firstChunkNumber+uint32(chunkIndex)
}

// releaseDeletedPrefix frees the oldest records, as far as committed entries have deleted
// them. No key of theirs may exist anywhere else, since they stop hiding it.
func (m *memtable) releaseDeletedPrefix(committedEntry uint64) {
	if m.slots != nil {
		return
	}
	sharedCount := 0
	for ; !m.isEmpty() && m.records[m.firstIndex].deletedEntry <= committedEntry; m.firstIndex++ {
		r := &m.records[m.firstIndex]
		if m.size -= r.getSize(); r.isShared {
			sharedCount++
		}
	}
	m.sharedValues, m.firstSharedNumber = slices.Delete(m.sharedValues, 0, sharedCount), m.firstSharedNumber+uint32(sharedCount)
	freedCount := len(m.chunks)
	if m.isEmpty() {
		m.lastChunk = nil
	} else {
		first := &m.records[m.firstIndex]
		freedCount, m.minPosition = int(first.chunkNumber-m.firstChunkNumber), first.position
	}
	for _, chunk := range m.chunks[:freedCount] {
		freeChunk(chunk)
	}
	m.chunks, m.firstChunkNumber = slices.Delete(m.chunks, 0, freedCount), m.firstChunkNumber+uint32(freedCount)
	if 2*m.firstIndex > len(m.records) {
		m.records, m.firstIndex = m.records[:copy(m.records, m.records[m.firstIndex:])], 0
	}
}

// takeRecords returns the memtable as it is, and leaves it empty. The caller must call release on the result.
func (m *memtable) takeRecords() *memtable {
	taken := *m
	*m = memtable{expectedCount: len(m.records) - m.firstIndex}
	return &taken
}

func (m *memtable) release() {
	m.freeChunksFrom(0)
	*m = memtable{}
}
