package state

// A checksum cannot show that a value is missing or outdated. Other replicas can, by repeating the reads.

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// RecordReads calls read, and returns its reads of the store.
func (s *Store) RecordReads(read func()) *corepb.ReadSet {
	recorder := &readRecorder{Store: s.Checksums.Store, set: &corepb.ReadSet{}}
	s.Checksums.Store = recorder
	read()
	s.Checksums.Store = recorder.Store
	return recorder.set
}

// RepeatReads returns the digest that the reads of set have on store. Check store.Err afterwards.
func RepeatReads(store kv.Store, set *corepb.ReadSet) uint64 {
	recorder := &readRecorder{Store: store, set: &corepb.ReadSet{}}
	for _, read := range set.GetReads() {
		if read.Limit == 0 {
			recorder.Get(read.Key)
			continue
		}
		remainingCount := read.Limit
		recorder.Scan(read.Key, read.End, func(_, _ []byte) bool {
			remainingCount--
			return remainingCount > 0
		})
	}
	return recorder.set.Digest
}

// readRecorder adds each read to set. The digest is a sum over the reads, because the visitor of a scan may read too.
type readRecorder struct {
	kv.Store
	set *corepb.ReadSet
}

func (r *readRecorder) Get(key []byte) []byte {
	value := r.Store.Get(key)
	r.addRead(&corepb.Read{Key: bytes.Clone(key)}, chainRowDigest(0, key, value))
	return value
}

func (r *readRecorder) Scan(start, end []byte, visit func(key, value []byte) bool) {
	// Unless visit ends the scan, Limit exceeds the row count, so that a repetition finds a lost last row.
	read, digest := &corepb.Read{Key: bytes.Clone(start), End: bytes.Clone(end), Limit: 1}, uint64(0)
	r.Store.Scan(start, end, func(key, value []byte) bool {
		digest = chainRowDigest(digest, key, value)
		isContinued := visit(key, value)
		if isContinued {
			read.Limit++
		}
		return isContinued
	})
	r.addRead(read, digest)
}

func (r *readRecorder) addRead(read *corepb.Read, digest uint64) {
	r.set.Reads = append(r.set.Reads, read)
	r.set.Digest += digest
}

func chainRowDigest(previous uint64, key, value []byte) uint64 {
	input := binary.LittleEndian.AppendUint64(make([]byte, 0, 24), previous)
	input = binary.LittleEndian.AppendUint64(input, xxhash.Sum64(key))
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(input, xxhash.Sum64(value)))
}
