package storage

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/library/yield"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// ConfirmOnly is the base index of a backup that no later one continues.
const ConfirmOnly = math.MaxUint64

// Marks says which later requests may refer to the position of a snapshot.
type Marks struct {
	// IsBackup keeps the changes after it for Snapshot.OpenChanges, and releases those before BaseIndex, which is that of the last complete backup.
	IsBackup  bool
	BaseIndex uint64
	// IsCandidate keeps its state for State.ConfirmCheckpoint.
	IsCandidate bool
	// IsTransfer keeps its state and hash for Snapshot.RewindToResumePoint, unless the hash is unknown.
	IsTransfer bool
}

// Snapshot reads a State as of Position, from any one loop.
type Snapshot struct {
	Position Position

	state *State
	marks Marks
	// view and summary are set once the engine has the entries up to Position. State.commitMutex guards that change.
	view     disk.Snapshot
	summary  summary
	prefix   statePrefix
	segments *segment.Snapshot
	nextKey  []byte
	sequence uint64
	digest   StateDigest
	readSum  rowSum
	pacer    yield.Pacer
	// skippedChunk is the buffer that SkipChunk reuses.
	skippedChunk                  []byte
	undone                        undoWindow
	undoBlocks                    blockRange
	isOpened, isRewound, isClosed bool
}

// NewSnapshot captures the state between two entries, and writes its dirty rows
// off the apply loop. The caller must close the Snapshot.
func (s *State) NewSnapshot() (*Snapshot, error) { return s.NewMarkedSnapshot(Marks{}) }

