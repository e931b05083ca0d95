package kv

import (
	"bytes"
	"maps"
	"slices"
)

// scratchStore keeps its writes in memory, and only reads the embedded Store.
type scratchStore struct {
	Store
	// written has nil for a deleted key.
	written       map[string][]byte
	deletedRanges []keyRange
}

type keyRange struct{ start, end string }

func (r keyRange) containsKey(key string) bool { return r.start <= key && key < r.end }

// NewScratchStore returns a view of base whose writes do not reach base. It is for a few writes: each Scan visits them all.
func NewScratchStore(base Store) Store {
	return &scratchStore{Store: base, written: map[string][]byte{}}
}

// isShadowed reports whether a write has replaced the base's value of key.
func (s *scratchStore) isShadowed(key string) bool {
	_, isWritten := s.written[key]
	return isWritten || slices.ContainsFunc(s.deletedRanges, func(deleted keyRange) bool { return deleted.containsKey(key) })
}

func (s *scratchStore) Get(key []byte) []byte {
	if s.isShadowed(string(key)) {
		return s.written[string(key)]
	}
	return s.Store.Get(key)
}

func (s *scratchStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	var keys []string
	for key, value := range s.written {
		if value != nil && (keyRange{string(start), string(end)}).containsKey(key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	continues := true
	visitWrittenBelow := func(limit []byte) bool {
		for ; continues && len(keys) > 0 && keys[0] < string(limit); keys = keys[1:] {
			continues = visit([]byte(keys[0]), s.written[keys[0]])
		}
		return continues
	}
	s.Store.Scan(start, end, func(key, value []byte) bool {
		continues = visitWrittenBelow(key) && (s.isShadowed(string(key)) || visit(key, value))
		return continues
	})
	visitWrittenBelow(end)
}

func (s *scratchStore) Set(key, value []byte) { s.written[string(key)] = bytes.Clone(value) }

func (s *scratchStore) Delete(key []byte) { s.written[string(key)] = nil }

func (s *scratchStore) DeleteRange(start, end []byte) {
	deleted := keyRange{string(start), string(end)}
	maps.DeleteFunc(s.written, func(key string, _ []byte) bool { return deleted.containsKey(key) })
	s.deletedRanges = append(s.deletedRanges, deleted)
}
