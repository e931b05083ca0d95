package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyHotPartitionGetsWorkers(t *testing.T) {
	var nodeTotal uint64
	hot, cold := parallelWorkers{processorCount: 4}, parallelWorkers{processorCount: 4}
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
	workers := parallelWorkers{processorCount: 4}
	for now := time.Duration(0); now < time.Second; now += 5 * time.Millisecond {
		workers.recordItems(80, workers.lastNodeTotal+80, now, now+2*time.Millisecond)
	}
	require.Less(t, workers.GetWorkerCount(128), 2)
}

func TestNodeWithTwoProcessorsUsesNoWorkers(t *testing.T) {
	workers := parallelWorkers{processorCount: 2}
	for now := time.Duration(0); now < time.Second; now += 5 * time.Millisecond {
		workers.recordItems(80, workers.lastNodeTotal+80, now, now+4*time.Millisecond)
	}
	require.Less(t, workers.GetWorkerCount(128), 2)
}
