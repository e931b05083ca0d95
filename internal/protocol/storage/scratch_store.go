package storage

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

// scratchStore is a State under a layer that is never merged, and is not charged to the node's EntryMemory.
type scratchStore struct {
	*State
	layer *writeBuffer
}

// NewScratchStore returns a view of s that keeps its own writes in memory. It is valid until s changes.
func (s *State) NewScratchStore() kv.Store { return &scratchStore{s, newWriteBuffer()} }

// Get implements kv.Store.
func (s *scratchStore) Get(key []byte) []byte {
	if value, isDecided := s.layer.getValue(key, hashKey(key)); isDecided {
		return s.copyValue(value)
	}
	return s.State.Get(key)
}

// Scan implements kv.Store.
func (s *scratchStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(start, end) < 0 {
		scanLayers([]*writeBuffer{s.layer}, start, end, visit, s.State.Scan)
	}
}

// Set implements kv.Store.
func (s *scratchStore) Set(key, value []byte) { s.layer.writeRow(key, hashKey(key), value, false) }

// Delete implements kv.Store.
func (s *scratchStore) Delete(key []byte) { s.Set(key, nil) }

// DeleteRange implements kv.Store.
func (s *scratchStore) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		s.layer.deleteRange(start, end)
	}
}
