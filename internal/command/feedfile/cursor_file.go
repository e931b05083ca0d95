package feedfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/jsonfile"
)

const (
	formatVersion = 1
	fileMode      = 0o600
)

// cursorFile is a consumer's progress. Without a path, it is never stored.
type cursorFile struct {
	FormatVersion int `json:"format_version"`
	// Cursors is indexed by partition. It is empty for one that is read from its start, and has had no record yet.
	Cursors map[int]string `json:"cursors"`
	// The first OutputBytes of the file OutputPath hold the records before Cursors.
	// OutputPath is relative to this file's directory, so that the two can be moved or copied together.
	OutputPath  string `json:"output_path,omitempty"`
	OutputBytes int64  `json:"output_bytes,omitempty"`
	// OwnerPath is the absolute path that this file had when it last opened OutputPath. A copy has another.
	OwnerPath string `json:"owner_path,omitempty"`
	// Tables is the filter of the last run that wrote to OutputPath.
	Tables []string `json:"tables,omitempty"`

	// path is absolute, and no symbolic link, which a save would replace.
	path string
	// lock is a second file, because each save replaces the first.
	lock, output *os.File
}

// openCursorFile returns an empty cursorFile if path does not exist. The caller must close it.
func openCursorFile(path string) (_ *cursorFile, err error) {
	f := &cursorFile{Cursors: map[int]string{}}
	if path == "" {
		return f, nil
	}
	if f.path, err = config.ResolveLinkTarget(path); err != nil {
		return nil, err
	}
	if f.lock, err = os.OpenFile(f.path+".lock", os.O_CREATE|os.O_RDWR, fileMode); err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("another process uses the cursor file %s: %w", path, err)
	} else if err = f.loadFields(); errors.Is(err, fs.ErrNotExist) {
		f.FormatVersion, err = formatVersion, nil
	}
	if err != nil {
		f.closeFiles()
		return nil, err
	}
	return f, nil
}

func (f *cursorFile) loadFields() error { return jsonfile.Load(f.path, f, f.validateFields) }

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
