package pointread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

type searchResult int

const (
	recordUnknown searchResult = iota
	recordAbsent
	// recordFound includes a deletion, whose value is nil.
	recordFound
)

// tableIndex holds all that a read needs of a table, except its data blocks. The zero value knows no record.
type tableIndex struct {
	// fileMutex keeps file open during a read, and guards isClosed.
	fileMutex    sync.RWMutex
	isClosed     bool
	file         vfs.File
	checksumType block.ChecksumType
	// deletedRanges are the table's range deletions with their ends, in ascending order.
	deletedRanges []KeyRange
	filter        tableFilter
	indexBlocks   []indexBlock
	sizeBytes     int64
}

// indexBlockBytes estimates the memory of an indexBlock beyond its key and data.
const indexBlockBytes = 72

// deletedRangeBytes is the memory of a KeyRange beyond its keys.
const deletedRangeBytes = 48

type indexBlock struct {
	lastKey []byte
	handle  block.Handle
	// data is nil if each read takes it from the file.
	data []byte
}

// blockReader holds the buffers of one read.
type blockReader struct {
	stored, decompressed []byte
	iterator             rowblk.Iter
	filterPage           [filterPageBytes]byte
	// lastData is the block at lastHandle of lastIndex, unless that is nil. A bulk
	// update reads its rows in order, and would fetch and decompress a block for each.
	lastIndex  *tableIndex
	lastHandle block.Handle
	lastData   []byte
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

// readBlock returns a verified block, which is valid until the next call.
func (r *blockReader) readBlock(index *tableIndex, handle block.Handle) (_ []byte, err error) {
	if r.lastIndex != index || r.lastHandle != handle {
		r.lastIndex = nil
		if r.lastData, err = r.fetchBlock(index, handle); err != nil {
			return nil, err
		}
		r.lastIndex, r.lastHandle = index, handle
	}
	return r.lastData, nil
}

// fetchBlock overwrites the memory of lastData, also if it fails.
func (r *blockReader) fetchBlock(index *tableIndex, handle block.Handle) ([]byte, error) {
	size := int(handle.Length + block.TrailerLen)
	r.stored = slices.Grow(r.stored[:0], size)[:size]
	if err := index.readFile(r.stored, handle.Offset); err != nil {
		return nil, err
	}
	if err := block.ValidateChecksum(index.checksumType, r.stored, handle); err != nil {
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

func (r *blockReader) openBlock(index *tableIndex, handle block.Handle) error {
	data, err := r.readBlock(index, handle)
	if err != nil {
		return err
	}
	return r.openIterator(data)
}

func (r *blockReader) openIndexBlock(index *tableIndex, selected *indexBlock) error {
	if selected.data == nil {
		return r.openBlock(index, selected.handle)
	}
	return r.openIterator(selected.data)
}

// findRecord searches for the table's latest record of key, and returns a copy of its value.
func (x *tableIndex) findRecord(key []byte, hash uint32) ([]byte, searchResult) {
	if x.file == nil || x.hasDeletedRange(key) {
		return nil, recordUnknown
	}
	if !x.mayContainHash(hash) {
		return nil, recordAbsent
	}
	position, _ := slices.BinarySearchFunc(x.indexBlocks, key, func(b indexBlock, key []byte) int { return bytes.Compare(b.lastKey, key) })
	if position == len(x.indexBlocks) {
		return nil, recordAbsent
	}
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	if reader.openIndexBlock(x, &x.indexBlocks[position]) != nil {
		return nil, recordUnknown
	}
	// The entry exists, because the index block's last key is not less than key.
	handle, _ := block.DecodeHandle(reader.iterator.SeekGE(key, 0).InPlaceValue())
	if reader.openBlock(x, handle) != nil {
		return nil, recordUnknown
	}
	return reader.findRecord(key)
}

func (x *tableIndex) hasDeletedRange(key []byte) bool {
	_, isContained := slices.BinarySearchFunc(x.deletedRanges, key, func(deleted KeyRange, key []byte) int { return deleted.compareWithKey(key) })
	return isContained
}

// findRecord searches the data block of r.iterator.
func (r *blockReader) findRecord(key []byte) ([]byte, searchResult) {
	record := r.iterator.SeekGE(key, 0)
	if record == nil {
		return nil, recordUnknown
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

func (x *tableIndex) readFile(buffer []byte, offset uint64) error {
	x.fileMutex.RLock()
	defer x.fileMutex.RUnlock()
	if x.isClosed {
		return fs.ErrClosed
	}
	_, err := x.file.ReadAt(buffer, int64(offset))
	return err
}

func (x *tableIndex) closeFile() {
	x.fileMutex.Lock()
	defer x.fileMutex.Unlock()
	if x.isClosed = true; x.file != nil {
		_ = x.file.Close() // It was not written.
	}
}

// loadTableIndex keeps the filter, and then the index blocks, in memory as far as they fit maxResidentBytes.
func loadTableIndex(path string, options *pebble.Options, maxResidentBytes int64) (_ *tableIndex, err error) {
	file, err := options.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("table %s is damaged: %v", path, recovered)
		}
		if err != nil {
			err = errors.Join(err, file.Close())
		}
	}()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	// The reader has no cache, so its only resource is file.
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	index := &tableIndex{file: file, checksumType: reader.BlockReader().ChecksumType()}
	return index, errors.Join(index.loadBlocks(reader, maxResidentBytes), index.loadDeletedKeys(reader))
}

func (x *tableIndex) loadBlocks(table *sstable.Reader, maxResidentBytes int64) error {
	layout, err := table.Layout()
	if err != nil {
		return err
	}
	if layout.Format != sstable.TableFormatPebblev4 {
		return fmt.Errorf("the table's format is %s, expected %s", layout.Format, sstable.TableFormatPebblev4)
	}
	if err := x.loadFilter(layout, maxResidentBytes); err != nil {
		return err
	}
	var reader blockReader
	for _, handle := range layout.Index {
		data, err := reader.readBlock(x, handle)
		if err == nil {
			err = reader.openIterator(data)
		}
		if err != nil {
			return err
		}
		if last := reader.iterator.Last(); last != nil {
			added := indexBlock{lastKey: bytes.Clone(last.K.UserKey), handle: handle}
			if x.sizeBytes+int64(len(data)) <= maxResidentBytes {
				added.data = bytes.Clone(data)
			}
			x.indexBlocks, x.sizeBytes = append(x.indexBlocks, added), x.sizeBytes+int64(len(added.lastKey)+len(added.data)+indexBlockBytes)
		}
	}
	return nil
}

func (x *tableIndex) loadFilter(layout *sstable.Layout, maxResidentBytes int64) (err error) {
	if handle, hasFilter := layout.FilterByName(filterBlockName); hasFilter {
		var reader blockReader
		encoded, err := reader.readBlock(x, handle)
		if x.filter = decodeFilter(encoded); err != nil {
			return err
		}
		if int64(len(encoded)) > max(maxResidentBytes, filterPageBytes) {
			x.filter.releaseLines(handle.Offset)
		}
	} else if maxResidentBytes > 0 {
		err = x.buildFilter(layout.Data)
	}
	x.sizeBytes = int64(len(x.filter.lines) + crc32.Size*len(x.filter.checksums))
	return err
}

func (x *tableIndex) loadDeletedKeys(table *sstable.Reader) error {
	iterator, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || iterator == nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		if count := len(x.deletedRanges); count == 0 || bytes.Compare(x.deletedRanges[count-1].last, span.Start) < 0 {
			x.deletedRanges = append(x.deletedRanges, KeyRange{})
			x.sizeBytes += int64(deletedRangeBytes + len(span.Start) + len(span.End))
		}
		x.deletedRanges[len(x.deletedRanges)-1].AddKeys(span.Start, span.End)
	}
	return err
}
