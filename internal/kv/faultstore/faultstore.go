// Package faultstore makes one replica's state differ from the others', for fault tests.
package faultstore

import (
	"bytes"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/kv"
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
	// changedKey and changedValue are a corrupt row, until it is next written.
	changedKey, changedValue []byte
	isDiscarded              atomic.Bool
}

// CorruptNextRows changes the rows of the next entry that writes any. It is safe for concurrent use.
func (s *Store) CorruptNextRows() {
	s.isDiscarded.Store(false)
	s.isArmed.Store(true)
}

// IsCorruptionDiscarded reports whether a corrupt row has changed other than by a write,
// as it does when a snapshot replaces the state. It is safe for concurrent use.
func (s *Store) IsCorruptionDiscarded() bool { return s.isDiscarded.Load() }

// Set implements kv.Store.
func (s *Store) Set(key, value []byte) {
	// This bit changes a number or a character, and leaves the encoding valid.
	const flippedBit = 2
	if bytes.Equal(key, s.changedKey) {
		s.isDiscarded.Store(!s.isArmed.Load() && !bytes.Equal(s.Get(key), s.changedValue))
		s.changedKey = nil
	}
	switch {
	case s.isArmed.Load() && key[0] == rowPrefix && len(value) > 1:
		value, s.hasChangedRow = bytes.Clone(value), true
		value[len(value)-1] ^= flippedBit
		s.changedKey, s.changedValue = bytes.Clone(key), value
	case s.hasChangedRow && key[0] == metadataKey:
		s.isArmed.Store(false)
		s.hasChangedRow = false
	}
	s.Store.Set(key, value)
}

// Delete implements kv.Store.
func (s *Store) Delete(key []byte) {
	if bytes.Equal(key, s.changedKey) {
		s.changedKey = nil
	}
	s.Store.Delete(key)
}
