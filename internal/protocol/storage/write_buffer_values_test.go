package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchivedLedgerEntriesNeverReachEngine(t *testing.T) {
	const dirtyBytes, entryCount, retainedCount = 1 << 20, 2000, 50
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{DirtyBytes: dirtyBytes}
	f.openStore()
	_, state := f.openGroup(0)
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "Le%06d", max(index, 0)) }
	makeValue := func(index int) []byte { return fmt.Appendf(nil, "%*d", 4000+index*37%1000, index) }
	for index := 1; index <= entryCount; index++ {
		state.Set(makeKey(index), makeValue(index))
		state.DeleteRange(makeKey(0), makeKey(index-retainedCount+1))
		state.FinishEntry(Position{uint64(index), 1})
	}
	require.Zero(t, state.frozenMarker.applied.Index, "a batch was written")

	var expectedRows []string
	for index := entryCount - retainedCount + 1; index <= entryCount; index++ {
		expectedRows = append(expectedRows, fmt.Sprintf("%s=%s", makeKey(index), makeValue(index)))
	}
	require.Equal(t, expectedRows, scanAllRows(state))
	f.waitForCallback(state.Flush)
	require.Equal(t, expectedRows, scanAllRows(state))
}

func TestEachReusedCapacityHasItsOwnClass(t *testing.T) {
	expectedClass := 0
	for capacity := minReusedValueBytes; capacity < 1<<30; capacity = roundValueCapacity(capacity + 1) {
		require.Equal(t, expectedClass, getCapacityClass(capacity), "capacity %d", capacity)
		expectedClass++
	}
}
