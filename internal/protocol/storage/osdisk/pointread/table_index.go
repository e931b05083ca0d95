package pointread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// tableIndex is what memory has of a table. It is immutable. The zero value knows no record.
type tableIndex struct {
	filter     tableFilter
	isReadable bool
	residency  residency
	// deletedRanges are the table's range deletions with their ends.
	deletedRanges rangeSet
	checksumType  block.ChecksumType
	// indexBlocks have no pointers, which the collector would follow. indexData is nil without residency.hasIndexBlocks.
	indexBlocks         []indexBlock
	lastKeys, indexData []byte
	// baseBytes is the memory that every residency needs.
	baseBytes int64
}

// indexBlock has the ends of its parts of lastKeys and indexData.
type indexBlock struct {
	keyEnd, dataEnd uint32
	handle          block.Handle
}

func (x *tableIndex) getPreviousBlock(position int) indexBlock {
	if position == 0 {
		return indexBlock{}
	}
	return x.indexBlocks[position-1]
}

// findIndexBlock returns the first index block that ends at or after key. data is nil unless it is resident.
func (x *tableIndex) findIndexBlock(key []byte) (handle block.Handle, data []byte, isFound bool) {
	position := sort.Search(len(x.indexBlocks), func(position int) bool {
		return bytes.Compare(x.lastKeys[x.getPreviousBlock(position).keyEnd:x.indexBlocks[position].keyEnd], key) >= 0
	})
	if position == len(x.indexBlocks) {
		return handle, nil, false
	}
	if x.indexData != nil {
		data = x.indexData[x.getPreviousBlock(position).dataEnd:x.indexBlocks[position].dataEnd]
	}
	return x.indexBlocks[position].handle, data, true
}

func (x *tableIndex) countBytes(parts residency) int64 {
	byteCount := x.baseBytes + int64(x.filter.lineCount)*int64(parts.filter.getLineBytes())
	if parts.hasIndexBlocks {
		byteCount += int64(x.getPreviousBlock(len(x.indexBlocks)).dataEnd)
	}
	return byteCount
}

// reduceResidency returns x with only those of its parts that kept has too.
func (x *tableIndex) reduceResidency(kept residency) *tableIndex {
	reduced := *x
	reduced.residency = residency{min(x.residency.filter, kept.filter), x.residency.hasIndexBlocks && kept.hasIndexBlocks}
	if reduced.filter.reduceLines(reduced.residency.filter.getLineBytes()); !reduced.residency.hasIndexBlocks {
		reduced.indexData = nil
	}
	return &reduced
}

var indexBuffers = sync.Pool{New: func() any { return new([]byte) }}

// indexLoader reads one table.
type indexLoader struct {
	*tableIndex
	file    *tableFile
	buffers blockReader
}

// loadTableIndex returns an index with all its parts.
func loadTableIndex(source *tableFile, options *pebble.Options) (_ *tableIndex, err error) {
	file, err := source.openFile()
	if err != nil {
		return nil, err
	}
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("table %s is damaged: %v", source.path, recovered)
		}
		err = errors.Join(err, file.Close())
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
	// The index blocks end the table. Layout would wait for each of them in turn.
	if info, err := file.Stat(); err == nil {
		readTableEndAhead(source, uint64(info.Size()))
	}
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	if layout.Format != sstable.TableFormatPebblev4 {
		return nil, fmt.Errorf("the table's format is %s, expected %s", layout.Format, sstable.TableFormatPebblev4)
	}
	index := &tableIndex{isReadable: true, residency: allParts, checksumType: reader.BlockReader().ChecksumType()}
	loader := indexLoader{tableIndex: index, file: source}
	return index, errors.Join(loader.loadFilter(layout), loader.loadIndexBlocks(layout.Index), loader.loadDeletedRanges(reader))
}

// readTableEndAhead covers the index blocks of a table with small rows, which take about 1% of it.
func readTableEndAhead(file *tableFile, tableBytes uint64) {
	// The kernel shortens a request to the device's read-ahead, which is at least stepBytes by default.
	const stepBytes = 128 << 10
	for offset := tableBytes - tableBytes/64; offset < tableBytes; offset += stepBytes {
		file.readAhead(offset, stepBytes)
	}
}

func (l *indexLoader) openBlock(handle block.Handle) (data []byte, err error) {
	if data, err = l.buffers.readBlock(l.file, l.checksumType, handle); err != nil {
		return nil, err
	}
	return data, l.buffers.openIterator(data)
}

func (l *indexLoader) loadIndexBlocks(handles []block.Handle) error {
	scratch := indexBuffers.Get().(*[]byte)
	defer indexBuffers.Put(scratch)
	allData := (*scratch)[:0]
	for _, handle := range handles {
		data, err := l.openBlock(handle)
		if err != nil {
			return err
		}
		if last := l.buffers.iterator.Last(); last != nil {
			l.lastKeys, allData = append(l.lastKeys, last.K.UserKey...), append(allData, data...)
			l.indexBlocks = append(l.indexBlocks, indexBlock{uint32(len(l.lastKeys)), uint32(len(allData)), handle})
		}
	}
	// The copies have no spare capacity.
	l.lastKeys, l.indexData, l.indexBlocks = slices.Clone(l.lastKeys), slices.Clone(allData), slices.Clone(l.indexBlocks)
	*scratch = allData
	l.baseBytes += int64(len(l.lastKeys) + len(l.indexBlocks)*int(unsafe.Sizeof(indexBlock{})))
	return nil
}

func (l *indexLoader) loadFilter(layout *sstable.Layout) error {
	handle, hasFilter := layout.FilterByName(filterBlockName)
	if !hasFilter {
		return l.buildFilter(layout.Data)
	}
	var buffers blockReader // The filter keeps their memory.
	encoded, err := buffers.readBlock(l.file, l.checksumType, handle)
	l.filter = decodeFilter(encoded)
	l.filter.addPageChecksums(handle.Offset)
	l.baseBytes += int64(crc32.Size * len(l.filter.checksums))
	return err
}

// buildFilter reads the keys of a table without a filter. Earlier releases wrote none in the last level.
func (l *indexLoader) buildFilter(dataBlocks []block.HandleWithProperties) error {
	const bitsPerKey = 10
	writer := bloom.FilterPolicy(bitsPerKey).NewWriter(pebble.TableFilter)
	for _, handle := range dataBlocks {
		if _, err := l.openBlock(handle.Handle); err != nil {
			return err
		}
		for record := l.buffers.iterator.First(); record != nil; record = l.buffers.iterator.Next() {
			writer.AddKey(record.K.UserKey)
		}
	}
	l.filter = decodeFilter(writer.Finish(nil))
	return nil
}

func (l *indexLoader) loadDeletedRanges(table *sstable.Reader) error {
	iterator, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || iterator == nil {
		return err
	}
	defer iterator.Close()
	var deleted WrittenKeys
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		deleted.AddRange(span.Start, span.End)
	}
	l.deletedRanges = slices.Clone(mergeRanges(deleted.ranges))
	for _, merged := range l.deletedRanges {
		l.baseBytes += int64(int(unsafe.Sizeof(merged)) + len(merged.first) + len(merged.last))
	}
	return err
}
