package storage

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

func sumStore(store kv.Store) (sum rowSum) {
	store.Scan(nil, keySpaceEnd, func(key, value []byte) bool {
		sum = sum.addSum(sumRow(key, value))
		return true
	})
	return sum
}

func readSnapshot(t require.TestingT, snapshot *Snapshot) *kvtest.Store {
	rows := kvtest.NewStore()
	for isLast := false; !isLast; {
		var chunk []byte
		var err error
		chunk, isLast, err = snapshot.ReadChunk(700)
		require.NoError(t, err)
		for remaining := chunk[chunkHeaderBytes:]; len(remaining) > 0; {
			var key, value []byte
			key, value, remaining, _ = consumePair(remaining)
			rows.Set(key, value)
		}
	}
	return rows
}

func markState(t require.TestingT, state *State, marks Marks) *Snapshot {
	snapshot, err := state.NewMarkedSnapshot(marks)
	require.NoError(t, err)
	require.NoError(t, snapshot.openView())
	return snapshot
}

// checkSummary takes a snapshot of the model's state, and checks its hash and both histories.
func (c *stateChecker) checkSummary(t require.TestingT) {
	marks := Marks{IsBackup: c.random.IntN(2) == 0, IsCandidate: c.random.IntN(2) == 0}
	marks.BaseIndex = c.random.Uint64N(c.state.GetApplied().Index + 1)
	snapshot := markState(t, c.state, marks)
	defer snapshot.Close()
	expected := sumStore(c.expected)
	if snapshot.summary.isSumKnown {
		require.Equal(t, expected, snapshot.summary.sum)
	}
	for _, mark := range snapshot.summary.redo.marks {
		changes, err := snapshot.OpenChanges(mark.position)
		require.NoError(t, err)
		rows := c.history[mark.position.Index].Clone()
		for isLast := false; !isLast; {
			var chunk []byte
			chunk, isLast, err = changes.ReadChunk(2000)
			require.NoError(t, errors.Join(err, visitOperations(chunk[chunkHeaderBytes:], func(kind byte, first, second []byte) {
				switch {
				case kind == operationDeleteRange:
					rows.DeleteRange(first, second)
				case len(second) == 0:
					rows.Delete(first)
				default:
					rows.Set(first, second)
				}
			})))
		}
		require.Equal(t, scanAllRows(c.expected), scanAllRows(rows), "changes since %v", mark.position)
	}
	if marks.IsCandidate && c.random.IntN(2) == 0 {
		c.state.ConfirmCheckpoint(ConfirmedCheckpoint{snapshot.Position, expected.hash})
	}
	confirmed, err := snapshot.RewindToConfirmed()
	require.NoError(t, err)
	if confirmed.Position.Index != 0 {
		require.Equal(t, scanAllRows(c.history[confirmed.Position.Index]), scanAllRows(readSnapshot(t, snapshot)))
		require.Equal(t, confirmed.Hash, snapshot.GetRowHash())
	}
}

// Backups store this hash.
func TestRowHashNeverChanges(t *testing.T) {
	require.Equal(t, uint64(0xef308ce82e11fc23), hashRow([]byte("key"), []byte("value")))
	exchanged := hashRow([]byte("a"), []byte("2")) + hashRow([]byte("b"), []byte("1"))
	require.NotEqual(t, hashRow([]byte("a"), []byte("1"))+hashRow([]byte("b"), []byte("2")), exchanged)
}

// writeMixedEntries overwrites and deletes rows, and appends to and trims a stream.
func writeMixedEntries(state *State, count int) {
	for range count {
		index := state.GetApplied().Index + 1
		state.Set(fmt.Appendf(nil, "rmember%d\x00", index%7), fmt.Appendf(nil, "%100d", index))
		state.Set(fmt.Appendf(nil, "rclaim%d", index), []byte("paid"))
		state.Delete(fmt.Appendf(nil, "rclaim%d", index/2))
		state.Set(makeStreamKey("d", index), fmt.Appendf(nil, "%100d", index))
		state.Set(makeStreamKey("Le", index), []byte("entry"))
		state.DeleteRange([]byte("d"), makeStreamKey("d", index/3))
		state.FinishEntry(Position{index, 1})
	}
}

