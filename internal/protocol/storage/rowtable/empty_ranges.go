package rowtable

// A scan steps over deleted rows until a compaction drops them. Their number differs between replicas, so
// no handler can be charged for them. Instead each write set, and the engine, remembers the ranges in which
// a scan has found many deleted rows and no other, and later scans jump over those. See journal/host-work.md.

import (
	"bytes"

	"github.com/google/btree"

	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// minSkippedRowCount deleted rows cost about as much as the seek that replaces them.
	minSkippedRowCount = 64
	maxEmptyRangeCount = 1 << 16
)

var stepSkipEmptyRange = probe.NewStep("storage.skip_empty_range")

// CountingScan is a scan that adds each deleted row to skippedCount before it visits the next row or returns.
type CountingScan func(start, end []byte, skippedCount *int, visit visitFunc) error

// emptyRanges holds disjoint ranges that have no row in a write set merged over the older rows, or in the engine.
type emptyRanges struct {
	// ranges is ordered by start. It is nil until the first addRange.
	ranges *btree.BTreeG[keyRange]
	// classes has each class that a range has overlapped. It spares the writes to the others a search.
	classes classSet
}

// findRange returns the range that contains key, or else the next one.
func (e *emptyRanges) findRange(key []byte) (found keyRange, isFound bool) {
	if e.ranges == nil {
		return found, false
	}
	e.ranges.DescendLessOrEqual(keyRange{start: key}, func(r keyRange) bool {
		found, isFound = r, r.containsKey(key)
		return false
	})
	if !isFound {
		e.ranges.AscendGreaterOrEqual(keyRange{start: key}, func(r keyRange) bool {
			found, isFound = r, true
			return false
		})
	}
	return found, isFound
}

// addRange merges [start, end) with the ranges that overlap it.
func (e *emptyRanges) addRange(start, end []byte) {
	if e.ranges == nil || e.ranges.Len() == maxEmptyRangeCount {
		e.ranges = btree.NewG(treeDegree, func(x, y keyRange) bool { return bytes.Compare(x.start, y.start) < 0 })
	}
	e.classes.addRange(start, end)
	added := keyRange{bytes.Clone(start), bytes.Clone(end)}
	for r, isFound := e.findRange(start); isFound && bytes.Compare(r.start, end) <= 0; r, isFound = e.findRange(start) {
		e.ranges.Delete(r)
		if bytes.Compare(r.start, added.start) < 0 {
			added.start = r.start
		}
		if bytes.Compare(r.end, added.end) > 0 {
			added.end = r.end
		}
	}
	e.ranges.ReplaceOrInsert(added)
}

// excludeKey ends the range that contains key before it.
// Keeping the part after key too would cost each later scan a seek.
func (e *emptyRanges) excludeKey(key []byte) {
	r, isFound := e.findRange(key)
	switch {
	case !isFound || !r.containsKey(key):
	case bytes.Equal(r.start, key):
		e.ranges.Delete(r)
	default:
		e.ranges.ReplaceOrInsert(keyRange{r.start, bytes.Clone(key)})
	}
}

// scanAround visits [start, end) by scanning the parts outside the ranges, and adds the ranges that it finds.
func (e *emptyRanges) scanAround(start, end []byte, visit visitFunc, scan CountingScan) error {
	// No row lies between gapStart and the position of the scan.
	gapStart, skippedCount, shouldContinue := bytes.Clone(start), 0, true
	endGap := func(gapEnd []byte) {
		if skippedCount >= minSkippedRowCount && bytes.Compare(gapStart, gapEnd) < 0 {
			e.addRange(gapStart, gapEnd)
		}
	}
	visitRow := func(key, value []byte) bool {
		endGap(key)
		gapStart, skippedCount = append(append(gapStart[:0], key...), 0), 0
		shouldContinue = visit(key, value)
		return shouldContinue
	}
	for shouldContinue && bytes.Compare(start, end) < 0 {
		empty, isFound := e.findRange(start)
		if isFound = isFound && bytes.Compare(empty.start, end) < 0; !isFound {
			empty = keyRange{end, end}
		}
		if bytes.Compare(start, empty.start) < 0 {
			if err := scan(start, empty.start, &skippedCount, visitRow); err != nil {
				return err
			}
		}
		if start = empty.end; isFound && shouldContinue {
			stepSkipEmptyRange.Record()
			skippedCount += minSkippedRowCount / 2 // Two ranges without a row between them become one.
		}
	}
	if shouldContinue {
		endGap(end)
	}
	return nil
}
