package storage

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

var stepReadEntryFromDisk = probe.NewStep("storage.read_entry_from_disk")

// HardState is Raft's persistent state.
type HardState struct{ Term, Vote, Commit uint64 }

// Update is an atomic change to a Log. Its fields take effect in order.
type Update struct {
	// Reset drops all entries; the log continues after it, and Commit becomes its index.
	// The state must already be durable at that index or later.
	Reset *Position
	// TruncateFrom, if not 0, drops the entries at and above it.
	TruncateFrom uint64
	// Entries are consecutive and replace any entries at and above the first. They must not be modified.
	Entries []*raftpb.Entry
	// HardState is kept if nil.
	HardState *HardState
	// Metadata is a small opaque record. It is kept if nil.
	Metadata []byte
	// SyncDelay is how long the update may wait for the sync of others.
	SyncDelay time.Duration
}

// entrySlot locates one entry in the write-ahead log.
type entrySlot struct {
	term, position uint64
	size           int
	// cached is never nil while the entry is unsynced.
	cached *raftpb.Entry
}

type completion struct {
	walEnd uint64
	done   func()
}

// Log is one group's Raft log, used from its raft loop. With InitialState and
// Snapshot added it is a raft.Storage.
type Log struct {
	store *Store
	id    group.ID
	state *State
	// onSynced and runCompletionsTask are bound once, so that Append does not allocate them.
	onSynced, runCompletionsTask func()

	// mutex is contended only by the Store's maintenance.
	mutex sync.Mutex
	// loop is nil while the group is not open.
	loop loop.Loop
	// base is the position before slots[0].
	base  Position
	slots []entrySlot
	// staged has the copies that a running relocation has made of the first slots.
	staged []entrySlot
	// evictedCount is the length of the prefix of slots that is not cached.
	evictedCount int
	hardState    HardState
	metadata     []byte
	// walEnd is the position after the group's last record.
	walEnd      uint64
	completions []completion

	hasRecords bool
	// checkpointPosition locates a record with the current base, and metadata; 0 if none is known.
	checkpointPosition uint64
	compactionLimit    uint64
	retained           retainedLog
	isReleaseQueued    bool
	// These are the indexes of slots[0] and staged[0] during Open.
	replayedFirstIndex, stagedFirstIndex uint64
}

func newLog(store *Store, id group.ID, state *State) *Log {
	l := &Log{store: store, id: id, state: state, compactionLimit: math.MaxUint64}
	l.runCompletionsTask = l.runCompletions
	return l
}

func (l *Log) attach(raftLoop loop.Loop) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loop, l.compactionLimit, l.isReleaseQueued = raftLoop, 0, false
	l.onSynced = func() { raftLoop.Post(l.runCompletionsTask) }
	// Unsynced records do not notify raftLoop, so a barrier needs a record that does.
	if l.walEnd > l.store.wal.GetSyncedEnd() {
		l.writeRecord(&storagepb.LogRecord{}, nil, 0)
	}
}

// Close detaches the Log from its loop and drops the callbacks that have not run.
func (l *Log) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loop, l.onSynced, l.completions, l.compactionLimit = nil, nil, nil, math.MaxUint64
	l.retained.snapshotIndex = 0
	l.discardUnneededFiles()
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getFirstPosition().Index + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.GetLastPosition().Index, nil }

func (l *Log) getLastIndex() uint64 { return l.base.Index + uint64(len(l.slots)) }

// GetLastPosition returns the position of the last entry, or the one before FirstIndex if there is none.
func (l *Log) GetLastPosition() Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.slots) == 0 {
		return l.base
	}
	return Position{Index: l.getLastIndex(), Term: l.slots[len(l.slots)-1].term}
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getTerm(index)
}

func (l *Log) getTerm(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return l.getRetainedTerm(index)
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.slots[index-l.base.Index-1].term, nil
}

// Entries implements raft.Storage. An error other than raft.ErrCompacted and
// raft.ErrUnavailable is also a fault of the Store; raft panics on it.
func (l *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if low > l.base.Index {
		return l.readEntries(low, high, maxSize)
	}
	entries, byteCount, err := l.readRetainedEntries(low, min(high, l.base.Index+1), maxSize)
	if low += uint64(len(entries)); err != nil || low == high || low <= l.base.Index || byteCount >= maxSize {
		return entries, err
	}
	later, err := l.readEntries(low, high, maxSize-byteCount)
	if err != nil {
		return nil, err
	}
	if uint64(getEncodedSize(later[0])) > maxSize-byteCount {
		return entries, nil
	}
	return append(entries, later...), nil
}

// CountBytesAfter returns the size of the entries after index, without those in retained files.
func (l *Log) CountBytesAfter(index uint64) (byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index = max(index, l.base.Index); index < l.getLastIndex(); index++ {
		byteCount += l.slots[index-l.base.Index].size
	}
	return byteCount
}

// ExceedsBytes reports whether the log has the entries after index, and those up to lastIndex have more than maxBytes.
// Retained files count as more, since Limits.LogBytes of the node's entries have followed them.
func (l *Log) ExceedsBytes(index, lastIndex uint64, maxBytes int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index < l.base.Index {
		return index >= l.getFirstPosition().Index
	}
	for ; index < min(lastIndex, l.getLastIndex()) && maxBytes >= 0; index++ {
		maxBytes -= l.slots[index-l.base.Index].size
	}
	return maxBytes < 0
}

func (l *Log) readEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if low > high || high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	slots := l.slots[low-l.base.Index-1 : high-l.base.Index-1]
	var totalSize uint64
	for count, slot := range slots {
		if totalSize += uint64(slot.size); totalSize > maxSize && count > 0 {
			slots = slots[:count]
			break
		}
	}
	entries := make([]*raftpb.Entry, len(slots))
	for offset, slot := range slots {
		entry, err := l.readEntry(low+uint64(offset), slot)
		if err != nil {
			return nil, l.store.recordFault(err)
		}
		entries[offset] = entry
	}
	return entries, nil
}

