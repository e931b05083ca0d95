package feedfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/jsonfile"
)

const (
	formatVersion = 1
	fileMode      = 0o600
)

// cursorFile is a consumer's progress. Without a path, it is never stored.
type cursorFile struct {
	FormatVersion int `json:"format_version"`
	// Cursors is indexed by partition.
	Cursors map[int]string `json:"cursors"`
	// The first OutputBytes of the file OutputPath hold the records before Cursors.
	// OutputPath is relative to this file's directory, so that the two can be moved or copied together.
	OutputPath  string `json:"output_path,omitempty"`
	OutputBytes int64  `json:"output_bytes,omitempty"`
	// OwnerPath is the absolute path that this file had when it last opened OutputPath. A copy has another.
	OwnerPath string `json:"owner_path,omitempty"`

	path string
	// lock is a second file, because each save replaces the first.
	lock, output *os.File
}

// openCursorFile returns an empty cursorFile if path does not exist. The caller must close it.
func openCursorFile(path string) (_ *cursorFile, err error) {
	f := &cursorFile{path: path, Cursors: map[int]string{}}
	if path == "" {
		return f, nil
	}
	if f.lock, err = os.OpenFile(path+".lock", os.O_CREATE|os.O_RDWR, fileMode); err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("another process uses the cursor file %s: %w", path, err)
	} else if err = jsonfile.Load(path, f, f.validateFields); errors.Is(err, fs.ErrNotExist) {
		f.FormatVersion, err = formatVersion, nil
	}
	if err != nil {
		f.closeFiles()
		return nil, err
	}
	return f, nil
}

func (f *cursorFile) validateFields() error {
	if f.FormatVersion != formatVersion || f.OutputBytes < 0 {
		return fmt.Errorf("format_version is %d and output_bytes is %d, expected %d and at least 0",
			f.FormatVersion, f.OutputBytes, formatVersion)
	}
	return nil
}

// closeFiles ignores errors, since saveCursors has synced whatever counts.
func (f *cursorFile) closeFiles() {
	_ = f.output.Close()
	_ = f.lock.Close()
}

// openOutput removes the records that the last run wrote after its last save, and opens path for appending.
func (f *cursorFile) openOutput(path string) (err error) {
	if path, err = filepath.Abs(path); err != nil {
		return err
	}
	ownPath, err := filepath.Abs(f.path)
	if err != nil {
		return err
	}
	if ownPath == path {
		return fmt.Errorf("the output and the cursor file are both %s", path)
	}
	if f.OutputPath != "" {
		if err := f.truncatePreviousOutput(ownPath, path); err != nil {
			return err
		}
	}
	if f.output, err = os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, fileMode); err != nil {
		return err
	}
	f.OwnerPath = ownPath
	if f.OutputPath, err = filepath.Rel(filepath.Dir(ownPath), path); err != nil {
		return err
	}
	return config.SyncDirectory(filepath.Dir(path))
}

// truncatePreviousOutput fails unless nextPath is then empty, or ends with the last record before Cursors.
func (f *cursorFile) truncatePreviousOutput(ownPath, nextPath string) error {
	previousPath := filepath.Join(filepath.Dir(ownPath), f.OutputPath)
	previous, previousBytes := statFile(previousPath)
	next, nextBytes := statFile(nextPath)
	switch isSame := previousPath == nextPath || os.SameFile(previous, next); {
	case !isSame && nextBytes > 0:
		return fmt.Errorf("%s has %d bytes, but output_path in %s names %s; expected that file or an empty one",
			nextPath, nextBytes, f.path, previousPath)
	case isSame && previousBytes < f.OutputBytes:
		return fmt.Errorf("%s has %d bytes, but %s records %d; name another output to continue without them",
			nextPath, previousBytes, f.path, f.OutputBytes)
	case previousBytes > f.OutputBytes && (isSame || ownPath == f.OwnerPath):
		return os.Truncate(previousPath, f.OutputBytes)
	}
	return nil
}

// statFile returns nil and 0 if path is inaccessible.
func statFile(path string) (info fs.FileInfo, byteCount int64) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0
	}
	return info, info.Size()
}

// saveCursors requires that the output ends with the last record before Cursors.
func (f *cursorFile) saveCursors() error {
	if f.path == "" {
		return nil
	}
	if f.output != nil {
		info, err := f.output.Stat()
		if err = errors.Join(err, f.output.Sync()); err != nil {
			return err
		}
		f.OutputBytes = info.Size()
	}
	return config.WriteJSONFile(f.path, f)
}
