package pointread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// filterPolicy tests a Bloom filter of any number of bits for each key.
const filterPolicy = bloom.FilterPolicy(0)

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
	// deletedKeys contains the table's range deletions.
	deletedKeys KeyRange
	// filter is nil if the table has none.
	filter []byte
	// lastKeys has the last key of each of indexBlocks.
	indexBlocks, lastKeys [][]byte
	sizeBytes             int64
}

// blockReader holds the buffers of one read.
type blockReader struct {
	stored, decompressed []byte
	iterator             rowblk.Iter
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

// readBlock returns a verified block, which is valid until the next call.
func (r *blockReader) readBlock(index *tableIndex, handle block.Handle) ([]byte, error) {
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

// findRecord searches for the table's latest record of key, and returns a copy of its value.
func (x *tableIndex) findRecord(key []byte) ([]byte, searchResult) {
	if x.file == nil || x.deletedKeys.compareWithKey(key) == 0 {
		return nil, recordUnknown
	}
	if x.filter != nil && !filterPolicy.MayContain(pebble.TableFilter, x.filter, key) {
		return nil, recordAbsent
	}
	position, _ := slices.BinarySearchFunc(x.lastKeys, key, bytes.Compare)
	if position == len(x.lastKeys) {
		return nil, recordAbsent
	}
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	if reader.openIterator(x.indexBlocks[position]) != nil {
		return nil, recordUnknown
	}
	// The entry exists, because the index block's last key is not less than key.
	handle, _ := block.DecodeHandle(reader.iterator.SeekGE(key, 0).InPlaceValue())
	if data, err := reader.readBlock(x, handle); err != nil || reader.openIterator(data) != nil {
		return nil, recordUnknown
	}
	return reader.findRecord(key)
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

func loadTableIndex(path string, options *pebble.Options) (_ *tableIndex, err error) {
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
	return index, errors.Join(index.loadBlocks(reader), index.loadDeletedKeys(reader))
}

func (x *tableIndex) loadBlocks(table *sstable.Reader) error {
	layout, err := table.Layout()
	if err != nil {
		return err
	}
	if layout.Format != sstable.TableFormatPebblev4 {
		return fmt.Errorf("the table's format is %s, expected %s", layout.Format, sstable.TableFormatPebblev4)
	}
	var reader blockReader
	loadBlock := func(handle block.Handle) ([]byte, error) {
		data, err := reader.readBlock(x, handle)
		x.sizeBytes += int64(len(data))
		return bytes.Clone(data), err
	}
	if handle, hasFilter := layout.FilterByName("fullfilter." + filterPolicy.Name()); hasFilter {
		if x.filter, err = loadBlock(handle); err != nil {
			return err
		}
	}
	for _, handle := range layout.Index {
		data, err := loadBlock(handle)
		if err == nil {
			err = reader.openIterator(data)
		}
		if err != nil {
			return err
		}
		if last := reader.iterator.Last(); last != nil {
			x.indexBlocks, x.lastKeys = append(x.indexBlocks, data), append(x.lastKeys, bytes.Clone(last.K.UserKey))
		}
	}
	return nil
}

func (x *tableIndex) loadDeletedKeys(table *sstable.Reader) error {
	iterator, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || iterator == nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		x.deletedKeys.AddKeys(span.Start, span.End)
	}
	return err
}
