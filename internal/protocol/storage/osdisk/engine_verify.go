package osdisk

import (
	"cmp"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// verifyReadBytes fits into a core's cache.
const verifyReadBytes = 256 << 10

// verifyBlocks checks the checksum of each block of a table. Pebble's ValidateBlockChecksums
// makes a system call for each block and decompresses it, which takes several times as long.
func verifyBlocks(reader *sstable.Reader, table io.ReaderAt) error {
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	handles := slices.Concat(layout.Index, layout.ValueBlock, []block.Handle{
		layout.TopIndex, layout.RangeDel, layout.RangeKey, layout.ValueIndex, layout.Properties, layout.MetaIndex, layout.BlobReferenceIndex,
	})
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	handles = slices.DeleteFunc(handles, func(handle block.Handle) bool { return handle.Length == 0 })
	slices.SortFunc(handles, func(a, b block.Handle) int { return cmp.Compare(a.Offset, b.Offset) })

	var buffer []byte
	var bufferOffset uint64
	for _, handle := range handles {
		if size := handle.Length + block.TrailerLen; handle.Offset+size > bufferOffset+uint64(len(buffer)) {
			size = max(size, min(verifyReadBytes, layout.Footer.Offset-handle.Offset))
			buffer, bufferOffset = slices.Grow(buffer[:0], int(size))[:size], handle.Offset
			if _, err := table.ReadAt(buffer, int64(bufferOffset)); err != nil {
				return err
			}
		}
		if err := block.ValidateChecksum(reader.BlockReader().ChecksumType(), buffer[handle.Offset-bufferOffset:], handle); err != nil {
			return err
		}
	}
	return nil
}