// NewMarkedSnapshot is NewSnapshot. The marks take effect at the first read, or with the next checkpoint.
func (s *State) NewMarkedSnapshot(marks Marks) (*Snapshot, error) {
	if s.isInEntry {
		return nil, fmt.Errorf("group %d: cannot take a snapshot before FinishEntry", s.id)
	}
	if s.hasUnfrozenEntries() {
		s.hasRecentSnapshot = s.beginCheckpoint() // Its reader writes it if the commit loop is behind.
	}
	if err := s.Err(); err != nil {
		return nil, err
	}
	snapshot := &Snapshot{Position: s.applied, state: s, marks: marks, prefix: s.prefix, segments: s.segments.NewSnapshot()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingSnapshots = append(s.pendingSnapshots, snapshot)
	return snapshot, nil
}

// captureSnapshots ends each commitFrozen, which precedes every later change of the group's rows in the engine.
func (s *State) captureSnapshots() {
	s.mutex.Lock()
	pending := s.pendingSnapshots
	s.pendingSnapshots = nil
	s.mutex.Unlock()
	for _, snapshot := range pending {
		s.addMarks(snapshot.marks)
		snapshot.view, snapshot.summary = s.store.engine.NewSnapshot(), s.summary
	}
}

// addMarks requires commitMutex.
func (s *State) addMarks(marks Marks) {
	u := &s.summary
	if marks.IsBackup {
		u.redo.dropMarks(func(mark historyMark) bool { return mark.position.Index < marks.BaseIndex })
		u.redo.addMark(u.marker.applied)
	}
	if marks.IsCandidate {
		u.undo.addMark(u.marker.applied)
	}
	if marks.IsTransfer && u.isSumKnown && u.transfer.findMark(u.marker.applied) < 0 {
		u.transfer.addMark(u.marker.applied)
		u.transfer.marks[len(u.transfer.marks)-1].hash = u.sum.hash
	}
	if marks != (Marks{}) {
		s.noteSummaryChange()
	}
}

// openView returns once view is set. It may write the Snapshot's checkpoint.
func (s *Snapshot) openView() error {
	if !s.isOpened {
		// After a failed commit, the view lacks entries.
		if s.state.commitFrozen(); s.state.Err() != nil {
			return s.state.Err()
		}
		s.isOpened = true
	}
	return nil
}

// GetHash returns the state hash that the checkpoints have kept, without reading a row. It is unknown in the
// state of an earlier release, and after a deletion of more than Limits.DeletedBytes, until all rows have been read once.
func (s *Snapshot) GetHash() (hash uint64, isKnown bool, err error) {
	if err := s.openView(); err != nil {
		return 0, false, err
	}
	return s.summary.sum.hash, s.summary.isSumKnown, nil
}

// GetRowHash returns the RowHash of the chunks that were read or skipped.
func (s *Snapshot) GetRowHash() uint64 { return s.readSum.hash }

// Scan visits the keys in [start, end) in order until visit returns false. The arguments are valid only during the call.
func (s *Snapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if err := s.openView(); err != nil {
		return err
	}
	if s.isRewound {
		return s.state.store.recordFault(s.scanRewound(start, end, visit))
	}
	return s.state.store.recordFault(s.segments.Scan(start, end, s.scanRows, visit))
}

func (s *Snapshot) scanRows(start, end []byte, visit visitFunc) error {
	return s.prefix.scanRows(s.view, start, end, visit)
}

// ReadChunk returns the next rows: about maxBytes of them, but at least one.
func (s *Snapshot) ReadChunk(maxBytes int) (chunk []byte, isLast bool, err error) {
	return s.readChunkInto(nil, maxBytes)
}

// SkipChunk is ReadChunk for a caller that needs only GetDigest or GetRowHash.
func (s *Snapshot) SkipChunk(maxBytes int) (isLast bool, err error) {
	s.skippedChunk, isLast, err = s.readChunkInto(s.skippedChunk, maxBytes)
	return isLast, err
}

func (s *Snapshot) readChunkInto(buffer []byte, maxBytes int) (chunk []byte, isLast bool, err error) {
	chunk, isLast = slices.Grow(buffer[:0], chunkHeaderBytes+maxBytes)[:chunkHeaderBytes], true
	err = s.Scan(s.nextKey, keySpaceEnd, func(key, value []byte) bool {
		if len(chunk) > chunkHeaderBytes && len(chunk)+statePrefixBytes+len(key)+len(value) > maxBytes {
			s.nextKey, isLast = bytes.Clone(key), false
			return false
		}
		chunk = protowire.AppendBytes(protowire.AppendBytes(chunk, key), value)
		s.pacer.RecordStep()
		s.readSum = s.readSum.addSum(sumRow(key, value))
		return true
	})
	if err != nil {
		return nil, false, err
	}
	if isLast && !s.isRewound {
		s.state.updateSummary(func(*summary) bool { return s.state.correctSum(&s.summary, s.readSum) })
	}
	writeChunkHeader(chunk, chunkKindRows, isLast, s.sequence)
	s.sequence++
	s.digest.AddChunk(chunk)
	return chunk, isLast, nil
}

// EstimateKeyCount sizes the key filter of a receiver of an earlier release. Call it after the first ReadChunk.
func (s *Snapshot) EstimateKeyCount() (int, error) {
	keyCount, err := s.state.store.engine.EstimateKeyCount(s.prefix[:], s.prefix.getEnd())
	return keyCount, s.state.store.recordFault(err)
}

// GetDigest returns the StateDigest of the chunks that were read or skipped.
func (s *Snapshot) GetDigest() uint64 { return s.digest.GetDigest() }

// Close releases the Snapshot. It is idempotent, and may wait for a write of the state.
func (s *Snapshot) Close() {
	s.segments.Close()
	state := s.state
	if s.isRewound && !s.isClosed {
		state.store.rewoundCount.Add(-1)
	}
	s.isClosed = true
	state.commitMutex.Lock()
	defer state.commitMutex.Unlock()
	if s.view != nil {
		s.view.Close()
		return
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.pendingSnapshots = slices.DeleteFunc(state.pendingSnapshots, func(pending *Snapshot) bool { return pending == s })
}
