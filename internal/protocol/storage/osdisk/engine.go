package osdisk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk/pointread"
)

// engine implements disk.Engine.
type engine struct {
	db      *pebble.DB
	options *pebble.Options
	faults  *faultReporter
	pacer   *compactionPacer
	// reader must run every write and flush of db.
	reader        *pointread.Reader
	fallbackCount atomic.Uint64

	tableDirectory string
	tableCount     atomic.Uint64
	isReadingAhead atomic.Bool
	// bulkBlockSlots has an element for each block of a bulk batch that waits for its writer.
	bulkBlockSlots chan struct{}

	mutex     sync.Mutex
	snapshots map[*snapshot]struct{}
}

// OpenEngine implements disk.Disk.
func (d *Disk) OpenEngine(mayCreate bool, onFault func(error)) (disk.Engine, error) {
	faults := &faultReporter{logger: d.options.Logger, onFault: onFault, failed: make(chan struct{})}
	pacer := &compactionPacer{}
	fileSystem := vfs.Default
	if d.options.IsScratch {
		fileSystem = &scratchFileSystem{FS: fileSystem}
	}
	options := newPebbleOptions(d.options, fileSystem, faults, pacer)
	options.ErrorIfNotExists = !mayCreate
	reader := pointread.NewReader(fileSystem, d.getPath(engineName), disk.DefaultIndexBytes)
	options.EventListener.TableDeleted = reader.ForgetTable
	e := &engine{options: options, faults: faults, pacer: pacer, reader: reader, bulkBlockSlots: newBulkBlockSlots(), snapshots: map[*snapshot]struct{}{}}
	err := faults.runToCompletion(func() (err error) {
		if e.db, err = openVerified(d.getPath(engineName), options); err != nil {
			return err
		}
		if err := e.resetTableDirectory(d.getPath(engineName)); err != nil {
			return errors.Join(err, e.db.Close())
		}
		return nil
	})
	if err != nil {
		return nil, classifyError(err)
	}
	pacer.db.Store(e.db)
	reader.Start(e.db, options)
	return e, nil
}

func (e *engine) Get(key []byte) ([]byte, error) {
	if value, isDecided := e.reader.Get(key); isDecided {
		return value, nil
	}
	return e.getFromPebble(key)
}

func (e *engine) BeginReads(keys [][]byte) disk.Reads { return &reads{e, e.reader.BeginReads(keys)} }

type reads struct {
	engine   *engine
	searches []pointread.Search
}

func (r *reads) FinishRead(index int) ([]byte, error) {
	if value, isDecided := r.searches[index].FinishSearch(); isDecided {
		return value, nil
	}
	return r.engine.getFromPebble(r.searches[index].GetKey())
}

func (e *engine) LimitIndexBytes(limitBytes int64) { e.reader.SetLimitBytes(limitBytes) }

func (e *engine) GetReadStatistics() disk.ReadStatistics {
	s := e.reader.GetStatistics()
	return disk.ReadStatistics{
		IndexBytes: s.ResidentBytes, IndexDemandBytes: s.DemandBytes,
		AheadReadCount: s.AheadReadCount, BlockingReadCount: s.BlockingReadCount, FallbackCount: e.fallbackCount.Load(),
	}
}

func (e *engine) getFromPebble(key []byte) ([]byte, error) {
	e.fallbackCount.Add(1)
	value, closer, err := e.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, classifyError(err)
	}
	return bytes.Clone(value), classifyError(closer.Close())
}

func (e *engine) FindLastKey(start, end []byte) (key []byte, err error) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nil, classifyError(err)
	}
	if iterator.Last() {
		key = bytes.Clone(iterator.Key())
	}
	return key, classifyError(iterator.Close())
}

func (e *engine) EstimateKeyCount(start, end []byte) (int, error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(start, end), pebble.WithProperties(), pebble.WithApproximateSpanBytes())
	var keyCount float64
	for _, table := range slices.Concat(levels...) {
		keyCount += float64(table.Properties.NumEntries) * float64(table.ApproximateSpanBytes) / float64(table.Size)
	}
	return int(keyCount), classifyError(err)
}

func (e *engine) EstimateByteCount(start, end []byte) (uint64, error) {
	byteCount, err := e.db.EstimateDiskUsage(start, end)
	return byteCount, classifyError(err)
}

