package rowtable

// Ordering a row costs more than writing it, and most classes are scanned rarely, or in one place as by the scrub.
// So only a window of keys around the last scan is ordered, and the other rows cost two comparisons, once.
// A scan elsewhere costs a pass over the class, a fortieth of ordering it. So a class is ordered whole once it is busy.

import (
	"bytes"
	"math"

	"github.com/google/btree"
)

const (
	treeDegree        = 16
	minWindowCapacity = 64
	// A scan that runs past the window's end multiplies its capacity by windowGrowth. A checkpoint halves it.
	windowGrowth = 4
	// A class is busy from minBusyScanCount scans between two checkpoints, which the scrub alone does not reach.
	minBusyScanCount  = 64
	unlimitedCapacity = math.MaxInt32 / 2
	// pivotIndex stands for pivotKey in the tree's comparisons.
	pivotIndex = math.MaxUint32
)

// rowOrder holds the dirty indexes, below examinedCount, of the rows in [start, end). A nil end is unbounded.
type rowOrder struct {
	// tree is nil until the first scan. moveWindow shrinks it to capacity rows when it has twice as many.
	tree                 *btree.BTreeG[uint32]
	start, end, pivotKey []byte
	examinedCount        int
	capacity, scanCount  int
}

func (o *rowOrder) makeSuccessor() rowOrder {
	switch {
	case o.capacity < unlimitedCapacity:
		return rowOrder{capacity: o.capacity / 2}
	case o.scanCount < minBusyScanCount:
		return rowOrder{}
	}
	return rowOrder{capacity: unlimitedCapacity}
}

func (o *rowOrder) containsKey(key []byte) bool {
	return (o.end == nil || bytes.Compare(key, o.end) < 0) && bytes.Compare(o.start, key) <= 0
}

func (o *rowOrder) removeLastRow(dirtyIndex int) {
	if dirtyIndex < o.examinedCount {
		o.tree.Delete(uint32(dirtyIndex))
		o.examinedCount = dirtyIndex
	}
}

// includeRow precedes a write of a deleted row, which moveWindow may have omitted.
func (o *rowOrder) includeRow(r *row) {
	if int(r.dirtyIndex) < o.examinedCount && o.containsKey(r.getKey()) {
		o.tree.ReplaceOrInsert(r.dirtyIndex)
	}
}

func (c *dirtyClass) getKey(a *arena, dirtyIndex uint32) []byte {
	if dirtyIndex == pivotIndex {
		return c.order.pivotKey
	}
	return a.getRow(c.addresses[dirtyIndex]).getKey()
}

// moveWindow makes the window current, and contain position.
// It omits the rows that were added and deleted again below firstUncommitted, which hide no older row.
func (c *dirtyClass) moveWindow(a *arena, position []byte, firstUncommitted uint64) {
	o := &c.order
	o.capacity = max(o.capacity, minWindowCapacity)
	switch {
	case o.containsKey(position):
	case o.scanCount >= minBusyScanCount:
		*o = rowOrder{capacity: unlimitedCapacity, scanCount: o.scanCount}
	case bytes.Equal(position, o.end):
		*o = rowOrder{capacity: windowGrowth * o.capacity, scanCount: o.scanCount}
	default:
		*o = rowOrder{capacity: minWindowCapacity, scanCount: o.scanCount}
	}
	if o.tree == nil {
		o.tree = btree.NewG(treeDegree, func(x, y uint32) bool { return bytes.Compare(c.getKey(a, x), c.getKey(a, y)) < 0 })
	}
	for ; o.examinedCount < len(c.addresses); o.examinedCount++ {
		a.getRow(c.addresses[min(o.examinedCount+prefetchDistance, len(c.addresses)-1)]).prefetchLines()
		r := a.getRow(c.addresses[o.examinedCount])
		if isOmitted := r.valueLength == 0 && r.flags&flagNew != 0 && r.sequence < firstUncommitted; !isOmitted && o.containsKey(r.getKey()) {
			if o.tree.ReplaceOrInsert(uint32(o.examinedCount)); o.tree.Len() > 2*o.capacity {
				c.shrinkWindow(a, position)
			}
		}
	}
}

func (c *dirtyClass) shrinkWindow(a *arena, position []byte) {
	o := &c.order
	o.start = bytes.Clone(position)
	for first, isFound := o.tree.Min(); isFound && bytes.Compare(c.getKey(a, first), position) < 0; first, isFound = o.tree.Min() {
		o.tree.DeleteMin()
	}
	for o.tree.Len() > o.capacity {
		last, _ := o.tree.DeleteMax()
		o.end = append(o.end[:0], c.getKey(a, last)...)
	}
}

// selectRows appends the first rows of bounds to selected, up to its capacity.
// It returns the key from which bounds may have more, or nil.
func (c *dirtyClass) selectRows(a *arena, bounds keyRange, firstUncommitted uint64, selected []*row) (_ []*row, nextKey []byte) {
	c.moveWindow(a, bounds.start, firstUncommitted)
	o := &c.order
	if o.end != nil && bytes.Compare(o.end, bounds.end) < 0 {
		nextKey = bytes.Clone(o.end)
	}
	o.pivotKey = bounds.start
	o.tree.AscendGreaterOrEqual(pivotIndex, func(dirtyIndex uint32) bool {
		r := a.getRow(c.addresses[dirtyIndex])
		switch {
		case bytes.Compare(r.getKey(), bounds.end) >= 0:
			return false
		case len(selected) == cap(selected):
			nextKey = r.getKey()
			return false
		}
		selected = append(selected, r)
		return true
	})
	return selected, nextKey
}
