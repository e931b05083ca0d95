package storage

// This file reads a writeBuffer, which is a hash table, in key order.

import (
	"bytes"
	"math"
	"slices"

	"github.com/google/btree"
)

const (
	scanTreeDegree = 16
	// The first maxSelectionCount scans of a class select at least minSelectedRows rows.
	maxSelectionCount = 32
	minSelectedRows   = 288
	// pivotAddress is too close to the end of a chunk to be that of a row.
	pivotAddress arenaAddress = math.MaxUint32
)

func (b *writeBuffer) getOrderKey(address arenaAddress) []byte {
	if address == pivotAddress {
		return b.pivotKey
	}
	return b.getRow(address).getKey()
}

func (b *writeBuffer) compareRows(x, y arenaAddress) int {
	return bytes.Compare(b.getOrderKey(x), b.getOrderKey(y))
}

// rowCursor returns the rows of a range in order, one class after another.
type rowCursor struct {
	buffer *writeBuffer
	keyRange
	classIndex, lastClassIndex int
	// selected holds the next rows.
	selected []arenaAddress
	// lastKey is the last selected key if its class may have more rows, and otherwise nil.
	lastKey []byte
}

func (b *writeBuffer) openCursor(start, end []byte) rowCursor {
	firstClass, lastClass := getClassRange(start, end)
	return rowCursor{buffer: b, keyRange: keyRange{start, end}, classIndex: firstClass, lastClassIndex: lastClass}
}

// readRow returns nil after the last row.
func (c *rowCursor) readRow() dirtyRow {
	for len(c.selected) == 0 {
		if c.classIndex > c.lastClassIndex {
			return nil
		}
		isComplete := true
		switch class := c.buffer.classes[c.classIndex]; {
		case class == nil:
		case c.lastKey == nil && class.order == nil && class.selectionCount < maxSelectionCount:
			isComplete = c.selectInOnePass(class)
		default:
			isComplete = c.selectFromOrder(class)
		}
		if isComplete {
			c.classIndex, c.lastKey = c.classIndex+1, nil
		} else {
			c.lastKey = c.buffer.getOrderKey(c.selected[len(c.selected)-1])
		}
	}
	row := c.buffer.getRow(c.selected[0])
	c.selected = c.selected[1:]
	return row
}

// selectInOnePass costs far less than ordering all rows. So a class that
// is rarely scanned is never ordered, and a busy one soon is.
func (c *rowCursor) selectInOnePass(class *rowClass) (isComplete bool) {
	class.selectionCount++
	b, bounds := c.buffer, c.keyRange
	isComplete = true
	for _, address := range class.addresses {
		// The deletion of a new row hides no older one.
		if row := b.getRow(address); row.isNew() && row.getValueLength() == 0 || !bounds.containsKey(row.getKey()) {
			continue
		}
		if c.selected = append(c.selected, address); len(c.selected) == 2*minSelectedRows {
			slices.SortFunc(c.selected, b.compareRows)
			bounds.end, c.selected, isComplete = b.getOrderKey(c.selected[minSelectedRows]), c.selected[:minSelectedRows], false
		}
	}
	slices.SortFunc(c.selected, b.compareRows)
	return isComplete
}

func (c *rowCursor) selectFromOrder(class *rowClass) (isComplete bool) {
	const batchRows = 64
	b := c.buffer
	if class.order == nil {
		class.order = btree.NewG(scanTreeDegree, func(x, y arenaAddress) bool { return b.compareRows(x, y) < 0 })
	}
	for _, address := range class.addresses[class.order.Len():] {
		class.order.ReplaceOrInsert(address)
	}
	if b.pivotKey = c.start; c.lastKey != nil {
		b.pivotKey = slices.Concat(c.lastKey, []byte{0})
	}
	class.order.AscendGreaterOrEqual(pivotAddress, func(address arenaAddress) bool {
		if bytes.Compare(b.getOrderKey(address), c.end) >= 0 {
			return false
		}
		c.selected = append(c.selected, address)
		return len(c.selected) < batchRows
	})
	return len(c.selected) < batchRows
}

// scanOver visits [start, end) of the buffer merged over the older rows that scanOlder visits.
func (b *writeBuffer) scanOver(start, end []byte, visit visitFunc, scanOlder scanFunc) error {
	if b.deletionCount < minSkippedRowCount {
		var skippedCount int
		return b.mergeOver(start, end, &skippedCount, visit, scanOlder)
	}
	return b.emptyRanges.scanAround(start, end, visit, func(start, end []byte, skippedCount *int, visit visitFunc) error {
		return b.mergeOver(start, end, skippedCount, visit, scanOlder)
	})
}

// mergeOver is scanOver as a countingScan, which passes every deleted row.
func (b *writeBuffer) mergeOver(start, end []byte, skippedCount *int, visit visitFunc, scanOlder scanFunc) (err error) {
	cursor := b.openCursor(start, end)
	next, shouldContinue := cursor.readRow(), true
	visitNext := func() {
		value := b.getRowValue(next)
		if value == nil {
			*skippedCount++
		}
		if shouldContinue = value == nil || visit(slices.Clip(next.getKey()), slices.Clip(value)); shouldContinue {
			next = cursor.readRow()
		}
	}
	visitOlder := func(key, value []byte) bool {
		for shouldContinue && next != nil {
			order := bytes.Compare(next.getKey(), key)
			if order > 0 {
				break
			}
			if visitNext(); order == 0 {
				return shouldContinue
			}
		}
		shouldContinue = shouldContinue && visit(key, value)
		return shouldContinue
	}
	for _, remaining := range b.subtractDeletedRanges(start, end) {
		if err == nil && shouldContinue {
			err = scanOlder(remaining.start, remaining.end, visitOlder)
		}
	}
	for err == nil && shouldContinue && next != nil {
		visitNext()
	}
	return err
}

// subtractDeletedRanges returns the rest of [start, end) in order, so that a scan need not step over each deleted row.
func (b *writeBuffer) subtractDeletedRanges(start, end []byte) (remaining []keyRange) {
	var overlapping []keyRange
	for _, deleted := range b.ranges {
		if bytes.Compare(deleted.start, end) < 0 && bytes.Compare(start, deleted.end) < 0 {
			overlapping = append(overlapping, deleted)
		}
	}
	slices.SortFunc(overlapping, func(x, y keyRange) int { return bytes.Compare(x.start, y.start) })
	for _, deleted := range overlapping {
		if bytes.Compare(start, deleted.start) < 0 {
			remaining = append(remaining, keyRange{start, deleted.start})
		}
		if bytes.Compare(start, deleted.end) < 0 {
			start = deleted.end
		}
	}
	if bytes.Compare(start, end) < 0 {
		remaining = append(remaining, keyRange{start, end})
	}
	return remaining
}
