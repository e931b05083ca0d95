package pointread

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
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
	// isEndExclusive is true if keys.last is only the end of a range deletion. The next table may begin there.
	isEndExclusive bool
	minSequence    pebble.SeqNum
	// isInLastLevel is as of the first view with the table.
	isInLastLevel bool
	// index is nil until the table is loaded.
	index atomic.Pointer[tableIndex]
}

func newTable(info *pebble.SSTableInfo, isInLastLevel bool) *table {
	return &table{
		number: uint64(info.BackingSSTNum), name: info.BackingSSTNum.String() + ".sst",
		keys: KeyRange{info.Smallest.UserKey, info.Largest.UserKey}, isEndExclusive: info.Largest.IsExclusiveSentinel(),
		minSequence: info.SmallestSeqNum, isInLastLevel: isInLastLevel,
	}
}

func (t *table) compareWithKey(key []byte) int {
	if t.isEndExclusive && bytes.Equal(t.keys.last, key) {
		return -1
	}
	return t.keys.compareWithKey(key)
}

// view is an immutable list of a database's tables. A compaction changes no value, so it leaves a view correct.
type view struct {
	epoch           uint64
	unflushedWrites []unflushedWrite
	// The tables of a level are disjoint and ascending. The first level with a record of a key has its latest.
	levels [][]*table
	// minSequences has the least of each level.
	minSequences []pebble.SeqNum
}

// splitLevelZero replaces level 0, which Pebble lists from the oldest table, by its sublevels.
// Each table goes above all older ones that it overlaps.
func (v *view) splitLevelZero() {
	var sublevels [][]*table
	for _, added := range v.levels[0] {
		depth := len(sublevels)
		for depth > 0 && !hasOverlap(sublevels[depth-1], added.keys) {
			depth--
		}
		if depth == len(sublevels) {
			sublevels = append(sublevels, nil)
		}
		index, _ := findTable(sublevels[depth], added.keys.first)
		sublevels[depth] = slices.Insert(sublevels[depth], index, added)
	}
	slices.Reverse(sublevels)
	v.levels = append(sublevels, v.levels[1:]...)
}

// findTable returns the index of the first table that does not end before key, and whether that contains key.
func findTable(level []*table, key []byte) (index int, isContained bool) {
	return slices.BinarySearchFunc(level, key, (*table).compareWithKey)
}

func hasOverlap(level []*table, keys KeyRange) bool {
	index, _ := findTable(level, keys.first)
	return index < len(level) && bytes.Compare(level[index].keys.first, keys.last) <= 0
}

// findValue implements Reader.Get. It returns an unloaded table if that prevents a decision.
func (v *view) findValue(key []byte) (value []byte, isDecided bool, unloaded *table) {
	for index := range v.unflushedWrites {
		if v.unflushedWrites[index].keys.compareWithKey(key) == 0 {
			return nil, false, nil
		}
	}
	hash := hashFilterKey(key)
	for _, level := range v.levels {
		position, isContained := findTable(level, key)
		if !isContained {
			continue
		}
		index := level[position].index.Load()
		if index == nil {
			return nil, false, level[position]
		}
		if value, result := index.findRecord(key, hash); result != recordAbsent {
			return value, result == recordFound, nil
		}
	}
	return nil, true, nil
}
