package osdisk

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotScansReturnEachRowOnceInOrder(t *testing.T) {
	const tableCount, rowsPerTable = 7, 1500
	const rowCount = tableCount * rowsPerTable
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(minParallelProcessors))
	makeKey := func(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index)) }
	device, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer device.Close()
	opened, err := device.OpenEngine(true, func(err error) { t.Error(err) })
	require.NoError(t, err)
	for table := range tableCount {
		batch := opened.NewBulkBatch()
		for offset := range rowsPerTable {
			key := makeKey(table*rowsPerTable + offset)
			batch.Set(key, bytes.Repeat(key, 100))
		}
		require.NoError(t, batch.Commit())
	}
	view := opened.NewSnapshot()
	deletion := opened.NewBatch(0)
	deletion.DeleteRange(makeKey(0), makeKey(rowCount))
	require.NoError(t, deletion.Commit())

	scanRows := func(index, stopIndex, endIndex int) {
		require.NoError(t, view.Scan(makeKey(index), makeKey(endIndex), func(key, value []byte) bool {
			require.True(t, bytes.Equal(makeKey(index), key) && bytes.Equal(bytes.Repeat(key, 100), value), "row %d", index)
			if index == stopIndex {
				return false
			}
			index++
			return true
		}))
		require.Equal(t, min(stopIndex, endIndex), index)
	}
	for _, stepSize := range []int{1, 777, rowsPerTable, 3 * rowsPerTable} {
		for index := 0; index < rowCount; index += stepSize {
			scanRows(index, index+stepSize, rowCount)
			require.Equal(t, index > 0 && index+stepSize < rowCount, opened.(*engine).isReadingAhead.Load())
		}
	}
	// Another start or end discards the rows that were read ahead, and so does Close.
	for _, scan := range [][3]int{{0, 5, rowCount}, {5, 9, rowCount}, {2, 4, rowCount}, {4, 6, rowCount}, {6, 50, 20}, {0, 5, rowCount}, {5, 9, rowCount}} {
		scanRows(scan[0], scan[1], scan[2])
	}
	require.NoError(t, opened.Close())
}
