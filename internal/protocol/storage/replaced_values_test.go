package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

type countingEngine struct {
	disk.Engine
	readCount int
}

func (e *countingEngine) Get(key []byte) ([]byte, error) {
	e.readCount++
	return e.Engine.Get(key)
}

func (e *countingEngine) BeginReads(keys [][]byte) disk.Reads {
	e.readCount += len(keys)
	return e.Engine.BeginReads(keys)
}

func requireCorrectSum(t *testing.T, state *State) {
	var expected rowSum
	state.Scan(nil, keySpaceEnd, func(key, value []byte) bool {
		expected = expected.addSum(sumRow(key, value))
		return true
	})
	require.Equal(t, expected, state.summary.sum)
}

func TestCheckpointDoesNotReadAgainWhatAnEntryHasRead(t *testing.T) {
	const rowCount = 100
	f, state := openStateWithRows(t, rowCount)
	engine := &countingEngine{Engine: f.store.engine}
	f.store.engine = engine
	overlay := state.GetOverlay()
	overlay.BeginEntry()
	for index, key := range makeRowKeys(rowCount) {
		value := overlay.Get(key)
		value[0] = 'x'
		if index%2 == 0 {
			value = nil
		}
		overlay.Set(key, value)
	}
	overlay.EndExecution()
	state.rows.UndoEntries()
	state.rows.RedoEntries()
	overlay.CommitEntry()
	state.FinishEntry(Position{2, 1})
	state.commitAll()
	require.Equal(t, rowCount, engine.readCount)
	requireCorrectSum(t, state)
}

func TestRecentReadEndsWithItsCheckpoint(t *testing.T) {
	_, state := openStateWithRows(t, 1)
	key := makeRowKeys(1)[0]
	require.NotNil(t, state.Get(key))
	state.DeleteRange(key, append(key, 0))
	state.FinishEntry(Position{2, 1})
	state.commitAll()
	setRows(state, 1, Position{3, 1})
	state.commitAll()
	requireCorrectSum(t, state)
}
