package pointread

import "github.com/cockroachdb/pebble/v2"

// KeySet is the keys of the tables that have a record from before its capture. It is safe for concurrent use.
type KeySet struct {
	reader *Reader
	// Every later view has each record up to maxSequence, unless a later write has replaced it.
	maxSequence pebble.SeqNum
}

// CaptureKeys returns a set with every key that RunFlush or an ingestion has put in a table.
func (r *Reader) CaptureKeys() *KeySet { return &KeySet{r, r.view.Load().maxSequence} }

// MayContain tests the parts of those tables' filters that are in memory. It never waits for the disk.
func (s *KeySet) MayContain(key []byte) bool {
	current := s.reader.view.Load()
	if !current.isComplete {
		return true
	}
	var buffer [maxStackCandidateCount]*table
	candidates, hash := current.listCandidates(buffer[:0], key, s.maxSequence), hashFilterKey(key)
	prefetchFilters(candidates, hash)
	for _, candidate := range candidates {
		index := candidate.index.Load()
		if index == nil {
			s.reader.requestLoad(candidate)
			return true
		}
		if index.filter.mayContainHash(hash) {
			return true // The search that follows counts this test.
		}
		candidate.usage.countTest(hash)
	}
	return false
}
