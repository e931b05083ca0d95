package storage

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
)

func TestLargeBatchHasTableForEachEntityType(t *testing.T) {
	const rowCount, valueBytes = 80, 64 << 10
	for name, test := range map[string]struct {
		deletedStart, deletedEnd string
		expectedTableCount       int
	}{
		"deletion before the rows":       {"L", "M", 3},
		"deletion across a boundary":     {"d0040", "rmember:0040", 2},
		"deletion across all boundaries": {"a", "t", 1},
	} {
		f := newRealFixture(t, 1)
		f.limits = Limits{}
		f.openStore()
		_, state := f.openGroup(0)
		expected := kvtest.NewStore()
		for _, key := range []string{"Lold", "d0050old", "rmember:0010old", "rprovider:old", "sold"} {
			state.Set([]byte(key), []byte("old"))
			expected.Set([]byte(key), []byte("old"))
		}
		state.FinishEntry(Position{1, 1})
		f.waitForCallback(state.Flush)
		countTables := func() int {
			paths, err := filepath.Glob(filepath.Join(f.directory, "store", "state", "*.sst"))
			require.NoError(t, err)
			return len(paths)
		}
		earlierTableCount := countTables()

		state.DeleteRange([]byte(test.deletedStart), []byte(test.deletedEnd))
		expected.DeleteRange([]byte(test.deletedStart), []byte(test.deletedEnd))
		for _, prefix := range []string{"d", "rmember:", "rprovider:"} {
			for index := range rowCount {
				key, value := fmt.Appendf(nil, "%s%04d", prefix, index), fmt.Appendf(nil, "%*d", valueBytes, index)
				state.Set(key, value)
				expected.Set(key, value)
			}
		}
		// The snapshot keeps the older table from being deleted.
		view := f.store.engine.NewSnapshot()
		state.FinishEntry(Position{2, 1})
		state.commitAll()
		require.Equal(t, test.expectedTableCount, countTables()-earlierTableCount, name)
		view.Close()

		f.killProcess()
		f.openStore()
		_, state = f.openGroup(0)
		require.Equal(t, Position{2, 1}, state.GetApplied(), name)
		require.True(t, slices.Equal(scanAllRows(expected), scanAllRows(state)), name)
	}
}
