package storage

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

func makeNewKey(entryIndex uint64, index int) []byte {
	return fmt.Appendf(nil, "r%06d/%d", entryIndex, index)
}

// addNewKeys applies one entry that reads and then writes keyCount new keys.
func addNewKeys(state *State, keyCount int) {
	entryIndex := state.GetApplied().Index + 1
	for index := range keyCount {
		key := makeNewKey(entryIndex, index)
		state.Get(key)
		state.Set(key, []byte("claim"))
	}
	state.FinishEntry(Position{entryIndex, 1})
}

func TestFiltersStayUsefulWithinTheirBudget(t *testing.T) {
	const groupCount, filterBytes, keysPerEntry, entryCount = 8, 8 << 10, 50, 100
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{FilterBytes: filterBytes, DirtyBytes: 1, ReadCacheBytes: 1}
	f.openStore()
	var states [groupCount]*State
	for id := range group.ID(groupCount) {
		_, states[id] = f.openGroup(id)
	}
	for range entryCount {
		for _, state := range states {
			addNewKeys(state, keysPerEntry)
			f.scheduler.RunFor(50 * time.Millisecond)
			require.LessOrEqual(t, f.store.GetStatistics().FilterBytes, uint64(filterBytes*3/2))
		}
	}
	// That is 40,000 keys, or less than 2 bits for each.
	require.Less(t, f.store.GetStatistics().EngineReadCount, uint64(groupCount*keysPerEntry*entryCount/50))
	for _, state := range states {
		for index := range keysPerEntry * entryCount {
			require.NotNil(t, state.Get(makeNewKey(uint64(1+index/keysPerEntry), index%keysPerEntry)))
		}
	}
}

func TestIdleGroupsHaveNoFilter(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{}
	f.openStore()
	for id := range group.ID(1024) {
		_, state := f.openGroup(id)
		state.Wipe(nil)
	}
	f.scheduler.RunFor(time.Second)
	require.Zero(t, f.store.GetStatistics().FilterBytes)
}

// countingDisk counts the keys that the scans of its engine visit.
type countingDisk struct {
	disk.Disk
	disk.Engine
	visitedCount int
}

func (d *countingDisk) OpenEngine(mayCreate bool, onFault func(error)) (_ disk.Engine, err error) {
	d.Engine, err = d.Disk.OpenEngine(mayCreate, onFault)
	return d, err
}

func (d *countingDisk) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return d.Engine.Scan(start, end, func(key, value []byte) bool {
		d.visitedCount++
		return visit(key, value)
	})
}

func TestStartAndNewKeysReadNoOldRow(t *testing.T) {
	f, _ := openStateWithRows(t, 20_000)
	f.scheduler.RunFor(time.Minute) // The first verification pass.
	f.closeStore()
	counting := &countingDisk{Disk: f.disk}
	f.disk = counting
	f.openStore()
	_, state := f.openGroup(0)
	addNewKeys(state, 1000)
	f.scheduler.RunFor(time.Minute)
	require.Less(t, counting.visitedCount, 10)
	require.Less(t, f.store.GetStatistics().EngineReadCount, uint64(10))
}

func TestKeyReadAsAbsentIsReadableOnceWrittenAndEvicted(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{FilterBytes: 64 << 10, DirtyBytes: 1, ReadCacheBytes: 1}
	f.openStore()
	_, state := f.openGroup(0)
	addNewKeys(state, 1)
	f.closeStore()
	f.openStore()
	_, state = f.openGroup(0)
	key := []byte("late")
	require.Nil(t, state.Get(key))
	state.Set(key, []byte("value"))
	// The keys are not read, so key stays among the absent ones. They fill the first filter twice.
	for entry := range uint64(200) {
		for index := range 100 {
			state.Set(makeNewKey(entry+2, index), []byte("claim"))
		}
		state.FinishEntry(Position{entry + 2, 1})
		f.scheduler.RunFor(50 * time.Millisecond)
		require.True(t, entry%50 != 49 || state.filter.MayContain(key, rowtable.HashKey(key)))
	}
	require.Equal(t, []byte("value"), state.Get(key))
}

// After an installation the filter stands for all keys, until the engine has flushed the installed ones.
func TestKeysWrittenBeforeAnInstalledStateHasItsFilterStayReadable(t *testing.T) {
	const rowCount, keysPerEntry, entryCount = 1000, 10, 100
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{DirtyBytes: 1, ReadCacheBytes: 1}
	f.openStore()
	_, source := f.openGroup(0)
	_, target := f.openGroup(1)
	setRows(source, rowCount, Position{1, 1})
	target.FinishInstall(copyState(t, markState(t, source, Marks{IsBackup: true}), target, 1<<20), Position{1, 1}, func() {})
	require.IsType(t, allKeys{}, target.filter.older)
	// The captured keys are withheld until later ones have been evicted.
	pending, withheld := target.filter.olderThanCurrent, new(atomic.Pointer[disk.KeySet])
	target.filter.olderThanCurrent = withheld
	f.waitForCallback(target.Flush)
	require.NotNil(t, pending.Load())
	for range entryCount {
		addNewKeys(target, keysPerEntry)
		f.scheduler.RunFor(50 * time.Millisecond)
	}
	require.Positive(t, target.filter.keyCount)
	withheld.Store(pending.Load())
	target.filter.maintainFilter()
	require.NotEqual(t, allKeys{}, target.filter.older)
	for index := range rowCount {
		require.NotNil(t, target.Get(fmt.Appendf(nil, "row%06d", index)))
	}
	for index := range keysPerEntry * entryCount {
		require.NotNil(t, target.Get(makeNewKey(uint64(2+index/keysPerEntry), index%keysPerEntry)))
	}
}

func TestShortLivedKeysDoNotFillTheFilter(t *testing.T) {
	const keysPerEntry = 100
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{ReadCacheBytes: 1}
	f.openStore()
	_, state := f.openGroup(0)
	for range 100 {
		addNewKeys(state, keysPerEntry)
		entryIndex := state.GetApplied().Index
		for index := range keysPerEntry {
			state.Delete(makeNewKey(entryIndex, index))
		}
		state.FinishEntry(Position{entryIndex + 1, 1})
		f.waitForCallback(state.Flush)
	}
	require.Zero(t, state.filter.keyCount)
}
