package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyHotPartitionGetsWorkers(t *testing.T) {
	var pacer Pacer
	hot, cold := parallelWorkers{pacer: &pacer, processorCount: 4}, parallelWorkers{pacer: &pacer, processorCount: 4}
	for now := time.Duration(0); now < time.Second; now += 5 * time.Millisecond {
		pacer.recordItems(80, 0)
		hot.recordItems(80, now, now+3*time.Millisecond)
		pacer.recordItems(20, 0)
		cold.recordItems(20, now, now+3*time.Millisecond)
	}
	require.Equal(t, 3, hot.GetWorkerCount(128))
	require.Equal(t, 2, hot.GetWorkerCount(2*minCommandsPerWorker))
	require.Less(t, cold.GetWorkerCount(128), 2)
}

func TestMostlyIdleApplyLoopGetsNoWorkers(t *testing.T) {
	workers := parallelWorkers{pacer: &Pacer{}, processorCount: 4}
	for now := time.Duration(0); now < time.Second; now += 5 * time.Millisecond {
		workers.pacer.recordItems(80, now)
		workers.recordItems(80, now, now+2*time.Millisecond)
	}
	require.Less(t, workers.GetWorkerCount(128), 2)
}
