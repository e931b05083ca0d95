package pointread

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nivara-health/quorate/internal/library/prefetch"
)

// KeyRange is the smallest closed interval that contains some keys. The zero value is empty.
type KeyRange struct{ first, last []byte }

// AddKeys extends r to contain [first, last]. It copies its arguments, which must not be empty.
func (r *KeyRange) AddKeys(first, last []byte) {
	if r.isEmpty() || bytes.Compare(first, r.first) < 0 {
		r.first = append(r.first[:0], first...)
	}
	if bytes.Compare(last, r.last) > 0 {
		r.last = append(r.last[:0], last...)
	}
}

func (r *KeyRange) isEmpty() bool { return r.last == nil }

// compareWithKey returns -1 if r ends before key, 1 if it begins after key, and 0 if it contains key.
func (r *KeyRange) compareWithKey(key []byte) int {
	if bytes.Compare(r.last, key) < 0 {
		return -1
	}
	return max(bytes.Compare(r.first, key), 0)
}

type table struct {
	number uint64
	name   string
	// keys includes the table's range deletions.
	keys KeyRange
	// endKey is the least key above the table. That is keys.last if it is only the end of a range deletion.
	endKey      []byte
	minSequence pebble.SeqNum
	// isInLastLevel is as of the first view with the table.
	isInLastLevel bool
	// index is nil until the table is loaded.
	index atomic.Pointer[tableIndex]
}

func newTable(info *pebble.SSTableInfo, isInLastLevel bool) *table {
	endKey := info.Largest.UserKey
	if !info.Largest.IsExclusiveSentinel() {
		endKey = slices.Concat(endKey, []byte{0})
	}
	return &table{
		number: uint64(info.BackingSSTNum), name: info.BackingSSTNum.String() + ".sst",
		keys: KeyRange{info.Smallest.UserKey, info.Largest.UserKey}, endKey: endKey,
		minSequence: info.SmallestSeqNum, isInLastLevel: isInLastLevel,
	}
}

func (t *table) compareWithKey(key []byte) int {
	if bytes.Compare(t.endKey, key) <= 0 {
		return -1
	}
	return max(bytes.Compare(t.keys.first, key), 0)
}

// maxStackCandidateCount exceeds the usual depth of level 0 and the levels below it.
const maxStackCandidateCount = 32

// view is an immutable list of a database's tables. A compaction changes no value, so it leaves a view correct.
type view struct {
	epoch           uint64
	unflushedWrites []unflushedWrite
	levelZero       overlapIndex
	// lowerLevels are those that have tables. The tables of each are disjoint and ascending.
	lowerLevels [][]*table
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
			lines = append(lines, &index.filter.lines[index.filter.getLineOffset(hash)])
		}
	}
	for _, line := range lines {
		prefetch.LoadLine(line)
	}
}

// findValue implements Reader.Get. It returns an unloaded table if that prevents a decision.
func (v *view) findValue(key []byte) (value []byte, isDecided bool, unloaded *table) {
	for index := range v.unflushedWrites {
		if v.unflushedWrites[index].keys.compareWithKey(key) == 0 {
			return nil, false, nil
		}
	}
	var buffer [maxStackCandidateCount]*table
	candidates, hash := v.listCandidates(buffer[:0], key, math.MaxUint64), hashFilterKey(key)
	prefetchFilters(candidates, hash)
	for _, candidate := range candidates {
		index := candidate.index.Load()
		if index == nil {
			return nil, false, candidate
		}
		if value, result := index.findRecord(key, hash); result != recordAbsent {
			return value, result == recordFound, nil
		}
	}
	return nil, true, nil
}
