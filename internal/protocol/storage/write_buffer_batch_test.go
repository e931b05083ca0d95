package storage

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// Pebble refuses a table whose keys or ranges are out of order, so this also checks the sort.
func TestBuffersReachPebbleAsTablesOrBatches(t *testing.T) {
	const tableSizeHint = 1 << 20
	device, err := osdisk.Open(t.TempDir(), osdisk.Options{})
	require.NoError(t, err)
	defer device.Close()
	engine, err := device.OpenEngine(true, func(err error) { t.Error(err) })
	require.NoError(t, err)
	defer engine.Close()

	prefix, expected := newStatePrefix(1, 1), map[string]string{}
	keys := rapid.Custom(func(t *rapid.T) []byte {
		shared := bytes.Repeat([]byte{0}, rapid.IntRange(1, 2*digitBytes).Draw(t, "sharedLength"))
		return append(shared, rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 3).Draw(t, "suffix")...)
	})
	rapid.Check(t, func(t *rapid.T) {
		buffer, isTable := newWriteBuffer(), rapid.Bool().Draw(t, "isTable")
		model := maps.Clone(expected)
		for range rapid.IntRange(1, 40).Draw(t, "writeCount") {
			key, value := keys.Draw(t, "key"), rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "value")
			if end := keys.Draw(t, "end"); rapid.IntRange(0, 9).Draw(t, "operation") == 0 && bytes.Compare(key, end) < 0 {
				buffer.deleteRange(key, end)
				maps.DeleteFunc(model, func(k, _ string) bool { return string(key) <= k && k < string(end) })
				continue
			}
			if model[string(key)] = string(value); len(value) == 0 {
				value = nil
				delete(model, string(key))
			}
			buffer.writeRow(key, hashKey(key), value, false)
		}
		batch := engine.NewSortedBatch(map[bool]int{true: tableSizeHint}[isTable])
		buffer.addRangesToBatch(batch, prefix)
		buffer.addRowsToBatch(batch, prefix)
		require.NoError(t, batch.Commit())
		expected = model

		stored := map[string]string{}
		require.NoError(t, engine.Scan(prefix[:], prefix.getEnd(), func(key, value []byte) bool {
			stored[string(key[statePrefixBytes:])] = string(value)
			return true
		}))
		require.Equal(t, expected, stored)
	})
}

func TestLargeClassIsSorted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		sharedLength, byteCount := rapid.IntRange(1, 3*digitBytes).Draw(t, "sharedLength"), rapid.IntRange(1, 256).Draw(t, "byteCount")
		buffer, expected := newWriteBuffer(), map[string]bool{}
		for range 8 * minRadixSortItems {
			key := make([]byte, sharedLength)
			for range random.IntN(2 * digitBytes) {
				key = append(key, byte(random.IntN(byteCount)))
			}
			buffer.writeRow(key, hashKey(key), key, true)
			expected[string(key)] = true
		}
		var sorted []string
		for _, item := range new(rowSorter).sortClass(buffer, buffer.classes[0]) {
			sorted = append(sorted, string(buffer.getRow(item.address).getKey()))
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), sorted)
	})
}
