package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const largeOutputBytes = 4 << 20

// fillWindow returns how many large commands of the caller w admits.
func fillWindow(w *OutputWindow, callerHash uint64) (admittedCount int) {
	for ; admittedCount < 1000; admittedCount++ {
		if _, isAdmitted := w.ReserveOutput("module", "large", callerHash); !isAdmitted {
			break
		}
	}
	return admittedCount
}

func TestWindowFollowsTheLatencyOfLargeCommands(t *testing.T) {
	var w OutputWindow
	w.RecordRun("module", "large", largeOutputBytes)
	runRounds := func(latency time.Duration) (admittedCount int) {
		for range 100 {
			admittedCount = fillWindow(&w, 0)
			for range admittedCount {
				w.ReleaseOutput(largeOutputBytes, 0, latency)
			}
		}
		return admittedCount
	}
	require.Equal(t, minWindowBytes/largeOutputBytes, runRounds(0))
	require.Equal(t, maxWindowBytes/largeOutputBytes, runRounds(maxOutputLatency/4))
	require.Equal(t, minWindowBytes/largeOutputBytes, runRounds(2*maxOutputLatency))
	require.Empty(t, w.callerBytes)
}

func TestFullWindowAdmitsOtherHandlersAndCallers(t *testing.T) {
	var w OutputWindow
	w.RecordRun("module", "large", largeOutputBytes)
	w.RecordRun("module", "small", minEstimateBytes)
	fillWindow(&w, 0)
	byteCount, isAdmitted := w.ReserveOutput("module", "small", 0)
	require.True(t, isAdmitted)
	require.Zero(t, byteCount)
	require.Equal(t, 1, fillWindow(&w, 1))
	for range 8 {
		w.RecordRun("module", "large", 100)
	}
	require.Nil(t, w.estimates.Load(), "small runs end an estimate")
}

func TestReceiptKeepsTheEstimateOfALocalRunOrALargeResult(t *testing.T) {
	var w OutputWindow
	w.RecordRun("module", "large", largeOutputBytes)
	runCount := w.CountRuns("module", "large")
	w.RecordRun("module", "large", largeOutputBytes)
	for range 8 {
		w.RecordReceipt("module", "large", runCount, 100, time.Millisecond)
		w.RecordReceipt("module", "large", runCount+1, 100, 2*maxOutputLatency)
		w.RecordReceipt("module", "large", runCount+1, largeOutputBytes, time.Millisecond)
	}
	require.Equal(t, minWindowBytes/largeOutputBytes, fillWindow(&w, 0))
}
