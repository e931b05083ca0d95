package osdisk

// A snapshot is read from start to end, and Pebble's iterator takes a whole core for
// that. So goroutines read consecutive ranges at the same time, and the caller takes their
// rows in order. Independent stripes would change that order, on which a digest depends.

import (
	"bytes"
	"runtime"
	"slices"

	"github.com/nivara-health/quorate/internal/library/yield"
)

const (
	// rangeReaderCount ranges are read at a time, each into at most maxQueuedBlocks blocks.
	rangeReaderCount = 2
	maxQueuedBlocks  = 64
)

// rangeReader sends the rows of one range, closes blocks, and then sends its result.
type rangeReader struct {
	blocks chan *rowBlock
	result <-chan error
}

// readAhead returns the rows of a snapshot in order. An engine has one at a time.
type readAhead struct {
	snapshot *snapshot
	readers  []rangeReader
	// bounds separate the ranges that have no reader yet.
	bounds   [][]byte
	canceled chan struct{}
	// block is nil, or has unread rows.
	block *rowBlock
}

// Scan reads ahead if it continues at the row on which the last call stopped.
func (s *snapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopKey == nil || !bytes.Equal(start, s.stopKey) || !bytes.Equal(end, s.end) {
		s.endReadAhead()
	} else if s.ahead == nil && runtime.GOMAXPROCS(0) >= minParallelProcessors && !s.engine.isReadingAhead.Swap(true) {
		s.ahead = &readAhead{snapshot: s, bounds: s.engine.splitRange(s.stopKey, s.end), canceled: make(chan struct{})}
	}
	s.stopKey, s.end = nil, bytes.Clone(end)
	visitRow := func(key, value []byte) bool {
		if !visit(key, value) {
			s.stopKey = bytes.Clone(key)
		}
		return s.stopKey == nil
	}
	if s.ahead == nil {
		return scanReader(s.view, start, end, visitRow)
	}
	err := s.ahead.visitRows(visitRow)
	if s.stopKey == nil {
		s.endReadAhead()
	}
	return err
}

// splitRange returns start, the first keys of the tables of the level that holds most of the range, and end.
func (e *engine) splitRange(start, end []byte) [][]byte {
	levels, _ := e.db.SSTables() // Fails only with options.
	var maxLevelBytes uint64
	var bounds [][]byte
	for _, tables := range levels {
		var levelBytes uint64
		var firstKeys [][]byte
		for _, table := range tables {
			if key := table.Smallest.UserKey; bytes.Compare(start, key) < 0 && bytes.Compare(key, end) < 0 {
				levelBytes, firstKeys = levelBytes+table.Size, append(firstKeys, key)
			}
		}
		if levelBytes > maxLevelBytes {
			maxLevelBytes, bounds = levelBytes, firstKeys
		}
	}
	bounds = append(bounds, start, end)
	slices.SortFunc(bounds, bytes.Compare)
	return bounds
}

func (a *readAhead) startReader(start, end []byte) rangeReader {
	blocks := make(chan *rowBlock, maxQueuedBlocks)
	block := newRowBlock()
	sendBlock := func() bool {
		select {
		case blocks <- block:
			block = newRowBlock()
			return true
		case <-a.canceled:
			return false
		}
	}
	return rangeReader{blocks, startOperation(func() error {
		defer close(blocks)
		var pacer yield.Pacer
		err := scanReader(a.snapshot.view, start, end, func(key, value []byte) bool {
			pacer.RecordStep()
			return !block.addRow(key, value) || sendBlock()
		})
		sendBlock()
		return err
	})}
}

// visitRows keeps the row on which visit stops.
func (a *readAhead) visitRows(visit func(key, value []byte) bool) error {
	for {
		if a.block != nil {
			if !a.block.visitRows(visit) {
				return nil
			}
			a.block.releaseBlock()
		}
		for ; len(a.readers) < rangeReaderCount && len(a.bounds) > 1; a.bounds = a.bounds[1:] {
			a.readers = append(a.readers, a.startReader(a.bounds[0], a.bounds[1]))
		}
		if len(a.readers) == 0 {
			return nil
		}
		if a.block = <-a.readers[0].blocks; a.block != nil {
			continue
		}
		err := <-a.readers[0].result
		if a.readers = a.readers[1:]; err != nil {
			return classifyError(err)
		}
	}
}

func (s *snapshot) endReadAhead() {
	if a := s.ahead; a != nil {
		close(a.canceled)
		for _, reader := range a.readers {
			for block := range reader.blocks {
				block.releaseBlock()
			}
		}
		s.ahead = nil
		s.engine.isReadingAhead.Store(false)
	}
}
