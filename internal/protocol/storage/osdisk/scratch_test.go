package osdisk

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

func countFilesWithText(t *testing.T, directory, text string) (fileCount int) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
			fileCount++
		}
		return err
	}))
	return fileCount
}

func TestScratchEngineLeavesNoReadableRow(t *testing.T) {
	const rowCount = 5000
	formatKey := func(batch, row int) []byte { return fmt.Appendf(nil, "%d/member-%05d", batch, row) }
	formatValue := func(batch, row int) []byte { return fmt.Appendf(nil, "diagnosis-%d-%d", batch, row) }
	for _, isScratch := range []bool{false, true} {
		directory := t.TempDir()
		device, err := Open(directory, Options{IsScratch: isScratch})
		require.NoError(t, err)
		opened, err := device.OpenEngine(true, func(err error) { t.Error(err) })
		require.NoError(t, err)
		batches := []disk.BulkBatch{opened.NewBatch(0), opened.NewSortedBatch(minTableBatchBytes), opened.NewBulkBatch()}
		for index, batch := range batches {
			for row := range rowCount {
				batch.Set(formatKey(index, row), formatValue(index, row))
			}
			require.NoError(t, batch.Commit())
		}
		require.NoError(t, opened.Flush())
		for _, text := range []string{"member-", "diagnosis-0", "diagnosis-1", "diagnosis-2"} {
			require.Equal(t, isScratch, countFilesWithText(t, directory, text) == 0, text)
		}

		require.NoError(t, opened.(*engine).db.Compact(t.Context(), []byte("0"), []byte("9"), false))
		for index := range batches {
			for row := range rowCount {
				value, err := opened.Get(formatKey(index, row))
				require.NoError(t, err)
				require.Equal(t, formatValue(index, row), value)
			}
		}
		require.NoError(t, opened.Close())
		require.NoError(t, device.Close())
	}
}
