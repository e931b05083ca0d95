// Package segment stores the records that arrive nearly in key order and are deleted in that order: dedup records,
// the ledger and pending intents. It has the semantics of an ordered key-value store for any use of those keys.
//
// A record is appended to a memtable, and either deleted there or appended once to a file, which is deleted whole. What
// does not fit that pattern is left to the group's Rows: late keys, small flushes, and all that earlier releases wrote.
package segment

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/library/prefetch"
)

// Rows is the group's general store. It reports its own errors as the node's fault.
type Rows interface {
	// A read with isCommitted omits the writes of the uncommitted entries.
	Get(key []byte, isCommitted bool) []byte
	Scan(start, end []byte, isCommitted bool, visit VisitFunc) error
	// Set and DeleteRange belong to the last uncommitted entry, if there is one. An empty value deletes key.
	Set(key, value []byte)
	DeleteRange(start, end []byte)
	// SetCommitted and DeleteCommittedRange change keys that no uncommitted entry has written to the Rows.
	SetCommitted(key, value []byte)
	DeleteCommittedRange(start, end []byte)
	// FindLastKey returns the greatest key in [start, end) that is on disk, or nil.
	FindLastKey(start, end []byte) ([]byte, error)
}

// The streams that can have files, in key order.
const (
	changeStream = iota
	entryStream
	leafStream
	nodeStream
	dedupStream
	fixedStreamCount
)

var fixedSpaces = [fixedStreamCount]keySpace{
	changeStream: newKeySpace([]byte{kv.LedgerPrefix, kv.LedgerChangePrefix}),
	entryStream:  newKeySpace([]byte{kv.LedgerPrefix, kv.LedgerEntryPrefix}),
	leafStream:   newKeySpace([]byte{kv.LedgerPrefix, kv.LedgerLeafPrefix}),
	nodeStream:   newKeySpace([]byte{kv.LedgerPrefix, kv.LedgerNodePrefix}),
	dedupStream:  newKeySpace([]byte{kv.DedupPrefix}),
}

// MayOwnKey reports whether key may belong to a stream. A Store passes all others to its Rows.
func MayOwnKey(key []byte) bool {
	return len(key) > 0 && (key[0] == kv.DedupPrefix || key[0] == kv.PendingIntentPrefix || key[0] == kv.LedgerPrefix)
}

// view selects the writes of the entries up to entry.
type view struct {
	entry       uint64
	isCommitted bool
}

// Store holds the streams of one group. It belongs to the group's apply loop.
type Store struct {
	// Entries are numbered as they begin. Writes belong to lastEntry, which is committedEntry if none is uncommitted.
	committedEntry, lastEntry uint64
	// drainedEntry is committedEntry as of the last maintenance that has drained the late writes of all streams.
	drainedEntry uint64
	// streams is in key order: the fixed ones, and then one for each gateway that has been written.
	streams []*stream
	// fixedStreams is inline, so that a prefetch needs no pointer. lastQueue is nil, or the queue that was used last.
	lastQueue    *stream
	fixedStreams [fixedStreamCount]stream
	// uncheckedBytes counts what was written since the last maintenance. reportedBytes is this Store's part of the node's.
	uncheckedBytes, reportedBytes int

	directory *Directory
	rows      Rows
	versions  versionSet
	// lastVersion is the newest. isAdopted means that the streams have its files, and no frozen memtable.
	lastVersion *version
	isAdopted   bool
	// lastCheckpoint is never nil.
	lastCheckpoint *Checkpoint
}

// resetStreams discards all writes that are not in described, a written version.
func (s *Store) resetStreams(described *version) {
	for _, old := range s.streams {
		old.releaseMemtables()
	}
	s.lastQueue = nil
	s.streams, s.lastEntry, s.lastVersion, s.isAdopted = nil, s.committedEntry, described, described.err == nil
	for index, space := range fixedSpaces {
		created := &s.fixedStreams[index]
		*created = *newStream(s.directory, s.rows, space.prefix, getStreamKind(index))
		if described.streams[index] != nil {
			created.adoptFiles(described.streams[index])
		}
		s.streams = append(s.streams, created)
	}
	s.reportSize()
}

func getStreamKind(fixedIndex int) streamKind {
	switch fixedIndex {
	case dedupStream:
		return kindDedup
	case entryStream, changeStream:
		return kindBacklog
	}
	return kindLedger
}

// findFixedStream returns the index of the fixed stream of key, or -1.
func findFixedStream(key []byte) int {
	if len(key) > 0 && key[0] == kv.DedupPrefix {
		return dedupStream
	}
	if len(key) > 1 && key[0] == kv.LedgerPrefix {
		for index := range dedupStream {
			if key[1] == fixedSpaces[index].prefix[1] {
				return index
			}
		}
	}
	return -1
}

