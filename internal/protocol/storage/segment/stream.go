package segment

// A stream divides its keys at a boundary that only rises. The recent memtable alone holds those at and above it, so
// a new key is looked up nowhere else. A key below it is looked up in this order, and the first answer decides:
//
//  1. the late memtable and the deleted ranges, which hold writes until maintenance finds them committed;
//  2. the Rows;
//  3. the sealed records at and above the floor: the memtable that is being flushed, or else the files.
//
// Sealed records never change, and a flush seals only keys above all earlier ones, so no file is ever merged with
// another. Giving late keys to the files too would make each file overlap all earlier ones.

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

type streamKind uint8

const (
	// kindLedger has large values, which are read by scans.
	kindLedger streamKind = iota
	// kindBacklog is kindLedger for records that are usually deleted within seconds.
	kindBacklog
	// kindDedup has small, similar values, which are read by key. Most keys that are read do not exist.
	kindDedup
	// kindQueue is deleted key by key, mostly within seconds. It has no files: the records that remain move to the Rows.
	kindQueue
)

func (k streamKind) isShortLived() bool { return k == kindBacklog || k == kindQueue }

// deletedRange applies to the Rows and the sealed records, as of entry.
type deletedRange struct {
	keyRange
	entry uint64
}

// streamHead is all that the access of a recent key reads.
type streamHead struct {
	keySpace
	// isLoaded is set once boundary and rowsEnd cover the Rows.
	isLoaded bool
	kind     streamKind
	boundary uint64
	recent   memtable
}

// stream holds the keys of one keySpace.
type stream struct {
	streamHead
	// The records from position checkpointedEnd on have not lived through a checkpoint.
	checkpointedEnd uint64

	late   memtable
	ranges []deletedRange
	// The positions of the keys in the Rows are below rowsEnd, and those of the sealed records below sealedEnd.
	rowsEnd, sealedEnd uint64
	// floor is the least key of the sealed records that is not deleted, and is at most the bound of sealedEnd.
	floor []byte
	files []*storagepb.SegmentFile
	// frozen is nil, or holds the sealed records from position frozenStart on: those that are live as of frozenEntry.
	frozen                   *memtable
	frozenStart, frozenEntry uint64

	directory *Directory
	rows      Rows
}

func newStream(directory *Directory, rows Rows, prefix []byte, kind streamKind) *stream {
	s := &stream{streamHead: streamHead{keySpace: newKeySpace(prefix), kind: kind}, directory: directory, rows: rows}
	s.floor = s.prefix
	return s
}

// adoptFiles requires an unused stream.
func (s *stream) adoptFiles(described *storagepb.SegmentStream) {
	s.files, s.floor = described.Files, described.Floor
	s.sealedEnd = s.files[len(s.files)-1].LastPosition + 1
}

// loadBoundary precedes the first read or write, so that a node's start does not pay for it.
func (s *stream) loadBoundary() {
	lastKey, err := s.rows.FindLastKey(s.prefix, s.end)
	if s.directory.recordFault(err); lastKey != nil {
		s.rowsEnd = s.getPosition(lastKey) + 1
	}
	s.boundary, s.isLoaded = max(s.rowsEnd, s.sealedEnd), true
}

func (s *stream) getSize() int {
	if s.frozen != nil {
		return s.recent.size + s.late.size + s.frozen.size
	}
	return s.recent.size + s.late.size
}

func (s *stream) selectMemtable(position uint64) *memtable {
	if position >= s.boundary {
		return &s.recent
	}
	return &s.late
}

func (s *stream) getValue(key []byte, v view) []byte {
	position := s.getPosition(key)
	m := s.selectMemtable(position)
	if r := m.findRecord(position, key, v.entry); r != nil {
		if r.deletedEntry <= v.entry {
			return nil
		}
		return m.getValue(r)
	}
	if position >= s.boundary {
		return nil
	}
	for _, deleted := range s.ranges {
		if deleted.entry <= v.entry && deleted.containsKey(key) {
			return nil
		}
	}
	if position < s.rowsEnd {
		if value := s.rows.Get(key, v.isCommitted); value != nil {
			return value
		}
	}
	return s.getSealedValue(position, key)
}

