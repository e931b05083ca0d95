package storage

// This file reads the changes of a state since an earlier backup, and applies them to a copy of that backup.

import (
	"errors"
	"fmt"
)

// ErrChangesUnavailable means that a replica has not kept the changes since a position.
var ErrChangesUnavailable = errors.New("the replica lacks the changes since that position")

// Changes reads the writes that lead from an earlier position to that of a Snapshot, on the Snapshot's loop.
type Changes struct {
	snapshot            *Snapshot
	nextBlock, sequence uint64
}

// OpenChanges requires that base had a snapshot with Marks.IsBackup. The result is valid until Close.
func (s *Snapshot) OpenChanges(base Position) (*Changes, error) {
	if err := s.openView(); err != nil {
		return nil, err
	}
	index := s.summary.redo.findMark(base)
	if index < 0 {
		return nil, fmt.Errorf("group %d, index %d: %w", s.state.id, base.Index, ErrChangesUnavailable)
	}
	return &Changes{snapshot: s, nextBlock: s.summary.redo.marks[index].nextBlock}, nil
}

// ReadChunk returns about maxBytes of the next changes. The last chunk may exceed that by the segment store's tail.
func (c *Changes) ReadChunk(maxBytes int) (chunk []byte, isLast bool, err error) {
	s, endBlock := c.snapshot, c.snapshot.summary.redo.nextBlock
	chunk = make([]byte, chunkHeaderBytes)
	c.nextBlock, err = s.scanBlocks(redoTag, c.nextBlock, endBlock, func(block []byte) bool {
		if len(chunk) > chunkHeaderBytes && len(chunk)+len(block) > maxBytes {
			return false
		}
		chunk = append(chunk, block...)
		return true
	})
	if err != nil {
		return nil, false, err
	}
	if isLast = c.nextBlock == endBlock; isLast {
		s.segments.VisitTail(func(key, value []byte) { chunk = appendOperation(chunk, operationWrite, key, value) })
	}
	writeChunkHeader(chunk, chunkKindChanges, isLast, c.sequence)
	c.sequence++
	return chunk, isLast, nil
}

// ChangeLoader applies the chunks of one Changes to an offline state that is at their base. The state keeps
// that position until Finish. After an interruption, another ChangeLoader may begin again at the first chunk.
type ChangeLoader struct {
	state      *State
	sequence   uint64
	isComplete bool
}

// BeginChanges requires a state between two entries.
func (s *State) BeginChanges() *ChangeLoader { return &ChangeLoader{state: s} }

// WriteChunk applies the next result of Changes.ReadChunk.
func (l *ChangeLoader) WriteChunk(chunk []byte) error {
	if l.isComplete {
		return fmt.Errorf("%w: it follows the last chunk", ErrInvalidChunk)
	}
	isLast, err := checkChunkHeader(chunk, chunkKindChanges, l.sequence)
	if err != nil {
		return err
	}
	s := l.state
	err = visitOperations(chunk[chunkHeaderBytes:], func(kind byte, first, second []byte) {
		if kind == operationWrite {
			s.Set(first, second)
			return
		}
		s.DeleteRange(first, second)
		s.FinishEntry(s.applied) // It bounds the ranges that reads search.
	})
	if s.FinishEntry(s.applied); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChunk, err)
	}
	l.sequence, l.isComplete = l.sequence+1, isLast
	return s.Err()
}

// IsComplete reports whether the last chunk was written.
func (l *ChangeLoader) IsComplete() bool { return l.isComplete }

// Finish moves the state to position, if it has expectedHash.
func (l *ChangeLoader) Finish(position Position, expectedHash uint64) error {
	if !l.isComplete {
		return fmt.Errorf("%w: the last chunk is missing", ErrInvalidChunk)
	}
	hash, err := l.state.GetHash()
	if err == nil && hash != expectedHash {
		err = fmt.Errorf("%w: the state at index %d has hash %016x, expected %016x", ErrInvalidChunk, position.Index, hash, expectedHash)
	}
	if err == nil {
		l.state.FinishEntry(position)
	}
	return err
}
