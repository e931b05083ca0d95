package segment

// A file is a sequence of runs. Each flush appends some, and then a directory of all the file's runs, which supersedes
// the previous one. No byte is ever overwritten once a marker refers to it. Numbers are little-endian.
//
//	run:             blocks, block index, filter
//	block:           encoding (1), records
//	record:          varints: bytes shared with the previous key, other key bytes, value bytes; those key bytes; value
//	block index:     for each block: last position (8), end offset in the run (4), CRC-32C (4)
//	directory:       for each run: last position (8), offset (8), bytes of blocks (4), of index (4) and of filter (4),
//	                 xxHash64 of index and filter (8)
//
// The marker has the directory's digest, so each checksum is stored apart from what it covers. A lost or misdirected
// write, or another file under the same name, is therefore detected like a flipped bit.

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"sort"
	"strconv"
	"strings"
)

const (
	blockEntryBytes = 16
	runEntryBytes   = 36

	// A value is stored as it is.
	encodingPlain = 1
	// A value is a bit for each of its 8-byte words, the words whose bit is set, and its last bytes. The others equal
	// the previous value's. That drops the root and code hash of most receipts, at a tenth of Snappy's cost.
	encodingWordDelta = 2

	fileNamePrefix = "segment-"

	filterBlockBytes = 64
	filterBitsPerKey = 12
	filterProbeCount = 6
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func formatFileName(number uint64) string { return fmt.Sprintf("%s%016x", fileNamePrefix, number) }

func parseFileName(name string) (number uint64, isSegment bool) {
	digits, hasPrefix := strings.CutPrefix(name, fileNamePrefix)
	number, err := strconv.ParseUint(digits, 16, 64)
	return number, hasPrefix && err == nil && name == formatFileName(number)
}

// searchEntries returns the first of the entries in table whose last position is at least position, or their count.
func searchEntries(table []byte, entryBytes int, position uint64) int {
	return sort.Search(len(table)/entryBytes, func(index int) bool {
		return binary.LittleEndian.Uint64(table[index*entryBytes:]) >= position
	})
}

// runEntry is an element of a directory.
type runEntry struct {
	lastPosition, offset               uint64
	dataBytes, indexBytes, filterBytes uint32
	digest                             uint64
}

func (e runEntry) appendTo(directory []byte) []byte {
	order := binary.LittleEndian
	directory = order.AppendUint64(order.AppendUint64(directory, e.lastPosition), e.offset)
	directory = order.AppendUint32(order.AppendUint32(order.AppendUint32(directory, e.dataBytes), e.indexBytes), e.filterBytes)
	return order.AppendUint64(directory, e.digest)
}

func decodeRunEntry(directory []byte, index int) runEntry {
	order, encoded := binary.LittleEndian, directory[index*runEntryBytes:]
	return runEntry{
		lastPosition: order.Uint64(encoded), offset: order.Uint64(encoded[8:]), dataBytes: order.Uint32(encoded[16:]),
		indexBytes: order.Uint32(encoded[20:]), filterBytes: order.Uint32(encoded[24:]), digest: order.Uint64(encoded[28:]),
	}
}

// blockIndex lists the blocks of a run.
type blockIndex []byte

func (x blockIndex) appendBlock(lastPosition uint64, endOffset int, block []byte) blockIndex {
	order := binary.LittleEndian
	return order.AppendUint32(order.AppendUint32(order.AppendUint64(x, lastPosition), uint32(endOffset)), crc32.Checksum(block, castagnoliTable))
}

func (x blockIndex) countBlocks() int { return len(x) / blockEntryBytes }

// getOffset also accepts the count of blocks.
func (x blockIndex) getOffset(index int) int {
	if index == 0 {
		return 0
	}
	return int(binary.LittleEndian.Uint32(x[(index-1)*blockEntryBytes+8:]))
}

func (x blockIndex) isBlockIntact(index int, block []byte) bool {
	return binary.LittleEndian.Uint32(x[index*blockEntryBytes+12:]) == crc32.Checksum(block, castagnoliTable)
}

// bloomFilter keeps the bits of a key in one cache line. An empty one may contain any key.
type bloomFilter []byte

func getFilterBytes(keyCount int) int {
	return (keyCount*filterBitsPerKey/8 + filterBlockBytes) / filterBlockBytes * filterBlockBytes
}

// selectBlock returns the block of a key's xxHash64, and 9 bits for each probe.
func (f bloomFilter) selectBlock(hash uint64) (block *[filterBlockBytes]byte, probes uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)/filterBlockBytes))
	return (*[filterBlockBytes]byte)(f[index*filterBlockBytes:]), hash * 0x9E3779B97F4A7C15 >> 10
}

func (f bloomFilter) addHash(hash uint64) {
	block, probes := f.selectBlock(hash)
	for range filterProbeCount {
		block[probes>>3%filterBlockBytes] |= 1 << (probes % 8)
		probes >>= 9
	}
}

func (f bloomFilter) mayContain(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	block, probes := f.selectBlock(hash)
	for range filterProbeCount {
		if block[probes>>3%filterBlockBytes]&(1<<(probes%8)) == 0 {
			return false
		}
		probes >>= 9
	}
	return true
}