func loadChanges(t *testing.T, source *Snapshot, target *State, maxChunkCount int) *ChangeLoader {
	changes, err := source.OpenChanges(target.GetApplied())
	require.NoError(t, err)
	loader := target.BeginChanges()
	for ; !loader.IsComplete() && maxChunkCount > 0; maxChunkCount-- {
		chunk, _, err := changes.ReadChunk(1000)
		require.NoError(t, errors.Join(err, loader.WriteChunk(chunk)))
	}
	return loader
}

func TestChangesSurviveARestartAndAnInterruptedLoad(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f := newFixture(t, 1)
		f.openStore()
		require.NoError(t, f.store.UpgradeFormatOffline())
		_, source := f.openGroup(0)
		_, target := f.openGroup(1)
		writeMixedEntries(source, 100)
		base := source.GetApplied()
		target.FinishInstall(copyState(t, markState(t, source, Marks{IsBackup: true}), target, 1000), base, nil)
		writeMixedEntries(source, 100)
		f.closeStore()
		f.openStore()
		_, source = f.openGroup(0)
		_, target = f.openGroup(1)
		writeMixedEntries(source, 100)

		snapshot := markState(t, source, Marks{IsBackup: true, BaseIndex: base.Index})
		defer snapshot.Close()
		hash, isKnown, err := snapshot.GetHash()
		require.NoError(t, err)
		require.True(t, isKnown)
		require.ErrorIs(t, loadChanges(t, snapshot, target, 20).Finish(snapshot.Position, hash), ErrInvalidChunk)
		loader := loadChanges(t, snapshot, target, math.MaxInt)
		require.ErrorContains(t, loader.Finish(snapshot.Position, hash+1), "has hash")
		require.Equal(t, base, target.GetApplied())
		require.NoError(t, loader.Finish(snapshot.Position, hash))
		require.Equal(t, scanAllRows(source), scanAllRows(target))
	})
}

// A ChangeLoader keeps the position, and these changes leave no dirty row, so neither shows that the state has changed.
func TestChangesOfOnlyStreamsReachTheHash(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.openStore()
	require.NoError(t, f.store.UpgradeFormatOffline())
	_, source := f.openGroup(0)
	target := f.store.OpenOfflineState(1)
	setRows(source, 10, Position{1, 1})
	target.FinishInstall(copyState(t, markState(t, source, Marks{IsBackup: true}), target, 1000), source.GetApplied(), nil)
	source.Set(makeStreamKey("Le", 2), []byte("entry"))
	source.FinishEntry(Position{2, 1})

	snapshot := markState(t, source, Marks{})
	defer snapshot.Close()
	require.NoError(t, loadChanges(t, snapshot, target, math.MaxInt).Finish(snapshot.Position, sumStore(source).hash))
	require.Equal(t, scanAllRows(source), scanAllRows(target))
}

func countHistoryBlocks(t *testing.T, state *State) (count int) {
	require.NoError(t, state.store.engine.Scan(state.prefix.encodeKey(nil, keySpaceEnd), state.prefix.getEnd(), func(_, _ []byte) bool {
		count++
		return true
	}))
	return count
}

func TestHistoriesAreBoundedAndReleased(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	f.limits.HistoryBytes = 16 << 10
	f.openStore()
	_, state := f.openGroup(0)
	writeMixedEntries(state, 50)
	require.Zero(t, countHistoryBlocks(t, state))
	base := state.GetApplied()
	markState(t, state, Marks{IsBackup: true, IsCandidate: true}).Close()
	state.ConfirmCheckpoint(ConfirmedCheckpoint{Position: base})
	writeMixedEntries(state, 30)
	f.waitForCallback(state.Flush)
	require.NotZero(t, countHistoryBlocks(t, state))

	writeMixedEntries(state, 300)
	snapshot := markState(t, state, Marks{})
	defer snapshot.Close()
	_, err := snapshot.OpenChanges(base)
	require.ErrorIs(t, err, ErrChangesUnavailable)
	_, isRetaining := state.GetConfirmedCheckpoint()
	require.False(t, isRetaining)
	require.Zero(t, countHistoryBlocks(t, state))
}

