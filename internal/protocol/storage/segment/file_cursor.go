package segment

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// maxReadAheadBytes ends the doubling of a cursor's reads.
const maxReadAheadBytes = 192 << 10

var (
	stepReadBlocks = probe.NewStep("segment.read_blocks")
	stepFindInFile = probe.NewStep("segment.find_in_file")
)

// fileCursor yields the records that the files of a stream have in a range.
type fileCursor struct {
	keys          keyRange
	startPosition uint64
	// isPointRead means that keys holds only its start, so filters apply.
	isPointRead bool
	// hasReachedStart is set once a record was at or above keys.start.
	hasReachedStart bool

	// Each level holds what follows the element that the next level is reading.
	files   []*storagepb.SegmentFile
	reader  fileReader
	runs    []byte
	run     runEntry
	index   blockIndex
	decoder blockDecoder
	// buffer holds the blocks in [firstBufferedBlock, endBufferedBlock) of run.
	buffer                                          []byte
	nextBlock, firstBufferedBlock, endBufferedBlock int
	readAheadBytes                                  int
	err                                             error
}

// newFileCursor requires that keys is empty or lies within space.
func (d *Directory) newFileCursor(space *keySpace, files []*storagepb.SegmentFile, keys keyRange) *fileCursor {
	c := &fileCursor{keys: keys, reader: fileReader{directory: d}}
	if !keys.isEmpty() {
		c.startPosition = space.getPosition(keys.start)
		c.files = files[sort.Search(len(files), func(index int) bool { return files[index].LastPosition >= c.startPosition }):]
	}
	return c
}

// readValue returns a copy of the value of key in files, or nil.
func (d *Directory) readValue(space *keySpace, files []*storagepb.SegmentFile, key []byte) (value []byte, err error) {
	c := d.newFileCursor(space, files, makePointRange(key))
	if c.isPointRead = true; c.advance() {
		stepFindInFile.Record()
		value = bytes.Clone(c.decoder.value)
	}
	return value, c.close()
}

func (c *fileCursor) advance() bool {
	for c.err == nil {
		if !c.decoder.decodeRecord() {
			if !c.beginBlock() {
				return false
			}
		} else if c.hasReachedStart = c.hasReachedStart || bytes.Compare(c.decoder.key, c.keys.start) >= 0; c.hasReachedStart {
			return bytes.Compare(c.decoder.key, c.keys.end) < 0
		}
	}
	return false
}

func (c *fileCursor) getRecord() (key, value []byte) { return c.decoder.key, c.decoder.value }

func (c *fileCursor) close() error {
	freeChunk(c.buffer)
	c.buffer = nil
	return cmp.Or(c.err, c.reader.close())
}

func (c *fileCursor) beginBlock() bool {
	for c.nextBlock == c.index.countBlocks() {
		if !c.beginRun() {
			return false
		}
	}
	if c.nextBlock >= c.endBufferedBlock && !c.readAhead() {
		return false
	}
	bufferOffset := c.index.getOffset(c.firstBufferedBlock)
	start, end := c.index.getOffset(c.nextBlock), c.index.getOffset(c.nextBlock+1)
	if c.nextBlock++; !c.decoder.beginBlock(c.buffer[start-bufferOffset : end-bufferOffset]) {
		c.err = c.reader.newCorruptionError(c.run.offset+uint64(start), "a block has an unknown encoding")
	}
	return c.err == nil
}

// readAhead reads one block at first, and then about twice as much as before.
func (c *fileCursor) readAhead() bool {
	stepReadBlocks.Record()
	first, end := c.nextBlock, c.nextBlock+1
	for end < c.index.countBlocks() && c.index.getOffset(end+1)-c.index.getOffset(first) <= c.readAheadBytes {
		end++
	}
	c.buffer, c.err = c.reader.readBlocks(c.buffer, c.run, c.index, first, end)
	c.firstBufferedBlock, c.endBufferedBlock = first, end
	c.readAheadBytes = min(max(c.readAheadBytes, len(c.buffer))*2, maxReadAheadBytes)
	return c.err == nil
}

func (c *fileCursor) beginRun() bool {
	// Only a run that ends at the position of a key can be followed by one that has the key.
	if c.isPointRead && c.run.lastPosition > c.startPosition || len(c.runs) == 0 && !c.beginFile() {
		return false
	}
	var filter bloomFilter
	c.run, c.runs = decodeRunEntry(c.runs, 0), c.runs[runEntryBytes:]
	if c.index, filter, c.err = c.reader.readIndex(c.run); c.isPointRead && !filter.mayContain(xxhash.Sum64(c.keys.start)) {
		c.index = nil
	}
	c.nextBlock, c.endBufferedBlock = searchEntries(c.index, blockEntryBytes, c.startPosition), 0
	return c.err == nil
}

func (c *fileCursor) beginFile() bool {
	if len(c.files) == 0 {
		return false
	}
	if c.err = c.reader.close(); c.err != nil {
		return false
	}
	c.reader.description, c.files = c.files[0], c.files[1:]
	c.runs, c.err = c.reader.readDirectory()
	c.runs = c.runs[runEntryBytes*searchEntries(c.runs, runEntryBytes, c.startPosition):]
	return c.err == nil
}
