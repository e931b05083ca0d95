package storage

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/nivara-health/quorate/internal/library/prefetch"
)

const (
	// dirtyRowOverheadBytes estimates a row's memory beyond its key and value.
	dirtyRowOverheadBytes = 48
	// maxDirtyRanges is the number of range deletions at which a buffer is full; reads search them linearly.
	maxDirtyRanges = 64
	// minTableSlots is a power of two.
	minTableSlots = 16
)

// dirtyRow is: the key's length (4), the value's length (4), which is 0 for a
// deletion, its capacity (4) and its address (4), isNew (1), and the key.
type dirtyRow []byte

const dirtyRowHeaderBytes = 17

func (r dirtyRow) getKey() []byte { return r[dirtyRowHeaderBytes:][:binary.LittleEndian.Uint32(r)] }

func (r dirtyRow) getValueLength() int { return int(binary.LittleEndian.Uint32(r[4:])) }

func (r dirtyRow) getValueCapacity() int { return int(binary.LittleEndian.Uint32(r[8:])) }

func (r dirtyRow) getValueAddress() arenaAddress {
	return arenaAddress(binary.LittleEndian.Uint32(r[12:]))
}

// isNew means that no older layer has the key, so its deletion need not be written.
func (r dirtyRow) isNew() bool { return r[16] != 0 }

// tableSlot is free if its tag is 0.
type tableSlot struct {
	tag     uint32
	address arenaAddress
}

func getTableTag(hash uint64) uint32 { return uint32(hash) | 1<<31 }

type keyRange struct{ start, end []byte }

func (r keyRange) containsKey(key []byte) bool {
	return bytes.Compare(key, r.end) < 0 && bytes.Compare(r.start, key) <= 0
}

// rowClass holds the rows of one key class. Their keys are adjacent in memory and
// apart from the values, so a pass over a class reads few cache lines, in sequence.
type rowClass struct {
	region arenaRegion
	// addresses is in the order of insertion.
	addresses []arenaAddress
	// order is built on demand, and holds the first order.Len() addresses.
	order *btree.BTreeG[arenaAddress]
	// selectionCount counts the scans that did without order.
	selectionCount int
}

// writeBuffer holds writes that the engine does not have yet. Its rows take
// precedence over its ranges. Once frozen, only its scan order and emptyRanges change.
// The keys and values that it returns are valid until its next write or reset.
type writeBuffer struct {
	// table is a hash table with linear probing, at most half full.
	table       []tableSlot
	arena       arena
	valueRegion arenaRegion
	// freeValues holds, by getCapacityClass, the memory of values that no row refers to any more.
	freeValues [][]arenaAddress
	ranges     []keyRange
	rowCount   int
	size       int
	classes    [256]*rowClass
	// usedClasses are the indexes of the classes that have rows.
	usedClasses []byte
	// isLayer is true in an Overlay. A layer is too small to need a chunk for each class, so it
	// keeps the keys beside the values. It lists its rows in hashedRows, in the order of insertion.
	isLayer    bool
	hashedRows []hashedRow
	// pivotKey is the key of pivotAddress in the order of a class.
	pivotKey []byte
	// deletionCount is at least the number of deleted rows.
	deletionCount int
	emptyRanges   emptyRanges

	// marker is set when the buffer is frozen.
	marker           stateMarker
	classCheckpoints []classCheckpoint
	isCommitted      atomic.Bool
}

func newWriteBuffer() *writeBuffer { return &writeBuffer{table: make([]tableSlot, minTableSlots)} }

// reset empties the buffer. It keeps its indexes unless they were mostly unused.
func (b *writeBuffer) reset() {
	const maxSlotsPerRow, minRetainedSlots = 16, 512
	b.arena.freeChunks()
	if len(b.table) > max(maxSlotsPerRow*b.rowCount, minRetainedSlots) {
		*b = writeBuffer{table: make([]tableSlot, minTableSlots), isLayer: b.isLayer}
		return
	}
	clear(b.table)
	for _, classIndex := range b.usedClasses {
		class := b.classes[classIndex]
		*class = rowClass{addresses: class.addresses[:0]}
	}
	b.usedClasses, b.valueRegion, b.ranges, b.rowCount, b.size = b.usedClasses[:0], arenaRegion{}, nil, 0, 0
	b.pivotKey, b.marker, b.deletionCount, b.emptyRanges = nil, stateMarker{}, 0, emptyRanges{}
	b.freeValues, b.hashedRows, b.classCheckpoints = nil, b.hashedRows[:0], nil
	b.isCommitted.Store(false)
}

func (b *writeBuffer) getRow(address arenaAddress) dirtyRow { return b.arena.getBytes(address) }

// getRowValue returns nil for a deletion.
func (b *writeBuffer) getRowValue(row dirtyRow) []byte {
	if row.getValueLength() == 0 {
		return nil
	}
	return b.arena.getBytes(row.getValueAddress())[:row.getValueLength()]
}

