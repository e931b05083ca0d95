package segment

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sort"
)

func (m *memtable) compareIndexes(left, right uint32) int {
	if order := cmp.Compare(m.records[left].position, m.records[right].position); order != 0 {
		return order
	}
	return bytes.Compare(m.getKey(&m.records[left]), m.getKey(&m.records[right]))
}

// sortIndexes orders the indexes of records by key. It changes nothing in the memtable.
//
// Positions that lie close together are sorted as integers that end in the index, which reads no record.
func (m *memtable) sortIndexes(indexes []uint32) {
	indexBits := bits.Len(uint(len(m.records)))
	shift := max(bits.Len64(m.maxPosition-m.minPosition)+indexBits-64, 0)
	items := make([]uint64, len(indexes))
	for offset, index := range indexes {
		items[offset] = (m.records[index].position-m.minPosition)>>shift<<indexBits | uint64(index)
	}
	slices.Sort(items)
	firstTied := 0
	for offset, item := range items {
		indexes[offset] = uint32(item & (1<<indexBits - 1))
		if offset+1 == len(items) || items[offset+1]>>indexBits != item>>indexBits {
			if offset > firstTied {
				slices.SortFunc(indexes[firstTied:offset+1], m.compareIndexes)
			}
			firstTied = offset + 1
		}
	}
}

// extendOrder merges the records that order lacks into it. Those belong near its end, so few others move.
func (m *memtable) extendOrder() {
	sortedCount := len(m.order)
	if sortedCount == len(m.records) {
		return
	}
	added := make([]uint32, 0, len(m.records)-sortedCount)
	for index := sortedCount; index < len(m.records); index++ {
		added = append(added, uint32(index))
	}
	m.sortIndexes(added)
	m.order = append(m.order, added...)
	for target := len(m.order) - 1; len(added) > 0; target-- {
		if sortedCount > 0 && m.compareIndexes(m.order[sortedCount-1], added[len(added)-1]) > 0 {
			sortedCount--
			m.order[target] = m.order[sortedCount]
		} else {
			m.order[target], added = added[len(added)-1], added[:len(added)-1]
		}
	}
}

// listLiveIndexes returns the records that are live as of entry, in key order. It changes nothing in the memtable.
func (m *memtable) listLiveIndexes(entry uint64) []uint32 {
	indexes := make([]uint32, 0, len(m.records)-m.firstIndex)
	for index := m.firstIndex; index < len(m.records); index++ {
		if m.records[index].isLive(entry) {
			indexes = append(indexes, uint32(index))
		}
	}
	if m.slots != nil {
		m.sortIndexes(indexes)
	}
	return indexes
}

// memtableCursor yields the records that are current as of entry. The memtable must gain none meanwhile.
type memtableCursor struct {
	memtable *memtable
	entry    uint64
	// The ranks in [nextRank, endRank) remain. A rank is an index of order or, without slots, of records.
	nextRank, endRank int
	current           *record
}

// newCursor requires that keys is empty or lies within space.
func (m *memtable) newCursor(space *keySpace, keys keyRange, entry uint64) memtableCursor {
	c := memtableCursor{memtable: m, entry: entry}
	if m.isEmpty() || keys.isEmpty() {
		return c
	}
	startPosition, hasEnd := space.getPosition(keys.start), !bytes.Equal(keys.end, space.end)
	if startPosition > m.maxPosition || hasEnd && space.getPosition(keys.end) < m.minPosition {
		return c
	}
	if c.nextRank, c.endRank = m.findRank(startPosition, keys.start), len(m.records); hasEnd {
		c.endRank = m.findRank(space.getPosition(keys.end), keys.end)
	}
	return c
}

// findRank returns the rank of the first record at or above key.
func (m *memtable) findRank(position uint64, key []byte) int {
	if m.slots == nil {
		index, _ := m.searchAscending(position, key)
		return index
	}
	m.extendOrder()
	return sort.Search(len(m.order), func(rank int) bool { return m.compareRecord(&m.records[m.order[rank]], position, key) >= 0 })
}

func (c *memtableCursor) advance() bool {
	m := c.memtable
	for c.nextRank < c.endRank {
		index := c.nextRank
		if c.nextRank++; m.slots != nil {
			index = int(m.order[index])
		}
		if c.current = &m.records[index]; c.current.isCurrent(c.entry) {
			return true
		}
	}
	return false
}

func (c *memtableCursor) getRecord() (key, value []byte) {
	if c.current.deletedEntry > c.entry {
		value = c.memtable.getValue(c.current)
	}
	return c.memtable.getKey(c.current), value
}

func (*memtableCursor) close() error { return nil }
