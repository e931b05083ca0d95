package storage

// The undo history of one group can have 512 MiB, and a lone survivor may send many groups at once. So a rewound
// Snapshot holds the undone rows of one window of keys, and reads the whole history again for the next window.

import (
	"bytes"
	"fmt"
	"slices"
)

// undoneRow is a row of an earlier state that has changed since. value is empty if key was absent.
type undoneRow struct{ key, value []byte }

// undoWindow has the undone rows in [start, end), in key order. The zero value has no key.
type undoWindow struct {
	start, end []byte
	rows       []undoneRow
	byteCount  int
}

// RewindToConfirmed makes an unread Snapshot read its state's confirmed checkpoint, and changes Position.
// It returns the zero value if there is none. GetRowHash must be compared with the result.
func (s *Snapshot) RewindToConfirmed() (ConfirmedCheckpoint, error) {
	if err := s.openView(); err != nil {
		return ConfirmedCheckpoint{}, err
	}
	confirmed := s.summary.getConfirmed()
	if confirmed == (ConfirmedCheckpoint{}) {
		return confirmed, nil
	}
	return confirmed, s.rewindToMark(undoTag, &s.summary.undo, 0)
}

// blockRange names the blocks in [first, end) of the history with tag.
type blockRange struct {
	tag        byte
	first, end uint64
}

func (s *Snapshot) rewindToMark(tag byte, undo *history, markIndex int) error {
	mark := undo.marks[markIndex]
	s.Position, s.isRewound, s.undoBlocks = mark.position, true, blockRange{tag, mark.nextBlock, undo.nextBlock}
	s.state.store.rewoundCount.Add(1)
	return s.loadUndoWindow(s.nextKey)
}

// loadUndoWindow needs twice the window's size while it runs. The rewound Snapshots of a node share eight history buffers.
func (s *Snapshot) loadUndoWindow(start []byte) error {
	store, undo := s.state.store, s.undoBlocks
	bufferBytes := store.limits.HistoryBufferBytes
	maxBytes := min(max(8*bufferBytes/int(max(store.rewoundCount.Load(), 1)), bufferBytes/2), 4*bufferBytes)
	s.undone = undoWindow{start: bytes.Clone(start), end: keySpaceEnd}
	w := &s.undone
	var decodeErr error
	_, err := s.scanBlocks(undo.tag, undo.first, undo.end, func(block []byte) bool {
		decodeErr = visitOperations(block, func(_ byte, key, value []byte) {
			if s.pacer.RecordStep(); w.containsKey(key) {
				w.rows = append(w.rows, undoneRow{bytes.Clone(key), bytes.Clone(value)})
				if w.byteCount += len(key) + len(value) + rowOverheadBytes; w.byteCount > 2*maxBytes {
					w.trimRows(maxBytes)
				}
			}
		})
		return decodeErr == nil
	})
	if w.trimRows(maxBytes); decodeErr != nil {
		err = store.recordFault(fmt.Errorf("%w: group %d: undo history: %w", ErrCorrupt, s.state.id, decodeErr))
	}
	return err
}

func (w *undoWindow) containsKey(key []byte) bool {
	return bytes.Compare(w.start, key) <= 0 && bytes.Compare(key, w.end) < 0
}

// trimRows sorts the rows, and lowers end to the first that begins beyond maxBytes.
func (w *undoWindow) trimRows(maxBytes int) {
	// The first change of a key has its value at the checkpoint.
	slices.SortStableFunc(w.rows, func(x, y undoneRow) int { return bytes.Compare(x.key, y.key) })
	w.rows, w.byteCount = slices.CompactFunc(w.rows, func(x, y undoneRow) bool { return bytes.Equal(x.key, y.key) }), 0
	for index, row := range w.rows {
		if w.byteCount > maxBytes {
			w.end, w.rows = row.key, slices.Delete(w.rows, index, len(w.rows))
			return
		}
		w.byteCount += len(row.key) + len(row.value) + rowOverheadBytes
	}
}

// scanRewound merges the undone rows over the present ones.
func (s *Snapshot) scanRewound(start, end []byte, visit visitFunc) (err error) {
	end = slices.MinFunc([][]byte{end, keySpaceEnd}, bytes.Compare)
	for shouldContinue := true; shouldContinue && err == nil && bytes.Compare(start, end) < 0; start = s.undone.end {
		if !s.undone.containsKey(start) {
			if err := s.loadUndoWindow(start); err != nil {
				return err
			}
		}
		shouldContinue, err = s.scanUndoWindow(start, slices.MinFunc([][]byte{end, s.undone.end}, bytes.Compare), visit)
	}
	return err
}

// scanUndoWindow takes a range within the window, and reports whether visit has accepted all its rows.
func (s *Snapshot) scanUndoWindow(start, end []byte, visit visitFunc) (shouldContinue bool, err error) {
	first, _ := slices.BinarySearchFunc(s.undone.rows, start, func(row undoneRow, key []byte) int { return bytes.Compare(row.key, key) })
	undone, shouldContinue := s.undone.rows[first:], true
	visitUndoneBelow := func(bound []byte) {
		for ; shouldContinue && len(undone) > 0 && bytes.Compare(undone[0].key, bound) < 0; undone = undone[1:] {
			shouldContinue = len(undone[0].value) == 0 || visit(undone[0].key, undone[0].value)
		}
	}
	err = s.segments.Scan(start, end, s.scanRows, func(key, value []byte) bool {
		if visitUndoneBelow(key); shouldContinue && (len(undone) == 0 || !bytes.Equal(undone[0].key, key)) {
			shouldContinue = visit(key, value)
		}
		return shouldContinue
	})
	if err == nil {
		visitUndoneBelow(end)
	}
	return shouldContinue, err
}