func (l *Log) readEntry(index uint64, slot entrySlot) (*raftpb.Entry, error) {
	if slot.cached != nil {
		return slot.cached, nil
	}
	stepReadEntryFromDisk.Record()
	encoded := make([]byte, slot.size)
	if err := l.store.wal.ReadAt(encoded, slot.position); err != nil {
		return nil, err
	}
	entry, isValid := decodeEntry(encoded, Position{Index: index, Term: slot.term})
	if !isValid {
		return nil, fmt.Errorf("%w: group %d: entry %d fails its checksum", ErrCorrupt, l.id, index)
	}
	return entry, nil
}

// GetHardState returns the hard state of the last Append.
func (l *Log) GetHardState() HardState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hardState
}

// GetMetadata returns the last appended metadata, which must not be modified.
func (l *Log) GetMetadata() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.metadata
}

// Append makes update visible at once. done, if not nil, runs as a later task
// of the raft loop, in order, once this and all earlier updates are durable.
// A change of Commit alone is not written until the group's next record.
func (l *Log) Append(update Update, done func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.applyUpdate(update)
	if done == nil || l.loop == nil || l.store.Err() != nil {
		return
	}
	l.completions = append(l.completions, completion{l.walEnd, done})
	if l.walEnd <= l.store.wal.GetSyncedEnd() {
		l.onSynced()
	}
}

func (l *Log) applyUpdate(update Update) {
	var header storagepb.LogRecord
	previous := l.hardState
	if update.Reset != nil {
		header.Base = storagepb.LogRecord_BASE_RESET
		l.base, l.slots, l.staged, l.evictedCount = *update.Reset, nil, nil, 0
		l.hardState.Commit = l.base.Index
		l.resetRetainedLog()
		if l.loop != nil {
			l.compactionLimit = 0
		}
	}
	if update.TruncateFrom != 0 && update.TruncateFrom <= l.getLastIndex() {
		header.TruncateFrom = update.TruncateFrom
		if !l.truncateSuffix(update.TruncateFrom) {
			return
		}
	}
	entries := update.Entries
	for len(entries) > 0 && entries[0].GetIndex() <= l.base.Index {
		entries = entries[1:]
	}
	if len(entries) > 0 && !l.truncateSuffix(entries[0].GetIndex()) {
		return
	}
	if update.HardState != nil {
		l.hardState = *update.HardState
	}
	if update.Metadata != nil {
		header.HasMetadata, l.metadata = true, slices.Clone(update.Metadata)
	}
	if update.Reset != nil || header.TruncateFrom != 0 || len(entries) > 0 || header.HasMetadata ||
		l.hardState.Term != previous.Term || l.hardState.Vote != previous.Vote {
		l.writeRecord(&header, entries, update.SyncDelay)
	}
}

// truncateSuffix drops the entries at and above index. An index outside the log is a fault.
func (l *Log) truncateSuffix(index uint64) (isValid bool) {
	if index <= l.base.Index || index > l.getLastIndex()+1 {
		l.store.reportFault(fmt.Errorf("group %d: update at index %d is outside the log (%d, %d]", l.id, index, l.base.Index, l.getLastIndex()+1))
		return false
	}
	if index <= l.retained.lastIndex {
		l.resetRetainedLog()
	}
	count := int(index - l.base.Index - 1)
	clear(l.slots[count:])
	l.slots, l.evictedCount = l.slots[:count], min(l.evictedCount, count)
	if l.hardState.Commit = min(l.hardState.Commit, index-1); count < len(l.staged) {
		l.staged = nil
	}
	return true
}

// writeRecord completes header, writes it with entries, and appends their slots.
func (l *Log) writeRecord(header *storagepb.LogRecord, entries []*raftpb.Entry, syncDelay time.Duration) {
	header.Group, header.EntryCount = uint32(l.id), uint32(len(entries))
	header.Term, header.Vote, header.Commit = l.hardState.Term, l.hardState.Vote, l.hardState.Commit
	isCheckpoint := header.Base != storagepb.LogRecord_BASE_UNCHANGED
	if isCheckpoint {
		header.BaseIndex, header.BaseTerm, header.HasMetadata = l.base.Index, l.base.Term, true
	}
	if header.HasMetadata {
		header.Metadata = l.metadata
	}
	headerSize := header.SizeVT()
	size := recordPrefixBytes + headerSize
	for _, entry := range entries {
		size += getEncodedSize(entry)
	}
	position := l.store.wal.Append(size, func(record []byte) { encodeRecord(record, header, headerSize, entries) }, syncDelay, l.onSynced)
	if l.hasRecords = true; isCheckpoint {
		l.checkpointPosition = position
	}
	l.walEnd = position + uint64(recordPrefixBytes+headerSize)
	for _, entry := range entries {
		slot := entrySlot{term: entry.GetTerm(), position: l.walEnd, size: getEncodedSize(entry), cached: entry}
		if l.walEnd += uint64(slot.size); header.IsStaged {
			slot.cached = nil
			l.staged = append(l.staged, slot)
		} else {
			l.slots = append(l.slots, slot)
		}
	}
}

func (l *Log) runCompletions() {
	for done := l.takeCompletion(); done != nil; done = l.takeCompletion() {
		done()
	}
}

func (l *Log) takeCompletion() func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.completions) == 0 || l.completions[0].walEnd > l.store.wal.GetSyncedEnd() || l.store.Err() != nil {
		return nil
	}
	done := l.completions[0].done
	l.completions = slices.Delete(l.completions, 0, 1)
	return done
}
