package pointread

import "github.com/cockroachdb/pebble/v2"

// KeySet is the keys of the tables that have a record from before its capture. It is safe for concurrent use.
type KeySet struct {
	reader *Reader
	// A view from epoch on has every such record, unless a later write has replaced it.
	epoch       uint64
	maxSequence pebble.SeqNum
}

// CaptureKeys returns a set with every key that RunFlush or an ingestion has put in a table.
func (r *Reader) CaptureKeys() *KeySet {
	captured := &KeySet{reader: r}
	r.invalidateView(func() { captured.epoch = r.epoch })
	levels, _ := r.db.SSTables() // Fails only with options.
	for _, tables := range levels {
		for index := range tables {
			captured.maxSequence = max(captured.maxSequence, tables[index].LargestSeqNum)
		}
	}
	return captured
}

// MayContain tests the filters of those tables. It reads no row, and does not depend on writes in progress.
func (s *KeySet) MayContain(key []byte) bool {
	r := s.reader
	current := r.lastView.Load()
	if current == nil || current.epoch < s.epoch {
		r.requestWork(nil)
		return true
	}
	if r.hasDeletedTable.Load() {
		r.requestWork(nil)
	}
	var buffer [maxStackCandidateCount]*table
	candidates, hash := current.listCandidates(buffer[:0], key, s.maxSequence), hashFilterKey(key)
	prefetchFilters(candidates, hash)
	for _, candidate := range candidates {
		index := candidate.index.Load()
		if index == nil {
			r.requestWork(candidate)
			return true
		}
		if index.mayContainHash(hash) {
			return true
		}
	}
	return false
}
