package storage

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

func requireLogEntries(t *testing.T, log *Log, expected []*raftpb.Entry) {
	t.Helper()
	actual, err := log.Entries(log.base.Index+1, log.getLastIndex()+1, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, actual, len(expected)-int(log.base.Index))
	for _, entry := range actual {
		require.Equal(t, expected[entry.GetIndex()-1].GetTerm(), entry.GetTerm())
		require.Equal(t, expected[entry.GetIndex()-1].GetData(), entry.GetData())
	}
}

func TestStalledGroupOfAnySizeStopsNoCompaction(t *testing.T) {
	const entryBytes, entryCount = 1 << 20, maxRelocationBytes>>20 + 2
	f := newRealFixture(t, 1)
	f.limits = Limits{LogBytes: 16 << 20, MinSegmentBytes: 4 << 20, MaxSegmentBytes: 4 << 20}
	f.openStore()
	f.store.EnableStagedEntries()
	haltedLog, haltedState := f.openGroup(0)
	busyLog, busyState := f.openGroup(1)
	f.appendEntries(haltedLog, entryCount, entryBytes)
	haltedState.FinishEntry(Position{entryCount / 2, 1})
	haltedLog.AllowCompaction(1)
	haltedState.Set([]byte("row"), []byte("of an entry that never finishes"))
	firstPosition := haltedLog.slots[0].position
	for count := 0; haltedLog.slots[0].position == firstPosition; count++ {
		require.Less(t, count, 2*entryCount, "the halted group still holds the oldest segment")
		f.appendEntries(busyLog, 1, entryBytes)
		busyState.FinishEntry(busyLog.GetLastPosition())
		busyLog.AllowCompaction(math.MaxUint64)
		f.scheduler.RunFor(maintenanceInterval)
	}
	f.scheduler.RunFor(10 * time.Second)
	require.Less(t, f.store.GetStatistics().LogBytes, uint64(entryCount*entryBytes+2*f.limits.LogBytes))
	require.Zero(t, haltedLog.base.Index)
	require.EqualValues(t, entryCount, haltedLog.getLastIndex())
}

// The stalled group appends, truncates and compacts between the steps of its relocations, and the power fails in some.
func TestRelocationInStepsKeepsEverySyncedEntry(t *testing.T) {
	stagedCrashCount := 0
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := newSimulatedFixture(t, seed)
			f.limits.LogBytes, f.limits.RelocationStepBytes = 8<<10, 1<<10
			f.openStore()
			f.store.EnableStagedEntries()
			log, state := f.openGroup(0)
			busyLog, busyState := f.openGroup(1)
			var expected []*raftpb.Entry
			term, isOpen, random := uint64(1), true, f.scheduler.GetRandom()
			appendEntry := func() {
				expected = append(expected, newEntry(uint64(len(expected)+1), term, 600))
				f.waitForCallback(func(done func()) { log.Append(Update{Entries: expected[len(expected)-1:]}, done) })
			}
			for range 600 {
				for isOpen && len(expected) < int(state.GetApplied().Index)+12 {
					appendEntry()
				}
				busyLog.Append(Update{Entries: []*raftpb.Entry{newEntry(busyLog.getLastIndex()+1, 1, 500)}}, nil)
				busyState.FinishEntry(busyLog.GetLastPosition())
				busyLog.AllowCompaction(math.MaxUint64)
				stagedCount := len(log.staged)
				f.scheduler.RunUntil(20*time.Millisecond, func() bool { return len(log.staged) != stagedCount })
				if len(log.staged) == 0 && random.IntN(30) > 0 {
					continue
				}
				switch applied, choice := state.GetApplied().Index, random.IntN(24); {
				case choice == 0:
					stagedCrashCount += min(len(log.staged), 1)
					f.losePower()
					f.openStore()
					f.store.EnableStagedEntries()
					log, state = f.openGroup(0)
					busyLog, busyState = f.openGroup(1)
					isOpen = true
				case !isOpen:
				case choice == 1:
					expected, term = expected[:int(applied)+random.IntN(12)], term+1
					appendEntry()
				case choice == 2:
					appendEntry()
				case choice == 3:
					index := applied + 1 + random.Uint64N(11)
					state.FinishEntry(Position{index, expected[index-1].GetTerm()})
					f.waitForCallback(state.Flush)
					log.Compact(index)
				case choice == 4:
					log.Close()
					isOpen = false
				}
				requireLogEntries(t, log, expected)
			}
			f.losePower()
			f.openStore()
			log, _ = f.openGroup(0)
			requireLogEntries(t, log, expected)
		})
	}
	require.Positive(t, stagedCrashCount)
}

