package pointread

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

type searchResult int

const (
	recordUnknown searchResult = iota
	recordAbsent
	// recordFound includes a deletion, whose value is nil.
	recordFound
)

// blockReader holds the buffers of one read.
type blockReader struct {
	stored, decompressed []byte
	iterator             rowblk.Iter
	filterPage           [filterPageBytes]byte
	// lastData is the block at lastHandle of lastFile, unless that is nil. A bulk
	// update reads its rows in order, and would fetch and decompress a block for each.
	lastFile   *tableFile
	lastHandle block.Handle
	lastData   []byte
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

// readBlock returns a verified block, which is valid until the next call.
func (r *blockReader) readBlock(file *tableFile, checksumType block.ChecksumType, handle block.Handle) (_ []byte, err error) {
	if r.lastFile != file || r.lastHandle != handle {
		r.lastFile = nil
		if r.lastData, err = r.fetchBlock(file, checksumType, handle); err != nil {
			return nil, err
		}
		r.lastFile, r.lastHandle = file, handle
	}
	return r.lastData, nil
}

// fetchBlock overwrites the memory of lastData, also if it fails.
func (r *blockReader) fetchBlock(file *tableFile, checksumType block.ChecksumType, handle block.Handle) ([]byte, error) {
	size := int(handle.Length + block.TrailerLen)
	r.stored = slices.Grow(r.stored[:0], size)[:size]
	if err := file.readAt(r.stored, handle.Offset); err != nil {
		return nil, err
	}
	if err := block.ValidateChecksum(checksumType, r.stored, handle); err != nil {
		return nil, err
	}
	data, compression := r.stored[:handle.Length], block.CompressionIndicator(r.stored[handle.Length])
	if compression == block.NoCompressionIndicator {
		return data, nil
	}
	size, err := block.DecompressedLen(compression, data)
	if err != nil {
		return nil, err
	}
	r.decompressed = slices.Grow(r.decompressed[:0], size)[:size]
	return r.decompressed, block.DecompressInto(compression, data, r.decompressed)
}

func (r *blockReader) openIterator(data []byte) error {
	comparer := pebble.DefaultComparer
	return r.iterator.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, data, block.NoTransforms)
}

// findRecord searches a data block for its latest record of key, and returns a copy of the value.
func (r *blockReader) findRecord(dataBlock, key []byte) ([]byte, searchResult) {
	if r.openIterator(dataBlock) != nil {
		return nil, recordUnknown
	}
	record := r.iterator.SeekGE(key, 0)
	if record == nil {
		return nil, recordAbsent // The block's key in the index is above its records, and below the next block's.
	}
	switch value, kind := record.InPlaceValue(), record.Kind(); {
	case !bytes.Equal(record.K.UserKey, key):
		return nil, recordAbsent
	case kind == pebble.InternalKeyKindDelete:
		return nil, recordFound
	case kind == pebble.InternalKeyKindSetWithDelete:
		return bytes.Clone(value), recordFound
	case kind == pebble.InternalKeyKindSet && block.ValuePrefix(value[0]).IsInPlaceValue():
		return bytes.Clone(value[1:]), recordFound
	}
	return nil, recordUnknown
}
