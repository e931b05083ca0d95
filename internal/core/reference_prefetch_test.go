package core

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/kv/kvtest"
	"github.com/nivara-health/quorate/internal/schema"
)

func TestLargeReferenceIndexFindsEveryRow(t *testing.T) {
	const rowCount = 3000
	store, prefix := kvtest.NewStore(), appendReferenceKey(nil, []byte("fees"), nil)
	for number := range rowCount {
		store.Set(fmt.Appendf(nil, "%s%d", prefix, number), fmt.Append(nil, strings.Repeat("v", number%300), number))
	}
	cache := &referenceIndexCache{}
	cache.tables.Store(&[]indexedTable{{prefix, buildReferenceIndex(store, prefix)}})
	for number := range 2 * rowCount {
		key := fmt.Appendf(nil, "%s%d", prefix, number)
		cache.findTable(key).index.prefetchKeys([][]byte{key[len(prefix):]})
		value, isIndexed := cache.getValue(key)
		require.True(t, isIndexed)
		require.Equal(t, store.Get(key), value)
	}
	index, keys := cache.findTable(prefix).index, make([][]byte, execution.MaxPrefetchedKeyCount)
	require.Zero(t, testing.AllocsPerRun(100, func() { index.prefetchKeys(keys) }))
}

func TestAnnouncedReadHasTheEffectsOfAnyOther(t *testing.T) {
	c := newTestCluster(t, 0).addReferenceTables()
	c.publishScript("put:@fees:k:1 put:@rates:k:22")
	machine := c.partitions[0].Machine
	resolved, _ := machine.modules.resolveActiveCall(&schema.Resolver{}, c.newCommand("x", "a/1"))
	readRow := func(announcedEntity, entity, table, key string) string {
		var w workspace
		w.resetForRun(&machine.runner, &resolved, nil)
		w.prepareReferences()
		w.PrefetchReferenceRows([]byte(announcedEntity), nil)
		require.Equal(t, announcedEntity != "", w.isAnnounced([]byte("fees:reference"), []byte("_rows")))
		value, found, err := w.Get([]byte(entity), []byte(table), []byte(key))
		return fmt.Sprint(string(value), found, err, w.readBytes, w.references.version, len(w.entities))
	}
	for _, entity := range []string{"fees:reference", "rates:reference", "fees:other", "fees"} {
		for _, row := range [][2]string{{"_rows", "k"}, {"_rows", "absent"}, {"other", "k"}} {
			require.Equal(t, readRow("", entity, row[0], row[1]), readRow("fees:reference", entity, row[0], row[1]))
		}
	}
}
