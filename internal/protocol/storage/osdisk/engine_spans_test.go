package osdisk

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

func openEmptyEngine(t *testing.T) *engine {
	device, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	opened, err := device.OpenEngine(true, func(err error) { t.Error(err) })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened.(*engine)
}

func TestCompactionSeparatesLeavesDedupRecordsAndGroups(t *testing.T) {
	e := openEmptyEngine(t)
	var expected [][2]string
	for _, marker := range []string{"s\x00\x01", "s\x00\x02"} {
		prefix := marker + "\x00\x00\x00\x00"
		expected = append(expected, [2]string{marker, prefix + "Le"})
		for _, keys := range [][2]string{{"Ll1", "Ll2"}, {"Ln", "c"}, {"d1", "d2"}, {"e", "q"}, {"r", "y"}} {
			expected = append(expected, [2]string{prefix + keys[0], prefix + keys[1]})
		}
	}
	for range 2 {
		batch := e.NewBatch(0)
		for _, keys := range expected {
			batch.Set([]byte(keys[0]), []byte("value"))
			batch.Set([]byte(keys[1]), []byte("value"))
		}
		require.NoError(t, batch.Commit())
		require.NoError(t, e.Flush())
	}
	require.EqualValues(t, 2, e.db.Metrics().Total().TablesCount)
	require.NoError(t, e.db.Compact(t.Context(), []byte("s"), []byte("t"), false))
	levels, err := e.db.SSTables()
	require.NoError(t, err)
	var actual [][2]string
	for _, table := range slices.Concat(levels...) {
		actual = append(actual, [2]string{string(table.Smallest.UserKey), string(table.Largest.UserKey)})
	}
	require.Equal(t, expected, actual)
}

// The point reader leaves a table in an unknown format to Pebble, which no other test would notice.
func TestPointReaderDecidesKeysOfEveryKindOfBatch(t *testing.T) {
	e, key := openEmptyEngine(t), []byte("key")
	for index, batch := range []disk.BulkBatch{e.NewBulkBatch(), e.NewBatch(0), e.NewSortedBatch(minTableBatchBytes)} {
		expected := []byte{byte(index)}
		batch.Set(key, expected)
		require.NoError(t, batch.Commit())
		require.NoError(t, e.Flush())
		require.Eventually(t, func() bool {
			value, isDecided := e.reader.Get(key)
			return isDecided && slices.Equal(value, expected)
		}, time.Minute, time.Millisecond)
	}
}
