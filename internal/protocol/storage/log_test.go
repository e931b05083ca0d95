package storage

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

func openSimulatedGroup(t *testing.T) (*fixture, *Log, *State) {
	f := newSimulatedFixture(t, 1)
	f.openStore()
	log, state := f.openGroup(0)
	return f, log, state
}

func (f *fixture) commitEntries(log *Log, state *State, count int) {
	for range count {
		f.appendEntries(log, 1, 500)
		state.FinishEntry(log.GetLastPosition())
		log.AllowCompaction(log.GetLastPosition().Index)
		f.scheduler.RunFor(10 * time.Millisecond)
	}
}

func TestWaitingGroupsShareOneSync(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{}
	f.openStore()
	doneCount := 0
	for id := range group.ID(100) {
		log, _ := f.openGroup(id)
		log.Append(Update{Entries: []*raftpb.Entry{newEntry(1, 1, 100)}}, func() { doneCount++ })
	}
	require.True(t, f.scheduler.RunUntil(time.Second, func() bool { return doneCount == 100 }))
	require.EqualValues(t, 1, f.store.GetStatistics().SyncCount)
}

func TestCommitOnlyUpdateIsNotSynced(t *testing.T) {
	f, log, _ := openSimulatedGroup(t)
	f.appendEntries(log, 1, 10)
	f.waitForCallback(func(done func()) { log.Append(Update{HardState: &HardState{Commit: 1}}, done) })
	require.EqualValues(t, 1, f.store.GetStatistics().SyncCount)
	require.EqualValues(t, 1, log.GetHardState().Commit)
}

func TestEntriesFollowsRaftStorageContract(t *testing.T) {
	f, log, state := openSimulatedGroup(t)
	f.commitEntries(log, state, 5)
	log.Compact(2)
	first, _ := log.FirstIndex()
	require.EqualValues(t, 1, first, "the state is not durable yet")
	f.waitForCallback(state.Flush)
	log.Compact(2)

	_, err := log.Entries(2, 4, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = log.Entries(3, 7, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	for maxSize, expectedCount := range map[uint64]int{0: 1, 1100: 2, math.MaxUint64: 3} {
		entries, err := log.Entries(3, 6, maxSize)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
	}
	log.Append(Update{Entries: []*raftpb.Entry{newEntry(7, 1, 0)}}, nil)
	require.ErrorContains(t, f.store.Err(), "index 7 is outside the log")
}

func TestIdleGroupsDoNotPinSegments(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f := newFixture(t, 1)
		f.limits.FlushInterval, f.limits.DirtyInterval = time.Hour, time.Hour
		f.openStore()
		busyLog, busyState := f.openGroup(0)
		uncommittedLog, _ := f.openGroup(1)
		closedLog, closedState := f.openGroup(2)
		uncommittedLog.Append(Update{HardState: &HardState{Term: 3, Vote: 7}, Metadata: []byte("promise")}, nil)
		f.appendEntries(uncommittedLog, 3, 500)
		f.commitEntries(closedLog, closedState, 3)
		closedLog.Close()
		closedState.Close()

		for range 40 {
			f.commitEntries(busyLog, busyState, 10)
			require.Less(t, f.store.GetStatistics().LogBytes, uint64(2*f.limits.LogBytes))
		}
		first, _ := busyLog.FirstIndex()
		require.Less(t, first, busyLog.GetLastPosition().Index-20, "a tail is retained")

		f.losePower()
		f.openStore()
		require.Equal(t, []group.ID{0, 1, 2}, f.store.GetGroups())
		uncommittedLog, _ = f.openGroup(1)
		expected := logVersion{term: 3, vote: 7, metadata: "promise", entries: []*raftpb.Entry{newEntry(1, 1, 500), newEntry(2, 1, 500), newEntry(3, 1, 500)}}
		require.True(t, expected.matchesLog(uncommittedLog))
		_, closedState = f.openGroup(2)
		require.Equal(t, Position{3, 1}, closedState.GetApplied())
	})
}

func TestCompactionLimitRetainsEntries(t *testing.T) {
	f, log, state := openSimulatedGroup(t)
	log.AllowCompaction(5)
	f.appendEntries(log, 200, 500)
	state.FinishEntry(log.GetLastPosition())
	f.scheduler.RunFor(5 * time.Second)
	first, _ := log.FirstIndex()
	require.EqualValues(t, 6, first)

	log.AllowCompaction(200)
	f.scheduler.RunFor(time.Second)
	require.LessOrEqual(t, f.store.GetStatistics().LogBytes, uint64(f.limits.LogBytes))
}

func TestStuckDiskRaisesWriteDelay(t *testing.T) {
	f, log, _ := openSimulatedGroup(t)
	f.simulatedDisk.SetStuck(true)
	log.Append(Update{Metadata: []byte("x")}, nil)
	f.scheduler.RunFor(time.Second)
	require.Equal(t, time.Second, f.store.GetWriteDelay())

	log.Close()
	log, _ = f.store.OpenGroup(0, f.process.NewLoop("raft"), f.process.NewLoop("apply"))
	f.simulatedDisk.SetStuck(false)
	f.waitForCallback(func(done func()) { log.Append(Update{}, done) })
	require.Zero(t, f.store.GetWriteDelay())
}

func TestFullDiskIsStickyFault(t *testing.T) {
	f, log, state := openSimulatedGroup(t)
	f.appendEntries(log, 1, 10)
	failTest := func() { t.Error("a callback ran after the fault") }
	f.simulatedDisk.SetFull(true)
	log.Append(Update{Entries: []*raftpb.Entry{newEntry(2, 1, 10)}}, failTest)
	f.scheduler.RunFor(time.Second)
	f.simulatedDisk.SetFull(false)
	log.Append(Update{Entries: []*raftpb.Entry{newEntry(3, 1, 10)}}, failTest)
	state.FinishEntry(Position{1, 1})
	state.Flush(failTest)
	f.scheduler.RunFor(time.Minute)
	require.ErrorIs(t, state.Err(), simdisk.ErrFull)
	require.Len(t, f.faults, 1)

	f.closeStore()
	f.openStore()
	log, state = f.openGroup(0)
	require.Equal(t, Position{1, 1}, log.GetLastPosition())
	require.Zero(t, state.GetApplied())
}
