package segment

import (
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// fileReader opens its file at the first read that no cache answers. Reads of files are
// rare, so none stays open, and a node's descriptors depend on neither its groups nor their age.
type fileReader struct {
	directory   *Directory
	description *storagepb.SegmentFile
	// bypassesCache is set by a reader that verifies the file.
	bypassesCache bool
	file          disk.File
}

func (r *fileReader) close() error {
	file := r.file
	if r.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (r *fileReader) newCorruptionError(offset uint64, fault string) error {
	return fmt.Errorf("%w: file %s at offset %d: %s", disk.ErrCorrupt, formatFileName(r.description.Number), offset, fault)
}

func (r *fileReader) readBytes(buffer []byte, offset uint64) (err error) {
	if r.file == nil {
		if r.file, err = r.directory.disk.OpenFile(formatFileName(r.description.Number)); err != nil {
			r.file = nil
			return err
		}
	}
	r.directory.readCount.Add(1)
	byteCount, err := r.file.ReadAt(buffer, int64(offset))
	switch {
	case byteCount == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return r.newCorruptionError(offset, "the file is truncated")
	}
	return err
}

// readMetadata returns the bytes at offset, which must have digest. Nobody may modify them.
func (r *fileReader) readMetadata(offset uint64, byteCount int, digest uint64) ([]byte, error) {
	key := cacheKey{r.description.Number, offset, digest}
	if !r.bypassesCache {
		if metadata := r.directory.cache.getValue(key); metadata != nil {
			return metadata, nil
		}
	}
	metadata := make([]byte, byteCount)
	if err := r.readBytes(metadata, offset); err != nil {
		return nil, err
	}
	if xxhash.Sum64(metadata) != digest {
		return nil, r.newCorruptionError(offset, "a directory or index fails its checksum")
	}
	if !r.bypassesCache {
		r.directory.cache.addValue(key, metadata)
	}
	return metadata, nil
}

func (r *fileReader) readDirectory() ([]byte, error) {
	byteCount := int(r.description.RunCount) * runEntryBytes
	return r.readMetadata(r.description.Size-uint64(byteCount), byteCount, r.description.Digest)
}

func (r *fileReader) readIndex(run runEntry) (blockIndex, bloomFilter, error) {
	metadata, err := r.readMetadata(run.offset+uint64(run.dataBytes), int(run.indexBytes+run.filterBytes), run.digest)
	if err != nil {
		return nil, nil, err
	}
	return metadata[:run.indexBytes], metadata[run.indexBytes:], nil
}

// readBlocks returns the verified blocks in [first, end) of run, in buffer if they fit.
func (r *fileReader) readBlocks(buffer []byte, run runEntry, index blockIndex, first, end int) ([]byte, error) {
	firstOffset := index.getOffset(first)
	if byteCount := index.getOffset(end) - firstOffset; byteCount <= cap(buffer) {
		buffer = buffer[:byteCount]
	} else {
		freeChunk(buffer)
		buffer = allocateChunk(byteCount)[:byteCount]
	}
	if err := r.readBytes(buffer, run.offset+uint64(firstOffset)); err != nil {
		return buffer, err
	}
	for block := first; block < end; block++ {
		if !index.isBlockIntact(block, buffer[index.getOffset(block)-firstOffset:index.getOffset(block+1)-firstOffset]) {
			return buffer, r.newCorruptionError(run.offset+uint64(index.getOffset(block)), "a block fails its checksum")
		}
	}
	return buffer, nil
}
