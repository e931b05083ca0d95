package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

func makeStreamKey(prefix string, position uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), position)
}

// writeStreamEntry writes what a partition does at index: a row, dedup records of which some are late, the
// ledger and an intent. It deletes each kind some entries later.
func writeStreamEntry(store kv.Store, index uint64) {
	value := fmt.Appendf(nil, "%0*d", 40+index%50, index)
	store.Set(fmt.Appendf(nil, "rentity%d\x00", index%7), value)
	store.Set(append(makeStreamKey("d", 1000+index), "home"...), value)
	store.Set(fmt.Appendf(makeStreamKey("d", 1000+index-index%3*(index%11)), "late%d", index), value)
	for _, prefix := range []string{"Le", "Ll", "igateway\x00"} {
		kv.SetShared(store, makeStreamKey(prefix, index), value)
	}
	if index > 5 && index%17 != 0 {
		store.Delete(makeStreamKey("igateway\x00", index-5))
	}
	if index > 100 && index%10 == 0 {
		store.DeleteRange(makeStreamKey("Le", index-13), makeStreamKey("Le", index-3))
		store.DeleteRange(makeStreamKey("Ll", index-110), makeStreamKey("Ll", index-100))
		store.DeleteRange(makeStreamKey("d", 890+index), makeStreamKey("d", 900+index))
	}
}

func buildStreamModel(lastIndex uint64) *kvtest.Store {
	model := kvtest.NewStore()
	for index := uint64(1); index <= lastIndex; index++ {
		writeStreamEntry(model, index)
	}
	return model
}

// executeStreamEntries commits count entries, with up to three uncommitted ones ahead, and calls afterCommit after each.
func executeStreamEntries(state *State, count int, afterCommit func()) {
	overlay := state.GetOverlay()
	for range count {
		index := state.GetApplied().Index + 1
		for overlay.CountEntries() <= int(index%4) {
			overlay.BeginEntry()
			writeStreamEntry(overlay, index+uint64(overlay.CountEntries())-1)
			overlay.EndExecution()
		}
		overlay.CommitEntry()
		state.FinishEntry(Position{index, 1})
		afterCommit()
	}
	overlay.RollBack()
}

func requireStreamState(t *testing.T, state *State) {
	model := buildStreamModel(state.GetApplied().Index)
	require.Equal(t, scanAllRows(model), scanAllRows(state))
	model.Scan(nil, keySpaceEnd, func(key, value []byte) bool {
		require.Equal(t, value, state.Get(key), "key %q", key)
		return true
	})
	require.NoError(t, state.Err())
}

func (f *fixture) listSegmentFiles() []string {
	names, err := f.disk.ListFiles()
	require.NoError(f.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "segment-") })
}

func (f *fixture) openStreamState(isUpgraded bool) *State {
	f.openStore()
	if isUpgraded {
		f.store.UpgradeFormat()
		f.scheduler.RunFor(10 * time.Millisecond)
	}
	_, state := f.openGroup(0)
	return state
}

func (f *fixture) runStreamEntries(state *State, count int) {
	executeStreamEntries(state, count, func() { f.scheduler.RunFor(20 * time.Millisecond) })
}

func TestStreamsAreAtomicWithTheMarkerAcrossUpgradeAndCrashes(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		t.Parallel()
		f, random := newFixture(t, 1), rand.New(rand.NewPCG(1, 1))
		for round := range 25 {
			state := f.openStreamState(round >= 3)
			requireStreamState(t, state)
			f.runStreamEntries(state, random.IntN(80))
			requireStreamState(t, state)
			durableIndex := state.GetDurableIndex()
			f.losePower()
			f.openStore()
			_, state = f.openGroup(0)
			require.GreaterOrEqual(t, state.GetApplied().Index, durableIndex)
			f.closeStore()
		}
		require.NotEmpty(t, f.listSegmentFiles())
		require.Less(t, len(f.listSegmentFiles()), 40, "expired files remain")
	})
}

func TestEngineAloneHasTheStateUntilTheFormatIsUpgraded(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	state := f.openStreamState(false)
	f.runStreamEntries(state, 300)
	f.waitForCallback(state.Flush)
	var rows []string
	require.NoError(t, f.store.engine.Scan(state.prefix[:], state.prefix.getEnd(), func(key, value []byte) bool {
		rows = append(rows, string(key[statePrefixBytes:])+"="+string(value))
		return true
	}))
	require.Equal(t, scanAllRows(buildStreamModel(300)), rows)
	require.Empty(t, f.listSegmentFiles())
	format, err := readFormat(f.disk)
	require.NoError(t, err)
	require.Equal(t, formatOfFirstRelease, format)

	f.store.UpgradeFormat()
	f.runStreamEntries(state, 50)
	require.NotEmpty(t, f.listSegmentFiles())
	f.losePower()
	format, err = readFormat(f.disk)
	require.NoError(t, err)
	require.Equal(t, formatWithSegments, format)
}

func readChunks(t *testing.T, snapshot *Snapshot) (chunks [][]byte) {
	defer snapshot.Close()
	for isLast := false; !isLast; {
		chunk, isLastChunk, err := snapshot.ReadChunk(700)
		require.NoError(t, err)
		chunks, isLast = append(chunks, chunk), isLastChunk
	}
	return chunks
}

