package requestfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	redoSuffix = ".redo"
	// redoEntryBytes holds a record's index and the record.
	redoEntryBytes = 8 + recordBytes
)

// replacement is the new content of the record at index.
type replacement struct {
	index  int
	record idRecord
}

// recordReplacer overwrites records of an idLog. Concurrent calls share their syncs.
//
// A power loss can tear a record that spans two sectors, so the new records are first synced to a redo
// file. Neither the old nor the new ID of a record has been executed until the log is synced, so the
// redo file is needed only to tell a torn record from a corrupt one.
type recordReplacer struct {
	log         *os.File
	headerBytes int64
	redoPath    string

	mutex   sync.Mutex
	pending []replacement
	// writeMutex is held while replacements are written. It guards err.
	writeMutex sync.Mutex
	// err is the first failure. The redo file must then stay as it is.
	err error
}

// replaceRecords returns once replacements are durable.
func (r *recordReplacer) replaceRecords(replacements ...replacement) error {
	if len(replacements) == 0 {
		return nil
	}
	r.mutex.Lock()
	r.pending = append(r.pending, replacements...)
	r.mutex.Unlock()

	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.mutex.Lock()
	// If another call has taken replacements, it has written them. Later ones are left to their own calls.
	var batch []replacement
	if slices.Contains(r.pending, replacements[0]) {
		batch, r.pending = r.pending, nil
	}
	r.mutex.Unlock()
	if r.err == nil && len(batch) > 0 {
		if err := r.writeBatch(batch); err != nil {
			r.err = fmt.Errorf("store renewed command IDs: %w", err)
		}
	}
	return r.err
}

func (r *recordReplacer) writeBatch(batch []replacement) error {
	entries := make([]byte, 0, len(batch)*redoEntryBytes)
	for _, replaced := range batch {
		entries = replaced.record.appendEncoded(binary.BigEndian.AppendUint64(entries, uint64(replaced.index)))
	}
	redo, err := os.OpenFile(r.redoPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = redo.Write(entries)
	if err = errors.Join(err, redo.Sync(), redo.Close(), config.SyncDirectory(filepath.Dir(r.redoPath))); err != nil {
		return err
	}
	for entry := range slices.Chunk(entries, redoEntryBytes) {
		if _, err := r.log.WriteAt(entry[8:], r.getOffset(entry)); err != nil {
			return err
		}
	}
	return r.syncLog()
}

// syncLog removes the redo file once the log is durable.
func (r *recordReplacer) syncLog() error {
	if err := r.log.Sync(); err != nil {
		return err
	}
	return os.Remove(r.redoPath)
}

func (r *recordReplacer) getOffset(entry []byte) int64 {
	return r.headerBytes + int64(min(binary.BigEndian.Uint64(entry), math.MaxInt64/2/recordBytes))*recordBytes
}

// repairTornRecords completes the replacements that a crash has interrupted within a record.
func (r *recordReplacer) repairTornRecords() error {
	entries, err := os.ReadFile(r.redoPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for entry := range slices.Chunk(entries[:len(entries)-len(entries)%redoEntryBytes], redoEntryBytes) {
		var stored [recordBytes]byte
		if _, err := r.log.ReadAt(stored[:], r.getOffset(entry)); ignoreEOF(err) != nil {
			return err
		}
		_, isStoredValid := decodeRecord(&stored)
		_, isRedoValid := decodeRecord((*[recordBytes]byte)(entry[8:]))
		// A replacement keeps the line's number, but for its flags in the first byte, and the line's hash.
		if isStoredValid || !isRedoValid || !bytes.Equal(stored[1:24], entry[8:][1:24]) {
			continue
		}
		if _, err := r.log.WriteAt(entry[8:], r.getOffset(entry)); err != nil {
			return err
		}
	}
	return r.syncLog()
}