func (s *stream) getSealedValue(position uint64, key []byte) []byte {
	switch {
	case position >= s.sealedEnd || bytes.Compare(key, s.floor) < 0:
		return nil
	case s.frozen != nil && position >= s.frozenStart:
		if r := s.frozen.findRecord(position, key, s.frozenEntry); r != nil && r.isLive(s.frozenEntry) {
			return s.frozen.getValue(r)
		}
		return nil
	}
	value, err := s.directory.readValue(&s.keySpace, s.files, key)
	s.directory.recordFault(err)
	return value
}

// setValue deletes key if value is empty.
func (s *stream) setValue(key, value []byte, entry uint64) {
	position := s.getPosition(key)
	m := s.selectMemtable(position)
	if len(value) > 0 {
		m.addRecord(position, key, value, entry, noEntry)
	} else if r := m.findRecord(position, key, entry); r != nil {
		r.deletedEntry = min(r.deletedEntry, entry)
	} else if position < s.boundary {
		m.addRecord(position, key, nil, entry, entry)
	}
}

// setSharedValue keeps value, which must not be empty, without copying it.
func (s *stream) setSharedValue(key, value []byte, entry uint64) {
	position := s.getPosition(key)
	m := s.selectMemtable(position)
	m.addRecord(position, key, nil, entry, noEntry)
	m.shareLastValue(value)
}

func (s *stream) deleteRange(keys keyRange, entry uint64) {
	s.recent.deleteRange(&s.keySpace, keys, entry)
	s.late.deleteRange(&s.keySpace, keys, entry)
	s.ranges = append(s.ranges, deletedRange{keyRange{bytes.Clone(keys.start), bytes.Clone(keys.end)}, entry})
}

func (s *stream) rollBack(committedEntry uint64) {
	s.recent.rollBack(committedEntry)
	s.late.rollBack(committedEntry)
	for len(s.ranges) > 0 && s.ranges[len(s.ranges)-1].entry > committedEntry {
		s.ranges = s.ranges[:len(s.ranges)-1]
	}
}

// scanRange may return errScanStopped, as may the other methods that scan.
func (s *stream) scanRange(keys keyRange, v view, visit VisitFunc) error {
	if s.getPosition(keys.start) < s.boundary {
		older := keys.selectBelow(s.makeBound(s.boundary))
		late := s.late.newCursor(&s.keySpace, older, v.entry)
		if err := mergeScan(&late, true, func(visit VisitFunc) error { return s.scanAroundRanges(s.ranges, older, v, visit) }, visit); err != nil {
			return err
		}
	}
	for c := s.recent.newCursor(&s.keySpace, keys, v.entry); c.advance(); {
		if key, value := c.getRecord(); value != nil && !visit(key, value) {
			return errScanStopped
		}
	}
	return nil
}

// scanAroundRanges visits what the Rows and the sealed records have outside ranges.
func (s *stream) scanAroundRanges(ranges []deletedRange, keys keyRange, v view, visit VisitFunc) error {
	switch {
	case keys.isEmpty():
		return nil
	case len(ranges) == 0 || ranges[0].entry > v.entry:
		return s.scanStored(keys, v, visit)
	}
	if err := s.scanAroundRanges(ranges[1:], keys.selectBelow(ranges[0].start), v, visit); err != nil {
		return err
	}
	return s.scanAroundRanges(ranges[1:], keys.selectFrom(ranges[0].end), v, visit)
}

func (s *stream) scanStored(keys keyRange, v view, visit VisitFunc) error {
	scanRows := func(start, end []byte, visit VisitFunc) error { return s.rows.Scan(start, end, v.isCommitted, visit) }
	return mergeScan(s.newSealedCursor(keys), false, func(visit VisitFunc) error {
		return scanWithStop(scanRows, keys.selectBelow(s.makeBound(s.rowsEnd)), visit)
	}, visit)
}

// sealedCursor yields the records of the files, and then those of the frozen memtable.
type sealedCursor struct {
	cursor
	files  *fileCursor
	frozen memtableCursor
}

func (s *stream) newSealedCursor(keys keyRange) cursor {
	keys = keys.selectFrom(s.floor)
	files := s.directory.newFileCursor(&s.keySpace, s.files, keys)
	if s.frozen == nil {
		return files
	}
	return &sealedCursor{files, files, s.frozen.newCursor(&s.keySpace, keys, s.frozenEntry)}
}

func (c *sealedCursor) advance() bool {
	if c.cursor.advance() {
		return true
	}
	if c.cursor != c.files || c.files.err != nil {
		return false
	}
	c.cursor = &c.frozen
	return c.cursor.advance()
}

func (c *sealedCursor) close() error { return c.files.close() }
