package storage

// This file turns a frozen writeBuffer into a sorted batch.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/storage/disk"
)

// addRangesToBatch adds the union of the deleted ranges, in ascending order.
func (b *writeBuffer) addRangesToBatch(batch disk.Batch, prefix statePrefix) {
	ranges := slices.SortedFunc(slices.Values(b.ranges), func(x, y keyRange) int { return bytes.Compare(x.start, y.start) })
	for len(ranges) > 0 {
		merged := ranges[0]
		for ; len(ranges) > 0 && bytes.Compare(ranges[0].start, merged.end) <= 0; ranges = ranges[1:] {
			if bytes.Compare(ranges[0].end, merged.end) > 0 {
				merged.end = ranges[0].end
			}
		}
		batch.DeleteRange(prefix.encodeKey(nil, merged.start), prefix.encodeKey(nil, merged.end))
	}
}

// addRowsToBatch adds the rows in ascending order.
func (b *writeBuffer) addRowsToBatch(batch disk.Batch, prefix statePrefix) {
	items := make([]sortItem, 0, len(b.rows))
	for index := range b.rows {
		if row := &b.rows[index]; row.getValue() != nil || !row.isNew && !b.isInDeletedRange(row.getKey()) {
			items = append(items, sortItem{rowIndex: uint32(index)})
		}
	}
	b.sortItems(items, 0)
	var engineKey []byte
	for _, item := range items {
		row := &b.rows[item.rowIndex]
		if engineKey = prefix.encodeKey(engineKey, row.getKey()); row.getValue() != nil {
			batch.Set(engineKey, row.getValue())
		} else {
			batch.Delete(engineKey)
		}
	}
}

// digitBytes is the number of key bytes in a sortItem's digit.
const digitBytes = 7

type sortItem struct {
	// digit holds digitBytes of the key, padded with zeros, and then how many of them exist.
	digit    uint64
	rowIndex uint32
}

// sortItems orders items, whose keys are distinct and equal before depth. It
// sorts by one digit at a time, so that comparisons touch no key.
func (b *writeBuffer) sortItems(items []sortItem, depth int) {
	for index := range items {
		var digit [8]byte
		digit[digitBytes] = byte(copy(digit[:digitBytes], b.rows[items[index].rowIndex].getKey()[depth:]))
		items[index].digit = binary.BigEndian.Uint64(digit[:])
	}
	slices.SortFunc(items, func(x, y sortItem) int { return cmp.Compare(x.digit, y.digit) })
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].digit == items[0].digit {
			count++
		}
		if count > 1 {
			b.sortItems(items[:count], depth+digitBytes)
		}
		items = items[count:]
	}
}
