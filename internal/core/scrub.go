package core

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

// One scan of a scrub step ends after this many keys, or after scrubbedBytesPerKey times as many bytes.
const (
	// checkpointScrubbedKeys is for protocol 1, in which each logged checkpoint is a step.
	checkpointScrubbedKeys = 256
	// stepScrubbedKeys is for a ScrubStep, which delays the commands behind it.
	stepScrubbedKeys    = 64
	scrubbedBytesPerKey = 1 << 10
)

// scrubBounds divide the keys into ranges that each have a cursor, so that a range
// that grows faster than it is scrubbed does not starve the others. The ledger is
// left out, since replicas move it to the archive at different times.
var scrubBounds = [...][2]byte{
	{rowPrefix, rowPrefix + 1},
	{kv.LedgerPrefix + 1, dedupPrefix}, {dedupPrefix, dedupPrefix + 1},
	{dedupPrefix + 1, rowPrefix}, {rowPrefix + 1, 0xFF},
}

// Scrubber mixes stored values into the output digest. Its cursors are in the store.
type Scrubber struct {
	metadata *corepb.Metadata
	scratch  *scratchSlot
	store    *recordStore
	entry    *entryState
}

// HasScrubSteps reports whether the scrub advances by ScrubStep items, which the leader paces.
func (s *Scrubber) HasScrubSteps() bool { return version.ScrubSteps.AppliesAt(s.metadata.Version) }

// scrubState mixes the next rows, and the next keys of one other range, into the
// output digest. State that differs is thus found before a command depends on it.
func (s *Scrubber) scrubState(maxKeys int) {
	s.addChecksumsAfter(func() { s.hashNextKeys(maxKeys) })
}

func (s *Scrubber) hashNextKeys(maxKeys int) {
	key, progress := []byte{signedNotePrefix, scrubSuffix}, &corepb.ScrubProgress{}
	if !s.store.readRecord(key, progress) {
		progress.Cursors = make([][]byte, len(scrubBounds))
	}
	progress.StepCount++
	digest := xxhash.NewWithSeed(s.metadata.OutputDigest)
	for _, index := range []uint64{0, 1 + progress.StepCount%uint64(len(scrubBounds)-1)} {
		start, end := progress.Cursors[index], scrubBounds[index][1:]
		if len(start) == 0 {
			start = scrubBounds[index][:1]
		}
		progress.Cursors[index] = s.hashRange(digest, start, end, maxKeys, maxKeys*scrubbedBytesPerKey)
	}
	s.metadata.OutputDigest = digest.Sum64()
	s.store.writeRecord(key, progress)
}

// hashRange returns the first key that it has not hashed, or nil at end.
func (s *Scrubber) hashRange(digest *xxhash.Digest, start, end []byte, maxKeys, maxBytes int) (nextKey []byte) {
	keyCount, byteCount := 0, 0
	s.store.Scan(start, end, func(key, value []byte) bool {
		if keyCount++; keyCount > maxKeys || byteCount > maxBytes {
			nextKey = bytes.Clone(key)
			return false
		}
		byteCount += len(key) + len(value)
		s.scratch.keyBuffer = append(s.scratch.keyBuffer[:0], key...)
		s.scratch.keyBuffer = binary.BigEndian.AppendUint64(s.scratch.keyBuffer, xxhash.Sum64(value))
		_, _ = digest.Write(s.scratch.keyBuffer) // Never fails.
		return true
	})
	return nextKey
}

// addChecksumsAfter gives a checksum to each value of protocol 1 that read reads. The values
// enter the output digest, so a replica whose copy is already corrupt is outvoted.
func (s *Scrubber) addChecksumsAfter(read func()) {
	for _, key := range s.store.checksums.listUncheckedKeys(read) {
		if value := s.store.Get(key); value != nil {
			stepAddChecksum.Record()
			s.mixIntoDigest(value)
			s.store.Set(key, value)
		}
	}
}

// digestCorruptReads makes the output digest differ from that of the replicas that read no corrupt value.
func (s *Scrubber) digestCorruptReads() {
	if checksums := &s.store.checksums; checksums.digestedCount != checksums.corruptCount {
		checksums.digestedCount, s.metadata.HasReadCorruptValue = checksums.corruptCount, true
		s.mixIntoDigest(binary.AppendUvarint(nil, checksums.corruptCount))
	}
}

// HasReadCorruptValue reports whether an entry has read a value that failed its checksum.
func (s *Scrubber) HasReadCorruptValue() bool { return s.metadata.HasReadCorruptValue }

func (s *Scrubber) mixIntoDigest(data []byte) {
	digest := xxhash.NewWithSeed(s.metadata.OutputDigest)
	_, _ = digest.Write(data) // Never fails.
	s.metadata.OutputDigest = digest.Sum64()
}
