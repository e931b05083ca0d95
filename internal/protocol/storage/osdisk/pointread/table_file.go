package pointread

import (
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileSet bounds the descriptors of a Reader.
type fileSet struct {
	fileSystem   vfs.FS
	openCount    atomic.Int64
	maxOpenCount int64
}

// tableFile stays open from its first use if its set has room. Otherwise each use opens it,
// which costs a few microseconds, so the limit of descriptors does not bound the number of tables.
type tableFile struct {
	set  *fileSet
	path string
	// mutex keeps kept open during a use, and guards the fields below.
	mutex    sync.RWMutex
	kept     vfs.File
	isClosed bool
}

func (f *tableFile) openFile() (vfs.File, error) {
	return f.set.fileSystem.Open(f.path, vfs.RandomReadsOption)
}

func (f *tableFile) useFile(use func(vfs.File) error) error {
	f.mutex.RLock()
	if f.kept != nil {
		defer f.mutex.RUnlock()
		return use(f.kept)
	}
	isClosed := f.isClosed
	if f.mutex.RUnlock(); isClosed {
		return fs.ErrClosed
	}
	file, err := f.openFile()
	if err != nil {
		return err
	}
	defer f.keepOrClose(file)
	return use(file)
}

func (f *tableFile) keepOrClose(file vfs.File) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.set.openCount.Add(1) <= f.set.maxOpenCount && f.kept == nil && !f.isClosed {
		f.kept = file
		return
	}
	f.set.openCount.Add(-1)
	_ = file.Close() // It was not written.
}

func (f *tableFile) readAt(buffer []byte, offset uint64) error {
	return f.useFile(func(file vfs.File) error {
		_, err := file.ReadAt(buffer, int64(offset))
		return err
	})
}

// readAhead asks the kernel to read a range into the page cache, and does not wait. The read that follows reports any error.
func (f *tableFile) readAhead(offset, length uint64) {
	_ = f.useFile(func(file vfs.File) error { return file.Prefetch(int64(offset), int64(length)) })
}

func (f *tableFile) closeFile() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed = true; f.kept != nil {
		_ = f.kept.Close() // It was not written.
		f.kept = nil
		f.set.openCount.Add(-1)
	}
}
