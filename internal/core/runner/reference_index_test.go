package runner

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/nivara-health/quorate/internal/core/state"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

var fieldsWithLines = []*wire.Field{
	schematest.NewString(1, "claim_id"),
	{
		Number: 2, Name: "lines", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Repeated: true,
		Fields: []*wire.Field{schematest.NewString(1, "code"), schematest.NewInt(2, "cents")},
	},
}

const requestWithLines = "\x0a\x02id\x12\x05\x0a\x011\x10\x07\x12\x04\x0a\x0222"

func TestAppendListedStrings(t *testing.T) {
	for capacity, expected := range []string{"[]", "[1]", "[1 22]", "[1 22]"} {
		keys := appendListedStrings(make([][]byte, 0, capacity), fieldsWithLines, []byte(requestWithLines), false)
		require.Equal(t, expected, fmt.Sprintf("%s", keys))
	}
}

func TestLargeReferenceIndexFindsEveryRowAndPrefetchesAnyRequest(t *testing.T) {
	const rowCount = 3000
	store, prefix := kvtest.NewStore(), state.AppendReferenceKey(nil, []byte("fees"), nil)
	for number := range rowCount {
		store.Set(fmt.Appendf(nil, "%s%d", prefix, number), fmt.Append(nil, strings.Repeat("v", number%300), number))
	}
	cache := &referenceIndexCache{}
	cache.tables.Store(&[]indexedTable{{prefix: prefix, index: buildReferenceIndex(store, prefix)}})
	for number := range 2 * rowCount {
		key := fmt.Appendf(nil, "%s%d", prefix, number)
		cache.findTable(key).index.prefetchKeys([][]byte{key[len(prefix):]})
		value, isIndexed := cache.getValue(key)
		require.True(t, isIndexed)
		require.Equal(t, store.Get(key), value)
	}
	for mutation := range 256 * len(requestWithLines) {
		request := []byte(requestWithLines)
		request[mutation/256] = byte(mutation)
		cache.prefetchRows(fieldsWithLines, request)
	}
	request := []byte(strings.Repeat(requestWithLines, maxPrefetchedKeyCount))
	require.Zero(t, testing.AllocsPerRun(100, func() { cache.prefetchRows(fieldsWithLines, request) }))
}

func TestReplicasShareEqualIndexesAndIndexNoLargeTable(t *testing.T) {
	findIndex := func(valueBytes int) *referenceIndex {
		store, key := kvtest.NewStore(), state.AppendReferenceKey(nil, []byte("rates"), []byte("key"))
		store.Set(key, make([]byte, valueBytes))
		cache := &referenceIndexCache{store: store, storeMutex: &sync.Mutex{}}
		_, isIndexed := cache.getValue(key)
		require.Equal(t, valueBytes < MaxIndexedBytes, isIndexed)
		return cache.findTable(key).index
	}
	require.Nil(t, findIndex(MaxIndexedBytes))
	require.Same(t, findIndex(1), findIndex(1))
}

func TestChangedTableIsIndexedAgainOnlyAfterManyReads(t *testing.T) {
	store, key := kvtest.NewStore(), state.AppendReferenceKey(nil, []byte("fees"), []byte("a"))
	cache := &referenceIndexCache{store: store, storeMutex: &sync.Mutex{}}
	store.Set(key, []byte("first"))
	_, isIndexed := cache.getValue(key)
	require.True(t, isIndexed)
	for _, value := range []string{"second", "third"} {
		store.Set(key, []byte(value))
		cache.discardTable(key)
		cache.prefetchRows(fieldsWithLines, []byte(requestWithLines))
		for range rebuildReadCount {
			_, isIndexed = cache.getValue(key)
			require.False(t, isIndexed)
		}
	}
	value, _ := cache.getValue(key)
	require.Equal(t, "third", string(value))
	require.Len(t, cache.listTables(), 1)
}
