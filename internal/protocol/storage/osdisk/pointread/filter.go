package pointread

// The filters of a state take 1.25 bytes for each key, so memory may hold less than all of one.
//
// A folded filter has the union of the two halves of each line. It takes half of the memory and still rules out 88% of the absent
// keys, where keeping every other filter would rule out 50%. It needs no change of the table's format.
//
// What memory does not rule out can be tested against the page of the file that has the key's line. A block's
// checksum covers megabytes, so each page gets its own when the table is loaded.

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	filterBlockName = "fullfilter.rocksdb.BuiltinBloomFilter"
	// A filter is lines, the number of probes (1) and the number of lines (4).
	filterLineBytes    = 64
	filterTrailerBytes = 5
	// filterPageBytes is a multiple of filterLineBytes. Three of four pages lie within one page of the file.
	filterPageBytes = 1 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// tableFilter is a table's Bloom filter. The zero value may contain any key.
type tableFilter struct {
	// lines is nil, or has lineCount lines of lineBytes, which is a power of two.
	lines      []byte
	lineCount  uint32
	lineBytes  uint8
	probeCount uint8
	// checksums is nil unless the table has the filter, at offset.
	offset    uint64
	checksums []uint32
}

// decodeFilter takes a verified block. It returns the zero value unless that has the known layout.
func decodeFilter(encoded []byte) tableFilter {
	size := len(encoded) - filterTrailerBytes
	if size <= 0 || size != filterLineBytes*int(binary.LittleEndian.Uint32(encoded[size+1:])) {
		return tableFilter{}
	}
	return tableFilter{lines: encoded[:size], lineCount: uint32(size / filterLineBytes), lineBytes: filterLineBytes, probeCount: encoded[size]}
}

// addPageChecksums takes the offset of the whole lines. Pebble never compresses a filter; one that it had would fail each checksum.
func (f *tableFilter) addPageChecksums(offset uint64) {
	f.offset = offset
	for page := range slices.Chunk(f.lines, filterPageBytes) {
		f.checksums = append(f.checksums, crc32.Checksum(page, castagnoliTable))
	}
}

// reduceLines takes 0, or at least half of f.lineBytes. It leaves the memory of the former lines unchanged.
func (f *tableFilter) reduceLines(lineBytes int) {
	switch {
	case lineBytes >= int(f.lineBytes):
		return
	case lineBytes == 0:
		f.lines = nil
	default:
		folded := make([]byte, 0, len(f.lines)/2)
		for line := range slices.Chunk(f.lines, 2*lineBytes) {
			for offset := 0; offset < lineBytes; offset += 8 {
				folded = binary.LittleEndian.AppendUint64(folded, binary.LittleEndian.Uint64(line[offset:])|binary.LittleEndian.Uint64(line[lineBytes+offset:]))
			}
		}
		f.lines = folded
	}
	f.lineBytes = uint8(lineBytes)
}

func (f *tableFilter) getResidentLine(hash uint32) []byte {
	return f.lines[int(hash%f.lineCount)*int(f.lineBytes):][:f.lineBytes]
}

// testLine takes a whole or a folded line.
func (f *tableFilter) testLine(line []byte, hash uint32) bool {
	step, mask := bits.RotateLeft32(hash, 15), uint32(len(line)-1)
	for range f.probeCount {
		if line[hash/8&mask]&(1<<(hash%8)) == 0 {
			return false
		}
		hash += step
	}
	return true
}

// mayContainHash takes the hashFilterKey, and tests only what is in memory.
func (f *tableFilter) mayContainHash(hash uint32) bool {
	return f.lines == nil || f.testLine(f.getResidentLine(hash), hash)
}

func (f *tableFilter) hasPages() bool { return f.checksums != nil }

func (f *tableFilter) getLineOffset(hash uint32) uint64 {
	return uint64(hash%f.lineCount) * filterLineBytes
}

// locatePage returns the page of the file that has the line of hash.
func (f *tableFilter) locatePage(hash uint32) block.Handle {
	pageOffset := f.getLineOffset(hash) / filterPageBytes * filterPageBytes
	return block.Handle{Offset: f.offset + pageOffset, Length: min(filterPageBytes, uint64(f.lineCount)*filterLineBytes-pageOffset)}
}

// testPage takes the content of locatePage. It is also true if that is damaged.
func (f *tableFilter) testPage(page []byte, hash uint32) bool {
	lineOffset := f.getLineOffset(hash)
	return crc32.Checksum(page, castagnoliTable) != f.checksums[lineOffset/filterPageBytes] ||
		f.testLine(page[lineOffset%filterPageBytes:][:filterLineBytes], hash)
}

// hashFilterKey is the hash of Pebble's table format, which its package bloom does not export.
func hashFilterKey(key []byte) uint32 {
	const seed, multiplier = 0xbc9f1d34, 0xc6a4a793
	hash := seed ^ uint32(len(key))*multiplier
	for ; len(key) >= 4; key = key[4:] {
		hash = (hash + binary.LittleEndian.Uint32(key)) * multiplier
		hash ^= hash >> 16
	}
	if len(key) == 0 {
		return hash
	}
	for index, character := range key {
		hash += uint32(int8(character)) << (8 * index)
	}
	hash *= multiplier
	return hash ^ hash>>24
}
