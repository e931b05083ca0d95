package storage

// This file reads a writeBuffer, which is a hash table, in key order.

import (
	"bytes"
	"slices"

	"github.com/google/btree"
)

const (
	scanTreeDegree = 16
	// A buffer's first maxSelectionCount scans select at least minSelectedRows rows.
	maxSelectionCount = 32
	minSelectedRows   = 288
)

type orderedKey struct {
	key      []byte
	rowIndex int
}

// orderRange makes order hold at least the rows in [start, end).
func (b *writeBuffer) orderRange(start, end []byte) {
	if b.order == nil {
		b.order = btree.NewG(scanTreeDegree, func(x, y orderedKey) bool { return bytes.Compare(x.key, y.key) < 0 })
	}
	for class, lastClass := getClassRange(start, end); class <= lastClass; class++ {
		for index := int(b.orderedCounts[class]); index < len(b.rows); index++ {
			if key := b.rows[index].getKey(); getKeyClass(key) == class {
				b.order.ReplaceOrInsert(orderedKey{key, index})
			}
		}
		b.orderedCounts[class] = uint32(len(b.rows))
	}
}

// seekRow returns the first row in [start, end) other than excluded, or nil.
func (b *writeBuffer) seekRow(start, end []byte, excluded *dirtyRow) (row *dirtyRow) {
	b.order.AscendRange(orderedKey{key: start}, orderedKey{key: end}, func(item orderedKey) bool {
		if candidate := &b.rows[item.rowIndex]; candidate != excluded {
			row = candidate
		}
		return row == nil
	})
	return row
}

// rowCursor returns the rows of a range in order: first the selected ones, and then from order.
type rowCursor struct {
	buffer     *writeBuffer
	start, end []byte
	selected   []orderedKey
	// isComplete means that selected held the whole range.
	isComplete, isOrdered bool
	last                  *dirtyRow
}

// openCursor selects the first rows in one pass, which costs far less than ordering
// them all. So a buffer that is rarely scanned is never ordered, and a busy one soon is.
func (b *writeBuffer) openCursor(start, end []byte) rowCursor {
	cursor := rowCursor{buffer: b, start: start, end: end}
	firstClass, _ := getClassRange(start, end)
	if b.orderedCounts[firstClass] > 0 || b.selectionCount == maxSelectionCount {
		return cursor
	}
	b.selectionCount++
	cursor.isComplete = true
	sortSelected := func() {
		slices.SortFunc(cursor.selected, func(x, y orderedKey) int { return bytes.Compare(x.key, y.key) })
	}
	for index := range b.rows {
		key := b.rows[index].getKey()
		if bytes.Compare(key, end) >= 0 || bytes.Compare(key, start) < 0 {
			continue
		}
		if cursor.selected = append(cursor.selected, orderedKey{key, index}); len(cursor.selected) == 2*minSelectedRows {
			sortSelected()
			end, cursor.selected, cursor.isComplete = cursor.selected[minSelectedRows].key, cursor.selected[:minSelectedRows], false
		}
	}
	sortSelected()
	return cursor
}

// readRow returns nil after the last row.
func (c *rowCursor) readRow() *dirtyRow {
	switch {
	case len(c.selected) > 0:
		c.last, c.selected = &c.buffer.rows[c.selected[0].rowIndex], c.selected[1:]
	case c.isComplete:
		return nil
	default:
		if !c.isOrdered {
			c.isOrdered = true
			c.buffer.orderRange(c.start, c.end)
		}
		if c.last != nil {
			c.start = c.last.getKey()
		}
		c.last = c.buffer.seekRow(c.start, c.end, c.last)
	}
	return c.last
}

type visitFunc = func(key, value []byte) bool

// scanOver visits [start, end) of the buffer merged over the older rows that scanOlder visits.
func (b *writeBuffer) scanOver(start, end []byte, visit visitFunc, scanOlder func(visitFunc) error) error {
	cursor := b.openCursor(start, end)
	next, shouldContinue := cursor.readRow(), true
	visitNext := func() {
		key, value := next.getKey(), next.getValue()
		next = cursor.readRow()
		shouldContinue = value == nil || visit(key, value)
	}
	err := scanOlder(func(key, value []byte) bool {
		for shouldContinue && next != nil {
			order := bytes.Compare(next.getKey(), key)
			if order > 0 {
				break
			}
			if visitNext(); order == 0 {
				return shouldContinue
			}
		}
		shouldContinue = shouldContinue && (b.isInDeletedRange(key) || visit(key, value))
		return shouldContinue
	})
	for err == nil && shouldContinue && next != nil {
		visitNext()
	}
	return err
}
