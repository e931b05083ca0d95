package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// openStateWithRows returns a state whose rows are in the engine alone.
func openStateWithRows(t *testing.T, rowCount int) (*fixture, *State) {
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{}
	f.openStore()
	_, state := f.openGroup(0)
	setRows(state, rowCount, Position{1, 1})
	f.closeStore()
	f.openStore()
	_, state = f.openGroup(0)
	return f, state
}

func TestRowIsCachedOnItsSecondRead(t *testing.T) {
	const rowCount = 5000
	f, state := openStateWithRows(t, rowCount)
	readRows := func() Statistics {
		for index := range rowCount {
			require.NotNil(t, state.Get(fmt.Appendf(nil, "row%06d", index)))
		}
		return f.store.GetStatistics()
	}
	require.Zero(t, readRows().ReadCacheAllocatedBytes)
	readCount := readRows().EngineReadCount
	// Two keys that share a slot of the missHistory displace each other.
	require.Less(t, readRows().EngineReadCount-readCount, uint64(rowCount/50))
}
