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
	OutputPath  string `json:"output_path,omitempty"`
	OutputBytes int64  `json:"output_bytes,omitempty"`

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
	if ownPath, _ := filepath.Abs(f.path); ownPath == path {
		return fmt.Errorf("the output and the cursor file are both %s", path)
	}
	var previousBytes int64
	if info, err := os.Stat(f.OutputPath); err == nil {
		previousBytes = info.Size()
	}
	if previousBytes > f.OutputBytes {
		if err := os.Truncate(f.OutputPath, f.OutputBytes); err != nil {
			return err
		}
	} else if previousBytes < f.OutputBytes && path == f.OutputPath {
		return fmt.Errorf("%s has %d bytes, but %s records %d; name another output to continue without them",
			path, previousBytes, f.path, f.OutputBytes)
	}
	if f.output, err = os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, fileMode); err != nil {
		return err
	}
	f.OutputPath = path
	return config.SyncDirectory(filepath.Dir(path))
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
