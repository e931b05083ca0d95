package osdisk

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

// engineFileSystem is the file system of one Pebble instance. An instance that
// does not close after a fault is abandoned, and another then opens the same
// path, so the first must keep no lock and touch no file.
type engineFileSystem struct {
	vfs.FS
	faults *faultReporter
	pacer  *compactionPacer
}

// maxAbandonedOperationCount lets an abandoned engine's background work fail, after which its pending Close frees its memory.
// Later operations block, because Pebble retries an error for ever unless Close has begun.
const maxAbandonedOperationCount = 10_000

var errAbandoned = errors.New("the engine was abandoned after a fault")

func newEngineFileSystem(base vfs.FS, faults *faultReporter, pacer *compactionPacer) vfs.FS {
	var refusedCount atomic.Int64
	return engineFileSystem{errorfs.Wrap(base, errorfs.InjectorFunc(func(errorfs.Op) error {
		if !faults.isAbandoned.Load() {
			return nil
		}
		if refusedCount.Add(1) > maxAbandonedOperationCount {
			select {}
		}
		return errAbandoned
	})), faults, pacer}
}

func (fs engineFileSystem) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return directoryFile{directory, fs.faults}, nil
}

// directoryFile returns no error from Sync, on which Pebble would panic, also on its own goroutines.
type directoryFile struct {
	vfs.File
	faults *faultReporter
}

func (f directoryFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		f.faults.Fatalf("sync directory: %v", err)
	}
	return nil
}

// Lock takes no lock: the Disk holds one on the whole data directory.
func (engineFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

const (
	// tableWriteBytes is the size of a write to a table. Pebble's own writes, one
	// unaligned block each, cost four times as much CPU in the kernel.
	tableWriteBytes = 256 << 10
	// compactionCategory is the category with which Pebble creates the output of a compaction.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

func (fs engineFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !isTablePath(name) {
		return file, err
	}
	var writer io.Writer = file
	if category == compactionCategory {
		writer = fs.pacer.wrapWriter(file)
	}
	buffer := tableBuffers.Get().(*bufio.Writer)
	buffer.Reset(writer)
	return &tableFile{file, buffer}, nil
}

// tableBuffers spare each table its own buffer, which is often larger than the table.
var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableWriteBytes) }}

// tableFile buffers the writes of a table.
type tableFile struct {
	vfs.File
	// buffer is nil after Close.
	buffer *bufio.Writer
}

func (f *tableFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *tableFile) Sync() error { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }

func (f *tableFile) SyncData() error { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }

// SyncTo only starts write-back, so it leaves the buffer alone and never reports a full sync.
func (f *tableFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *tableFile) Close() error {
	if f.buffer == nil {
		return os.ErrClosed
	}
	flushErr := f.buffer.Flush()
	f.buffer.Reset(nil)
	tableBuffers.Put(f.buffer)
	f.buffer = nil
	return cmp.Or(flushErr, f.File.Close())
}

func (fs engineFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err == nil && isTablePath(name) {
		if err := checkTableVersion(file); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, err
}

// checkTableVersion refuses the one damaged footer on which Pebble panics, also on its own goroutines.
// Row tables have version 4 and no footer checksum, and one bit makes that 5, which no release has written.
func checkTableVersion(table vfs.File) error {
	const versionOffsetFromEnd, refusedVersion = 12, 5
	info, err := table.Stat()
	if err != nil || info.Size() < versionOffsetFromEnd {
		return err
	}
	var version [1]byte
	if _, err := table.ReadAt(version[:], info.Size()-versionOffsetFromEnd); err != nil || version[0] != refusedVersion {
		return err
	}
	return fmt.Errorf("%w: table %s has version %d", disk.ErrCorrupt, info.Name(), refusedVersion)
}

func isTablePath(name string) bool {
	return filepath.Ext(name) == ".sst" || filepath.Base(filepath.Dir(name)) == tableDirectoryName
}