func TestSnapshotIsTheSameInBothFormatsAndOutlivesItsRecords(t *testing.T) {
	var chunksByFormat [2][][]byte
	for format := range chunksByFormat {
		f := newSimulatedFixture(t, 1)
		state := f.openStreamState(format == 1)
		f.runStreamEntries(state, 200)
		snapshot, err := state.NewSnapshot()
		require.NoError(t, err)
		f.runStreamEntries(state, 300)
		f.waitForCallback(state.Wipe)
		chunksByFormat[format] = readChunks(t, snapshot)
		f.scheduler.RunFor(time.Second)
		require.Empty(t, f.listSegmentFiles())
	}
	require.Equal(t, chunksByFormat[0], chunksByFormat[1])
}

func TestInstallReplacesTheStreams(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f := newFixture(t, 1)
		source := f.openStreamState(true)
		_, target := f.openGroup(1)
		f.runStreamEntries(source, 250)
		f.runStreamEntries(target, 120)
		snapshot, err := source.NewSnapshot()
		require.NoError(t, err)
		install := copyState(t, snapshot, target, 1001)
		requireStreamState(t, target)
		f.waitForCallback(func(done func()) { target.FinishInstall(install, source.GetApplied(), done) })
		requireStreamState(t, target)
		f.runStreamEntries(target, 150)
		requireStreamState(t, target)
		f.losePower()
		f.openStore()
		_, target = f.openGroup(1)
		require.GreaterOrEqual(t, target.GetApplied().Index, uint64(250))
		requireStreamState(t, target)
	})
}

func TestCloseWithinAnEntryReturnsTheStreamsToTheLastCheckpoint(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.limits.DirtyBytes, f.limits.NodeDirtyBytes, f.limits.DirtyInterval = 1<<20, 1<<20, time.Hour
	state := f.openStreamState(true)
	f.runStreamEntries(state, 150)
	f.waitForCallback(state.Flush)
	f.runStreamEntries(state, 150)
	writeStreamEntry(state, 301)
	state.Close()
	_, state = f.openGroup(0)
	require.Less(t, state.GetApplied().Index, uint64(301))
	requireStreamState(t, state)
	f.runStreamEntries(state, 50)
	requireStreamState(t, state)
}

func TestDamagedSegmentFileIsFoundAtOpenOrInTheBackground(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.runStreamEntries(f.openStreamState(true), 60)
	f.closeStore()
	f.openStore()
	f.closeStore()
	flipBitInFile(t, f.disk, slices.Max(f.listSegmentFiles()), 10)
	require.ErrorIs(t, f.tryOpen(), ErrCorrupt)
	require.Empty(t, f.faults)

	f.limits.OpenVerifiedBytes = 1
	f.openStore()
	require.EqualValues(t, 3, f.store.GetStatistics().Segments.ReadCount, "the directory, index and blocks of one run")
	require.True(t, f.scheduler.RunUntil(5*time.Minute, func() bool { return len(f.faults) > 0 }))
	require.ErrorIs(t, <-f.faults, ErrCorrupt)
}

func TestFullDiskCommitsNoMarkerWithoutItsSegmentFiles(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	state := f.openStreamState(true)
	f.runStreamEntries(state, 60)
	f.simulatedDisk.SetFull(true)
	f.runStreamEntries(state, 60)
	require.ErrorIs(t, state.Err(), simdisk.ErrFull)
	f.simulatedDisk.SetFull(false)
	f.runStreamEntries(state, 60)
	f.losePower()
	requireStreamState(t, f.openStreamState(true))
}

// With real loops, files are written, verified and removed while entries are applied and snapshots are read.
func TestStreamsMatchModelConcurrently(t *testing.T) {
	device, err := osdisk.Open(t.TempDir(), osdisk.Options{})
	require.NoError(t, err)
	defer device.Close()
	runtime, limits := systemloop.New(), GetSmallLimits()
	defer runtime.Stop()
	limits.VerifyInterval, limits.FlushInterval = time.Millisecond, 10*time.Millisecond
	store, err := Open(Options{Disk: device, Runtime: runtime, Limits: limits})
	require.NoError(t, err)
	store.UpgradeFormat()
	state := store.OpenOfflineState(1)
	for range 5 {
		snapshot, err := state.NewSnapshot()
		require.NoError(t, err)
		scanned := make(chan []string)
		go func() {
			defer snapshot.Close()
			var rows []string
			_ = snapshot.Scan(nil, keySpaceEnd, func(key, value []byte) bool { // An error is the Store's fault.
				rows = append(rows, string(bytes.Join([][]byte{key, value}, []byte("="))))
				return true
			})
			scanned <- rows
		}()
		executeStreamEntries(state, 150, func() {})
		require.Equal(t, scanAllRows(buildStreamModel(snapshot.Position.Index)), <-scanned)
		requireStreamState(t, state)
	}
	require.NoError(t, store.Close())
}

func TestOfflineCopyWritesSegmentFiles(t *testing.T) {
	source, target := newSimulatedFixture(t, 1), newSimulatedFixture(t, 2)
	state := source.openStreamState(false)
	source.runStreamEntries(state, 200)
	snapshot, err := state.NewSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	target.openStore()
	require.NoError(t, target.store.UpgradeFormatOffline())
	require.NoError(t, target.store.OpenOfflineState(0).CopySnapshot(snapshot, snapshot.Position))
	target.closeStore()
	target.simulatedDisk.LosePower()
	require.NotEmpty(t, target.listSegmentFiles())
	copied := target.openStreamState(false)
	require.Equal(t, snapshot.Position, copied.GetApplied())
	requireStreamState(t, copied)
}
