package storage

// Every replica keeps the state at the position of a transfer as an undo history, so that any later leader can send the rest of it.

import "slices"

// TransferMark is a position that has had a snapshot with Marks.IsTransfer, and this replica's state hash there.
type TransferMark struct {
	Position Position
	Hash     uint64
}

// ListTransferMarks returns the oldest first. It is safe for concurrent use.
func (s *State) ListTransferMarks() (marks []TransferMark) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, mark := range s.transferMarks {
		marks = append(marks, TransferMark{mark.position, mark.hash})
	}
	return marks
}

// FindTransferHash returns the Hash of the TransferMark at position. It is safe for concurrent use.
func (s *State) FindTransferHash(position Position) (hash uint64, found bool) {
	for _, mark := range s.ListTransferMarks() {
		if mark.Position == position {
			return mark.Hash, true
		}
	}
	return 0, false
}

// GetOldestTransferIndex returns 0 without a TransferMark. It is safe for concurrent use.
func (s *State) GetOldestTransferIndex() uint64 {
	if marks := s.ListTransferMarks(); len(marks) > 0 {
		return marks[0].Position.Index
	}
	return 0
}

// ReleaseTransferMarks releases those below index. It is safe for concurrent use.
func (s *State) ReleaseTransferMarks(index uint64) {
	if oldest := s.GetOldestTransferIndex(); oldest == 0 || oldest >= index {
		return
	}
	s.store.commitLoop.Post(func() {
		s.updateSummary(func(u *summary) bool {
			u.transfer.dropMarks(func(mark historyMark) bool { return mark.position.Index < index })
			return true
		})
	})
}

// RewindToResumePoint makes an unread Snapshot read the rows that follow point, and changes Position. GetRowHash then includes
// the hash of point, so after the last chunk it equals the state hash only if the receiver's rows are right too.
func (s *Snapshot) RewindToResumePoint(point ResumePoint) (found bool, err error) {
	if err := s.openView(); err != nil {
		return false, err
	}
	markIndex := s.summary.transfer.findMark(point.Position)
	if markIndex < 0 {
		return false, nil
	}
	s.nextKey, s.readSum = slices.Concat([]byte(point.LastKey), []byte{0}), rowSum{point.Hash, point.ByteCount}
	return true, s.rewindToMark(transferTag, &s.summary.transfer, markIndex)
}
