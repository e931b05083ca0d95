package core

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/version"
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
	{kv.LedgerPrefix + 1, dedupPrefix}, {dedupPrefix, dedupPrefix + 1}, {dedupPrefix + 1, rowPrefix}, {rowPrefix + 1, 0xFF},
}

// HasScrubSteps reports whether the scrub advances by ScrubStep items, which the leader paces.
func (m *Machine) HasScrubSteps() bool { return m.metadata.Version >= version.Second }

// scrubState mixes the next rows, and the next keys of one other range, into the
// output digest. State that differs is thus found before a command depends on it.
func (m *Machine) scrubState(maxKeys int) {
	m.addChecksumsAfter(func() { m.hashNextKeys(maxKeys) })
}

func (m *Machine) hashNextKeys(maxKeys int) {
	key, progress := []byte{signedNotePrefix, scrubSuffix}, &corepb.ScrubProgress{}
	if !m.store.readRecord(key, progress) {
		progress.Cursors = make([][]byte, len(scrubBounds))
	}
	progress.StepCount++
	digest := xxhash.NewWithSeed(m.metadata.OutputDigest)
	for _, index := range []uint64{0, 1 + progress.StepCount%uint64(len(scrubBounds)-1)} {
		start, end := progress.Cursors[index], scrubBounds[index][1:]
		if len(start) == 0 {
			start = scrubBounds[index][:1]
		}
		progress.Cursors[index] = m.hashRange(digest, start, end, maxKeys, maxKeys*scrubbedBytesPerKey)
	}
	m.metadata.OutputDigest = digest.Sum64()
	m.store.writeRecord(key, progress)
}

// hashRange returns the first key that it has not hashed, or nil at end.
func (m *Machine) hashRange(digest *xxhash.Digest, start, end []byte, maxKeys, maxBytes int) (nextKey []byte) {
	keyCount, byteCount := 0, 0
	m.store.Scan(start, end, func(key, value []byte) bool {
		if keyCount++; keyCount > maxKeys || byteCount > maxBytes {
			nextKey = bytes.Clone(key)
			return false
		}
		byteCount += len(key) + len(value)
		m.scratch.keyBuffer = binary.BigEndian.AppendUint64(append(m.scratch.keyBuffer[:0], key...), xxhash.Sum64(value))
		_, _ = digest.Write(m.scratch.keyBuffer) // Never fails.
		return true
	})
	return nextKey
}
