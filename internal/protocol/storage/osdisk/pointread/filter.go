package pointread

// The filters of a state take 1.25 bytes for each key, so past a budget they stay in their files. A test then reads
// the page with the key's line. A block's checksum covers megabytes, so each page gets its own when the table is loaded.

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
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

// tableFilter is a filter in memory, or else at offset of its table. The zero value may contain any key.
type tableFilter struct {
	lineCount  uint32
	probeCount byte
	lines      []byte
	offset     uint64
	checksums  []uint32
}

// decodeFilter takes a verified block. It returns the zero value unless that has the known layout.
func decodeFilter(encoded []byte) tableFilter {
	lineBytes := len(encoded) - filterTrailerBytes
	if lineBytes <= 0 || lineBytes != filterLineBytes*int(binary.LittleEndian.Uint32(encoded[lineBytes+1:])) {
		return tableFilter{}
	}
	return tableFilter{lineCount: uint32(lineBytes / filterLineBytes), probeCount: encoded[lineBytes], lines: encoded[:lineBytes]}
}

// releaseLines leaves the lines at offset of the file. Pebble never compresses a filter; one that it had would fail each checksum.
func (f *tableFilter) releaseLines(offset uint64) {
	for page := range slices.Chunk(f.lines, filterPageBytes) {
		f.checksums = append(f.checksums, crc32.Checksum(page, castagnoliTable))
	}
	f.lines, f.offset = nil, offset
}

func (f *tableFilter) getLineOffset(hash uint32) int { return int(hash%f.lineCount) * filterLineBytes }

func (f *tableFilter) testLine(line []byte, hash uint32) bool {
	step := bits.RotateLeft32(hash, 15)
	for range f.probeCount {
		if line[hash/8%filterLineBytes]&(1<<(hash%8)) == 0 {
			return false
		}
		hash += step
	}
	return true
}

// mayContainHash takes the hashFilterKey. It is also true if the filter's page cannot be read or is damaged.
func (x *tableIndex) mayContainHash(hash uint32) bool {
	f := &x.filter
	if f.lineCount == 0 {
		return true
	}
	lineOffset := f.getLineOffset(hash)
	if f.lines != nil {
		return f.testLine(f.lines[lineOffset:], hash)
	}
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	pageOffset := lineOffset - lineOffset%filterPageBytes
	page := reader.filterPage[:min(filterPageBytes, int(f.lineCount)*filterLineBytes-pageOffset)]
	return x.readFile(page, f.offset+uint64(pageOffset)) != nil ||
		crc32.Checksum(page, castagnoliTable) != f.checksums[pageOffset/filterPageBytes] || f.testLine(page[lineOffset-pageOffset:], hash)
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

// buildFilter reads the keys of a table without a filter. Earlier releases wrote none in the last level.
func (x *tableIndex) buildFilter(dataBlocks []block.HandleWithProperties) error {
	const bitsPerKey = 10
	var reader blockReader
	writer := bloom.FilterPolicy(bitsPerKey).NewWriter(pebble.TableFilter)
	for _, handle := range dataBlocks {
		if err := reader.openBlock(x, handle.Handle); err != nil {
			return err
		}
		for record := reader.iterator.First(); record != nil; record = reader.iterator.Next() {
			writer.AddKey(record.K.UserKey)
		}
	}
	x.filter = decodeFilter(writer.Finish(nil))
	return nil
}
