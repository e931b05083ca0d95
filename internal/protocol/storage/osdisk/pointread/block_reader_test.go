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
	getTable := func(keyIndex int) *table {
		return f.view.Load().listCandidates(nil, formatKey(keyIndex), math.MaxUint64)[0]
	}
	first, other := getTable(0), getTable(1)
	index, file := first.index.Load(), &countingFile{File: first.file.kept}
	handle := index.indexBlocks[0].handle
	first.file.kept = file

	var reader blockReader
	expected := bytes.Clone(index.indexData)
	requireBlock := func(expectedReadCount int) {
		data, err := reader.readBlock(&first.file, index.checksumType, handle)
		require.NoError(t, err)
		require.Equal(t, expected, data)
		require.Equal(t, expectedReadCount, file.readCount)
	}
	requireBlock(1)
	requireBlock(1)

	_, err := reader.readBlock(&first.file, index.checksumType, block.Handle{Offset: handle.Offset - 1, Length: handle.Length})
	require.Error(t, err)
	requireBlock(3)

	_, err = reader.readBlock(&other.file, index.checksumType, handle)
	require.Error(t, err, "the other table's index block has another offset")
	requireBlock(4)
}
