package segment

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/library/yield"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

const (
	// writeBytes is the size of one write, which stays in the processor's cache until the kernel has copied it.
	writeBytes = 128 << 10
	// fileShareOfStream is the inverse of the share of a stream's bytes that may outlive their deletion.
	fileShareOfStream = 8
)

var (
	stepWriteRun = probe.NewStep("segment.write_run")
	stepSealFile = probe.NewStep("segment.seal_file")
)

// writeBuffers is the memory of a fileWriter.
type writeBuffers struct {
	pending   []byte
	index     blockIndex
	keyHashes []uint64
}

var writeBufferPool = sync.Pool{New: func() any { return new(writeBuffers) }}

// fileWriter appends runs to one file. It ignores writes after its first error, which finishFile returns.
type fileWriter struct {
	*writeBuffers
	limits    *Limits
	file      disk.File
	number    uint64
	directory []byte
	// writtenBytes is the offset of pending.
	writtenBytes uint64
	err          error
	pacer        yield.Pacer
}

func (d *Directory) isSealed(files []*storagepb.SegmentFile) bool {
	var streamBytes uint64
	for _, file := range files {
		streamBytes += file.Size
	}
	last := files[len(files)-1]
	return int(last.RunCount) >= d.limits.MaxFileRunCount || last.Size >= max(uint64(d.limits.MinFileBytes), streamBytes/fileShareOfStream)
}

// appendRecords durably adds the records of source that are live as of entry, whose keys follow those of files.
// It returns the new list, and leaves files unchanged.
func (d *Directory) appendRecords(files []*storagepb.SegmentFile, source *memtable, entry uint64, kind streamKind) ([]*storagepb.SegmentFile, error) {
	buffers := writeBufferPool.Get().(*writeBuffers)
	defer writeBufferPool.Put(buffers)
	files = slices.Clone(files)
	hasCreatedFile := false
	for indexes := source.listLiveIndexes(entry); len(indexes) > 0; {
		w := fileWriter{writeBuffers: buffers, limits: &d.limits}
		if len(files) == 0 || d.isSealed(files) {
			w.number, hasCreatedFile = d.lastFileNumber.Add(1), true
		} else {
			last := files[len(files)-1]
			reader := fileReader{directory: d, description: last}
			directory, err := reader.readDirectory()
			if err = errors.Join(err, reader.close()); err != nil {
				return nil, err
			}
			w.number, w.writtenBytes, w.directory, files = last.Number, last.Size, slices.Clone(directory), files[:len(files)-1]
		}
		if w.file, w.err = d.disk.OpenFile(formatFileName(w.number)); w.err != nil {
			return nil, w.err
		}
		for w.pending = w.pending[:0]; len(indexes) > 0 && len(w.directory)/runEntryBytes < d.limits.MaxFileRunCount; {
			indexes = w.writeRun(source, indexes, kind)
		}
		description, err := w.finishFile()
		if err != nil {
			return nil, fmt.Errorf("write file %s: %w", formatFileName(w.number), err)
		}
		if files = append(files, description); d.isSealed(files) {
			stepSealFile.Record()
		}
	}
	if hasCreatedFile {
		return files, d.disk.SyncDirectory()
	}
	return files, nil
}

func (w *fileWriter) getSize() uint64 { return w.writtenBytes + uint64(len(w.pending)) }

func (w *fileWriter) writePending() {
	if w.err == nil {
		_, w.err = w.file.WriteAt(w.pending, int64(w.writtenBytes))
	}
	w.writtenBytes, w.pending = w.getSize(), w.pending[:0]
}

// writeRun writes the first of the records at indexes, and returns the others.
func (w *fileWriter) writeRun(source *memtable, indexes []uint32, kind streamKind) []uint32 {
	stepWriteRun.Record()
	run := runEntry{offset: w.getSize()}
	w.index, w.keyHashes = w.index[:0], w.keyHashes[:0]
	for len(indexes) > 0 && int(run.dataBytes) < w.limits.RunBytes {
		blockOffset, recordCount := len(w.pending), w.encodeBlock(source, indexes, kind)
		run.lastPosition, run.dataBytes = source.records[indexes[recordCount-1]].position, uint32(w.getSize()-run.offset)
		w.index, indexes = w.index.appendBlock(run.lastPosition, int(run.dataBytes), w.pending[blockOffset:]), indexes[recordCount:]
		if w.pacer.YieldIfDue(); len(w.pending) >= writeBytes {
			w.writePending()
		}
	}
	indexOffset := len(w.pending)
	w.pending, run.indexBytes = append(w.pending, w.index...), uint32(len(w.index))
	if len(w.keyHashes) > 0 {
		filterBytes := getFilterBytes(len(w.keyHashes))
		w.pending, run.filterBytes = append(w.pending, make([]byte, filterBytes)...), uint32(filterBytes)
		for _, hash := range w.keyHashes {
			bloomFilter(w.pending[len(w.pending)-filterBytes:]).addHash(hash)
		}
	}
	run.digest = xxhash.Sum64(w.pending[indexOffset:])
	w.directory = run.appendTo(w.directory)
	return indexes
}

// encodeBlock adds a block of the first recordCount records at indexes to pending.
func (w *fileWriter) encodeBlock(source *memtable, indexes []uint32, kind streamKind) (recordCount int) {
	encoding, endLength := byte(encodingPlain), len(w.pending)+w.limits.BlockBytes
	if kind == kindDedup {
		encoding = encodingWordDelta
	}
	w.pending = append(w.pending, encoding)
	var previousKey, previousValue []byte
	for ; recordCount < len(indexes) && (recordCount == 0 || len(w.pending) < endLength); recordCount++ {
		r := &source.records[indexes[recordCount]]
		key, value := source.getKey(r), source.getValue(r)
		if kind == kindDedup {
			if recordCount+prefetchDistance < len(indexes) {
				source.prefetchRecord(&source.records[indexes[recordCount+prefetchDistance]])
			}
			w.keyHashes = append(w.keyHashes, xxhash.Sum64(key))
		}
		w.pending = appendBlockRecord(w.pending, encoding, previousKey, previousValue, key, value)
		previousKey, previousValue = key, value
	}
	return recordCount
}

// finishFile writes the directory, and syncs and closes the file.
func (w *fileWriter) finishFile() (*storagepb.SegmentFile, error) {
	w.pending = append(w.pending, w.directory...)
	if w.writePending(); w.err == nil {
		w.err = w.file.Sync()
	}
	runCount := len(w.directory) / runEntryBytes
	return &storagepb.SegmentFile{
		Number: w.number, Size: w.writtenBytes, RunCount: uint32(runCount), Digest: xxhash.Sum64(w.directory),
		LastPosition: decodeRunEntry(w.directory, runCount-1).lastPosition,
	}, errors.Join(w.err, w.file.Close())
}