// relocateUntil gives group 0 a log of many steps that it cannot compact, and fills the node's log until isDone.
func relocateUntil(t *testing.T, raiseFormat func(*Store), isDone func(*Log) bool) (*fixture, *Log, *State) {
	f := newSimulatedFixture(t, 1)
	f.limits.LogBytes, f.limits.RelocationStepBytes = 8<<10, 1<<10
	f.openStore()
	raiseFormat(f.store)
	log, state := f.openGroup(0)
	busyLog, busyState := f.openGroup(1)
	f.appendEntries(log, 12, 600)
	for count := 0; !isDone(log); count++ {
		require.Less(t, count, 1000, "the log is not relocated")
		busyLog.Append(Update{Entries: []*raftpb.Entry{newEntry(busyLog.getLastIndex()+1, 1, 500)}}, nil)
		busyState.FinishEntry(busyLog.GetLastPosition())
		busyLog.AllowCompaction(math.MaxUint64)
		f.scheduler.RunUntil(20*time.Millisecond, func() bool { return isDone(log) })
	}
	return f, log, state
}

// An earlier release would take a staged copy for a truncation, and lose the entries after it.
func TestRelocationStagesNothingWhileARollbackIsPossible(t *testing.T) {
	relocateUntil(t, (*Store).UpgradeFormat, func(log *Log) bool {
		require.Empty(t, log.staged)
		return log.slots[0].position > 16<<10
	})
}

func TestResetAbandonsARunningRelocation(t *testing.T) {
	f, log, state := relocateUntil(t, (*Store).EnableStagedEntries, func(log *Log) bool { return len(log.staged) > 0 })
	snapshot := Position{Index: 100, Term: 1}
	state.FinishEntry(snapshot)
	state.Flush(nil)
	log.Append(Update{Reset: &snapshot}, nil)
	require.Empty(t, log.staged, "the copies of the dropped entries would be adopted")
	f.appendEntries(log, 1, 600)
	require.EqualValues(t, 101, log.getLastIndex())
}

func TestRelocationsOfManyGroupsDoNotOutrunTheDisk(t *testing.T) {
	const groupCount, entryBytes = 100, 1000
	f := newSimulatedFixture(t, 1)
	f.limits.LogBytes, f.limits.RelocationStepBytes = 1<<20, 2*entryBytes
	f.openStore()
	f.store.EnableStagedEntries()
	var logs []*Log
	for id := range group.ID(groupCount) {
		log, _ := f.openGroup(id)
		f.appendEntries(log, 1, entryBytes)
		logs = append(logs, log)
	}
	walPosition := f.store.wal.GetSyncedEnd()
	require.True(t, f.scheduler.RunUntil(time.Minute, func() bool {
		releasedCount := 0
		for _, log := range logs {
			if log.hasReleased(walPosition) || log.releaseRecords(walPosition, 1<<20) {
				releasedCount++
			}
		}
		require.Less(t, f.store.wal.CountUnsyncedBytes(), uint64(groupCount*entryBytes/4))
		return releasedCount == groupCount
	}))
}

// observedDisk calls onRead within each read of a file.
type observedDisk struct {
	disk.Disk
	onRead func()
}

type observedFile struct {
	disk.File
	owner *observedDisk
}

func (d *observedDisk) OpenFile(name string) (disk.File, error) {
	file, err := d.Disk.OpenFile(name)
	return observedFile{file, d}, err
}

func (f observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.owner.onRead()
	return f.File.ReadAt(buffer, offset)
}

func TestGroupRelocatesNothingWhileAnotherReadsItsLog(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	observed := &observedDisk{Disk: f.disk, onRead: func() {}}
	f.disk, f.limits.LogBytes = observed, 1<<20
	f.openStore()
	first, _ := f.openGroup(0)
	second, _ := f.openGroup(1)
	f.appendEntries(first, 1, 100)
	f.appendEntries(second, 1, 100)
	first.slots[0].cached, first.evictedCount = nil, 1
	walPosition, readCount := f.store.wal.GetSyncedEnd(), 0
	observed.onRead = func() {
		readCount++
		second.releaseRecords(walPosition, 1<<20)
	}
	first.releaseRecords(walPosition, 1<<20)
	require.Equal(t, 1, readCount)
	require.Zero(t, first.countSlotsBelow(walPosition))
	require.Equal(t, 1, second.countSlotsBelow(walPosition), "both groups have had their entries in memory")
	second.releaseRecords(walPosition, 1<<20)
	require.Zero(t, second.countSlotsBelow(walPosition))
}
