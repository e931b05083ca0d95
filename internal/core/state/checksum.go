package state

// Digests compare what entries compute, but queries, intents and channel messages are
// read later, from one replica. From protocol 2, each value therefore carries a checksum
// from the moment that the machine writes it, through every buffer, cache and snapshot.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// ChecksumMarker begins a value with a checksum. It is an invalid Protocol Buffers
	// tag, with any one bit flipped too, so it begins no value of protocol 1.
	ChecksumMarker = 0x06
	// ChecksumHeaderBytes is the size of the marker and the checksum.
	ChecksumHeaderBytes = 1 + crc32.Size
)

// ErrCorruptValue is the result of Machine.Err after a read outside Apply has failed its checksum.
var ErrCorruptValue = errors.New("a stored value fails its checksum")

var (
	stepCorruptValue = probe.NewStep("core.read_corrupt_value")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// ChecksumStore adds a checksum of key and value to each write, and verifies and removes it in each read.
type ChecksumStore struct {
	kv.Store
	// IsEnabled follows the protocol version. It changes writes only.
	IsEnabled bool
	// CorruptCount counts the reads that failed their checksum, of which DigestedCount are in the output digest.
	CorruptCount, DigestedCount uint64
	// uncheckedKeys collects the keys of the values read without a checksum, while isCollecting is set.
	uncheckedKeys [][]byte
	isCollecting  bool

	buffers *BufferSlot
}

// needsChecksum excludes the ledger, which the audit root covers, and the metadata,
// whose version every build must read.
func needsChecksum(key []byte) bool { return key[0] != kv.LedgerPrefix && key[0] != MetadataKey }

func computeChecksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoliTable), castagnoliTable, value)
}

// AppendChecksummed appends the stored form of value, for a tool that writes to a store without a machine.
func AppendChecksummed(buffer, key, value []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(append(buffer, ChecksumMarker), computeChecksum(key, value)), value...)
}

// Set implements kv.Store.
func (s *ChecksumStore) Set(key, value []byte) {
	if s.IsEnabled && needsChecksum(key) {
		value = s.buffers.addChecksum(key, value)
	}
	s.Store.Set(key, value)
}

// addChecksum returns the stored form of value, which is valid until the next call. It joins key and
// value, since one CRC of both costs less than two. The header then overwrites the bytes before value.
func (s *Buffers) addChecksum(key, value []byte) []byte {
	joined := append(ResetBuffer(s.checksumBuffer), make([]byte, ChecksumHeaderBytes)...)
	joined = append(append(joined, key...), value...)
	checksum, stored := crc32.Checksum(joined[ChecksumHeaderBytes:], castagnoliTable), joined[len(key):]
	s.checksumBuffer, stored[0] = joined, ChecksumMarker
	binary.LittleEndian.PutUint32(stored[1:], checksum)
	return stored
}

// Get implements kv.Store.
func (s *ChecksumStore) Get(key []byte) []byte { return s.VerifyValue(key, s.Store.Get(key)) }

// Scan implements kv.Store.
func (s *ChecksumStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.Store.Scan(start, end, func(key, stored []byte) bool { return visit(key, s.VerifyValue(key, stored)) })
}

// VerifyValue returns stored without its header. It returns a corrupt value too, and counts it.
func (s *ChecksumStore) VerifyValue(key, stored []byte) []byte {
	switch {
	case stored == nil || !needsChecksum(key):
	case stored[0] == ChecksumMarker && len(stored) > ChecksumHeaderBytes:
		value := stored[ChecksumHeaderBytes:]
		if binary.LittleEndian.Uint32(stored[1:]) != computeChecksum(key, value) {
			s.RecordCorruption()
		}
		return value
	case (key[0] == RowPrefix || key[0] == ReferencePrefix) && stored[0] != RowFormat:
		s.RecordCorruption()
	case s.IsEnabled && s.isCollecting:
		s.uncheckedKeys = append(s.uncheckedKeys, bytes.Clone(key))
	}
	return stored
}

// verifyEmptyRecord returns nil if value is only a header, and otherwise value. That is what VerifyValue returns
// for a record of zero bytes, and must go on returning: the scrub hashes it into every replica's output digest.
func (s *ChecksumStore) verifyEmptyRecord(key, value []byte) []byte {
	if len(value) != ChecksumHeaderBytes || value[0] != ChecksumMarker {
		return value
	}
	if binary.LittleEndian.Uint32(value[1:]) != computeChecksum(key, nil) {
		s.RecordCorruption()
	}
	return nil
}

// RecordCorruption counts a read of a corrupt value.
func (s *ChecksumStore) RecordCorruption() {
	stepCorruptValue.Record()
	s.CorruptCount++
}

// ListUncheckedKeys returns the keys whose values had no checksum when read read them.
func (s *ChecksumStore) ListUncheckedKeys(read func()) [][]byte {
	s.isCollecting, s.uncheckedKeys = true, nil
	read()
	s.isCollecting = false
	return s.uncheckedKeys
}
