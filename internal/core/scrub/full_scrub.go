package scrub

import (
	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// One step of a full scrub ends after this many keys or bytes.
const (
	maxFullScrubKeys  = 4096
	maxFullScrubBytes = 2 << 20
)

// AdvanceFullScrub mixes the next keys of a pass over the whole state, except
// the ledger, into the output digest. It begins a pass if none is in progress.
// No leader proposes its item any more, but stored logs and archives contain it.
func (s *Scrubber) AdvanceFullScrub() {
	key, pass := []byte{state.SignedNotePrefix, state.FullScrubSuffix}, &corepb.FullScrub{}
	s.store.ReadRecord(key, pass)
	if pass.FirstIndex == 0 || pass.LastIndex != 0 {
		pass = &corepb.FullScrub{FirstIndex: s.entry.Index, Cursor: []byte{kv.LedgerPrefix + 1}}
	}
	digest := xxhash.NewWithSeed(s.metadata.OutputDigest)
	pass.Cursor = s.hashRange(digest, pass.Cursor, []byte{0xFF}, maxFullScrubKeys, maxFullScrubBytes)
	if pass.Cursor == nil {
		pass.LastIndex = s.entry.Index
	}
	s.metadata.OutputDigest = digest.Sum64()
	s.store.WriteRecord(key, pass)
}
