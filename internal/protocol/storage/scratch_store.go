package storage

import (
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

// scratchBudgetBytes only sizes the chunks of a scratchStore, which evicts nothing.
const scratchBudgetBytes = 1 << 20

// scratchStore is a row table over a State. It has no checkpoints, and is not charged to the node's budgets.
type scratchStore struct {
	*State
	written *rowtable.Table
}

// unfiltered is the rowtable.Filter of a scratchStore, whose State decides every key without a row.
type unfiltered struct{}

func (unfiltered) PrefetchHash(uint64)               {}
func (unfiltered) MayContain([]byte, uint64) bool    { return true }
func (unfiltered) IsKnownAbsent([]byte, uint64) bool { return false }
func (unfiltered) AddHashes([]uint64)                {}

// NewScratchStore returns a view of s that keeps its own writes in memory. It is valid until s changes.
func (s *State) NewScratchStore() kv.Store {
	return &scratchStore{s, rowtable.New(rowtable.NewBudget(scratchBudgetBytes), unfiltered{})}
}

// Get implements kv.Store.
func (s *scratchStore) Get(key []byte) []byte {
	if value, isDecided := s.written.Get(key, rowtable.HashKey(key), true); isDecided {
		return s.copyValue(value)
	}
	return s.State.Get(key)
}

// Scan implements kv.Store.
func (s *scratchStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	_ = s.written.Scan(start, end, true, visit, func(start, end []byte, _ *int, visit visitFunc) error {
		s.State.Scan(start, end, visit) // Reports its own errors.
		return nil
	})
}

// Set implements kv.Store.
func (s *scratchStore) Set(key, value []byte) { s.written.Set(key, value) }

// Delete implements kv.Store.
func (s *scratchStore) Delete(key []byte) { s.written.Set(key, nil) }

// DeleteRange implements kv.Store.
func (s *scratchStore) DeleteRange(start, end []byte) { s.written.DeleteRange(start, end) }
