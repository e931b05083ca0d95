package storage

import (
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const retainedEntryBytes = 500

// applyEntries stores a row of rowBytes for each entry.
func (f *fixture) applyEntries(log *Log, state *State, count, rowBytes int) {
	for range count {
		f.appendEntries(log, 1, retainedEntryBytes)
		last := log.GetLastPosition()
		if rowBytes > 0 {
			state.Set(fmt.Appendf(nil, "row-%d", last.Index), make([]byte, rowBytes))
		}
		state.FinishEntry(last)
		log.AllowCompaction(last.Index)
		f.scheduler.RunFor(20 * time.Millisecond)
	}
}

func requireEntriesAfter(t *testing.T, log *Log, index uint64) {
	t.Helper()
	lastIndex := log.GetLastPosition().Index
	for _, maxBytes := range []uint64{0, 3 * retainedEntryBytes, 40 * retainedEntryBytes, math.MaxUint64} {
		for next := index + 1; next <= lastIndex; {
			entries, err := log.Entries(next, lastIndex+1, maxBytes)
			require.NoError(t, err)
			require.Len(t, entries, int(min(max(maxBytes/(retainedEntryBytes+entryHeaderBytes), 1), lastIndex+1-next)))
			for _, entry := range entries {
				require.Equal(t, next, entry.GetIndex())
				require.Equal(t, newEntry(next, 1, retainedEntryBytes).Data, entry.Data)
				term, err := log.Term(next)
				require.NoError(t, err)
				require.EqualValues(t, 1, term)
				next++
			}
		}
	}
}

// openUpgradedStore enables the format in which retained files have names.
func (f *fixture) openUpgradedStore() {
	f.openStore()
	require.NoError(f.t, f.store.raiseFormat(latestFormat))
}

func (f *fixture) listRetainedNames() []string {
	names, err := f.disk.ListFiles()
	require.NoError(f.t, err)
	return slices.DeleteFunc(names, func(name string) bool {
		_, isRetained := parseRetainedName(name)
		return !isRetained
	})
}

func TestRetainedEntriesHoldBackNoOtherGroup(t *testing.T) {
	const retainedIndex, lastIndex = 2, 5
	f := newSimulatedFixture(t, 1)
	f.openUpgradedStore()
	log, state := f.openGroup(0)
	busyLog, busyState := f.openGroup(1)
	log.RetainEntriesAfter(retainedIndex)
	f.applyEntries(log, state, lastIndex, 0)
	require.Zero(t, log.GetRetainedBytes(retainedIndex))

	f.applyEntries(busyLog, busyState, 4*f.limits.LogBytes/retainedEntryBytes, 0)
	f.scheduler.RunFor(5 * time.Second)
	requireEntriesAfter(t, log, retainedIndex)
	_, err := log.Entries(retainedIndex, lastIndex, 0)
	require.ErrorIs(t, err, raft.ErrCompacted)
	require.EqualValues(t, (lastIndex-retainedIndex)*(retainedEntryBytes+entryHeaderBytes), f.store.GetStatistics().RetainedLogBytes)
	require.Zero(t, log.GetRetainedBytes(lastIndex))
	require.LessOrEqual(t, f.store.GetStatistics().LogBytes, uint64(f.limits.LogBytes))

	log.RetainEntriesAfter(0)
	f.scheduler.RunFor(time.Second)
	require.Empty(t, f.listRetainedNames())
}

func TestRetainedLogSurvivesPowerLossAndTakesNoSlots(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f := newFixture(t, 1)
		roundCount := 40
		if f.simulatedDisk == nil {
			roundCount = 5
		}
		for range roundCount {
			f.openUpgradedStore()
			log, state := f.openGroup(0)
			log.RetainEntriesAfter(1)
			f.applyEntries(log, state, 40+f.scheduler.GetRandom().IntN(40), 0)
			requireEntriesAfter(t, log, 1)
			require.Less(t, len(log.slots)*retainedEntryBytes, 2*f.limits.LogBytes)
			for !f.scheduler.RunUntil(200*time.Millisecond, func() bool { return log.retained.isCopying }) {
				f.appendEntries(log, 2, retainedEntryBytes)
			}
			f.scheduler.RunFor(time.Duration(f.scheduler.GetRandom().IntN(1000)) * time.Microsecond)
			f.losePower()
		}
		f.store = nil
	})
}

func TestNeededEntriesAreRetainedUpToTheSizeOfTheState(t *testing.T) {
	for rowBytes, isRetained := range map[int]bool{0: false, retainedEntryBytes / 4: false, 2 * retainedEntryBytes: true} {
		f := newSimulatedFixture(t, 1)
		f.openUpgradedStore()
		log, state := f.openGroup(0)
		log.SetNeededIndex(1)
		f.applyEntries(log, state, 400, rowBytes)
		firstIndex, _ := log.FirstIndex()
		require.Equal(t, isRetained, firstIndex == 2, "rows of %d bytes", rowBytes)
		require.LessOrEqual(t, log.GetRetainedBytes(0), max(uint64(f.limits.LogBytes), state.EstimateStoredBytes()))
		requireEntriesAfter(t, log, firstIndex-1)
	}
}

