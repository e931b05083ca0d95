package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyBuffersThatCanGrowIntoATableOutlastTheirInterval(t *testing.T) {
	expectedKeptCounts := map[int]int{100: 0, minKeptDirtyBytes: maxKeptIntervals, maxKeptDirtyBytes: 0}
	for valueBytes, expectedKeptCount := range expectedKeptCounts {
		f := newSimulatedFixture(t, 1)
		f.limits = Limits{DirtyInterval: time.Second}
		f.openStore()
		_, state := f.openGroup(0)
		var lastWriteTime time.Duration
		for index := uint64(1); index <= 3; index++ {
			state.Set([]byte("key"), make([]byte, valueBytes))
			state.FinishEntry(Position{index, 1})
			require.True(t, f.scheduler.RunUntil(time.Minute, func() bool { return state.frozenMarker.applied.Index == index }))
			if index > 1 {
				require.Equal(t, time.Duration(expectedKeptCount+1)*time.Second, f.scheduler.GetElapsed()-lastWriteTime)
			}
			lastWriteTime = f.scheduler.GetElapsed()
		}
	}
}

func TestFlushForTheLogWritesNothingOnTheApplyLoop(t *testing.T) {
	f, _, state := openSimulatedGroup(t)
	setRows(state, 1, Position{1, 1})
	require.True(t, state.forceFlush())
	require.True(t, f.scheduler.RunUntil(time.Second, func() bool { return state.frozenMarker.applied.Index == 1 }))
	require.Zero(t, state.getCommittedMarker().applied.Index)
	require.True(t, f.scheduler.RunUntil(f.limits.DirtyInterval/4, func() bool { return !state.attachment.isFlushForced.Load() }))
	require.EqualValues(t, 1, state.GetDurableIndex())
}

func TestPeriodicCheckpointWaitsWhileTheCommitLoopIsBehind(t *testing.T) {
	f, _, state := openSimulatedGroup(t)
	otherBytes := int64(f.store.limits.NodeDirtyBytes)
	f.store.frozenBytes.Add(otherBytes)
	setRows(state, 1, Position{1, 1})
	f.scheduler.RunFor(5 * f.store.limits.DirtyInterval)
	require.Zero(t, state.frozenMarker.applied.Index)
	f.store.frozenBytes.Add(-otherBytes)
	require.True(t, f.scheduler.RunUntil(time.Minute, func() bool { return state.GetDurableIndex() == 1 }))
}

func TestSnapshotWritesNothingOnTheApplyLoopAndReplacesThePeriodicCheckpoint(t *testing.T) {
	f, _, state := openSimulatedGroup(t)
	setRows(state, 1, Position{1, 1})
	otherBytes := int64(f.store.limits.NodeDirtyBytes)
	f.store.frozenBytes.Add(otherBytes)
	snapshot, err := state.NewSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	require.Zero(t, state.getCommittedMarker().applied.Index)

	f.store.frozenBytes.Add(-otherBytes)
	require.NoError(t, snapshot.openView())
	setRows(state, 1, Position{2, 1})
	for _, expectedIndex := range []uint64{1, 2} {
		state.writeOldRows()
		require.Equal(t, expectedIndex, state.frozenMarker.applied.Index)
	}
}

func TestCheckpointsRedoUncommittedEntriesInProportionToTheCommittedOnes(t *testing.T) {
	const uncommittedCount, committedCount = 32, 128
	f, _, state := openSimulatedGroup(t)
	overlay, redoneCount := state.GetOverlay(), 0
	for index := range uint64(uncommittedCount + committedCount) {
		overlay.BeginEntry()
		overlay.Set([]byte{'r', byte(index)}, make([]byte, f.store.limits.DirtyBytes))
		if overlay.EndExecution(); index < uncommittedCount {
			continue
		}
		position := Position{index - uncommittedCount + 1, 1}
		overlay.CommitEntry()
		if state.FinishEntry(position); state.frozenMarker.applied == position {
			redoneCount += overlay.CountEntries()
		}
	}
	require.Positive(t, redoneCount)
	require.LessOrEqual(t, redoneCount, 2*committedCount)
}