func (b *writeBuffer) getFirstSlot(hash uint64) *tableSlot {
	return &b.table[hash&uint64(len(b.table)-1)]
}

// prefetchRow waits for the first slot of hash.
func (b *writeBuffer) prefetchRow(hash uint64) {
	if slot := b.getFirstSlot(hash); slot.tag == getTableTag(hash) {
		prefetch.LoadLine(&b.getRow(slot.address)[0])
	}
}

func (b *writeBuffer) findRow(key []byte, hash uint64) dirtyRow {
	tag, mask := getTableTag(hash), uint32(len(b.table)-1)
	for index := tag & mask; b.table[index].tag != 0; index = (index + 1) & mask {
		if slot := b.table[index]; slot.tag == tag {
			if row := b.getRow(slot.address); bytes.Equal(row.getKey(), key) {
				return row
			}
		}
	}
	return nil
}

func (b *writeBuffer) insertSlot(slot tableSlot) {
	mask := uint32(len(b.table) - 1)
	index := slot.tag & mask
	for b.table[index].tag != 0 {
		index = (index + 1) & mask
	}
	b.table[index] = slot
}

func (b *writeBuffer) growTable() {
	oldTable := b.table
	b.table = make([]tableSlot, 2*len(oldTable))
	for _, slot := range oldTable {
		if slot.tag != 0 {
			b.insertSlot(slot)
		}
	}
}

// getValue reports whether the buffer decides the value of key.
func (b *writeBuffer) getValue(key []byte, hash uint64) (value []byte, isDecided bool) {
	if row := b.findRow(key, hash); row != nil {
		return b.getRowValue(row), true
	}
	return nil, b.isInDeletedRange(key)
}

func (b *writeBuffer) isInDeletedRange(key []byte) bool {
	for _, r := range b.ranges {
		if r.containsKey(key) {
			return true
		}
	}
	return false
}

// writeRow sets key, or deletes it if value is empty. isAbsent means
// that key has no value in an older layer, unless the buffer has a row for it.
func (b *writeBuffer) writeRow(key []byte, hash uint64, value []byte, isAbsent bool) {
	if len(value) > 0 && b.emptyRanges.mayContain(key) {
		b.emptyRanges.excludeKey(key)
	}
	row := b.findRow(key, hash)
	if row == nil {
		row = b.addRow(key, hash, isAbsent)
	}
	b.setRowValue(row, value)
}

func (b *writeBuffer) addRow(key []byte, hash uint64, isNew bool) dirtyRow {
	class := b.classes[getKeyClass(key)]
	if class == nil {
		class = &rowClass{}
		b.classes[getKeyClass(key)] = class
	}
	if len(class.addresses) == 0 {
		b.usedClasses = append(b.usedClasses, byte(getKeyClass(key)))
	}
	region := &class.region
	if b.isLayer {
		region = &b.valueRegion
	}
	address := b.arena.allocateBytes(region, dirtyRowHeaderBytes+len(key))
	class.addresses = append(class.addresses, address)
	if b.isLayer {
		b.hashedRows = append(b.hashedRows, hashedRow{hash, address, isLedgerKey(key)})
	}
	row := b.getRow(address)
	clear(row[:dirtyRowHeaderBytes])
	binary.LittleEndian.PutUint32(row, uint32(len(key)))
	if isNew {
		row[16] = 1
	}
	copy(row[dirtyRowHeaderBytes:], key)
	if b.rowCount++; 2*b.rowCount > len(b.table) {
		b.growTable()
	}
	b.insertSlot(tableSlot{getTableTag(hash), address})
	b.size += len(key) + dirtyRowOverheadBytes
	return row
}

func (b *writeBuffer) setRowValue(row dirtyRow, value []byte) {
	if len(value) == 0 {
		b.deletionCount++
		b.releaseValue(row)
	} else if len(value) > row.getValueCapacity() {
		b.releaseValue(row)
		b.allocateValue(row, len(value))
	}
	binary.LittleEndian.PutUint32(row[4:], uint32(len(value)))
	copy(b.getRowValue(row), value)
}

func (b *writeBuffer) deleteRange(start, end []byte) {
	firstClass, lastClass := getClassRange(start, end)
	for _, class := range b.classes[firstClass : lastClass+1] {
		if class == nil {
			continue
		}
		for _, address := range class.addresses {
			if row := b.getRow(address); (keyRange{start, end}).containsKey(row.getKey()) {
				b.setRowValue(row, nil)
			}
		}
	}
	// A garbage collector extends the same range again and again.
	for index, r := range b.ranges {
		if bytes.Compare(r.start, start) <= 0 && bytes.Compare(start, r.end) <= 0 {
			if bytes.Compare(r.end, end) < 0 {
				b.ranges[index].end = bytes.Clone(end)
			}
			return
		}
	}
	b.ranges = append(b.ranges, keyRange{bytes.Clone(start), bytes.Clone(end)})
	b.size += len(start) + len(end) + dirtyRowOverheadBytes
}
