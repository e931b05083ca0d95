package segment

// Most pending intents and ledger entries are deleted within two seconds, but a checkpoint always finds some. In the
// Rows, each would cost a write, a read from the engine and a deletion. So they stay in their memtable, and the marker
// has a copy: the tail, one block that the next marker supersedes. Only a record that lives for a second checkpoint moves on.

import (
	"bytes"
	"fmt"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

var stepLoadTail = probe.NewStep("segment.load_tail")

// checkpointRecent is drainRecent for a checkpoint. It leaves committed records in the memtable only if they belong in the tail.
func (s *stream) checkpointRecent(committedEntry uint64) {
	s.recent.releaseDeletedPrefix(committedEntry)
	retainedStart := uint64(retainNothing)
	if s.kind.isShortLived() && s.directory.areFilesEnabled.Load() && s.recent.size <= s.directory.getTailLimit() {
		retainedStart = s.checkpointedEnd
	}
	if !s.recent.isEmpty() {
		s.checkpointedEnd = max(s.checkpointedEnd, s.recent.maxPosition+1)
	}
	if s.recent.isEmpty() || s.recent.slots != nil || s.recent.records[s.recent.firstIndex].position < retainedStart {
		s.drainRecent(committedEntry, s.canSeal(), retainedStart)
	}
}

// getTailLimit returns the size of a memtable that may stay in the tail. Each group keeps its last tail in memory,
// so beyond half of the memtables' budget it gets only its share of that.
func (d *Directory) getTailLimit() int {
	limitBytes, nodeBytes := d.limits.MaxMemtableBytes/2, d.limits.NodeMemtableBytes/2
	if d.tailBytes.Load() > int64(nodeBytes) {
		return min(limitBytes, nodeBytes/int(2*d.storeCount.Load()))
	}
	return limitBytes
}

// setLastCheckpoint replaces the last Checkpoint by one of loaded and tail.
func (s *Store) setLastCheckpoint(loaded *version, tail []byte) *Checkpoint {
	if s.lastCheckpoint != nil {
		s.directory.tailBytes.Add(-int64(cap(s.lastCheckpoint.tail)))
	}
	s.directory.tailBytes.Add(int64(cap(tail)))
	s.lastCheckpoint = s.versions.addCheckpoint(loaded, tail)
	return s.lastCheckpoint
}

// encodeTail returns the committed records of the recent memtables, or nil if there is none.
func (s *Store) encodeTail() (tail []byte) {
	maxBytes := 0
	for _, owner := range s.streams {
		maxBytes += owner.recent.size
	}
	var previousKey []byte
	for _, owner := range s.streams {
		m := &owner.recent
		for _, index := range m.listLiveIndexes(s.committedEntry) {
			if tail == nil {
				tail = append(make([]byte, 0, maxBytes), encodingPlain)
			}
			key := m.getKey(&m.records[index])
			tail, previousKey = appendBlockRecord(tail, encodingPlain, previousKey, nil, key, m.getValue(&m.records[index])), key
		}
	}
	if len(tail) < maxBytes/2 { // The memtables have uncommitted or deleted records too.
		return bytes.Clone(tail)
	}
	return tail
}

func checkTail(tail []byte) error {
	if len(tail) > 0 && tail[0] != encodingPlain {
		return fmt.Errorf("%w: the segment tail has encoding %d, expected %d", disk.ErrCorrupt, tail[0], encodingPlain)
	}
	return nil
}

// loadTail requires that the engine has the marker of tail.
func (s *Store) loadTail(tail []byte) {
	for c := newTailCursor(tail, nil); c.advance(); {
		stepLoadTail.Record()
		s.Set(c.getRecord())
	}
	s.reportSize()
}

// tailCursor yields the records of a tail in keys, or all if that is nil.
type tailCursor struct {
	blockDecoder
	keys *keyRange
}

func newTailCursor(tail []byte, keys *keyRange) *tailCursor {
	c := &tailCursor{keys: keys}
	if len(tail) > 0 {
		c.beginBlock(tail)
	}
	return c
}

func (c *tailCursor) advance() bool {
	for c.decodeRecord() {
		if c.keys == nil || bytes.Compare(c.key, c.keys.start) >= 0 {
			return c.keys == nil || bytes.Compare(c.key, c.keys.end) < 0
		}
	}
	return false
}

func (c *tailCursor) getRecord() (key, value []byte) { return c.key, c.value }

func (*tailCursor) close() error { return nil }
