package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newFastWorkers has measured that workers are faster, so only the load and processorCount can withhold them.
func newFastWorkers(processorCount int) *parallelWorkers {
	return &parallelWorkers{
		processorCount: processorCount, getElapsed: func() time.Duration { return time.Second },
		mode: executionModeSelector{commandDurations: [2]time.Duration{modeSerial: 2, modeParallel: 1}},
	}
}

func TestOnlyHotPartitionGetsWorkers(t *testing.T) {
	var nodeTotal uint64
	hot, cold := newFastWorkers(4), newFastWorkers(4)
	for now := time.Duration(0); now < time.Second; now += 5 * time.Millisecond {
		nodeTotal += 100
		hot.recordItems(80, nodeTotal-20, now, now+3*time.Millisecond)
		cold.recordItems(20, nodeTotal, now, now+3*time.Millisecond)
	}
	require.Equal(t, 3, hot.GetWorkerCount(128))
	require.Equal(t, 2, hot.GetWorkerCount(2*minCommandsPerWorker))
	require.Less(t, cold.GetWorkerCount(128), 2)
}

func TestMostlyIdleApplyLoopGetsNoWorkers(t *testing.T) {
	workers := newFastWorkers(4)
	for now := time.Duration(0); now < time.Second; now += 5 * time.Millisecond {
		workers.recordItems(80, workers.lastNodeTotal+80, now, now+2*time.Millisecond)
	}
	require.Less(t, workers.GetWorkerCount(128), 2)
}

func TestNodeWithTwoProcessorsUsesNoWorkers(t *testing.T) {
	workers := newFastWorkers(2)
	for now := time.Duration(0); now < time.Second; now += 5 * time.Millisecond {
		workers.recordItems(80, workers.lastNodeTotal+80, now, now+4*time.Millisecond)
	}
	require.Less(t, workers.GetWorkerCount(128), 2)
}

func TestWorkersAreUsedOnlyWhileTheyShortenEntries(t *testing.T) {
	const entryCount, commandCount = 1024, 128
	var now time.Duration
	workers := parallelWorkers{processorCount: 4, getElapsed: func() time.Duration { return now }}
	countParallelEntries := func(serialDuration, parallelDuration time.Duration) (parallelCount int) {
		for range entryCount {
			startTime := now
			if workers.GetWorkerCount(commandCount) > 1 {
				parallelCount, now = parallelCount+1, now+commandCount*parallelDuration
			} else {
				now += commandCount * serialDuration
			}
			workers.recordItems(commandCount, workers.lastNodeTotal+commandCount, startTime, now)
		}
		return parallelCount
	}
	const sampleCount = entryCount / modeSampleInterval
	for _, phase := range []struct {
		serialDuration, parallelDuration time.Duration
		expectedCount                    int
	}{
		{30 * time.Microsecond, 38 * time.Microsecond, sampleCount},
		{300 * time.Microsecond, 150 * time.Microsecond, entryCount - sampleCount},
		{30 * time.Microsecond, 38 * time.Microsecond, sampleCount},
	} {
		countParallelEntries(phase.serialDuration, phase.parallelDuration)
		countParallelEntries(phase.serialDuration, phase.parallelDuration)
		require.Equal(t, phase.expectedCount, countParallelEntries(phase.serialDuration, phase.parallelDuration), "%+v", phase)
	}
}
