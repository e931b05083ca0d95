// Package kvtest provides an in-memory kv.Store for tests.
package kvtest

import (
	"bytes"

	"github.com/google/btree"
)

type pair struct {
	key   string
	value []byte
}

// Store implements kv.Store.
type Store struct {
	// Fault is what Err returns.
	Fault error
	pairs *btree.BTreeG[pair]
}

// NewStore returns an empty Store.
func NewStore() *Store {
	return &Store{pairs: btree.NewG(16, func(a, b pair) bool { return a.key < b.key })}
}

// Clone returns an independent copy.
func (s *Store) Clone() *Store { return &Store{pairs: s.pairs.Clone()} }

// Get implements kv.Store.
func (s *Store) Get(key []byte) []byte {
	found, _ := s.pairs.Get(pair{key: string(key)})
	return found.value
}

// Scan implements kv.Store.
func (s *Store) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.pairs.AscendRange(pair{key: string(start)}, pair{key: string(end)}, func(p pair) bool {
		return visit([]byte(p.key), p.value)
	})
}

// Set implements kv.Store.
func (s *Store) Set(key, value []byte) {
	s.pairs.ReplaceOrInsert(pair{string(key), bytes.Clone(value)})
}

// Delete implements kv.Store.
func (s *Store) Delete(key []byte) { s.pairs.Delete(pair{key: string(key)}) }

// PrefetchKeys implements kv.Store.
func (*Store) PrefetchKeys([][]byte) {}

// DeleteRange implements kv.Store.
func (s *Store) DeleteRange(start, end []byte) {
	s.Clone().Scan(start, end, func(key, _ []byte) bool {
		s.Delete(key)
		return true
	})
}

// Err implements kv.Store.
func (s *Store) Err() error { return s.Fault }
