package pointread

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestOverlapIndexListsTheTablesOfAKeyFromTheNewest(t *testing.T) {
	keys := rapid.SliceOfN(rapid.ByteRange(0, 2), 1, 3)
	rapid.Check(t, func(t *rapid.T) {
		key := keys.Draw(t, "key")
		var tables, expected []*table
		for number := range rapid.IntRange(0, 12).Draw(t, "table count") {
			bounds := rapid.SliceOfN(keys, 2, 2).Draw(t, "bounds")
			slices.SortFunc(bounds, bytes.Compare)
			var info pebble.SSTableInfo
			info.Smallest, info.Largest = pebble.MakeInternalKey(bounds[0], 1, pebble.InternalKeyKindSet), pebble.MakeInternalKey(bounds[1], 1, pebble.InternalKeyKindSet)
			isExclusive := rapid.Bool().Draw(t, "is exclusive")
			if isExclusive {
				info.Largest = pebble.MakeInternalKey(bounds[1], 1<<56-1, pebble.InternalKeyKindRangeDelete)
			}
			added := newTable(&info, nil, "")
			added.number, tables = uint64(number), append(tables, added)
			order := bytes.Compare(key, bounds[1])
			isContained := bytes.Compare(bounds[0], key) <= 0 && (order < 0 || order == 0 && !isExclusive)
			require.Equal(t, isContained, added.compareWithKey(key) == 0)
			if isContained {
				expected = slices.Insert(expected, 0, added)
			}
		}
		index := newOverlapIndex(tables)
		require.Equal(t, expected, append([]*table(nil), index.findTables(key)...))
	})
}
