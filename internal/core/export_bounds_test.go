package core

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nivara-health/quorate/internal/contract/kv"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tableexport"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// countExportedRows returns the number of rows of a/t on each page, whose entities must be consecutive.
func countExportedRows(t *testing.T, store *kvtest.Store, fields []*wire.Field) (rowCounts []int) {
	entityIndex := 0
	for page := (tableexport.Page{NextKey: []byte{}}); page.NextKey != nil; {
		var err error
		page, err = tableexport.ReadPage(&countingScanner{store: store}, []*wire.ExportedTable{{EntityType: "a", Name: "t"}}, page.NextKey, 1<<20)
		require.NoError(t, err)
		page.LimitJSONBytes(modules.RowFields{"a/t": fields})
		firstIndex := entityIndex
		for row, err := range feed.DecodeRows(page.Rows) {
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("a:%04d", entityIndex), string(row.Entity))
			entityIndex++
		}
		rowCounts = append(rowCounts, entityIndex-firstIndex)
	}
	return rowCounts
}

func TestExportPageCountsTheBytesOfOtherTables(t *testing.T) {
	store := kvtest.NewStore()
	for index := range 20 {
		store.Set(kv.AppendRowKey(nil, fmt.Sprintf("a:%04d", index), "t", ""), []byte{state.RowFormat})
		store.Set(kv.AppendRowKey(nil, fmt.Sprintf("a:%04d", index), "z", ""), make([]byte, 1<<20))
	}
	require.Equal(t, []int{8, 8, 4}, countExportedRows(t, store, nil))
}

func TestExportPageCountsTheJSONOfZeroValues(t *testing.T) {
	store := kvtest.NewStore()
	for index := range 2500 {
		store.Set(kv.AppendRowKey(nil, fmt.Sprintf("a:%04d", index), "t", "k\x00"), []byte{state.RowFormat})
	}
	field := schematest.NewInt(1, strings.Repeat("x", 4096-len(`{"":0}`)))
	require.Equal(t, []int{1024, 1024, 452}, countExportedRows(t, store, []*wire.Field{field}))
}

func TestEndOfAPrunedFeedIsItsLastArchivedEntry(t *testing.T) {
	c := newTestCluster(t, 0)
	c.applyFeedAction(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED)
	c.run("add:a/1:a", "a/1")
	machine := c.partitions[0]
	var mark *corepb.ArchiveMark
	for term := range uint32(2) {
		c.applyTerms(term + 1)
		segment, err := machine.ledger.ReadSegment()
		require.NoError(t, err)
		mark = segment.Mark
		c.applyItems(0, &corepb.Item{Operation: &corepb.Item_ArchiveMark{ArchiveMark: mark}})
	}
	c.applyTerms(3, 4)
	require.Equal(t, mark.TreeSize, machine.GetChangeLog().GetState().PrunedTreeSize)
	require.Equal(t, feed.Position{Epoch: 1, Term: 2, LogIndex: mark.LastIndex, LeafIndex: mark.TreeSize},
		feed.DecodePosition(machine.GetChangeLog().GetEndPosition()))
}
