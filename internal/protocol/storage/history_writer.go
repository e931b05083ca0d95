package storage

// A checkpoint's history can be far larger than its writes: a deletion of 60 bytes replaces a row of any size.
// So the blocks beyond Limits.HistoryBufferBytes go to an overflow batch, which the engine writes as it is filled.
// That is committed before the checkpoint's batch. No marker names its blocks until then, and Open deletes such blocks.
// Both batches have the last block, so a crash keeps the checkpoint only with its overflow.

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

var stepOverflowHistory = probe.NewStep("storage.overflow_history")

// historyWriter collects the blocks of one checkpoint. It ignores its operations unless isRecording.
type historyWriter struct {
	store  *Store
	prefix statePrefix
	tag    byte
	// byteCount counts the recorded operations. Recording ends once it exceeds maxBytes, since no mark can be kept then.
	byteCount, maxBytes uint64
	isRecording         bool
	// blocks are those in memory, with bufferedBytes. The first has the number firstBuffered.
	blocks        [][]byte
	bufferedBytes int
	firstBuffered uint64
	// overflow is nil, or has the blocks before firstBuffered.
	overflow disk.Batch
}

func (h *history) newWriter(store *Store, prefix statePrefix, tag byte, maxBytes uint64) historyWriter {
	return historyWriter{store: store, prefix: prefix, tag: tag, maxBytes: maxBytes, isRecording: len(h.marks) > 0, firstBuffered: h.nextBlock}
}

func (w *historyWriter) addWrite(key, value []byte) {
	if w.isRecording {
		w.addOperation(operationWrite, key, value)
	}
}

func (w *historyWriter) addRangeDeletion(start, end []byte) {
	if w.isRecording {
		w.addOperation(operationDeleteRange, start, end)
	}
}

func (w *historyWriter) addOperation(kind byte, first, second []byte) {
	size, limits := 1+protowire.SizeBytes(len(first))+protowire.SizeBytes(len(second)), &w.store.limits
	if w.byteCount += uint64(size); w.byteCount > w.maxBytes {
		w.discardBlocks()
		return
	}
	if count := len(w.blocks); count == 0 {
		w.blocks = append(w.blocks, nil) // The only block of most checkpoints is small.
	} else if len(w.blocks[count-1])+size > limits.HistoryBlockBytes {
		w.beginBlock()
	}
	block := &w.blocks[len(w.blocks)-1]
	*block, w.bufferedBytes = appendOperation(*block, kind, first, second), w.bufferedBytes+size
}

func (w *historyWriter) beginBlock() {
	if w.overflow == nil && w.bufferedBytes < w.store.limits.HistoryBufferBytes {
		w.blocks = append(w.blocks, make([]byte, 0, w.store.limits.HistoryBlockBytes))
		return
	}
	if w.overflow == nil {
		stepOverflowHistory.Record()
		w.overflow = w.store.engine.NewSortedBatch(math.MaxInt)
	}
	w.addBufferedBlocks(w.overflow)
	w.firstBuffered += uint64(len(w.blocks))
	w.blocks, w.bufferedBytes = [][]byte{w.blocks[0][:0]}, 0
}

func (w *historyWriter) addBufferedBlocks(batch disk.Batch) {
	for index, block := range w.blocks {
		batch.Set(w.prefix.encodeBlockKey(w.tag, w.firstBuffered+uint64(index)), block)
	}
}

// discardBlocks ends the recording. The history must then lose all its marks, unless commitOverflow has run.
func (w *historyWriter) discardBlocks() {
	if w.overflow != nil {
		w.overflow.Discard()
	}
	w.overflow, w.blocks, w.bufferedBytes, w.isRecording = nil, nil, 0, false
}

// commitOverflow precedes the commit of the checkpoint's batch.
func (w *historyWriter) commitOverflow() error {
	overflow := w.overflow
	if w.overflow = nil; overflow == nil {
		return nil
	}
	w.addBufferedBlocks(overflow)
	return w.store.commitBatch(overflow)
}

// deleteUnnamedBlocks deletes the overflow of a checkpoint that a crash has interrupted. It is a part of Open.
func (s *State) deleteUnnamedBlocks(h *history, tag byte) error {
	lastKey, err := s.store.engine.FindLastKey(s.prefix.encodeBlockKey(tag, h.nextBlock), s.prefix.encodeBlockKey(tag, math.MaxUint64))
	if lastKey == nil || err != nil {
		return err
	}
	batch := s.store.engine.NewBatch(0)
	for number := h.nextBlock; number <= binary.BigEndian.Uint64(lastKey[len(lastKey)-8:]); number++ {
		batch.Delete(s.prefix.encodeBlockKey(tag, number))
	}
	return s.store.commitBatch(batch)
}
