package rowtable

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/library/yield"
)

const (
	// digitBytes is the number of key bytes in a sortItem's digit.
	digitBytes = 7
	// minRadixSortItems is the count from which a radix sort is faster than comparisons.
	minRadixSortItems = 128
)

type sortItem struct {
	// digit holds digitBytes of the key, padded with zeros, and then how many of them exist.
	digit   uint64
	address rowAddress
}

type rowSorter struct {
	items, scratch []sortItem
	pacer          yield.Pacer
}

var rowSorterPool = sync.Pool{New: func() any { return new(rowSorter) }}

// sortRows returns the rows that isSelected accepts, in ascending order.
func (s *rowSorter) sortRows(a *arena, addresses []rowAddress, isSelected func(*row) bool) []sortItem {
	s.items = slices.Grow(s.items[:0], len(addresses))
	for index, address := range addresses {
		s.pacer.RecordStep()
		a.getRow(addresses[min(index+prefetchDistance, len(addresses)-1)]).prefetchLines()
		if r := a.getRow(address); isSelected(r) {
			s.items = append(s.items, sortItem{getDigit(r.getKey()), address})
		}
	}
	s.sortItems(a, s.items, 0)
	return s.items
}

func (s *rowSorter) loadDigits(a *arena, items []sortItem, depth int) {
	for index := range items {
		s.pacer.RecordStep()
		if index+prefetchDistance < len(items) {
			a.getRow(items[index+prefetchDistance].address).prefetchLines()
		}
		items[index].digit = getDigit(a.getRow(items[index].address).getKey()[depth:])
	}
}

// sortItems orders items, whose keys are distinct and equal before depth, and whose
// digits are those at depth. It sorts by one digit at a time, so that comparisons touch no key.
func (s *rowSorter) sortItems(a *arena, items []sortItem, depth int) {
	s.sortByDigit(items)
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].digit == items[0].digit {
			count++
		}
		if count > 1 {
			s.loadDigits(a, items[:count], depth+digitBytes)
			s.sortItems(a, items[:count], depth+digitBytes)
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
		s.pacer.YieldIfDue()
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
