package core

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
	// checksumMarker begins a value with a checksum. It is an invalid Protocol Buffers
	// tag, with any one bit flipped too, so it begins no value of protocol 1.
	checksumMarker      = 0x06
	checksumHeaderBytes = 1 + crc32.Size
)

// ErrCorruptValue is the result of Machine.Err after a read outside Apply has failed its checksum.
var ErrCorruptValue = errors.New("a stored value fails its checksum")

var (
	stepCorruptValue = probe.NewStep("core.read_corrupt_value")
	stepAddChecksum  = probe.NewStep("core.add_checksum")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// checksumStore adds a checksum of key and value to each write, and verifies and removes it in each read.
type checksumStore struct {
	kv.Store
	// isEnabled follows the protocol version. It changes writes only.
	isEnabled bool
	// corruptCount counts the reads that failed their checksum, of which digestedCount are in the output digest.
	corruptCount, digestedCount uint64
	// uncheckedKeys collects the keys of the values read without a checksum, while isCollecting is set.
	uncheckedKeys [][]byte
	isCollecting  bool

	scratch *scratchSlot
}

// needsChecksum excludes the ledger, which the audit root covers, and the metadata,
// whose version every build must read.
func needsChecksum(key []byte) bool { return key[0] != kv.LedgerPrefix && key[0] != metadataKey }

func computeChecksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoliTable), castagnoliTable, value)
}

func (s *checksumStore) Set(key, value []byte) {
	if s.isEnabled && needsChecksum(key) {
		value = s.scratch.addChecksum(key, value)
	}
	s.Store.Set(key, value)
}

// addChecksum returns the stored form of value, which is valid until the next call. It joins key and
// value, since one CRC of both costs less than two. The header then overwrites the bytes before value.
func (s *scratch) addChecksum(key, value []byte) []byte {
	joined := append(resetBuffer(s.checksumBuffer), make([]byte, checksumHeaderBytes)...)
	joined = append(append(joined, key...), value...)
	checksum, stored := crc32.Checksum(joined[checksumHeaderBytes:], castagnoliTable), joined[len(key):]
	s.checksumBuffer, stored[0] = joined, checksumMarker
	binary.LittleEndian.PutUint32(stored[1:], checksum)
	return stored
}

func (s *checksumStore) Get(key []byte) []byte { return s.verifyValue(key, s.Store.Get(key)) }

func (s *checksumStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.Store.Scan(start, end, func(key, stored []byte) bool { return visit(key, s.verifyValue(key, stored)) })
}

// verifyValue returns stored without its header. It returns a corrupt value too, and counts it.
func (s *checksumStore) verifyValue(key, stored []byte) []byte {
	switch {
	case stored == nil || !needsChecksum(key):
	case stored[0] == checksumMarker && len(stored) > checksumHeaderBytes:
		value := stored[checksumHeaderBytes:]
		if binary.LittleEndian.Uint32(stored[1:]) != computeChecksum(key, value) {
			s.recordCorruption()
		}
		return value
	case (key[0] == rowPrefix || key[0] == referencePrefix) && stored[0] != rowFormat:
		s.recordCorruption()
	case s.isEnabled && s.isCollecting:
		s.uncheckedKeys = append(s.uncheckedKeys, bytes.Clone(key))
	}
	return stored
}

// verifyEmptyRecord returns nil if value is only a header, and otherwise value. That is what verifyValue returns
// for a record of zero bytes, and must go on returning: the scrub hashes it into every replica's output digest.
func (s *checksumStore) verifyEmptyRecord(key, value []byte) []byte {
	if len(value) != checksumHeaderBytes || value[0] != checksumMarker {
		return value
	}
	if binary.LittleEndian.Uint32(value[1:]) != computeChecksum(key, nil) {
		s.recordCorruption()
	}
	return nil
}

func (s *checksumStore) recordCorruption() {
	stepCorruptValue.Record()
	s.corruptCount++
}

// listUncheckedKeys returns the keys whose values had no checksum when read read them.
func (s *checksumStore) listUncheckedKeys(read func()) [][]byte {
	s.isCollecting, s.uncheckedKeys = true, nil
	read()
	s.isCollecting = false
	return s.uncheckedKeys
}
