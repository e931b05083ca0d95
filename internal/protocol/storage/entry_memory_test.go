package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func openBoundedStates(t *testing.T, count int) (f *fixture, states []*State) {
	f = newSimulatedFixture(t, 1)
	f.entryMemory = NewEntryMemory()
	f.openStore()
	for id := range count {
		_, state := f.openGroup(group.ID(id))
		states = append(states, state)
	}
	return f, states
}

// startWrite returns whether the write has finished, which the caller may read after synctest.Wait.
func startWrite(state *State, byteCount int) *bool {
	isDone := new(bool)
	go func() {
		state.GetOverlay().Set([]byte("row"), make([]byte, byteCount))
		*isDone = true
	}()
	synctest.Wait()
	return isDone
}

func TestOnlyLargeEntriesWaitForAPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, states := openBoundedStates(t, maxPermitCount+3)
		for _, state := range states[3:] {
			require.True(t, *startWrite(state, largeEntryBytes))
		}
		isFirstDone, isSecondDone := startWrite(states[0], largeEntryBytes), startWrite(states[1], largeEntryBytes)
		require.True(t, *startWrite(states[2], largeEntryBytes/2))
		require.False(t, *isFirstDone || *isSecondDone)
		states[3].FinishEntry(Position{Index: 1, Term: 1})
		synctest.Wait()
		require.True(t, *isFirstDone && !*isSecondDone)
		f.entryMemory.Close()
		synctest.Wait()
		require.True(t, *isSecondDone)
		require.ErrorIs(t, states[2].GetMemoryCharge().AcquirePermit(), errMemoryClosed)
	})
}

func TestUncommittedEntryStaysChargedUntilItEnds(t *testing.T) {
	for name, endEntry := range map[string]func(*State){
		"commit": func(state *State) {
			state.GetOverlay().CommitEntry()
			state.FinishEntry(Position{Index: 1, Term: 1})
		},
		"rollback": func(state *State) { state.GetOverlay().RollBack() },
		"close":    (*State).Close,
	} {
		// In virtual time, releaseTimeout cannot expire between two assertions.
		synctest.Test(t, func(t *testing.T) {
			f, states := openBoundedStates(t, 2)
			f.entryMemory.addCharge(0, maxUncommittedBytes-largeEntryBytes)
			overlay := states[0].GetOverlay()
			overlay.BeginEntry()
			overlay.Set([]byte("row"), make([]byte, largeEntryBytes))
			overlay.EndExecution()
			require.True(t, overlay.IsFull(), name)
			require.False(t, states[1].GetMemoryCharge().TryAcquirePermit(), name)
			endEntry(states[0])
			require.False(t, overlay.IsFull(), name)
			require.True(t, states[1].GetMemoryCharge().TryAcquirePermit(), name)
			require.Equal(t, 1, f.entryMemory.permitCount, name)
		})
	}
}

func TestSmallUncommittedEntriesAreChargedAndNeedNoPermit(t *testing.T) {
	const entryBytes = largeEntryBytes / 2
	f, states := openBoundedStates(t, 2)
	f.entryMemory.addCharge(maxPermitCount, 0)
	f.entryMemory.Close() // A request for a permit fails instead of waiting, and still takes a ticket.
	overlay := states[0].GetOverlay()
	for !overlay.IsFull() {
		overlay.BeginEntry()
		overlay.Set([]byte("row"), make([]byte, entryBytes))
		overlay.EndExecution()
	}
	require.Zero(t, f.entryMemory.nextTicket)
	require.Equal(t, maxUncommittedBytes/2/entryBytes, overlay.CountEntries())
	require.False(t, states[1].GetOverlay().IsFull(), "one group has taken the memory of all")

	overlay.CommitEntry()
	states[0].FinishEntry(Position{Index: 1, Term: 1})
	require.False(t, overlay.IsFull())
	require.Equal(t, overlay.CountEntryBytes(), f.entryMemory.uncommittedBytes)
	overlay.RollBack()
	require.Zero(t, f.entryMemory.uncommittedBytes)
}

func TestGroupsThatCannotCommitDoNotBlockOtherLargeEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, states := openBoundedStates(t, 2)
		defer f.entryMemory.Close()
		f.entryMemory.addCharge(0, maxUncommittedBytes)
		isDone := make(chan error, 1)
		go func() { isDone <- states[0].GetMemoryCharge().AcquirePermit() }()
		synctest.Wait()
		require.Empty(t, isDone)
		time.Sleep(2 * time.Second)
		require.Len(t, isDone, 1)
		require.NoError(t, <-isDone)
		states[0].FinishEntry(Position{Index: 1, Term: 1})
		require.True(t, states[1].GetOverlay().IsFull(), "a further uncommitted entry may begin")
		require.True(t, *startWrite(states[1], largeEntryBytes))
	})
}

func TestEachChargeAboveTheLimitRestartsTheReleaseTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := NewEntryMemory()
		memory.addCharge(0, maxUncommittedBytes)
		time.Sleep(releaseTimeout)
		require.True(t, memory.acquirePermit(nil))
		memory.addCharge(-1, largeEntryBytes)
		require.False(t, memory.acquirePermit(nil), "one short stall would release every waiting entry")
		time.Sleep(releaseTimeout)
		require.True(t, memory.acquirePermit(nil))
	})
}

func TestOnlyGroupsWithLargeRunsAreOverloadedByWaitersForPermits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, states := openBoundedStates(t, maxWaiterCount+2)
		f.entryMemory.addCharge(maxPermitCount, 0)
		large, small := states[0].GetMemoryCharge(), states[1].GetMemoryCharge()
		large.RecordLargeRun()
		for _, state := range states[2:] {
			require.False(t, large.IsOverloaded())
			require.False(t, *startWrite(state, largeEntryBytes))
		}
		require.True(t, large.IsOverloaded())
		require.False(t, small.IsOverloaded())

		time.Sleep(largeRunExpiry)
		require.False(t, large.IsOverloaded())
		large.RecordLargeRun()
		require.True(t, large.IsOverloaded())
		f.entryMemory.addCharge(-1, 0)
		synctest.Wait()
		require.False(t, large.IsOverloaded())
		f.entryMemory.Close()
		synctest.Wait()
	})
}

func TestBuffersThatWaitForTheCommitLoopAreBounded(t *testing.T) {
	f, states := openBoundedStates(t, 100)
	bufferedBytes := 0
	for _, state := range states {
		state.Set([]byte("row"), make([]byte, f.limits.DirtyBytes))
		state.FinishEntry(Position{Index: 1, Term: 1})
		if bufferedBytes += state.countDirtyBytes(); state.frozen != nil {
			bufferedBytes += state.frozen.rows.CountBytes()
		}
		require.Len(t, state.Get([]byte("row")), f.limits.DirtyBytes)
	}
	require.Less(t, bufferedBytes, 2*f.limits.NodeDirtyBytes)
}
