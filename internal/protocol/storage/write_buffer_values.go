package storage

// This file reuses the memory of a writeBuffer's deleted values. Ledger entries, leaves and intents are half of what
// a claim writes, and most are deleted within seconds. Since they do not fill the buffer, few of them reach the
// engine, and each batch holds more of the rows that stay, which makes their compaction cheaper.
// Separate ledger files would save less: see journal/storage-lifetimes.md.

import (
	"encoding/binary"
	"math/bits"
)

const (
	// dirtyValueAlignment leaves a value room to grow in place.
	dirtyValueAlignment = 8
	// minReusedValueBytes is the capacity from which a value's memory is reused.
	minReusedValueBytes = 128
)

// roundValueCapacity rounds length up to one of eight capacities between two powers of two.
func roundValueCapacity(length int) int {
	return roundUp(length, max(1<<bits.Len(uint(length))/16, dirtyValueAlignment))
}

// getCapacityClass numbers the results of roundValueCapacity, from 0 for minReusedValueBytes.
func getCapacityClass(capacity int) int {
	const stepsPerDoubling = 8
	doublingCount := bits.Len(uint(capacity) / (2 * minReusedValueBytes))
	return (doublingCount-1)*stepsPerDoubling + (capacity>>doublingCount)/(minReusedValueBytes/stepsPerDoubling)
}

// allocateValue gives row new memory for length bytes.
func (b *writeBuffer) allocateValue(row dirtyRow, length int) {
	capacity := roundValueCapacity(length)
	address, isReused := b.takeFreeValue(capacity)
	if !isReused {
		address = b.arena.allocateBytes(&b.valueRegion, capacity)
		b.size += capacity
	}
	binary.LittleEndian.PutUint32(row[8:], uint32(capacity))
	binary.LittleEndian.PutUint32(row[12:], uint32(address))
}

func (b *writeBuffer) takeFreeValue(capacity int) (address arenaAddress, isFound bool) {
	class := getCapacityClass(capacity)
	if capacity < minReusedValueBytes || class >= len(b.freeValues) || len(b.freeValues[class]) == 0 {
		return 0, false
	}
	addresses := b.freeValues[class]
	b.freeValues[class] = addresses[:len(addresses)-1]
	return addresses[len(addresses)-1], true
}

// releaseValue takes the capacity from row, unless it is too small to be reused.
func (b *writeBuffer) releaseValue(row dirtyRow) {
	capacity := row.getValueCapacity()
	if capacity < minReusedValueBytes {
		return
	}
	class := getCapacityClass(capacity)
	b.freeValues = append(b.freeValues, make([][]arenaAddress, max(class+1-len(b.freeValues), 0))...)
	b.freeValues[class] = append(b.freeValues[class], row.getValueAddress())
	binary.LittleEndian.PutUint32(row[8:], 0)
}
