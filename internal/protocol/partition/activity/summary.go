package activity

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// summarySize is the number of counters. An entity with more than that share of all writes always has one.
const summarySize = 32

// summary is a Space-Saving summary: an entity without a counter takes over the lowest one, with its count.
type summary struct {
	hashes [summarySize]uint64
	// counts sum to the number of writes. inheritedCounts is the part of each from before its entity had the counter.
	counts, inheritedCounts [summarySize]uint64
	entities                [summarySize][]byte
}

// reset keeps the buffers.
func (s *summary) reset() { *s = summary{entities: s.entities} }

func (s *summary) addEntity(entity []byte) {
	hash := xxhash.Sum64(entity)
	index := slices.Index(s.hashes[:], hash)
	if index < 0 {
		index = slices.Index(s.counts[:], slices.Min(s.counts[:]))
		s.hashes[index], s.inheritedCounts[index], s.entities[index] = hash, s.counts[index], append(s.entities[index][:0], entity...)
	}
	s.counts[index]++
}

// addGuaranteedCounts adds to counts the writes that each entity is known to have had.
func (s *summary) addGuaranteedCounts(counts map[string]uint64) {
	for index, count := range s.counts {
		if count > 0 {
			counts[string(s.entities[index])] += count - s.inheritedCounts[index]
		}
	}
}
