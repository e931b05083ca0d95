package rowtable

// A scan merges the dirty rows over the frozen ones, and those over the engine's. It reads no clean row.

import "bytes"

// selectedRowCount rows are taken from a rowOrder at a time, since a nested scan may change it.
const selectedRowCount = 32

type (
	visitFunc = func(key, value []byte) bool
	scanFunc  = func(start, end []byte, visit visitFunc) error
)

// Scan visits the keys in [start, end) in order until visit returns false. visit may read, but not write.
func (t *Table) Scan(start, end []byte, isCommitted bool, visit visitFunc, scanEngine CountingScan) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	t.scanDepth++
	defer func() { t.scanDepth-- }()
	scanOlder := func(start, end []byte, visit visitFunc) error {
		return t.emptyEngineRanges.scanAround(start, end, visit, scanEngine)
	}
	if t.frozen != nil {
		frozen := setScan{t, t.frozen, true, scanOlder}
		scanOlder = frozen.scanRange
	}
	return setScan{t, t.dirty, isCommitted, scanOlder}.scanRange(start, end, visit)
}

// setScan reads a writeSet merged over the rows that scanOlder visits.
type setScan struct {
	table       *Table
	set         *writeSet
	isCommitted bool
	scanOlder   scanFunc
}

func (s setScan) scanRange(start, end []byte, visit visitFunc) error {
	switch {
	case s.set.deletionCount < minSkippedRowCount:
		var skippedCount int
		return s.mergeRows(start, end, &skippedCount, visit)
	case s.isCommitted:
		return s.set.emptyCommittedRanges.scanAround(start, end, visit, s.mergeRows)
	}
	return s.set.emptyRanges.scanAround(start, end, visit, s.mergeRows)
}

// mergeRows is a CountingScan.
func (s setScan) mergeRows(start, end []byte, skippedCount *int, visit visitFunc) (err error) {
	cursor := rowCursor{setScan: s, keyRange: keyRange{start, end}}
	cursor.classIndex, cursor.lastClassIndex = GetClassRange(start, end)
	hasNext, shouldContinue := cursor.advance(), true
	visitNext := func() {
		if cursor.value == nil {
			*skippedCount++
		}
		if shouldContinue = cursor.value == nil || visit(cursor.key, cursor.value); shouldContinue {
			hasNext = cursor.advance()
		}
	}
	visitOlder := func(key, value []byte) bool {
		for shouldContinue && hasNext {
			order := bytes.Compare(cursor.key, key)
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
	for _, deleted := range append(mergeRanges(s.set.getRanges(s.isCommitted), &keyRange{start, end}), keyRange{end, end}) {
		if err == nil && shouldContinue && bytes.Compare(start, deleted.start) < 0 {
			err = s.scanOlder(start, deleted.start, visitOlder)
		}
		start = deleted.end
	}
	for err == nil && shouldContinue && hasNext {
		visitNext()
	}
	return err
}

// rowCursor returns the rows of a writeSet in order, one class after another. Its range begins after selected.
type rowCursor struct {
	setScan
	keyRange
	classIndex, lastClassIndex int
	// isContinuing means that rows of classIndex have been selected before.
	isContinuing bool
	selected     []*row
	buffer       [selectedRowCount]*row
	// value is nil if key is deleted.
	key, value []byte
}

// advance reports whether there is another row.
func (c *rowCursor) advance() bool {
	for c.selectRows() {
		r := c.selected[0]
		c.selected = c.selected[1:]
		value, sequence := c.table.getVersion(r, c.isCommitted)
		if sequence < c.set.firstSequence {
			continue // Only an uncommitted entry has written it.
		}
		if c.key, c.value = r.getKey(), value; value != nil && c.set.isDeleted(c.key, sequence, c.isCommitted) {
			c.value = nil
		}
		return true
	}
	return false
}

// selectRows reports whether selected has a row.
func (c *rowCursor) selectRows() bool {
	for len(c.selected) == 0 && c.classIndex <= c.lastClassIndex {
		var nextKey []byte
		if class := c.set.classes[c.classIndex]; class != nil && len(class.addresses) > 0 {
			if !c.isContinuing {
				class.order.scanCount++
			}
			c.selected, nextKey = class.selectRows(c.set.arena, c.keyRange, c.table.getFirstUncommitted(), c.buffer[:0])
		}
		if c.isContinuing = nextKey != nil; c.isContinuing {
			c.start = nextKey
		} else {
			c.classIndex++
		}
	}
	return len(c.selected) > 0
}
