package osdisk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nivara-health/quorate/internal/storage/disk"
)

const (
	// minTableBatchBytes is the size from which a table of its own costs less than the memtable.
	minTableBatchBytes = 256 << 10
	// tableDirectoryName, inside the engine's directory, holds the tables that are not yet ingested.
	tableDirectoryName = "ingest"
)

// resetTableDirectory deletes the tables that a crash left behind.
func (e *engine) resetTableDirectory(engineDirectory string) error {
	e.tableDirectory = filepath.Join(engineDirectory, tableDirectoryName)
	return errors.Join(e.options.FS.RemoveAll(e.tableDirectory), e.options.FS.MkdirAll(e.tableDirectory, 0o700))
}

// NewSortedBatch writes a large batch as one table, which Pebble ingests. That
// skips the memtable, whose skiplist costs several cache misses for each row.
func (e *engine) NewSortedBatch(sizeHint int) disk.Batch {
	if sizeHint < minTableBatchBytes {
		return e.NewBatch(sizeHint)
	}
	return e.newTableBatch(0)
}

// NewBulkBatch writes a table in the format of the last level, where Pebble puts
// a table that overlaps no other. No compaction then has to rewrite it.
func (e *engine) NewBulkBatch() disk.Batch { return e.newTableBatch(len(e.options.Levels) - 1) }

func (e *engine) newTableBatch(level int) disk.Batch {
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
	// writer is nil if the file could not be created.
	writer *sstable.Writer
	err    error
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
		b.err = b.writer.DeleteRange(start, end)
	}
}

func (b *tableBatch) Commit() error {
	if b.writer != nil {
		b.err = cmp.Or(b.err, b.writer.Close())
	}
	if b.err == nil {
		b.err = b.engine.faults.runInterruptibly(func() error { return b.engine.db.Ingest(context.Background(), []string{b.path}) })
	}
	if b.err != nil {
		return fmt.Errorf("ingest table: %w", classifyError(b.err))
	}
	return nil
}
