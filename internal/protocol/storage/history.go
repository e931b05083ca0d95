package storage

// A history lists the changes of a group's checkpoints since its oldest mark, and records nothing without a mark.
// Its blocks are keys of the engine, and count from their checkpoint's batch on. So they share its atomicity and checksums,
// and end with its generation. Files of their own would need a manifest, a sync and a collector.
//
// A block is a sequence of operations: a kind (1), and two length-prefixed strings.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

const (
	// The strings are a key and its value, which is empty for an absent key.
	operationWrite = 1
	// The strings are the start and the end.
	operationDeleteRange = 2

	// A block's key is keySpaceEnd, one of these, and its number (8).
	redoTag     = 'r'
	undoTag     = 'u'
	transferTag = 't'

	// maxMarkCount bounds a marker. The oldest mark stays, since it is the one that is known to be needed.
	maxMarkCount = 8
)

var errInvalidOperation = errors.New("an operation is truncated or of an unknown kind")

// historyMark is the boundary between two checkpoints, at position.
type historyMark struct {
	position Position
	// nextBlock and byteCount are the history's at that time.
	nextBlock, byteCount uint64
	// hash is set with isConfirmed, and in the marks of transfers.
	hash        uint64
	isConfirmed bool
}

type history struct {
	// The engine has the blocks in [firstBlock, nextBlock). byteCount counts all that were ever written.
	firstBlock, nextBlock, byteCount uint64
	// marks is oldest first, and is replaced on each change.
	marks []historyMark
}

func (h *history) encodeHistory() *storagepb.History {
	record := &storagepb.History{FirstBlock: h.firstBlock, NextBlock: h.nextBlock, ByteCount: h.byteCount}
	for _, mark := range h.marks {
		record.Marks = append(record.Marks, &storagepb.HistoryMark{
			Index: mark.position.Index, Term: mark.position.Term, NextBlock: mark.nextBlock, ByteCount: mark.byteCount,
			Hash: mark.hash, IsConfirmed: mark.isConfirmed,
		})
	}
	return record
}

func decodeHistory(record *storagepb.History) history {
	h := history{firstBlock: record.GetFirstBlock(), nextBlock: record.GetNextBlock(), byteCount: record.GetByteCount()}
	for _, mark := range record.GetMarks() {
		h.marks = append(h.marks, historyMark{Position{mark.Index, mark.Term}, mark.NextBlock, mark.ByteCount, mark.Hash, mark.IsConfirmed})
	}
	return h
}

// findMark returns -1 if position has none.
func (h *history) findMark(position Position) int {
	return slices.IndexFunc(h.marks, func(mark historyMark) bool { return mark.position == position })
}

// addMark takes the position of the last checkpoint.
func (h *history) addMark(position Position) {
	if h.findMark(position) >= 0 {
		return
	}
	h.marks = append(slices.Clone(h.marks), historyMark{position: position, nextBlock: h.nextBlock, byteCount: h.byteCount})
	if len(h.marks) > maxMarkCount {
		h.marks = slices.Delete(h.marks, 1, 2)
	}
}

// dropMarks drops the oldest marks while isObsolete.
func (h *history) dropMarks(isObsolete func(historyMark) bool) {
	for len(h.marks) > 0 && isObsolete(h.marks[0]) {
		h.marks = h.marks[1:]
	}
}

// addBlocks accounts for the blocks of w, and keeps the marks that have at most maxBytes after them.
// It returns the function that adds the engine's changes to a sorted batch, after the rows.
func (h *history) addBlocks(w *historyWriter, maxBytes uint64) func(disk.Batch) {
	previous := *h
	h.byteCount += w.byteCount
	h.dropMarks(func(mark historyMark) bool { return h.byteCount-mark.byteCount > maxBytes })
	if h.firstBlock = h.nextBlock; len(h.marks) > 0 {
		h.firstBlock, h.nextBlock = h.marks[0].nextBlock, w.firstBuffered+uint64(len(w.blocks))
	} else {
		w.discardBlocks()
	}
	return func(batch disk.Batch) {
		for number := previous.firstBlock; number < h.firstBlock; number++ {
			batch.Delete(w.prefix.encodeBlockKey(w.tag, number))
		}
		w.addBufferedBlocks(batch)
	}
}

func (p statePrefix) encodeBlockKey(tag byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(p.encodeKey(nil, keySpaceEnd), tag), number)
}

func appendOperation(block []byte, kind byte, first, second []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(append(block, kind), first), second)
}

func visitOperations(block []byte, visit func(kind byte, first, second []byte)) error {
	for len(block) > 0 {
		kind := block[0]
		first, second, remaining, isValid := consumePair(block[1:])
		if !isValid || kind != operationWrite && kind != operationDeleteRange {
			return errInvalidOperation
		}
		visit(kind, first, second)
		block = remaining
	}
	return nil
}

// consumePair splits two length-prefixed strings off data.
func consumePair(data []byte) (first, second, remaining []byte, isValid bool) {
	first, firstSize := protowire.ConsumeBytes(data)
	second, secondSize := protowire.ConsumeBytes(data[max(firstSize, 0):])
	if firstSize < 0 || secondSize < 0 {
		return nil, nil, nil, false
	}
	return first, second, data[firstSize+secondSize:], true
}

// scanBlocks visits the blocks in [first, end) of an opened Snapshot until visit returns false, and returns the first that it has not accepted.
func (s *Snapshot) scanBlocks(tag byte, first, end uint64, visit func(block []byte) bool) (next uint64, err error) {
	next, isStopped := first, false
	err = s.view.Scan(s.prefix.encodeBlockKey(tag, first), s.prefix.encodeBlockKey(tag, end), func(key, block []byte) bool {
		if binary.BigEndian.Uint64(key[len(key)-8:]) != next {
			return false
		}
		if isStopped = !visit(block); !isStopped {
			next++
		}
		return !isStopped
	})
	if err == nil && !isStopped && next < end {
		err = fmt.Errorf("%w: group %d: block %d of history %q is missing", ErrCorrupt, s.state.id, next, tag)
	}
	return next, s.state.store.recordFault(err)
}
