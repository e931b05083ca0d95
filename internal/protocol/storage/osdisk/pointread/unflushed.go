package pointread

// A small checkpoint passes through a memtable, and spans nearly all keys of its group. So a Reader
// remembers the keys themselves until their flush, and leaves only those to Pebble.

import (
	"bytes"
	"slices"
	"sync/atomic"
)

// generationWordCount gives 0.1% of false positives for 10,000 keys, and 10% for a full memtable.
const generationWordCount = 1 << 14

// keyRange is a closed interval of keys.
type keyRange struct{ first, last []byte }

// rangeSet is ascending and disjoint.
type rangeSet []keyRange

// mergeRanges reorders and overwrites ranges.
func mergeRanges(ranges []keyRange) rangeSet {
	slices.SortFunc(ranges, func(a, b keyRange) int { return bytes.Compare(a.first, b.first) })
	merged := ranges[:0]
	for _, next := range ranges {
		if count := len(merged); count == 0 || bytes.Compare(merged[count-1].last, next.first) < 0 {
			merged = append(merged, next)
		} else if bytes.Compare(merged[count-1].last, next.last) < 0 {
			merged[count-1].last = next.last
		}
	}
	return merged
}

func (s rangeSet) containsKey(key []byte) bool {
	position, _ := slices.BinarySearchFunc(s, key, func(r keyRange, key []byte) int { return bytes.Compare(r.last, key) })
	return position < len(s) && bytes.Compare(s[position].first, key) <= 0
}

// WrittenKeys collects the keys of one write. The zero value is empty.
type WrittenKeys struct {
	hashes []uint32
	ranges []keyRange
}

// AddKey keeps no argument.
func (w *WrittenKeys) AddKey(key []byte) { w.hashes = append(w.hashes, hashFilterKey(key)) }

// AddRange adds the keys of a range deletion. It copies its arguments.
func (w *WrittenKeys) AddRange(start, end []byte) {
	w.ranges = append(w.ranges, keyRange{bytes.Clone(start), bytes.Clone(end)})
}

// keyGeneration contains the keys that were written between the beginnings of two flushes. It has one writer at a time.
type keyGeneration struct {
	// words are a Bloom filter, in which a key sets two bits of one word.
	words  [generationWordCount]atomic.Uint64
	ranges atomic.Pointer[rangeSet]
}

func (g *keyGeneration) locateHash(hash uint32) (word *atomic.Uint64, mask uint64) {
	return &g.words[hash>>12%generationWordCount], 1<<(hash%64) | 1<<(hash>>6%64)
}

func (g *keyGeneration) addKeys(keys *WrittenKeys) {
	for _, hash := range keys.hashes {
		word, mask := g.locateHash(hash)
		word.Or(mask)
	}
	if len(keys.ranges) > 0 {
		g.ranges.Store(new(mergeRanges(slices.Concat(g.getRanges(), keys.ranges))))
	}
}

func (g *keyGeneration) getRanges() rangeSet {
	if ranges := g.ranges.Load(); ranges != nil {
		return *ranges
	}
	return nil
}

func (g *keyGeneration) mayContainKey(key []byte, hash uint32) bool {
	word, mask := g.locateHash(hash)
	return word.Load()&mask == mask || g.getRanges().containsKey(key)
}