// findStream returns nil if key belongs to the Rows.
func (s *Store) findStream(key []byte) *stream {
	var found *stream
	if index := findFixedStream(key); index >= 0 {
		found = &s.fixedStreams[index]
	} else if s.lastQueue != nil && bytes.HasPrefix(key, s.lastQueue.prefix) {
		found = s.lastQueue
	} else {
		for _, queue := range s.streams[fixedStreamCount:] {
			if bytes.HasPrefix(key, queue.prefix) {
				found, s.lastQueue = queue, queue
			}
		}
	}
	if found != nil && !found.isLoaded {
		found.loadBoundary()
	}
	return found
}

// createQueue returns nil unless key is that of a pending intent.
func (s *Store) createQueue(key []byte) *stream {
	prefix := key[:bytes.IndexByte(key, 0)+1]
	if len(prefix) == 0 || key[0] != kv.PendingIntentPrefix {
		return nil
	}
	created := newStream(s.directory, s.rows, prefix, kindQueue)
	created.loadBoundary()
	index, _ := slices.BinarySearchFunc(s.streams, prefix, func(other *stream, prefix []byte) int { return bytes.Compare(other.prefix, prefix) })
	s.streams = slices.Insert(s.streams, index, created)
	return created
}

// splitRange calls visit for the parts of keys, in order, until one returns an error. A part of the Rows has no stream.
func (s *Store) splitRange(keys keyRange, visit func(owner *stream, part keyRange) error) error {
	for _, owner := range s.streams {
		part := keys.selectFrom(owner.prefix).selectBelow(owner.end)
		if part.isEmpty() {
			continue
		}
		if gap := keys.selectBelow(part.start); !gap.isEmpty() {
			if err := visit(nil, gap); err != nil {
				return err
			}
		}
		if !owner.isLoaded {
			owner.loadBoundary()
		}
		if err := visit(owner, part); err != nil {
			return err
		}
		if keys.start = part.end; keys.isEmpty() {
			break
		}
	}
	if keys.isEmpty() {
		return nil
	}
	return visit(nil, keys)
}

func (s *Store) getView(isCommitted bool) view {
	if isCommitted {
		return view{s.committedEntry, true}
	}
	return view{s.lastEntry, false}
}

// Get returns the value of key, or nil. A stream's value is valid until the next call
// that is not a read or a write. With isCommitted, it omits the uncommitted entries.
func (s *Store) Get(key []byte, isCommitted bool) []byte {
	if owner := s.findStream(key); owner != nil {
		return owner.getValue(key, s.getView(isCommitted))
	}
	return s.rows.Get(key, isCommitted)
}

// Scan visits the keys in [start, end). visit may read, but not write.
func (s *Store) Scan(start, end []byte, isCommitted bool, visit VisitFunc) error {
	return ignoreStop(s.splitRange(keyRange{start, end}, func(owner *stream, part keyRange) error {
		if owner != nil {
			return owner.scanRange(part, s.getView(isCommitted), visit)
		}
		return scanWithStop(func(start, end []byte, visit VisitFunc) error { return s.rows.Scan(start, end, isCommitted, visit) }, part, visit)
	}))
}

// Set copies its arguments, and deletes key if value is empty. It belongs to the last uncommitted entry, if there is one.
func (s *Store) Set(key, value []byte) {
	owner := s.findStream(key)
	if owner == nil {
		if owner = s.createQueue(key); owner == nil {
			s.rows.Set(key, value)
			return
		}
	}
	owner.setValue(key, value, s.lastEntry)
	s.uncheckedBytes += len(key) + len(value) + recordOverheadBytes
}

// SetShared is Set for a value that nobody ever modifies, which it need not copy.
func (s *Store) SetShared(key, value []byte) {
	owner := s.findStream(key)
	if owner == nil || len(value) == 0 {
		s.Set(key, value)
		return
	}
	owner.setSharedValue(key, value, s.lastEntry)
	s.uncheckedBytes += len(key) + len(value) + recordOverheadBytes
}

// DeleteRange deletes the keys in [start, end), in the same entry as Set.
func (s *Store) DeleteRange(start, end []byte) {
	_ = s.splitRange(keyRange{start, end}, func(owner *stream, part keyRange) error {
		if owner == nil {
			s.rows.DeleteRange(part.start, part.end)
		} else {
			owner.deleteRange(part, s.lastEntry)
			s.uncheckedBytes += s.directory.limits.MaintenanceBytes / rangesPerMaintenance
		}
		return nil
	})
}

// BeginEntry adds an uncommitted entry, and starts to load the streams that most entries write.
func (s *Store) BeginEntry() {
	s.lastEntry++
	for _, written := range [...]*stream{&s.fixedStreams[entryStream], &s.fixedStreams[leafStream], &s.fixedStreams[dedupStream], s.lastQueue} {
		if written != nil {
			prefetch.LoadValue(&written.streamHead)
		}
	}
}

// CommitEntry commits the oldest uncommitted entry.
func (s *Store) CommitEntry() { s.committedEntry++ }

// RollBack discards every uncommitted entry.
func (s *Store) RollBack() {
	if s.lastEntry == s.committedEntry {
		return
	}
	s.lastEntry = s.committedEntry
	for _, owner := range s.streams {
		owner.rollBack(s.committedEntry)
	}
}
