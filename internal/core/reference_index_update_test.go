package core

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/kv/kvtest"
)

func TestUpdatedReferenceIndexesEqualTheStore(t *testing.T) {
	var keys [][]byte
	for _, table := range []string{"fee", "fees"} {
		for _, key := range []string{"", "\x00", "1", "2", "12", "s"} {
			keys = append(keys, appendReferenceKey(nil, []byte(table), []byte(key)))
		}
	}
	keyLists := rapid.SliceOfDistinct(rapid.SampledFrom(keys), func(key []byte) string { return string(key) })
	valueLengths := rapid.SampledFrom([]int{0, 0, 1, 5, 200, maxIndexedBytes / 2})
	rapid.Check(t, func(t *rapid.T) {
		store := &recordStore{Store: kvtest.NewStore()}
		cache := &referenceIndexCache{store: store, storeMutex: &sync.Mutex{}}
		for version := range byte(8) {
			var rows []*corepb.Row
			for _, key := range keyLists.Draw(t, "keys") {
				value := bytes.Repeat([]byte{version}, valueLengths.Draw(t, "length"))
				rows = append(rows, &corepb.Row{Key: key, Value: value})
			}
			cache.updateTables(rows)
			for _, row := range rows {
				store.applyWrite(row)
			}
			for _, key := range keyLists.Draw(t, "readKeys") {
				if value, isIndexed := cache.getValue(key); isIndexed {
					require.True(t, bytes.Equal(store.Get(key), value), "key %q", key)
				}
			}
			if rapid.IntRange(0, 4).Draw(t, "restart") == 4 {
				cache.tables.Store(nil)
			}
		}
	})
}
