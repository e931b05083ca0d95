package storage

import (
	"bytes"
	"sync/atomic"

	"github.com/google/btree"
)

const (
	// dirtyRowOverheadBytes estimates a row's memory beyond its key and value.
	dirtyRowOverheadBytes = 64
	// maxDirtyRanges is the number of range deletions at which a buffer is full; reads search them linearly.
	maxDirtyRanges = 64
	// Chunks grow with the buffer up to maxChunkBytes.
	maxChunkBytes = 32 << 10
	// minTableSlots is a power of two.
	minTableSlots = 16
)

type dirtyRow struct {
	// data is the key and then the value, which is empty for a deletion.
	data      []byte
	keyLength uint32
	// isNew means that no older layer has the key, so its deletion need not be written.
	isNew bool
}

func (r *dirtyRow) getKey() []byte { return r.data[:r.keyLength] }

// getValue returns nil for a deletion.
func (r *dirtyRow) getValue() []byte {
	if len(r.data) == int(r.keyLength) {
		return nil
	}
	return r.data[r.keyLength:]
}

type tableSlot struct {
	hash uint32
	// rowNumber is one more than an index of rows; 0 marks a free slot.
	rowNumber uint32
}

type keyRange struct{ start, end []byte }

// writeBuffer holds writes that the engine does not have yet. Its rows take
// precedence over its ranges. Once frozen, only its scan order changes.
type writeBuffer struct {
	// table is a hash table with linear probing, at most half full. Unlike a
	// Go map, it costs one cache miss for a lookup and the insertion that follows.
	table []tableSlot
	rows  []dirtyRow
	// chunk receives the data of rows. It is never reused, because readers keep values.
	chunk  []byte
	ranges []keyRange
	size   int

	// order is built on demand, and only for the key classes that are scanned.
	// It covers the first orderedCounts[class] rows.
	order         *btree.BTreeG[orderedKey]
	orderedCounts [256]uint32
	// selectionCount counts the scans that did without order.
	selectionCount int

	// marker is set when the buffer is frozen.
	marker      stateMarker
	isCommitted atomic.Bool
}

func newWriteBuffer() *writeBuffer { return &writeBuffer{table: make([]tableSlot, minTableSlots)} }

// reset empties the buffer and keeps its memory.
func (b *writeBuffer) reset() {
	clear(b.table)
	clear(b.rows)
	*b = writeBuffer{table: b.table, rows: b.rows[:0]}
}

func (b *writeBuffer) findRow(key []byte, hash uint64) *dirtyRow {
	mask := uint32(len(b.table) - 1)
	for index := uint32(hash) & mask; b.table[index].rowNumber != 0; index = (index + 1) & mask {
		if slot := b.table[index]; slot.hash == uint32(hash) && bytes.Equal(b.rows[slot.rowNumber-1].getKey(), key) {
			return &b.rows[slot.rowNumber-1]
		}
	}
	return nil
}

func (b *writeBuffer) insertSlot(slot tableSlot) {
	mask := uint32(len(b.table) - 1)
	index := slot.hash & mask
	for b.table[index].rowNumber != 0 {
		index = (index + 1) & mask
	}
	b.table[index] = slot
}

func (b *writeBuffer) growTable() {
	oldTable := b.table
	b.table = make([]tableSlot, 2*len(oldTable))
	for _, slot := range oldTable {
		if slot.rowNumber != 0 {
			b.insertSlot(slot)
		}
	}
}

// getValue reports whether the buffer decides the value of key.
func (b *writeBuffer) getValue(key []byte, hash uint64) (value []byte, isDecided bool) {
	if row := b.findRow(key, hash); row != nil {
		return row.getValue(), true
	}
	return nil, b.isInDeletedRange(key)
}

func (b *writeBuffer) isInDeletedRange(key []byte) bool {
	for _, r := range b.ranges {
		if bytes.Compare(r.start, key) <= 0 && bytes.Compare(key, r.end) < 0 {
			return true
		}
	}
	return false
}

// addRow adds a key that findRow does not find.
func (b *writeBuffer) addRow(key []byte, hash uint64, value []byte, isNew bool) {
	b.rows = append(b.rows, dirtyRow{data: b.copyRow(key, value), keyLength: uint32(len(key)), isNew: isNew})
	if 2*len(b.rows) > len(b.table) {
		b.growTable()
	}
	b.insertSlot(tableSlot{hash: uint32(hash), rowNumber: uint32(len(b.rows))})
	b.size += dirtyRowOverheadBytes
}

func (b *writeBuffer) updateRow(row *dirtyRow, value []byte) {
	if value == nil {
		row.data = row.getKey()
	} else {
		row.data = b.copyRow(row.getKey(), value)
	}
}

func (b *writeBuffer) copyRow(key, value []byte) []byte {
	length := len(key) + len(value)
	b.size += length
	if length > maxChunkBytes/8 {
		return bytes.Join([][]byte{key, value}, nil)
	}
	if length > cap(b.chunk)-len(b.chunk) {
		b.chunk = make([]byte, 0, min(b.size, maxChunkBytes))
	}
	start := len(b.chunk)
	b.chunk = append(append(b.chunk, key...), value...)
	return b.chunk[start:len(b.chunk):len(b.chunk)]
}

func (b *writeBuffer) deleteRange(start, end []byte) {
	b.orderRange(start, end)
	b.order.AscendRange(orderedKey{key: start}, orderedKey{key: end}, func(item orderedKey) bool {
		b.updateRow(&b.rows[item.rowIndex], nil)
		return true
	})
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
