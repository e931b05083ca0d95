package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func makeRowKeys(count int) (keys [][]byte) {
	for index := range count {
		keys = append(keys, fmt.Appendf(nil, "row%06d", index))
	}
	return keys
}

func TestHintedRowsAreReadOnceByReadLoop(t *testing.T) {
	const rowCount = 100
	f, state := openStateWithRows(t, rowCount)
	keys := makeRowKeys(rowCount)
	state.PrefetchKeys(append(makeRowKeys(rowCount), keys[0], []byte("absent")))
	require.Zero(t, f.store.GetStatistics().EngineReadCount)
	f.scheduler.RunFor(time.Millisecond)
	require.EqualValues(t, rowCount, f.store.GetStatistics().EngineReadCount)
	for _, key := range keys {
		require.Equal(t, fmt.Sprintf("%100d", 1), string(state.Get(key)))
	}
	require.EqualValues(t, rowCount, f.store.GetStatistics().EngineReadCount)
}

func TestSmallEntryRequestsItsRowsTogether(t *testing.T) {
	f, state := openStateWithRows(t, 100)
	engine := &countingEngine{Engine: f.store.engine}
	f.store.engine = engine
	keys := makeRowKeys(3)
	state.PrefetchKeys(keys)
	require.Equal(t, len(keys), engine.readCount)
	for _, key := range keys {
		require.NotNil(t, state.Get(key))
	}
	require.Equal(t, len(keys), engine.readCount)
}

func TestParallelReadNeverHidesLaterValue(t *testing.T) {
	const rowCount = 100
	keys := makeRowKeys(rowCount)
	hintRows := func(f *fixture, state *State) {
		state.PrefetchKeys(keys)
		f.scheduler.RunFor(time.Millisecond)
	}
	for name, writeRows := range map[string]func(*fixture, *State){
		"written and flushed after the hint": func(f *fixture, state *State) {
			hintRows(f, state)
			setRows(state, rowCount, Position{2, 1})
			f.waitForCallback(state.Flush)
		},
		"frozen at the hint": func(f *fixture, state *State) {
			setRows(state, rowCount, Position{2, 1})
			state.freezeDirty()
			hintRows(f, state)
			state.commitAll()
		},
		"installed after the hint": func(f *fixture, state *State) {
			hintRows(f, state)
			_, source := f.openGroup(1)
			setRows(source, rowCount, Position{2, 1})
			snapshot, err := source.NewSnapshot()
			require.NoError(t, err)
			state.FinishInstall(copyState(t, snapshot, state, 4096), Position{2, 1}, nil)
		},
	} {
		f, state := openStateWithRows(t, rowCount)
		writeRows(f, state)
		for _, key := range keys {
			require.Equal(t, fmt.Sprintf("%100d", 2), string(state.Get(key)), name)
		}
	}
}

func TestParallelReadsKeepOnlyTheirShareOfMemory(t *testing.T) {
	const rowCount, valueBytes, groupCount = 80, 100, nodeParallelReadBytes / 2000
	f, state := openStateWithRows(t, rowCount)
	f.store.groupCount.Store(groupCount)
	keys := makeRowKeys(rowCount)
	state.PrefetchKeys(keys)
	f.scheduler.RunFor(time.Millisecond)
	for _, key := range keys {
		require.Len(t, state.Get(key), valueBytes)
	}
	keptBytes := 0
	for index := range state.parallelReads.reads {
		keptBytes += len(state.parallelReads.reads[index].value)
	}
	require.InDelta(t, nodeParallelReadBytes/groupCount, keptBytes, valueBytes)
}
