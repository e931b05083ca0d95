package feedfile

// Only what the cursors will produce again is ever removed from an output. Anything else has another writer.

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/go-json-experiment/json"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/feed"
)

// errOtherWriter means that the output has no unsaved record of this cursor file, so another output may follow it.
var errOtherWriter = errors.New("each cursor file needs an output of its own; resume with a new one")

// openOutput removes the records that the last run wrote after its last save, and opens path for appending.
func (f *cursorFile) openOutput(path string) (err error) {
	if path, err = config.MakeAbsolutePath(path); err != nil {
		return err
	}
	if f.path == path {
		return fmt.Errorf("the output and the cursor file are both %s", path)
	}
	if f.output, err = os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, fileMode); err != nil {
		return err
	}
	info, _ := statFile(path)
	isRegular := info != nil && info.Mode().IsRegular()
	if isRegular {
		if err = syscall.Flock(int(f.output.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
			return fmt.Errorf("another process uses the output %s: %w", path, err)
		}
	}
	if err := f.truncatePreviousOutput(path); err != nil {
		return err
	}
	if isRegular {
		if err := f.recordOutputOwner(path); err != nil {
			return err
		}
	}
	f.OwnerPath = f.path
	if f.OutputPath, err = filepath.Rel(filepath.Dir(f.path), path); err != nil {
		return err
	}
	return config.SyncDirectory(filepath.Dir(path))
}

// getOutputPath returns the absolute form of OutputPath, or "".
func (f *cursorFile) getOutputPath() string {
	if f.OutputPath == "" {
		return ""
	}
	return filepath.Join(filepath.Dir(f.path), f.OutputPath)
}

// truncatePreviousOutput fails unless nextPath is then empty, or ends with the last record before Cursors.
func (f *cursorFile) truncatePreviousOutput(nextPath string) error {
	_, nextBytes := statFile(nextPath)
	isSame := isSameFile(f.getOutputPath(), nextPath)
	switch {
	case !isSame && nextBytes > 0:
		return fmt.Errorf("%s has %d bytes, but output_path in %s is %q; expected that file or an empty one",
			nextPath, nextBytes, f.path, f.OutputPath)
	case isSame && nextBytes < f.OutputBytes:
		return fmt.Errorf("%s has %d bytes, but %s records %d; name another output to continue without them",
			nextPath, nextBytes, f.path, f.OutputBytes)
	case isSame:
		return f.removeUnsavedRecords()
	}
	return f.finishOutput()
}

// removeUnsavedRecords truncates the file OutputPath to OutputBytes.
func (f *cursorFile) removeUnsavedRecords() error {
	path := f.getOutputPath()
	if f.isOutputSharedWithOriginal() {
		return fmt.Errorf("%s is the output of %s, of which %s is a copy: %w", path, f.OwnerPath, f.path, errOtherWriter)
	}
	_, byteCount := statFile(path)
	if byteCount <= f.OutputBytes {
		return nil
	}
	if err := f.checkOutputOwner(path); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := f.checkUnsavedLines(io.NewSectionReader(file, f.OutputBytes, byteCount-f.OutputBytes)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return errors.Join(file.Truncate(f.OutputBytes), file.Sync())
}

// isOutputSharedWithOriginal reports whether f is a copy of a cursor file that still has the same output.
func (f *cursorFile) isOutputSharedWithOriginal() bool {
	original := &cursorFile{path: f.OwnerPath}
	return !isSameFile(f.OwnerPath, f.path) && original.loadFields() == nil &&
		isSameFile(original.getOutputPath(), f.getOutputPath())
}

// checkUnsavedLines accepts an incomplete last line, and the zeros that a power loss leaves in unsynced data.
func (f *cursorFile) checkUnsavedLines(unsaved io.Reader) error {
	for reader, offset := bufio.NewReader(unsaved), f.OutputBytes; ; {
		line, err := reader.ReadBytes('\n')
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case bytes.IndexByte(line, 0) >= 0 || f.isUnreadRecord(line):
			offset += int64(len(line))
		case offset == f.OutputBytes:
			return fmt.Errorf("the line at byte %d does not follow the cursors in %s: %w", offset, f.path, errOtherWriter)
		default:
			return fmt.Errorf("the line at byte %d does not follow the cursors in %s; "+
				"move another writer's lines elsewhere, and truncate the file to %d bytes", offset, f.path, f.OutputBytes)
		}
	}
}

// isUnreadRecord reports whether line is a record that follows Cursors, and has only changes of Tables.
func (f *cursorFile) isUnreadRecord(line []byte) bool {
	var record client.ChangeRecord
	if json.Unmarshal(line, &record) != nil || record.Cursor == "" {
		return false
	}
	isOtherTable := func(change client.RowChange) bool {
		return !slices.Contains(f.Tables, change.EntityType+"/"+change.Table)
	}
	if len(f.Tables) > 0 && (len(record.Changes) == 0 || slices.ContainsFunc(record.Changes, isOtherTable)) {
		return false
	}
	cursor, isListed := f.Cursors[record.Partition]
	position, _ := feed.ParseCursor(cursor, uint32(record.Partition)) // An empty cursor precedes every leaf.
	return isListed && record.LeafIndex >= position.LeafIndex
}

func isSameFile(firstPath, secondPath string) bool {
	first, _ := statFile(firstPath)
	second, _ := statFile(secondPath)
	return os.SameFile(first, second)
}

// statFile returns nil and 0 if path is inaccessible.
func statFile(path string) (info fs.FileInfo, byteCount int64) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0
	}
	return info, info.Size()
}

// finishOutput precedes a run that changes Cursors without writing to the output.
func (f *cursorFile) finishOutput() error {
	if err := f.removeUnsavedRecords(); !errors.Is(err, errOtherWriter) {
		return err
	}
	return nil
}