func (e *engine) CaptureKeys() disk.KeySet { return e.reader.CaptureKeys() }

func (e *engine) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return scanReader(e.db, start, end, visit)
}

func (e *engine) ScanCounting(start, end []byte, skippedCount *int, visit func(key, value []byte) bool) error {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return classifyError(err)
	}
	countSkipped := func(visitedCount int) {
		*skippedCount += max(int(iterator.Stats().InternalStats.PointCount)-visitedCount, 0)
		iterator.ResetStats()
	}
	err = visitRows(iterator, func(key, value []byte) bool {
		countSkipped(1)
		return visit(key, value)
	})
	countSkipped(0)
	return classifyError(errors.Join(err, iterator.Close()))
}

func scanReader(reader pebble.Reader, start, end []byte, visit func(key, value []byte) bool) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return classifyError(err)
	}
	return classifyError(errors.Join(visitRows(iterator, visit), iterator.Close()))
}

func visitRows(iterator *pebble.Iterator, visit func(key, value []byte) bool) error {
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			return err
		}
	}
	return nil
}

// WrittenBytes counts the bytes of the tables that an engine has written since it was opened.
type WrittenBytes struct{ Ingested, Flushed, Compacted uint64 }

// GetWrittenBytes counts a compaction once it has finished.
func (e *engine) GetWrittenBytes() (written WrittenBytes) {
	for _, level := range e.db.Metrics().Levels {
		written.Ingested += level.TableBytesIngested
		written.Flushed += level.TableBytesFlushed
		written.Compacted += level.TableBytesCompacted
	}
	return written
}

func (e *engine) Flush() error {
	return classifyError(e.faults.runInterruptibly(func() error { return e.reader.RunFlush(e.db.Flush) }))
}

func (e *engine) Close() error {
	e.pacer.db.Store(nil)
	return e.faults.runToCompletion(func() error {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		var err error
		for s := range e.snapshots {
			err = errors.Join(err, s.closeView())
		}
		clear(e.snapshots)
		e.reader.Close()
		return errors.Join(err, e.db.Close())
	})
}

func (e *engine) NewBatch(sizeHint int) disk.Batch {
	return &batch{writes: e.db.NewBatchWithSize(sizeHint), engine: e}
}

// batch ignores the errors of Pebble's write methods, which only an indexed batch returns.
type batch struct {
	engine *engine
	writes *pebble.Batch
	keys   pointread.WrittenKeys
}

func (b *batch) Set(key, value []byte) {
	b.keys.AddKey(key)
	_ = b.writes.Set(key, value, nil)
}

func (b *batch) Delete(key []byte) {
	b.keys.AddKey(key)
	_ = b.writes.Delete(key, nil)
}

func (b *batch) DeleteRange(start, end []byte) {
	b.keys.AddRange(start, end)
	_ = b.writes.DeleteRange(start, end, nil)
}

func (*batch) MarkBoundary([]byte) {}

func (b *batch) Discard() { _ = b.writes.Close() } // It fails only for a closed batch.

func (b *batch) Commit() error {
	commitWrites := func() error { return errors.Join(b.writes.Commit(pebble.NoSync), b.writes.Close()) }
	err := b.engine.faults.runInterruptibly(func() error { return b.engine.reader.RunWrite(&b.keys, commitWrites) })
	if err != nil {
		return fmt.Errorf("commit batch: %w", classifyError(err))
	}
	return nil
}

func (e *engine) NewSnapshot() disk.Snapshot {
	s := &snapshot{engine: e, view: e.db.NewSnapshot()}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.snapshots[s] = struct{}{}
	return s
}

type snapshot struct {
	engine *engine
	view   *pebble.Snapshot

	mutex sync.Mutex
	// The last Scan had the argument end, and stopped at stopKey unless that is nil. ahead may be nil.
	stopKey, end []byte
	ahead        *readAhead
}

func (s *snapshot) closeView() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endReadAhead()
	return s.view.Close()
}

func (s *snapshot) Close() {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if _, isOpen := s.engine.snapshots[s]; isOpen {
		delete(s.engine.snapshots, s)
		_ = s.closeView() // Never fails.
	}
}
