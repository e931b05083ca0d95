package storage

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

func getLiveHeapBytes() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// heapSamplingEngine measures the live heap at every 64th read of a checkpoint.
type heapSamplingEngine struct {
	disk.Engine
	reads               disk.Reads
	getCount, peakBytes int
}

func (e *heapSamplingEngine) BeginReads(keys [][]byte) disk.Reads {
	e.reads = e.Engine.BeginReads(keys)
	return e
}

func (e *heapSamplingEngine) FinishRead(index int) ([]byte, error) {
	if e.getCount++; e.getCount%64 == 0 {
		e.peakBytes = max(e.peakBytes, getLiveHeapBytes())
	}
	return e.reads.FinishRead(index)
}

const largeRowCount, largeRowBytes = 512, 128 << 10

func makeLargeRow(index int) (key, value []byte) {
	return fmt.Appendf(nil, "rdocument%04d", index), bytes.Repeat([]byte{byte(index)}, largeRowBytes)
}

// confirmLargeRows returns a state on a real disk whose confirmed checkpoint has 64 MiB.
func confirmLargeRows(t *testing.T, historyBytes int) (*fixture, *State, ConfirmedCheckpoint) {
	f := newRealFixture(t, 1)
	f.limits.HistoryBytes, f.limits.HistoryBufferBytes, f.limits.DirtyBytes = historyBytes, 1<<20, 4<<20
	f.limits.NodeDirtyBytes, f.limits.VerifyStepBytes = 8<<20, 1
	f.openStore()
	_, state := f.openGroup(0)
	for index := range largeRowCount {
		state.Set(makeLargeRow(index))
		state.FinishEntry(Position{uint64(index + 1), 1})
	}
	confirmed := ConfirmedCheckpoint{state.GetApplied(), sumStore(state).hash}
	markState(t, state, Marks{IsCandidate: true}).Close()
	state.ConfirmCheckpoint(confirmed)
	f.scheduler.RunFor(time.Second)
	return f, state, confirmed
}

func deleteLargeRows(state *State) {
	for index := range largeRowCount {
		key, _ := makeLargeRow(index)
		state.Delete(key)
	}
	state.FinishEntry(Position{largeRowCount + 1, 1})
	state.commitAll()
}

func TestCheckpointKeepsItsUndoHistoryOutOfMemory(t *testing.T) {
	for name, historyBytes := range map[string]int{"kept": 128 << 20, "dropped": 48 << 20} {
		t.Run(name, func(t *testing.T) {
			f, state, confirmed := confirmLargeRows(t, historyBytes)
			engine, initialBytes := &heapSamplingEngine{Engine: f.store.engine}, getLiveHeapBytes()
			f.store.engine = engine
			deleteLargeRows(state)
			require.GreaterOrEqual(t, engine.getCount, largeRowCount/2)
			require.Less(t, engine.peakBytes-initialBytes, 24<<20)

			f.closeStore()
			f.openStore()
			_, state = f.openGroup(0)
			snapshot := markState(t, state, Marks{})
			defer snapshot.Close()
			actual, err := snapshot.RewindToConfirmed()
			require.NoError(t, err)
			if name == "dropped" {
				require.Zero(t, actual)
				require.Zero(t, countHistoryBlocks(t, state))
				return
			}
			require.Equal(t, confirmed, actual)
			require.Less(t, getLiveHeapBytes()-initialBytes, 24<<20, "the rewound snapshot holds its whole history")
			readSnapshot(t, snapshot)
			require.Equal(t, confirmed.Hash, snapshot.GetRowHash())
		})
	}
}

func TestOpenDeletesTheOverflowOfAnInterruptedCheckpoint(t *testing.T) {
	f, _, state := openSimulatedGroup(t)
	writeMixedEntries(state, 10)
	markState(t, state, Marks{IsCandidate: true}).Close()
	writeMixedEntries(state, 10)
	f.waitForCallback(state.Flush)
	expectedCount := countHistoryBlocks(t, state)
	writer := state.summary.undo.newWriter(f.store, state.prefix, undoTag, 1<<20)
	for range 100 {
		writer.addWrite([]byte("key"), make([]byte, 400))
	}
	require.NoError(t, writer.commitOverflow())
	require.Equal(t, expectedCount+100, countHistoryBlocks(t, state))
	f.closeStore()
	f.openStore()
	_, state = f.openGroup(0)
	require.Equal(t, expectedCount, countHistoryBlocks(t, state))
}
