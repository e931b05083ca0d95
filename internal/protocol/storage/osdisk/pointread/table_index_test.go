package pointread

import (
	"bytes"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type countingFile struct {
	vfs.File
	readCount int
}

func (f *countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readCount++
	return f.File.ReadAt(buffer, offset)
}

func TestBlockReaderKeepsOnlyItsLastIntactBlock(t *testing.T) {
	f := newFixture(t, vfs.Default, disableCompactions)
	f.ingestChange(change{rows: map[int][]byte{0: []byte("first")}})
	f.ingestChange(change{rows: map[int][]byte{1: []byte("second")}})
	f.requireValue(0, "first")
	f.requireValue(1, "second")
	getIndex := func(keyIndex int) *tableIndex {
		return f.view.Load().listCandidates(nil, formatKey(keyIndex), math.MaxUint64)[0].index.Load()
	}
	index, otherIndex := getIndex(0), getIndex(1)
	file, handle := &countingFile{File: index.file}, index.indexBlocks[0].handle
	index.file = file

	var reader blockReader
	expected := bytes.Clone(index.indexBlocks[0].data)
	requireBlock := func(expectedReadCount int) {
		data, err := reader.readBlock(index, handle)
		require.NoError(t, err)
		require.Equal(t, expected, data)
		require.Equal(t, expectedReadCount, file.readCount)
	}
	requireBlock(1)
	requireBlock(1)

	_, err := reader.readBlock(index, block.Handle{Offset: handle.Offset - 1, Length: handle.Length})
	require.Error(t, err)
	requireBlock(3)

	_, err = reader.readBlock(otherIndex, handle)
	require.Error(t, err, "the other table's index block has another offset")
	requireBlock(4)
}
