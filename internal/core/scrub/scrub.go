// Package scrub mixes stored values into the output digest, so that state that differs between replicas is found.
package scrub

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tablescan"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

// One scan of a scrub step ends after this many keys, or after scrubbedBytesPerKey times as many bytes.
const (
	// CheckpointScrubbedKeys is for protocol 1, in which each logged checkpoint is a step.
	CheckpointScrubbedKeys = 256
	// StepScrubbedKeys is for a ScrubStep, which delays the commands behind it.
	StepScrubbedKeys    = 64
	scrubbedBytesPerKey = 1 << 10
)

// ScrubBounds divide the keys into ranges that each have a cursor, so that a range
// that grows faster than it is scrubbed does not starve the others. The ledger is
// left out, since replicas move it to the archive at different times.
var ScrubBounds = [...][2]byte{
	{state.RowPrefix, state.RowPrefix + 1},
	{kv.LedgerPrefix + 1, state.DedupPrefix}, {state.DedupPrefix, state.DedupPrefix + 1},
	{state.DedupPrefix + 1, state.RowPrefix}, {state.RowPrefix + 1, 0xFF},
	{0, state.IndexEntryPrefix}, {state.IndexEntryPrefix, kv.LedgerPrefix},
}

// firstRangeBeforeLedger divides ScrubBounds. The ranges from it on need version.ScrubsKeysBeforeLedger,
// and have a rotation of their own, so that they do not slow the pass over the others.
const firstRangeBeforeLedger = 5

var stepAddChecksum = probe.NewStep("core.add_checksum")

// Scrubber mixes stored values into the output digest. Its cursors are in the store.
type Scrubber struct {
	metadata *corepb.Metadata
	buffers  *state.BufferSlot
	store    *state.Store
	entry    *state.Entry
}

// New returns the Scrubber of base.Store.
func New(base state.Base) Scrubber {
	return Scrubber{metadata: base.Metadata, buffers: base.Buffers, store: base.Store, entry: base.Entry}
}

// HasScrubSteps reports whether the scrub advances by ScrubStep items, which the leader paces.
func (s *Scrubber) HasScrubSteps() bool { return version.ScrubSteps.AppliesAt(s.metadata.Version) }

// ScrubState mixes the next rows, and the next keys of two other ranges, into the
// output digest. State that differs is thus found before a command depends on it.
func (s *Scrubber) ScrubState(maxKeys int) {
	s.AddChecksumsAfter(func() { s.hashNextKeys(maxKeys) })
}

func (s *Scrubber) hashNextKeys(maxKeys int) {
	key, progress := []byte{state.SignedNotePrefix, state.ScrubSuffix}, &corepb.ScrubProgress{}
	s.store.ReadRecord(key, progress)
	progress.StepCount++
	indexes, rangeCount := []uint64{0, 1 + progress.StepCount%(firstRangeBeforeLedger-1)}, firstRangeBeforeLedger
	if version.ScrubsKeysBeforeLedger.AppliesAt(s.metadata.Version) {
		rangeCount = len(ScrubBounds)
		indexes = append(indexes, firstRangeBeforeLedger+progress.StepCount%uint64(rangeCount-firstRangeBeforeLedger))
	}
	for len(progress.Cursors) < rangeCount {
		progress.Cursors = append(progress.Cursors, nil)
	}
	digest := xxhash.NewWithSeed(s.metadata.OutputDigest)
	for _, index := range indexes {
		start, end := progress.Cursors[index], ScrubBounds[index][1:]
		if len(start) == 0 {
			start = ScrubBounds[index][:1]
		}
		progress.Cursors[index] = s.hashRange(digest, start, end, maxKeys, maxKeys*scrubbedBytesPerKey)
	}
	s.metadata.OutputDigest = digest.Sum64()
	s.store.WriteRecord(key, progress)
}

// hashRange returns the first key that it has not hashed, or nil at end. It ends once it has exceeded maxBytes.
func (s *Scrubber) hashRange(digest *xxhash.Digest, start, end []byte, maxKeys, maxBytes int) (nextKey []byte) {
	scanner := tablescan.Scanner{Scan: s.store.Scan, MaxVisitCount: maxKeys, MaxVisitBytes: maxBytes + 1, CountsKeyBytes: true}
	scanner.ScanRange(start, end, func(key, value []byte) {
		s.buffers.KeyBuffer = append(s.buffers.KeyBuffer[:0], key...)
		s.buffers.KeyBuffer = binary.BigEndian.AppendUint64(s.buffers.KeyBuffer, xxhash.Sum64(value))
		_, _ = digest.Write(s.buffers.KeyBuffer) // Never fails.
	})
	return scanner.NextKey
}

// AddChecksumsAfter gives a checksum to each value of protocol 1 that read reads. The values
// enter the output digest, so a replica whose copy is already corrupt is outvoted.
func (s *Scrubber) AddChecksumsAfter(read func()) {
	for _, key := range s.store.Checksums.ListUncheckedKeys(read) {
		if value := s.store.Get(key); value != nil {
			stepAddChecksum.Record()
			s.mixIntoDigest(value)
			s.store.Set(key, value)
		}
	}
}

// DigestCorruptReads makes the output digest differ from that of the replicas that read no corrupt value.
func (s *Scrubber) DigestCorruptReads() {
	if checksums := &s.store.Checksums; checksums.DigestedCount != checksums.CorruptCount {
		checksums.DigestedCount, s.metadata.HasReadCorruptValue = checksums.CorruptCount, true
		s.mixIntoDigest(binary.AppendUvarint(nil, checksums.CorruptCount))
	}
}

// HasReadCorruptValue reports whether an entry has read a value that failed its checksum.
func (s *Scrubber) HasReadCorruptValue() bool { return s.metadata.HasReadCorruptValue }

func (s *Scrubber) mixIntoDigest(data []byte) {
	digest := xxhash.NewWithSeed(s.metadata.OutputDigest)
	_, _ = digest.Write(data) // Never fails.
	s.metadata.OutputDigest = digest.Sum64()
}
