package segment

import "bytes"

// Difference is what the files and the tail of a Checkpoint change in those of the previous one.
// It reads the records that were appended or deleted between the two, and no others.
type Difference struct{ previous, next *Checkpoint }

// CompareWith requires that the files of both Checkpoints are written, and that c's marker is not durable yet.
func (c *Checkpoint) CompareWith(previous *Checkpoint) Difference { return Difference{previous, c} }

// getSealedRange returns the range of the records that the files of a stream have not deleted.
func (c *Checkpoint) getSealedRange(streamIndex int) keyRange {
	described := c.version.streams[streamIndex]
	if described == nil {
		return keyRange{}
	}
	return keyRange{described.Floor, fixedSpaces[streamIndex].makeBound(described.Files[len(described.Files)-1].LastPosition + 1)}
}

// VisitTail visits the records of the tail, which no row or file has.
func (c *Checkpoint) VisitTail(visit func(key, value []byte)) { visitTail(c.tail, visit) }

// VisitTail is Checkpoint.VisitTail.
func (s *Snapshot) VisitTail(visit func(key, value []byte)) { visitTail(s.tail, visit) }

func visitTail(tail []byte, visit func(key, value []byte)) {
	for c := newTailCursor(tail, nil); c.advance(); {
		visit(c.getRecord())
	}
}

// Scan is Snapshot.Scan for a caller that keeps every later Checkpoint from being written meanwhile.
func (c *Checkpoint) Scan(start, end []byte, scanRows ScanFunc, visit VisitFunc) error {
	return (&Snapshot{c.version, c.tail}).Scan(start, end, scanRows, visit)
}

// VisitDeletedRanges visits the ranges in which the previous files' records are deleted. Rows in them remain.
func (d Difference) VisitDeletedRanges(visit func(start, end []byte)) {
	for index := range fixedStreamCount {
		deleted := d.previous.getSealedRange(index)
		if next := d.next.version.streams[index]; next != nil {
			deleted = deleted.selectBelow(next.Floor)
		}
		if !deleted.isEmpty() {
			visit(deleted.start, deleted.end)
		}
	}
}

// ScanPrevious visits the previous files' records merged with scanRows, and omits the tail.
func (d Difference) ScanPrevious(start, end []byte, scanRows ScanFunc, visit VisitFunc) error {
	return ignoreStop((&Snapshot{version: d.previous.version}).scanStored(keyRange{start, end}, scanRows, visit))
}

// VisitAppended visits the records that only the next files have, those that a row hides included.
func (d Difference) VisitAppended(visit func(key, value []byte)) error {
	for index, described := range d.next.version.streams {
		appended := d.next.getSealedRange(index).selectFrom(d.previous.getSealedRange(index).end)
		if appended.isEmpty() {
			continue
		}
		c := d.next.version.set.directory.newFileCursor(&fixedSpaces[index], described.Files, appended)
		for c.advance() {
			visit(c.getRecord())
		}
		if err := c.close(); err != nil {
			return err
		}
	}
	return nil
}

// ReadHiddenValue returns the value in the next files that a row of key hides, or nil.
func (d Difference) ReadHiddenValue(key []byte) ([]byte, error) {
	index := findFixedStream(key)
	if index < 0 {
		return nil, nil
	}
	described, space := d.next.version.streams[index], &fixedSpaces[index]
	if described == nil || bytes.Compare(key, described.Floor) < 0 || space.getPosition(key) > described.Files[len(described.Files)-1].LastPosition {
		return nil, nil
	}
	return d.next.version.set.directory.readValue(space, described.Files, key)
}

// GetLastCheckpoint returns the result of the last BeginCheckpoint, LoadManifest or Replace.
func (s *Store) GetLastCheckpoint() *Checkpoint { return s.lastCheckpoint }
