package segment

// This file moves the committed writes of a stream out of its memtables, between two entries.

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

var (
	stepWriteLateRecord = probe.NewStep("segment.write_late_record")
	stepCopyForward     = probe.NewStep("segment.copy_forward")
	stepCarryWrite      = probe.NewStep("segment.carry_write")
)

// carriedWrite is a write that moves from a memtable to its successor.
type carriedWrite struct {
	key, value                 []byte
	createdEntry, deletedEntry uint64
	// A shared value is not copied: its chunk would stay for as long as any later record in it.
	isShared bool
}

// appendUncommitted appends the writes that entries after committedEntry have made to m.
func appendUncommitted(writes []carriedWrite, m *memtable, committedEntry uint64) []carriedWrite {
	for index := m.firstIndex; index < len(m.records); index++ {
		if r := &m.records[index]; r.createdEntry > committedEntry {
			writes = append(writes, carriedWrite{m.getKey(r), m.getValue(r), r.createdEntry, r.deletedEntry, r.isShared})
		} else if r.deletedEntry > committedEntry && r.deletedEntry != noEntry {
			writes = append(writes, carriedWrite{m.getKey(r), nil, r.deletedEntry, r.deletedEntry, false})
		}
	}
	return writes
}

func (s *stream) repeatWrites(writes []carriedWrite) {
	slices.SortStableFunc(writes, func(left, right carriedWrite) int { return cmp.Compare(left.createdEntry, right.createdEntry) })
	for _, write := range writes {
		stepCarryWrite.Record()
		position := s.getPosition(write.key)
		m := s.selectMemtable(position)
		if write.isShared {
			m.addRecord(position, write.key, nil, write.createdEntry, write.deletedEntry)
			m.shareLastValue(write.value)
		} else {
			m.addRecord(position, write.key, write.value, write.createdEntry, write.deletedEntry)
		}
	}
}

// drainLateWrites applies the committed ranges and late records to the Rows and the floor.
func (s *stream) drainLateWrites(committedEntry uint64) {
	for len(s.ranges) > 0 && s.ranges[0].entry <= committedEntry {
		if inRows := s.ranges[0].selectBelow(s.makeBound(s.rowsEnd)); !inRows.isEmpty() {
			s.rows.DeleteCommittedRange(inRows.start, inRows.end)
		}
		s.deleteSealed(s.ranges[0].keyRange)
		s.ranges = s.ranges[1:]
	}
	if s.late.isEmpty() {
		return
	}
	late := s.late.takeRecords()
	defer late.release()
	for index := range late.records {
		r := &late.records[index]
		switch key := late.getKey(r); {
		case r.isLive(committedEntry):
			stepWriteLateRecord.Record()
			s.writeRow(key, late.getValue(r))
		case r.isCurrent(committedEntry):
			if r.position < s.rowsEnd {
				s.rows.SetCommitted(key, nil)
			}
			if r.position < s.sealedEnd {
				s.deleteSealed(makePointRange(key))
			}
		}
	}
	s.repeatWrites(appendUncommitted(nil, late, committedEntry))
}

func (s *stream) writeRow(key, value []byte) {
	s.rows.SetCommitted(key, value)
	s.rowsEnd = max(s.rowsEnd, s.getPosition(key)+1)
}

// deleteSealed raises the floor. Sealed records between the old floor and keys move to the Rows, which
// takes time in proportion to their number. There are none if the stream's oldest keys are deleted first.
func (s *stream) deleteSealed(keys keyRange) {
	keys = keys.selectFrom(s.floor).selectBelow(s.makeBound(s.sealedEnd))
	if keys.isEmpty() {
		return
	}
	if kept := (keyRange{s.floor, keys.start}); !kept.isEmpty() {
		hasSealedKey := false
		s.visitSealed(keys, func(_, _ []byte) bool {
			hasSealedKey = true
			return false
		})
		if !hasSealedKey {
			return
		}
		s.visitSealed(kept, func(key, value []byte) bool {
			if s.rows.Get(key, true) == nil {
				s.writeRow(key, value)
			}
			return true
		})
	}
	s.floor = bytes.Clone(keys.end)
}

func (s *stream) visitSealed(keys keyRange, visit VisitFunc) {
	s.directory.recordFault(ignoreStop(mergeScan(s.newSealedCursor(keys), true, func(VisitFunc) error { return nil }, visit)))
}

// retainNothing is above every position.
const retainNothing = maxPosition + 1

// drainRecent moves the boundary past the committed records of the recent memtable that are below retainedStart. With maySeal they may
// become the frozen memtable, which must be nil. Otherwise they move to the Rows.
func (s *stream) drainRecent(committedEntry uint64, maySeal bool, retainedStart uint64) {
	s.drainLateWrites(committedEntry)
	if s.recent.isEmpty() {
		s.recent.release()
		return
	}
	recent, oldBoundary, liveBytes := s.recent.takeRecords(), s.boundary, 0
	var writes []carriedWrite
	for index := recent.firstIndex; index < len(recent.records); index++ {
		switch r := &recent.records[index]; {
		case !r.isLive(committedEntry):
		case r.position < retainedStart:
			s.boundary, liveBytes = max(s.boundary, r.position+1), liveBytes+r.getSize()
		default:
			writes = append(writes, carriedWrite{recent.getKey(r), recent.getValue(r), r.createdEntry, r.deletedEntry, r.isShared})
			r.deletedEntry = committedEntry
		}
	}
	if maySeal && liveBytes >= s.directory.limits.MinFlushBytes {
		s.frozen, s.frozenStart, s.frozenEntry, s.sealedEnd = recent, oldBoundary, committedEntry, s.boundary
	} else {
		defer recent.release()
		for index := recent.firstIndex; index < len(recent.records); index++ {
			if r := &recent.records[index]; r.isLive(committedEntry) {
				stepCopyForward.Record()
				s.writeRow(recent.getKey(r), recent.getValue(r))
			}
		}
	}
	// The late memtable is rebuilt too, since the writes that it gains may precede its own.
	late := s.late.takeRecords()
	defer late.release()
	s.repeatWrites(appendUncommitted(appendUncommitted(writes, late, committedEntry), recent, committedEntry))
}

func (s *stream) canSeal() bool { return s.kind != kindQueue && s.directory.areFilesEnabled.Load() }

// adoptFlush replaces the frozen memtable by the files that now have its records.
func (s *stream) adoptFlush(files []*storagepb.SegmentFile) {
	if s.files = files; s.frozen != nil {
		s.frozen.release()
		s.frozen = nil
	}
}

// releaseMemtables requires that no flush is reading the frozen one.
func (s *stream) releaseMemtables() {
	s.adoptFlush(nil)
	s.recent.release()
	s.late.release()
}
