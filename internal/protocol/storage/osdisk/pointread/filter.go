package pointread

// The filters of a state take 1.25 bytes for each key, so past a budget they stay in their files. A test then reads
// the page with the key's line. A block's checksum covers megabytes, so each page gets its own when the table is loaded.

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// filterPolicy tests a Bloom filter of any number of bits for each key.
	filterPolicy = bloom.FilterPolicy(0)
	// A filter is lines, the number of probes (1) and the number of lines (4).
	filterLineBytes    = 64
	filterTrailerBytes = 5
	// filterPageBytes is a multiple of filterLineBytes. Three of four pages lie within one page of the file.
	filterPageBytes = 1 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// pagedFilter is a filter at offset of its table.
type pagedFilter struct {
	offset     uint64
	lineCount  uint32
	probeCount byte
	checksums  []uint32
}

// newPagedFilter takes a verified filter, and returns nil unless that has the known layout.
func newPagedFilter(filter []byte, offset uint64) *pagedFilter {
	lineBytes := len(filter) - filterTrailerBytes
	if lineBytes <= 0 || lineBytes != filterLineBytes*int(binary.LittleEndian.Uint32(filter[lineBytes+1:])) {
		return nil
	}
	f := &pagedFilter{offset: offset, lineCount: uint32(lineBytes / filterLineBytes), probeCount: filter[lineBytes]}
	for start := 0; start < lineBytes; start += filterPageBytes {
		f.checksums = append(f.checksums, crc32.Checksum(filter[start:min(start+filterPageBytes, lineBytes)], castagnoliTable))
	}
	return f
}

// mayContainKey is also true if the page cannot be read or is damaged.
func (f *pagedFilter) mayContainKey(index *tableIndex, key []byte) bool {
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	lineOffset := int(hashFilterKey(key)%f.lineCount) * filterLineBytes
	pageOffset := lineOffset - lineOffset%filterPageBytes
	page := reader.filterPage[:min(filterPageBytes, int(f.lineCount)*filterLineBytes-pageOffset)]
	if index.readFile(page, f.offset+uint64(pageOffset)) != nil || crc32.Checksum(page, castagnoliTable) != f.checksums[pageOffset/filterPageBytes] {
		return true
	}
	oneLineFilter := reader.filterPage[lineOffset-pageOffset:][:filterLineBytes+filterTrailerBytes]
	copy(oneLineFilter[filterLineBytes:], []byte{f.probeCount, 1, 0, 0, 0})
	return filterPolicy.MayContain(pebble.TableFilter, oneLineFilter, key)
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

// mayContainKey is true for a table that has no filter.
func (x *tableIndex) mayContainKey(key []byte) bool {
	if x.pagedFilter != nil {
		return x.pagedFilter.mayContainKey(x, key)
	}
	return x.filter == nil || filterPolicy.MayContain(pebble.TableFilter, x.filter, key)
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
	x.filter = writer.Finish(nil)
	return nil
}
