package pointread

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nivara-health/quorate/internal/library/prefetch"
)

type table struct {
	// The table's keys and range deletions lie from firstKey to before endKey.
	firstKey, endKey []byte
	minSequence      pebble.SeqNum
	// index is nil until the table is loaded.
	index atomic.Pointer[tableIndex]
	// isLoadRequested is true while a loader has the table, or will take it.
	isLoadRequested atomic.Bool

	number uint64
	file   tableFile
	// lastListing is the last value of Reader.listingCount that had the table.
	lastListing uint64
	usage       tableUsage
}

func newTable(info *pebble.SSTableInfo, files *fileSet, path string) *table {
	endKey := info.Largest.UserKey
	if !info.Largest.IsExclusiveSentinel() {
		endKey = slices.Concat(endKey, []byte{0})
	}
	return &table{
		firstKey: info.Smallest.UserKey, endKey: endKey, minSequence: info.SmallestSeqNum,
		number: uint64(info.BackingSSTNum), file: tableFile{set: files, path: path},
	}
}

func (t *table) compareWithKey(key []byte) int {
	if bytes.Compare(t.endKey, key) <= 0 {
		return -1
	}
	return max(bytes.Compare(t.firstKey, key), 0)
}

// maxStackCandidateCount exceeds the usual depth of level 0 and the levels below it.
const maxStackCandidateCount = 32

// view is an immutable list of a database's tables. A compaction changes no value, so it leaves a view correct.
type view struct {
	// A view that is not complete decides nothing.
	isComplete bool
	// unflushed contain the keys in the memtables.
	unflushed   []*keyGeneration
	maxSequence pebble.SeqNum
	levelZero   overlapIndex
	// lowerLevels are those that have tables. The tables of each are disjoint and ascending.
	lowerLevels [][]*table
}

func (v *view) mayBeUnflushed(key []byte, hash uint32) bool {
	return slices.ContainsFunc(v.unflushed, func(g *keyGeneration) bool { return g.mayContainKey(key, hash) })
}

// listCandidates appends the tables whose ranges contain key, and that have a record up
// to maxSequence. The first of them with a record of key has the latest of their records.
func (v *view) listCandidates(candidates []*table, key []byte, maxSequence pebble.SeqNum) []*table {
	if v.levelZero.minSequence <= maxSequence {
		for _, candidate := range v.levelZero.findTables(key) {
			if candidate.minSequence <= maxSequence {
				candidates = append(candidates, candidate)
			}
		}
	}
	for _, level := range v.lowerLevels {
		position, isContained := slices.BinarySearchFunc(level, key, (*table).compareWithKey)
		if isContained && level[position].minSequence <= maxSequence {
			candidates = append(candidates, level[position])
		}
	}
	return candidates
}

// prefetchFilters overlaps the cache misses of the tests of hash.
func prefetchFilters(candidates []*table, hash uint32) {
	var buffer [maxStackCandidateCount]*byte
	lines := buffer[:0]
	for _, candidate := range candidates {
		if index := candidate.index.Load(); index != nil && index.filter.lines != nil {
			lines = append(lines, &index.filter.getResidentLine(hash)[0])
		}
	}
	for _, line := range lines {
		prefetch.LoadLine(line)
	}
}
