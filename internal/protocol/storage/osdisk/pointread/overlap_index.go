package pointread

// The tables of level 0 overlap. A search in each of its 18 sublevels made about 100 comparisons
// for a key, so their bounds instead divide all keys into intervals, and one search finds a key's tables.

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// overlapIndex maps a key to the tables whose ranges contain it.
type overlapIndex struct {
	// Interval i has the keys from bounds[i] to before bounds[i+1], and the tables from offsets[i] to before offsets[i+1].
	bounds      [][]byte
	offsets     []int
	tables      []*table
	minSequence pebble.SeqNum
}

// newOverlapIndex takes the tables from the oldest, as Pebble lists level 0.
func newOverlapIndex(tables []*table) overlapIndex {
	x := overlapIndex{bounds: make([][]byte, 0, 2*len(tables)), minSequence: math.MaxUint64}
	for _, member := range tables {
		x.bounds, x.minSequence = append(x.bounds, member.firstKey, member.endKey), min(x.minSequence, member.minSequence)
	}
	slices.SortFunc(x.bounds, bytes.Compare)
	x.bounds = slices.CompactFunc(x.bounds, bytes.Equal)

	spans := make([]struct{ first, end int }, len(tables))
	x.offsets = make([]int, len(x.bounds)+1)
	for index, member := range tables {
		spans[index].first, spans[index].end = x.findInterval(member.firstKey), x.findInterval(member.endKey)
		for interval := spans[index].first; interval < spans[index].end; interval++ {
			x.offsets[interval]++
		}
	}
	for interval := range x.bounds {
		x.offsets[interval+1] += x.offsets[interval]
	}
	// Each offset is now the end of its interval's tables, and moves to their start.
	x.tables = make([]*table, x.offsets[len(x.bounds)])
	for index, member := range tables {
		for interval := spans[index].first; interval < spans[index].end; interval++ {
			x.offsets[interval]--
			x.tables[x.offsets[interval]] = member
		}
	}
	return x
}

// findInterval returns -1 for a key below all bounds.
func (x *overlapIndex) findInterval(key []byte) int {
	interval, isBound := slices.BinarySearchFunc(x.bounds, key, bytes.Compare)
	if !isBound {
		interval--
	}
	return interval
}

// findTables returns the tables from the newest.
func (x *overlapIndex) findTables(key []byte) []*table {
	interval := x.findInterval(key)
	if interval < 0 {
		return nil
	}
	return x.tables[x.offsets[interval]:x.offsets[interval+1]]
}