func TestConfirmedCheckpointKeepsItsLogThroughAPowerLoss(t *testing.T) {
	f, log, state := openSimulatedGroup(t)
	f.commitEntries(log, state, 10)
	confirmed, expectedRows := ConfirmedCheckpoint{state.GetApplied(), sumStore(state).hash}, scanAllRows(state)
	markState(t, state, Marks{IsCandidate: true}).Close()
	state.ConfirmCheckpoint(confirmed)
	f.commitEntries(log, state, 400)
	f.scheduler.RunFor(5 * time.Second)
	f.losePower()
	f.openStore()
	f.scheduler.RunFor(5 * time.Second)
	log, state = f.openGroup(0)
	require.LessOrEqual(t, log.base.Index, confirmed.Position.Index)
	snapshot := markState(t, state, Marks{})
	defer snapshot.Close()
	actual, err := snapshot.RewindToConfirmed()
	require.NoError(t, err)
	require.Equal(t, confirmed, actual)
	require.Equal(t, expectedRows, scanAllRows(readSnapshot(t, snapshot)))

	state.ReleaseCheckpoints(math.MaxUint64)
	f.commitEntries(log, state, 400)
	f.scheduler.RunFor(5 * time.Second)
	require.Greater(t, log.base.Index, confirmed.Position.Index)
}

func getKeptSum(t *testing.T, state *State) (sum rowSum, isKnown bool) {
	snapshot := markState(t, state, Marks{})
	defer snapshot.Close()
	return snapshot.summary.sum, snapshot.summary.isSumKnown
}

func TestVerificationFindsALostRowAcrossWritesAndRestarts(t *testing.T) {
	f, _, state := openSimulatedGroup(t)
	setRows(state, 2000, Position{1, 1})
	f.waitForCallback(state.Flush)
	batch := f.store.engine.NewBatch(0)
	batch.Delete(state.prefix.encodeKey(nil, []byte("row001999")))
	require.NoError(t, batch.Commit())
	restartCount := 0
	for ; f.store.GetStatistics().HashMismatchCount == 0; restartCount++ {
		require.Less(t, restartCount, 100)
		f.closeStore()
		f.openStore()
		_, state = f.openGroup(0)
		writeMixedEntries(state, 20)
		f.scheduler.RunFor(1500 * time.Millisecond)
	}
	require.Greater(t, restartCount, 2)
	sum, _ := getKeptSum(t, state)
	require.Equal(t, sumStore(state), sum)
}

func TestStateOfAnEarlierReleaseGetsItsHashInTheBackground(t *testing.T) {
	f, _, state := openSimulatedGroup(t)
	setRows(state, 2000, Position{1, 1})
	f.waitForCallback(state.Flush)
	marker, _ := (&storagepb.StateMarker{AppliedIndex: 1, AppliedTerm: 1}).MarshalVT()
	batch := f.store.engine.NewBatch(0)
	batch.Set(state.prefix[:markerKeyBytes], marker)
	require.NoError(t, batch.Commit())
	f.closeStore()
	f.openStore()
	_, state = f.openGroup(0)
	_, isKnown := getKeptSum(t, state)
	require.False(t, isKnown)
	for range 100 {
		writeMixedEntries(state, 2)
		f.scheduler.RunFor(300 * time.Millisecond)
	}
	sum, isKnown := getKeptSum(t, state)
	require.True(t, isKnown)
	require.Equal(t, sumStore(state), sum)
	require.Zero(t, f.store.GetStatistics().HashMismatchCount)
}
