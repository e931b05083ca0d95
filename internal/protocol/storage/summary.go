package storage

// A summary describes a group's state in the engine without reading it. It is stored in the marker, so a crash
// leaves it and the rows at the same checkpoint. A release without summaries drops it with its first marker.
// See journal/confirmed-checkpoints.md.

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// summary is guarded by State.commitMutex. A copy is independent of later changes.
type summary struct {
	// marker and segments are those of the engine's last checkpoint.
	marker   stateMarker
	segments *segment.Checkpoint
	// Unless isSumKnown, sum is off by a constant, which the next read of all rows finds.
	sum        rowSum
	isSumKnown bool
	// revision changes with sum, other than by a checkpoint's changes.
	revision uint64
	pass     verificationPass
	// redo leads from each backup's position to the present, and undo from the present to each checkpoint that may be confirmed.
	redo, undo history
	// transfer is an undo history for the positions of snapshot transfers, which outlast many confirmed checkpoints.
	transfer history
}

func (u *summary) encodeSummary() *storagepb.StateSummary {
	return &storagepb.StateSummary{
		Sum: u.sum.encodeSum(), IsSumKnown: u.isSumKnown, Redo: u.redo.encodeHistory(), Undo: u.undo.encodeHistory(), Transfer: u.transfer.encodeHistory(),
		PassCursor: u.pass.cursor, PassSum: u.pass.sum.encodeSum(), PassEndUnixNanos: u.pass.endUnixNanos,
	}
}

// decodeSummary takes nil for a marker without a summary.
func decodeSummary(record *storagepb.StateSummary) summary {
	return summary{
		sum: decodeRowSum(record.GetSum()), isSumKnown: record.GetIsSumKnown(),
		redo: decodeHistory(record.GetRedo()), undo: decodeHistory(record.GetUndo()), transfer: decodeHistory(record.GetTransfer()),
		pass: verificationPass{bytes.Clone(record.GetPassCursor()), decodeRowSum(record.GetPassSum()), record.GetPassEndUnixNanos()},
	}
}

// updateSummary runs update under commitMutex. If that reports a change, the next checkpoint stores it, also without an entry.
func (s *State) updateSummary(update func(*summary) (isChanged bool)) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if update(&s.summary) {
		s.noteSummaryChange()
	}
}

func (s *State) noteSummaryChange() {
	s.isSummaryUnwritten.Store(true)
	s.publishConfirmed()
}

// correctSum takes the sum of all the rows that were read as of basis. The rows are the truth: a replica that
// has lost or damaged one then differs from the others in its hash too, and the next comparison finds it.
func (s *State) correctSum(basis *summary, actual rowSum) (isChanged bool) {
	current := &s.summary
	if current.marker.generation != basis.marker.generation || current.revision != basis.revision || basis.isSumKnown && basis.sum == actual {
		return false
	}
	if basis.isSumKnown {
		s.store.hashMismatchCount.Add(1)
		s.store.options.Logger.Error("the stored rows differ from those that were written", "group", s.id, "log_index", basis.marker.applied.Index)
	}
	current.sum, current.isSumKnown = current.sum.addSum(actual.subtractSum(basis.sum)), true
	current.revision++
	return true
}

// GetHash returns the state hash of an offline state between two entries. It reads all rows only if the hash is unknown.
func (s *State) GetHash() (uint64, error) {
	snapshot, err := s.NewSnapshot()
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	hash, isKnown, err := snapshot.GetHash()
	for err == nil && !isKnown {
		isKnown, err = snapshot.SkipChunk(copyChunkBytes)
		hash = snapshot.GetRowHash()
	}
	return hash, err
}
