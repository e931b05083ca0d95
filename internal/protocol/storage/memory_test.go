package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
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

// addNewKeys applies one entry that reads and then writes keyCount new keys.
func addNewKeys(state *State, keyCount int) {
	entryIndex := state.GetApplied().Index + 1
	for index := range keyCount {
		key := fmt.Appendf(nil, "r%06d/%d", entryIndex, index)
		state.Get(key)
		state.Set(key, []byte("claim"))
	}
	state.FinishEntry(Position{entryIndex, 1})
}

func TestFilterAtItsBudgetIsNotReloadedWithoutDeletions(t *testing.T) {
	const filterBytes, keysPerEntry, entryCount = 4 << 10, 100, 100
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{MinFilterBytes: filterBytes, FilterBytes: filterBytes, DirtyBytes: 1, ReadCacheBytes: 1}
	f.openStore()
	_, state := f.openGroup(0)
	for range entryCount {
		addNewKeys(state, keysPerEntry)
		require.Nil(t, state.filter.loader)
		f.scheduler.RunFor(filterLoadPause)
	}

	state.DeleteRange([]byte("r"), []byte("s"))
	for range entryCount / 2 {
		addNewKeys(state, keysPerEntry)
		f.scheduler.RunFor(filterLoadPause)
	}
	require.Less(t, state.filter.keyCount, keysPerEntry*entryCount, "the deleted keys were not dropped")
}

func TestFiltersAreReplacedOneAtATime(t *testing.T) {
	const groupCount, minFilterBytes = 4, 64
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{MinFilterBytes: minFilterBytes, DirtyBytes: 1, ReadCacheBytes: 1, FilterLoadRows: 100}
	f.openStore()
	var states []*State
	for id := range group.ID(groupCount) {
		_, state := f.openGroup(id)
		states = append(states, state)
	}
	for range 100 {
		loadingCount := 0
		for _, state := range states {
			addNewKeys(state, 20)
			if loader := state.filter.loader; loader != nil && !loader.isComplete.Load() {
				loadingCount++
			}
		}
		require.LessOrEqual(t, loadingCount, 1)
		f.scheduler.RunFor(50 * time.Millisecond)
	}
	for _, state := range states {
		require.Greater(t, len(state.filter.current)*keysPerFilterBlock, 1000)
	}
}
