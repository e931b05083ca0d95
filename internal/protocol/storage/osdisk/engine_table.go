package osdisk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	// minTableBatchBytes is the size from which a table of its own costs less than the memtable.
	minTableBatchBytes = 256 << 10
	// minSplitTableBytes is the size from which a table ends at a boundary.
	minSplitTableBytes = 4 << 20
	// tableDirectoryName, inside the engine's directory, holds the tables that are not yet ingested.
	tableDirectoryName = "ingest"
)

// resetTableDirectory deletes the tables that a crash left behind.
func (e *engine) resetTableDirectory(engineDirectory string) error {
	e.tableDirectory = filepath.Join(engineDirectory, tableDirectoryName)
	return errors.Join(e.options.FS.RemoveAll(e.tableDirectory), e.options.FS.MkdirAll(e.tableDirectory, 0o700))
}

// NewSortedBatch writes a large batch as a few tables, which Pebble ingests. That
// skips the memtable, whose skiplist costs several cache misses for each row.
func (e *engine) NewSortedBatch(sizeHint int) disk.Batch {
	if sizeHint < minTableBatchBytes {
		return e.NewBatch(sizeHint)
	}
	return e.newTableBatch(0)
}

func (e *engine) newTableBatch(level int) *tableBatch {
	b := &tableBatch{engine: e, path: filepath.Join(e.tableDirectory, strconv.FormatUint(e.tableCount.Add(1), 10))}
	file, err := e.options.FS.Create(b.path, vfs.WriteCategoryUnspecified)
	if b.err = err; err == nil {
		// Writing back as it goes keeps the final sync from delaying the log's.
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.options.BytesPerSync})
		b.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.options.MakeWriterOptions(level, e.db.TableFormat()))
	}
	return b
}

// tableBatch ignores writes after its first error, which Commit returns.
type tableBatch struct {
	engine *engine
	path   string
	// writer is nil if the file could not be created or closed.
	writer *sstable.Writer
	err    error
	// earlierPaths are those of the batch's closed tables. rangeEnd is the end of its last range deletion.
	earlierPaths []string
	rangeEnd     []byte
}

// MarkBoundary begins another table. Pebble stops adding tables to a compaction of level 0 once one would take it past
// 100 MiB and grow it by half. So it would merge large tables one at a time, and rewrite the next level for each.
func (b *tableBatch) MarkBoundary(nextKey []byte) {
	// The tables of one ingestion must not overlap.
	if b.err != nil || b.writer.Raw().EstimatedSize() < minSplitTableBytes || bytes.Compare(b.rangeEnd, nextKey) > 0 {
		return
	}
	if b.err, b.writer = b.closeWriter(), nil; b.err == nil {
		next := b.engine.newTableBatch(0)
		b.earlierPaths = append(b.earlierPaths, b.path)
		b.path, b.writer, b.err = next.path, next.writer, next.err
	}
}

func (b *tableBatch) Set(key, value []byte) {
	if b.err == nil {
		b.err = b.writer.Set(key, value)
	}
}

func (b *tableBatch) Delete(key []byte) {
	if b.err == nil {
		b.err = b.writer.Delete(key)
	}
}

// DeleteRange does not affect the keys of this batch, which share its sequence number.
func (b *tableBatch) DeleteRange(start, end []byte) {
	if b.err == nil {
		b.err, b.rangeEnd = b.writer.DeleteRange(start, end), bytes.Clone(end)
	}
}

func (b *tableBatch) Commit() error {
	return b.engine.ingestTables(b.closeWriter(), append(b.earlierPaths, b.path)...)
}

// Discard ignores errors, since the next opening deletes the files that remain.
func (b *tableBatch) Discard() {
	_ = b.closeWriter()
	for _, path := range append(b.earlierPaths, b.path) {
		_ = b.engine.options.FS.Remove(path)
	}
}

func (b *tableBatch) closeWriter() error {
	if b.writer == nil {
		return b.err
	}
	return cmp.Or(b.err, b.writer.Close())
}

// ingestTables adds the tables atomically, unless writing them has failed with err.
func (e *engine) ingestTables(err error, paths ...string) error {
	if err == nil {
		ingestPaths := func() error { return e.db.Ingest(context.Background(), paths) }
		err = e.faults.runInterruptibly(func() error { return e.reader.RunIngestion(ingestPaths) })
	}
	if err != nil {
		return fmt.Errorf("ingest table: %w", classifyError(err))
	}
	return nil
}