func TestRetainedLogGivesWayOnTheDisk(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.simulatedDisk.CapacityBytes = 400 << 10
	f.openUpgradedStore()
	log, state := f.openGroup(0)
	log.RetainEntriesAfter(1)
	for _, capacityBytes := range []uint64{400 << 10, 200 << 10, 60 << 10} {
		f.simulatedDisk.CapacityBytes = capacityBytes
		f.applyEntries(log, state, 600, 0)
		f.scheduler.RunFor(time.Second)
		freeBytes, _ := f.disk.GetFreeBytes()
		require.LessOrEqual(t, log.GetRetainedBytes(0), freeBytes)
		require.Equal(t, capacityBytes > 100<<10, log.GetRetainedBytes(0) > capacityBytes/4)
		require.LessOrEqual(t, f.store.GetStatistics().LogBytes, uint64(f.limits.LogBytes))
		firstIndex, _ := log.FirstIndex()
		requireEntriesAfter(t, log, firstIndex-1)
	}
}

func TestDamagedRetainedFileYieldsNoWrongEntry(t *testing.T) {
	compactedCount := 0
	for seed := range uint64(30) {
		f := newSimulatedFixture(t, seed)
		f.openUpgradedStore()
		log, state := f.openGroup(0)
		log.RetainEntriesAfter(1)
		f.applyEntries(log, state, 120, 0)
		names, random := f.listRetainedNames(), f.scheduler.GetRandom()
		file, err := f.disk.OpenFile(names[random.IntN(len(names))])
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{byte(random.Uint32())}, random.Int64N([]int64{64, 4000}[seed%2]))
		require.NoError(t, err)
		if _, err := log.Entries(2, 121, math.MaxUint64); err != nil {
			require.ErrorIs(t, err, raft.ErrCompacted)
			compactedCount++
		}
		for index := uint64(2); index <= 120; index++ {
			if entries, err := log.Entries(index, index+1, 0); err == nil {
				require.Equal(t, newEntry(index, 1, retainedEntryBytes).Data, entries[0].Data)
			}
		}
		f.applyEntries(log, state, 120, 0)
		requireEntriesAfter(t, log, 120)
		require.NoError(t, f.store.Err())
	}
	require.Greater(t, compactedCount, 20)
}

func TestRetainedFilesOfAnotherHistoryAreNotAdopted(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.openUpgradedStore()
	log, state := f.openGroup(0)
	log.RetainEntriesAfter(1)
	f.applyEntries(log, state, 200, 0)
	installed := Position{Index: 60, Term: 2}
	require.Greater(t, log.base.Index, installed.Index)
	f.waitForCallback(func(done func()) { state.Wipe(done) })
	state.FinishEntry(installed)
	f.waitForCallback(state.Flush)
	f.waitForCallback(func(done func()) { log.Append(Update{Reset: &installed}, done) })
	f.killProcess()
	require.NotEmpty(t, f.listRetainedNames())

	f.openUpgradedStore()
	log, _ = f.openGroup(0)
	firstIndex, _ := log.FirstIndex()
	require.Equal(t, installed.Index+1, firstIndex)
	require.Empty(t, f.listRetainedNames())
}

func TestRetainedLogLeavesNoFileWhileARollbackIsPossible(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f := newFixture(t, 1)
		f.openStore()
		log, state := f.openGroup(0)
		log.RetainEntriesAfter(1)
		f.applyEntries(log, state, 200, 0)
		require.Positive(t, log.GetRetainedBytes(0))
		requireEntriesAfter(t, log, 1)
		require.Empty(t, f.listRetainedNames())

		require.NoError(t, f.store.raiseFormat(latestFormat))
		f.applyEntries(log, state, 200, 0)
		requireEntriesAfter(t, log, 1)
		log.RetainEntriesAfter(250)
		f.scheduler.RunFor(time.Second)
		require.Empty(t, f.store.unlinkedFiles)

		f.closeStore()
		f.openStore()
		log, _ = f.openGroup(0)
		requireEntriesAfter(t, log, 250)
	})
}

func TestCloseFreesTheUnlinkedRetainedFiles(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f := newFixture(t, 1)
		f.openStore()
		log, state := f.openGroup(0)
		log.RetainEntriesAfter(1)
		f.applyEntries(log, state, 200, 0)
		store := f.store
		require.NotEmpty(t, store.unlinkedFiles)
		f.closeStore()
		require.Empty(t, store.unlinkedFiles)
	})
}

func TestRetainedFileWithTheContentOfAnotherGroupYieldsNoEntry(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.openUpgradedStore()
	var logs []*Log
	for id := range group.ID(2) {
		log, state := f.openGroup(id)
		log.RetainEntriesAfter(1)
		f.applyEntries(log, state, 200, 0)
		logs = append(logs, log)
	}
	source, err := f.disk.OpenFile(logs[1].retained.files[0].formatName())
	require.NoError(t, err)
	target, err := f.disk.OpenFile(logs[0].retained.files[0].formatName())
	require.NoError(t, err)
	_, err = io.Copy(io.NewOffsetWriter(target, 0), io.NewSectionReader(source, 0, math.MaxInt32))
	require.NoError(t, err)

	_, err = logs[0].Entries(2, 3, 0)
	require.ErrorIs(t, err, raft.ErrCompacted)
}
