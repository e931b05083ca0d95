package core

import (
	"fmt"
	"testing"

	"github.com/nivara-health/quorate/internal/contract/kv"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tableexport"
	"github.com/nivara-health/quorate/internal/library/feed"
)

type countingScanner struct {
	store      *kvtest.Store
	visitCount int
}

func (s *countingScanner) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	s.store.Scan(start, end, func(key, value []byte) bool {
		s.visitCount++
		return visit(key, value)
	})
	return nil
}

func TestExportPagesHoldEachSelectedRowOnceAndSkipOtherTables(t *testing.T) {
	const largeTableRowCount = 2000
	scanner := &countingScanner{store: kvtest.NewStore()}
	tables := []*wire.ExportedTable{{EntityType: "a-b", Name: "z"}, {EntityType: "a", Name: "t"}, {EntityType: "a", Name: "z"}}
	for _, entity := range []string{"a:1", "a:12", "a-b:1", "ab:1"} {
		for table, rowCount := range map[string]int{state.EffectKeyTable: 40, "t": 2, "t2": largeTableRowCount, "z": 1} {
			for index := range rowCount {
				scanner.store.Set(kv.AppendRowKey(nil, entity, table, fmt.Sprint(index)), []byte{state.RowFormat})
			}
		}
	}
	for _, maxBytes := range []int{1, 25, 1 << 20} {
		var rows []string
		scanner.visitCount = 0
		for page := (tableexport.Page{NextKey: []byte{}}); page.NextKey != nil; {
			var err error
			page, err = tableexport.ReadPage(scanner, tables, page.NextKey, maxBytes)
			require.NoError(t, err)
			for row, err := range feed.DecodeRows(page.Rows) {
				require.NoError(t, err)
				rows = append(rows, fmt.Sprintf("%s/%s/%s", row.Entity, row.Table, row.Key))
			}
		}
		require.Equal(t, []string{"a-b:1/z/0", "a:1/t/0", "a:1/t/1", "a:1/z/0", "a:12/t/0", "a:12/t/1", "a:12/z/0"}, rows)
		require.Less(t, scanner.visitCount, largeTableRowCount)
	}
}
