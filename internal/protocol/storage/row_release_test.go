package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func writeCheckpointOfRows(f *fixture, state *State) {
	for index := range 16 {
		state.Set(fmt.Appendf(nil, "row%d", index), make([]byte, f.limits.DirtyBytes/16))
	}
	state.FinishEntry(Position{Index: 1, Term: 1})
}

func TestIdleGroupsReleaseTheirWrittenRows(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.limits.DirtyInterval = time.Hour
	f.openStore()
	for id := range group.ID(100) {
		_, state := f.openGroup(id)
		writeCheckpointOfRows(f, state)
		f.scheduler.RunFor(2 * maintenanceInterval)
	}
	heldBytes := 0
	for _, g := range f.store.listGroups() {
		heldBytes += (g.state.rows.CountChunks() - 1) * f.limits.ReadCacheBytes / 16
	}
	require.Less(t, heldBytes, 2*(f.limits.ReadCacheBytes+f.limits.NodeDirtyBytes))
}

func TestGroupThatWaitsForAPermitReleasesItsWrittenRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, states := openBoundedStates(t, 2)
		defer f.entryMemory.Close()
		writeCheckpointOfRows(f, states[0])
		states[0].commitFrozen()
		f.entryMemory.addCharge(maxPermitCount, 0)
		go func() { _ = states[0].GetMemoryCharge().AcquirePermit() }()
		synctest.Wait()
		writeCheckpointOfRows(f, states[1])
		f.entryMemory.addCharge(0, 0)
		synctest.Wait()
		require.Equal(t, 1, states[0].rows.CountChunks(), "only the reserved number 0 remains")
	})
}

func TestEntriesOfManyGroupsAreLargeEarlier(t *testing.T) {
	_, states := openBoundedStates(t, maxMediumCount+2)
	for index, state := range states[:maxMediumCount+1] {
		state.GetMemoryCharge().ChargeOutput(mediumEntryBytes + 1)
		require.Equal(t, index == maxMediumCount, state.charge.hasPermit)
	}
	states[0].FinishEntry(Position{Index: 1, Term: 1})
	states[maxMediumCount+1].GetMemoryCharge().ChargeOutput(mediumEntryBytes + 1)
	require.False(t, states[maxMediumCount+1].charge.hasPermit)
}

func TestOfflineStatesReleaseTheirWrittenRowsOnRequest(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.openStore()
	for id := range group.ID(20) {
		writeCheckpointOfRows(f, f.store.OpenOfflineState(id))
		f.scheduler.RunFor(time.Second)
	}
	require.True(t, f.store.IsRowBudgetExceeded())
	for _, g := range f.store.listGroups() {
		g.state.EvictRowsOffline()
	}
	require.Less(t, f.store.rowBudget.GetHeldBytes(), int64(2*f.limits.ReadCacheBytes))
}

func TestLowerLimitShrinksTheCacheOfAnIdleGroup(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.limits.ReadCacheBytes, f.limits.DirtyInterval = 1<<20, time.Hour
	f.openStore()
	_, state := f.openGroup(0)
	for index := range uint64(700) {
		state.Set(fmt.Appendf(nil, "rmember%d\x00", index), make([]byte, 1000))
		state.FinishEntry(Position{index + 1, 1})
	}
	f.waitForCallback(state.Flush)
	f.scheduler.RunFor(time.Second)
	require.Greater(t, f.store.GetRowBytes(), int64(600<<10))
	f.store.LimitCaches(400 << 10)
	f.scheduler.RunFor(time.Second)
	require.LessOrEqual(t, f.store.GetRowBytes(), int64(400<<10))
	require.Len(t, state.Get([]byte("rmember0\x00")), 1000)
}

func TestShortageEvictsRowsThatWereReadOrWaitBehindACheckpoint(t *testing.T) {
	const rowCount, limitBytes = 700, 256 << 10
	f := newSimulatedFixture(t, 1)
	f.limits.ReadCacheBytes, f.limits.DirtyInterval = 1<<20, time.Hour
	f.openStore()
	_, state := f.openGroup(0)
	for index := range rowCount {
		state.Set(fmt.Appendf(nil, "rmember%d\x00", index), make([]byte, 1000))
	}
	state.FinishEntry(Position{Index: 1, Term: 1})
	f.waitForCallback(state.Flush)
	for index := range rowCount {
		require.Len(t, state.Get(fmt.Appendf(nil, "rmember%d\x00", index)), 1000)
	}
	state.Set([]byte("rmember0\x00"), []byte("changed"))
	state.FinishEntry(Position{Index: 2, Term: 1})
	require.True(t, state.freezeDirty()) // No loop is asked to write it, as if the commit loop were behind.
	require.Greater(t, f.store.GetRowBytes(), int64(rowCount*1000))
	f.store.LimitCaches(limitBytes)
	f.scheduler.RunFor(maintenanceInterval + time.Millisecond)
	require.LessOrEqual(t, f.store.GetRowBytes(), int64(limitBytes+f.limits.ReadCacheBytes/shortageDivisor))
	require.Equal(t, "changed", string(state.Get([]byte("rmember0\x00"))))
	f.store.LimitCaches(limitBytes)
	require.False(t, f.store.rowBudget.HasShortage())
}
