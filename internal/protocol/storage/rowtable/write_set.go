package rowtable

import (
	"bytes"
	"slices"
)

type keyRange struct{ start, end []byte }

func (r keyRange) containsKey(key []byte) bool {
	return bytes.Compare(key, r.end) < 0 && bytes.Compare(r.start, key) <= 0
}

// rangeDeletion deletes the versions below its sequence. It visits no row.
type rangeDeletion struct {
	keyRange
	sequence uint64
}

// writeSet lists the writes between the starts of two checkpoints.
type writeSet struct {
	arena         *arena
	firstSequence uint64
	// byteCount includes the garbage that the writes have left.
	byteCount int
	// deletionCount is at least minSkippedRowCount if that many rows may have been deleted.
	deletionCount int
	// emptyRanges describes all writes, and emptyCommittedRanges the committed ones.
	emptyRanges, emptyCommittedRanges emptyRanges
	// ranges is oldest first. The first committedRangeCount are committed.
	ranges              []rangeDeletion
	committedRangeCount int
	classes             [256]*dirtyClass
	// previousValues is nil, or has fewer bytes than byteCount.
	previousValues *[]byte
}

// dirtyClass lists the rows of one key class, in the order of their first writes.
type dirtyClass struct {
	addresses []rowAddress
	// previous has an element for each address.
	previous []previousValue
	order    rowOrder
}

func (s *writeSet) getRow(class byte, dirtyIndex uint32) *row {
	return s.arena.getRow(s.classes[class].addresses[dirtyIndex])
}

// addRow takes flagNew and flagInserted, either, or 0 as origin.
func (s *writeSet) addRow(r *row, address rowAddress, origin uint8, previous previousValue) {
	class := &s.classes[GetKeyClass(r.getKey())]
	if *class == nil {
		*class = &dirtyClass{}
	}
	r.flags = r.flags&flagHot | origin
	r.dirtyIndex = uint32(len((*class).addresses))
	(*class).addresses, (*class).previous = append((*class).addresses, address), append((*class).previous, previous)
	s.byteCount += r.getSize()
}

// removeLastRow undoes the last addRow of a class.
func (s *writeSet) removeLastRow(classIndex byte) {
	class := s.classes[classIndex]
	last := len(class.addresses) - 1
	class.order.removeLastRow(last)
	class.addresses, class.previous = class.addresses[:last], class.previous[:last]
}

// excludeKey precedes a write that gives key a value.
func (s *writeSet) excludeKey(key []byte, isCommitted bool) {
	if s.emptyRanges.classes.contains(GetKeyClass(key)) {
		s.emptyRanges.excludeKey(key)
	}
	if isCommitted && s.emptyCommittedRanges.classes.contains(GetKeyClass(key)) {
		s.emptyCommittedRanges.excludeKey(key)
	}
}

// DeleteRange deletes the keys in [start, end), as a write like Set's.
func (t *Table) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	dirty := t.dirty
	dirty.ranges = append(dirty.ranges, rangeDeletion{keyRange{bytes.Clone(start), bytes.Clone(end)}, t.nextSequence})
	dirty.byteCount += rowHeaderBytes + len(start) + len(end)
	dirty.deletionCount += minSkippedRowCount
	t.rangeClasses.addRange(start, end)
	if t.restampSequence = t.nextSequence; len(t.entries) > 0 {
		t.entries[len(t.entries)-1].rangeCount++
	} else {
		dirty.commitRanges(1)
	}
}

// CountDirtyRanges counts the committed range deletions since the last checkpoint began. Reads search them linearly.
func (t *Table) CountDirtyRanges() int { return t.dirty.committedRangeCount }

// commitRanges drops the earlier ranges that the next count ranges contain: a garbage collector extends one again and again.
func (s *writeSet) commitRanges(count int) {
	for range count {
		index, committed := s.committedRangeCount, s.ranges[s.committedRangeCount]
		kept := slices.DeleteFunc(s.ranges[:index], func(earlier rangeDeletion) bool {
			return bytes.Compare(committed.start, earlier.start) <= 0 && bytes.Compare(earlier.end, committed.end) <= 0
		})
		s.ranges, s.committedRangeCount = append(kept, s.ranges[index:]...), len(kept)+1
	}
}

func (s *writeSet) getRanges(isCommitted bool) []rangeDeletion {
	if isCommitted {
		return s.ranges[:s.committedRangeCount]
	}
	return s.ranges
}

func (s *writeSet) getRangeClasses() (classes classSet) {
	for _, deleted := range s.ranges {
		classes.addRange(deleted.start, deleted.end)
	}
	return classes
}

// isDeleted reports whether a range deletion covers the version of key that has sequence.
func (s *writeSet) isDeleted(key []byte, sequence uint64, isCommitted bool) bool {
	ranges := s.getRanges(isCommitted)
	for index := len(ranges) - 1; index >= 0 && sequence < ranges[index].sequence; index-- {
		if ranges[index].containsKey(key) {
			return true
		}
	}
	return false
}

// mergeRanges returns the union of ranges within bounds, which may be nil, in ascending order.
func mergeRanges(ranges []rangeDeletion, bounds *keyRange) (merged []keyRange) {
	var sorted []keyRange
	for _, deleted := range ranges {
		if bounds == nil || bytes.Compare(deleted.start, bounds.end) < 0 && bytes.Compare(bounds.start, deleted.end) < 0 {
			sorted = append(sorted, deleted.keyRange)
		}
	}
	slices.SortFunc(sorted, func(x, y keyRange) int { return bytes.Compare(x.start, y.start) })
	for _, next := range sorted {
		if last := len(merged) - 1; last < 0 || bytes.Compare(next.start, merged[last].end) > 0 {
			merged = append(merged, next)
		} else if bytes.Compare(next.end, merged[last].end) > 0 {
			merged[last].end = next.end
		}
	}
	return merged
}
