package osdisk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

// The footer of a table with row blocks has no checksum of its own.
func TestDamagedTableFooterIsCorruptOrHarmless(t *testing.T) {
	const footerBytes, rowCount = 53, 2000
	directory := t.TempDir()
	device, err := Open(directory, Options{MemTableBytes: 1 << 20})
	require.NoError(t, err)
	defer device.Close()
	engine, err := device.OpenEngine(true, func(error) {})
	require.NoError(t, err)
	batch := engine.NewSortedBatch(minTableBatchBytes)
	var expected []string
	for index := range rowCount {
		key := fmt.Sprintf("key%05d", index)
		batch.Set([]byte(key), []byte(key))
		expected = append(expected, key+"="+key)
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, engine.Close())
	tables, err := filepath.Glob(filepath.Join(device.getPath(engineName), "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)

	footer := content[len(content)-footerBytes:]
	for bit := range 8 * footerBytes {
		if isPadding := bit/8 >= 12 && bit/8 < footerBytes-12; isPadding && bit%64 != 0 {
			continue
		}
		footer[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(tables[0], content, fileMode))
		footer[bit/8] ^= 1 << (bit % 8)
		engine, err := device.OpenEngine(false, func(error) {})
		if err != nil {
			require.ErrorIs(t, err, disk.ErrCorrupt, "bit %d", bit)
			continue
		}
		var rows []string
		err = engine.Scan([]byte("k"), []byte("l"), func(key, value []byte) bool {
			rows = append(rows, string(key)+"="+string(value))
			return true
		})
		require.NoError(t, err, "bit %d", bit)
		require.Equal(t, expected, rows, "bit %d", bit)
		require.NoError(t, engine.Close())
	}
}
