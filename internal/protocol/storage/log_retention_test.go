package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetainedEntriesAreNeitherCompactedNorCopied(t *testing.T) {
	const retainedIndex, lastIndex = 2, 5
	f := newSimulatedFixture(t, 1)
	f.openStore()
	applyEntries := func(log *Log, state *State, count int) {
		f.appendEntries(log, count, 500)
		state.FinishEntry(log.GetLastPosition())
		log.AllowCompaction(log.GetLastPosition().Index)
		f.scheduler.RunFor(5 * time.Second)
	}
	log, state := f.openGroup(0)
	busyLog, busyState := f.openGroup(1)
	log.RetainEntriesAfter(retainedIndex)
	applyEntries(log, state, lastIndex)
	position := log.slots[retainedIndex].position
	require.Zero(t, log.GetRetainedBytes(retainedIndex))

	applyEntries(busyLog, busyState, 4*f.limits.LogBytes/500)
	require.Equal(t, uint64(retainedIndex), log.base.Index)
	require.Equal(t, position, log.slots[0].position)
	require.Greater(t, log.GetRetainedBytes(retainedIndex), uint64(3*f.limits.LogBytes))
	require.Zero(t, log.GetRetainedBytes(lastIndex))

	log.RetainEntriesAfter(0)
	f.scheduler.RunFor(5 * time.Second)
	size, _ := f.store.wal.GetExtent()
	require.LessOrEqual(t, size, uint64(f.limits.LogBytes))
}
