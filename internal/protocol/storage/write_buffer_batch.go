package storage

// This file turns a frozen writeBuffer into a sorted batch.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/library/prefetch"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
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

// prefetchDistance is how many rows ahead a loop starts to load memory.
const prefetchDistance = 8

// getEntityInitial returns the first byte of the entity in key, or 0 if key is not that of an entity's row.
func getEntityInitial(key []byte) byte {
	if len(key) < 2 || key[0] != kv.RowPrefix {
		return 0
	}
	return key[1]
}

// addRowsToBatch adds the rows in ascending order. Its boundaries, which are the same in every batch,
// separate the entity types from each other and from the ledger and dedup records before them.
func (b *writeBuffer) addRowsToBatch(batch disk.Batch, prefix statePrefix) {
	sorter := rowSorterPool.Get().(*rowSorter)
	defer rowSorterPool.Put(sorter)
	var engineKey []byte
	var lastEntityInitial byte
	for _, class := range b.classes {
		if class == nil {
			continue
		}
		items := sorter.sortClass(b, class)
		for index, item := range items {
			if index+2*prefetchDistance < len(items) {
				prefetchBytes(b.getRow(items[index+2*prefetchDistance].address))
				prefetchBytes(b.getRowValue(b.getRow(items[index+prefetchDistance].address)))
			}
			row := b.getRow(item.address)
			engineKey = prefix.encodeKey(engineKey, row.getKey())
			if entityInitial := getEntityInitial(row.getKey()); entityInitial > lastEntityInitial {
				batch.MarkBoundary(engineKey)
				lastEntityInitial = entityInitial
			}
			if row.getValueLength() > 0 {
				batch.Set(engineKey, b.getRowValue(row))
			} else {
				batch.Delete(engineKey)
			}
		}
	}
}

const (
	// digitBytes is the number of key bytes in a sortItem's digit.
	digitBytes = 7
	// minRadixSortItems is the count from which a radix sort is faster than comparisons.
	minRadixSortItems = 128
)

type sortItem struct {
	// digit holds digitBytes of the key, padded with zeros, and then how many of them exist.
	digit   uint64
	address arenaAddress
}

type rowSorter struct{ items, scratch []sortItem }

var rowSorterPool = sync.Pool{New: func() any { return new(rowSorter) }}

// sortClass returns the rows of class that the engine needs, in ascending order.
func (s *rowSorter) sortClass(b *writeBuffer, class *rowClass) []sortItem {
	s.items = slices.Grow(s.items[:0], len(class.addresses))
	for _, address := range class.addresses {
		if row := b.getRow(address); row.getValueLength() > 0 || !row.isNew() && !b.isInDeletedRange(row.getKey()) {
			s.items = append(s.items, sortItem{address: address})
		}
	}
	s.sortItems(b, s.items, 0)
	return s.items
}

// sortItems orders items, whose keys are distinct and equal before depth. It
// sorts by one digit at a time, so that comparisons touch no key.
func (s *rowSorter) sortItems(b *writeBuffer, items []sortItem, depth int) {
	for index := range items {
		if index+2*prefetchDistance < len(items) {
			prefetch.LoadLine(&b.getRow(items[index+2*prefetchDistance].address)[0])
		}
		items[index].digit = getDigit(b.getRow(items[index].address).getKey()[depth:])
	}
	s.sortByDigit(items)
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].digit == items[0].digit {
			count++
		}
		if count > 1 {
			s.sortItems(b, items[:count], depth+digitBytes)
		}
		items = items[count:]
	}
}

func getDigit(suffix []byte) uint64 {
	if len(suffix) > digitBytes {
		return binary.BigEndian.Uint64(suffix)&^0xFF | digitBytes
	}
	var digit [8]byte
	digit[digitBytes] = byte(copy(digit[:], suffix))
	return binary.BigEndian.Uint64(digit[:])
}

// sortByDigit is a radix sort, from the lowest byte, that skips the bytes in which no digits differ.
func (s *rowSorter) sortByDigit(items []sortItem) {
	if len(items) < minRadixSortItems {
		slices.SortFunc(items, func(x, y sortItem) int { return cmp.Compare(x.digit, y.digit) })
		return
	}
	var differingBits uint64
	for _, item := range items {
		differingBits |= item.digit ^ items[0].digit
	}
	s.scratch = slices.Grow(s.scratch[:0], len(items))
	source, target := items, s.scratch[:len(items)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differingBits>>shift) == 0 {
			continue
		}
		var offsets [256]uint32
		for _, item := range source {
			offsets[byte(item.digit>>shift)]++
		}
		var total uint32
		for index, count := range offsets {
			offsets[index], total = total, total+count
		}
		for _, item := range source {
			offset := &offsets[byte(item.digit>>shift)]
			target[*offset] = item
			*offset++
		}
		source, target = target, source
	}
	copy(items, source)
}
