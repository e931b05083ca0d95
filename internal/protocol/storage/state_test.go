package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func setRows(state *State, count int, position Position) {
	for index := range count {
		state.Set(fmt.Appendf(nil, "row%06d", index), fmt.Appendf(nil, "%100d", position.Index))
	}
	state.FinishEntry(position)
}

func TestUnfinishedEntryNeverReachesDisk(t *testing.T) {
	f, _, state := openSimulatedGroup(t)
	setRows(state, 1, Position{1, 1})
	f.waitForCallback(state.Flush)
	state.Set([]byte("partial"), make([]byte, 10*f.limits.DirtyBytes))
	state.Flush(func() { t.Error("flushed in the middle of an entry") })
	f.scheduler.RunFor(time.Minute)
	_, err := state.NewSnapshot()
	require.Error(t, err)

	f.closeStore()
	f.openStore()
	_, state = f.openGroup(0)
	require.Equal(t, Position{1, 1}, state.GetApplied())
	require.Len(t, scanAllRows(state), 1)
}

func TestStateLargerThanItsBudgets(t *testing.T) {
	const rowCount = 20_000
	f, _, state := openSimulatedGroup(t)
	setRows(state, rowCount, Position{1, 1})
	f.waitForCallback(state.Flush)
	f.scheduler.RunFor(time.Second)
	for index := range rowCount {
		require.NotNil(t, state.Get(fmt.Appendf(nil, "row%06d", index)))
		require.Nil(t, state.Get(fmt.Appendf(nil, "absent%06d", index)))
	}
	require.LessOrEqual(t, f.store.GetStatistics().FilterBytes, uint64(f.limits.FilterBytes))
	require.LessOrEqual(t, f.store.GetStatistics().RowBytes, uint64(f.limits.ReadCacheBytes))
}

func TestAbsentAndCachedKeysAvoidEngine(t *testing.T) {
	const rowCount = 10_000
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{}
	f.openStore()
	_, state := f.openGroup(0)
	setRows(state, rowCount, Position{1, 1})
	f.closeStore()
	f.openStore()
	_, state = f.openGroup(0)
	for index := range rowCount {
		require.Nil(t, state.Get(fmt.Appendf(nil, "absent%06d", index)))
		require.NotNil(t, state.Get([]byte("row000001")))
	}
	require.Less(t, f.store.GetStatistics().EngineReadCount, uint64(rowCount/100))
}

func TestInterruptedInstallIsCleanedUp(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f := newFixture(t, 1)
		f.openStore()
		_, source := f.openGroup(0)
		_, target := f.openGroup(1)
		setRows(source, 50, Position{9, 1})
		setRows(target, 3, Position{2, 1})
		expectedRows := scanAllRows(target)
		snapshot, err := source.NewSnapshot()
		require.NoError(t, err)
		install := copyState(t, snapshot, target, 1000)
		f.waitForCallback(target.Flush)
		f.losePower()

		f.openStore()
		_, target = f.openGroup(1)
		require.Equal(t, expectedRows, scanAllRows(target))
		require.NoError(t, f.store.engine.Scan(install.prefix[:], install.prefix.getEnd(), func(_, _ []byte) bool {
			t.Error("a row of the interrupted installation remains")
			return false
		}))
	})
}

func TestInstallRejectsInvalidChunks(t *testing.T) {
	f, _, state := openSimulatedGroup(t)
	setRows(state, 50, Position{9, 1})
	snapshot, err := state.NewSnapshot()
	require.NoError(t, err)
	first, _, _ := snapshot.ReadChunk(1000)
	second, _, _ := snapshot.ReadChunk(1000)
	require.LessOrEqual(t, len(first), 1000)
	damaged := slices.Clone(first)
	damaged[100] ^= 1

	install := state.BeginInstall()
	for _, chunk := range [][]byte{nil, damaged, second} {
		require.ErrorIs(t, install.WriteChunk(chunk), ErrInvalidChunk)
	}
	require.NoError(t, install.WriteChunk(first))
	require.ErrorIs(t, install.WriteChunk(first), ErrInvalidChunk)
	require.NoError(t, f.store.Err())
	state.FinishInstall(install, snapshot.Position, nil)
	require.ErrorContains(t, f.store.Err(), "complete installation")
}

func TestOpenFinishesInterruptedWipe(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f := newFixture(t, 1)
		f.openStore()
		log, state := f.openGroup(0)
		setRows(state, 3, Position{5, 2})
		f.waitForCallback(state.Flush)
		log.Append(Update{Reset: &Position{5, 2}, Metadata: []byte("promise")}, nil)
		f.waitForCallback(state.Wipe)
		require.Zero(t, state.GetDurableIndex())
		f.losePower()

		f.openStore()
		log, state = f.openGroup(0)
		require.Empty(t, scanAllRows(state))
		require.True(t, logVersion{}.matchesLog(log))
	})
}

func TestStateBehindLogIsCorrupt(t *testing.T) {
	f, log, _ := openSimulatedGroup(t)
	log.Append(Update{Reset: &Position{5, 2}}, nil)
	f.closeStore()
	require.ErrorIs(t, f.tryOpen(), ErrCorrupt)
}

func TestNodeValueSurvivesPowerLoss(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f := newFixture(t, 1)
		f.openStore()
		f.waitForCallback(func(done func()) { f.store.SetNodeValue("ca", []byte("v1"), done) })
		f.losePower()
		f.openStore()
		value, err := f.store.GetNodeValue("ca")
		require.NoError(t, err)
		require.Equal(t, "v1", string(value))
		require.Empty(t, f.store.GetGroups())
	})
}

func TestCloneIsIndependent(t *testing.T) {
	f, log, state := openSimulatedGroup(t)
	f.commitEntries(log, state, 3)
	oldDisk := f.simulatedDisk.Clone()
	f.commitEntries(log, state, 100)
	f.closeStore()
	f.disk = oldDisk
	f.openStore()
	log, _ = f.openGroup(0)
	require.Equal(t, Position{3, 1}, log.GetLastPosition())
}
