package osdisk

// Leaves and dedup records are appended at one end of their key range and deleted at the other. In tables of their
// own, Pebble moves and deletes them without a rewrite. A table that also has the group's other keys overlaps
// all of them, and each compaction of it rewrites them (journal/point-reads.md).

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

// spanEnds are the keys of a group's state, in ascending order, at which a compaction begins another table.
var spanEnds = [][]byte{
	{kv.LedgerPrefix, kv.LedgerLeafPrefix}, {kv.LedgerPrefix, kv.LedgerLeafPrefix + 1},
	{kv.DedupPrefix}, {kv.DedupPrefix + 1}, {kv.RowPrefix}, {0xFF, 0xFF},
}

// splitCompactionsAtSpanEnds exempts flushes, which would sync several tiny tables for each idle group. Pebble does
// not say who asks, so a compaction that reaches a span's end during a flush is not split any further.
func splitCompactionsAtSpanEnds(options *pebble.Options) {
	var isFlushing atomic.Bool
	options.EventListener.FlushBegin = func(pebble.FlushInfo) { isFlushing.Store(true) }
	options.EventListener.FlushEnd = func(pebble.FlushInfo) { isFlushing.Store(false) }
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
		if !isFlushing.Load() {
			endKey = getSpanEnd(startKey)
		}
		return pebble.SpanPolicy{}, endKey, nil
	}
}

// getSpanEnd returns the end of a table that begins at startKey, or nil for none. Any key above it is correct.
func getSpanEnd(startKey []byte) []byte {
	// A shorter key, such as a group's marker, belongs to the prefix that follows it.
	var prefix [disk.StatePrefixBytes]byte
	stateKey := startKey[copy(prefix[:], startKey):]
	for _, end := range spanEnds {
		if bytes.Compare(stateKey, end) < 0 {
			return slices.Concat(prefix[:], end)
		}
	}
	return kv.GetPrefixEnd(prefix[:]) // The blocks of the histories follow the state.
}
