package storage

import "github.com/nivara-health/quorate/internal/contract/kv"

// scratchStore is an Overlay whose one layer is never merged, and is not charged to the node's EntryMemory.
type scratchStore struct{ Overlay }

// NewScratchStore returns a view of s that keeps its own writes in memory. It is valid until s changes.
func (s *State) NewScratchStore() kv.Store {
	return &scratchStore{Overlay{state: s, layers: []*writeBuffer{spareLayers.Get().(*writeBuffer)}}}
}

// Set implements kv.Store.
func (s *scratchStore) Set(key, value []byte) { s.layers[0].writeRow(key, hashKey(key), value, false) }

// Delete implements kv.Store.
func (s *scratchStore) Delete(key []byte) { s.Set(key, nil) }
