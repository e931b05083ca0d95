// Package faultstore makes one replica's state differ from the others', for fault tests.
package faultstore

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

// These keys are those of package core. It writes its metadata last in each entry.
const (
	rowPrefix   = 'r'
	metadataKey = 'm'
)

// Store changes rows as they are written. Their audit leaves and the storage
// checksums stay valid, as they would after a fault of the memory.
type Store struct {
	kv.Store
	isArmed       atomic.Bool
	hasChangedRow bool
	isDropping    atomic.Bool
	// corruptRows holds the corrupt rows that have not been written since.
	corruptRows map[string][]byte
	isDiscarded atomic.Bool
}

// CorruptNextRows changes the rows of the next entry that writes any. It is safe for concurrent use.
func (s *Store) CorruptNextRows() {
	s.isDiscarded.Store(false)
	s.isArmed.Store(true)
}

// DropNextRow discards the next write of a row, which no checksum shows. It is safe for concurrent use.
func (s *Store) DropNextRow() { s.isDropping.Store(true) }

// CancelCorruption reverses a CorruptNextRows that has not changed a row yet. Call it between entries.
func (s *Store) CancelCorruption() { s.isArmed.Store(false) }

// IsCorruptionDiscarded reports whether every corrupt row has changed other than by a write,
// as they do when a snapshot replaces the state. It is safe for concurrent use.
func (s *Store) IsCorruptionDiscarded() bool { return s.isDiscarded.Load() }

// Set implements kv.Store.
func (s *Store) Set(key, value []byte) {
	// This bit changes a number or a character, and leaves the encoding valid.
	const flippedBit = 2
	s.forgetCorruptRow(key)
	switch {
	case key[0] == rowPrefix && s.isDropping.Swap(false):
		return
	case s.isArmed.Load() && key[0] == rowPrefix && len(value) > 1:
		value = bytes.Clone(value)
		value[len(value)-1] ^= flippedBit
		if !s.hasChangedRow {
			s.corruptRows = map[string][]byte{}
		}
		s.corruptRows[string(key)], s.hasChangedRow = value, true
	case s.hasChangedRow && key[0] == metadataKey:
		s.isArmed.Store(false)
		s.hasChangedRow = false
	}
	s.Store.Set(key, value)
}

// SetShared implements kv.SharingStore. Core uses it only for the ledger.
func (s *Store) SetShared(key, value []byte) { kv.SetShared(s.Store, key, value) }

// Delete implements kv.Store.
func (s *Store) Delete(key []byte) {
	s.forgetCorruptRow(key)
	s.Store.Delete(key)
}

// DeleteRange implements kv.Store.
func (s *Store) DeleteRange(start, end []byte) {
	for key := range s.corruptRows {
		if string(start) <= key && key < string(end) {
			s.forgetCorruptRow([]byte(key))
		}
	}
	s.Store.DeleteRange(start, end)
}

// forgetCorruptRow precedes each write. A write over a row that is still corrupt may have spread the corruption.
func (s *Store) forgetCorruptRow(key []byte) {
	if s.corruptRows[string(key)] == nil || s.isArmed.Load() {
		return
	}
	isDiscarded := true
	for _, corruptKey := range slices.Sorted(maps.Keys(s.corruptRows)) {
		isDiscarded = isDiscarded && !bytes.Equal(s.Get([]byte(corruptKey)), s.corruptRows[corruptKey])
	}
	s.isDiscarded.Store(isDiscarded)
	s.corruptRows = nil
}
