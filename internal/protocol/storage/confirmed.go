package storage

// A confirmed checkpoint is an earlier state whose hash a majority has had. It is the present state with the undo
// history applied, so keeping it costs the previous values of the changed rows, and the log after it.
// A Pebble snapshot would not survive a restart, and a Pebble checkpoint would keep the tables of all groups.

import (
	"math"
	"slices"
)

// ConfirmedCheckpoint describes a state that NewConfirmedSnapshot can read. The zero value is none.
type ConfirmedCheckpoint struct {
	Position Position
	Hash     uint64
}

func (u *summary) getConfirmed() ConfirmedCheckpoint {
	if marks := u.undo.marks; len(marks) > 0 && marks[0].isConfirmed {
		return ConfirmedCheckpoint{marks[0].position, marks[0].hash}
	}
	return ConfirmedCheckpoint{}
}

// getRetainedIndex returns the index after which the marks of u need the log.
func (u *summary) getRetainedIndex() uint64 {
	if len(u.undo.marks) == 0 {
		return math.MaxUint64
	}
	return u.undo.marks[0].position.Index
}

// publishConfirmed requires commitMutex.
func (s *State) publishConfirmed() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.confirmed, s.retainedIndex = s.summary.getConfirmed(), s.summary.getRetainedIndex()
	s.transferMarks = s.summary.transfer.marks
}

// GetConfirmedCheckpoint is safe for concurrent use. isRetaining is also true while a candidate awaits its confirmation.
func (s *State) GetConfirmedCheckpoint() (confirmed ConfirmedCheckpoint, isRetaining bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.confirmed, s.retainedIndex != math.MaxUint64
}

// getRetainedIndexes returns the index after which a checkpoint needs the log now, and also after a crash.
func (s *State) getRetainedIndexes() (current, durable uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.retainedIndex, min(s.retainedIndex, s.durable.retainedIndex)
}

// ConfirmCheckpoint keeps the state of a snapshot with Marks.IsCandidate, and releases
// the earlier ones. The next checkpoint makes that durable. It is safe for concurrent use.
func (s *State) ConfirmCheckpoint(confirmed ConfirmedCheckpoint) {
	s.updateUndoMarks(func(undo *history) bool {
		index := undo.findMark(confirmed.Position)
		if index < 0 || undo.marks[index].isConfirmed {
			return false
		}
		undo.marks = slices.Clone(undo.marks[index:])
		undo.marks[0].hash, undo.marks[0].isConfirmed = confirmed.Hash, true
		return true
	})
}

// ReleaseCheckpoints releases the confirmed checkpoint and the candidates up to index. It is safe for concurrent use.
func (s *State) ReleaseCheckpoints(index uint64) {
	s.updateUndoMarks(func(undo *history) bool {
		markCount := len(undo.marks)
		undo.dropMarks(func(mark historyMark) bool { return mark.position.Index <= index })
		return len(undo.marks) < markCount
	})
}

func (s *State) updateUndoMarks(update func(*history) (isChanged bool)) {
	s.store.commitLoop.Post(func() { s.updateSummary(func(u *summary) bool { return update(&u.undo) }) })
}
