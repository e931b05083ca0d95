package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

func TestOnlyHotPartitionGetsWorkers(t *testing.T) {
	var pacer flow.Pacer
	hot, cold := parallelWorkers{pacer: &pacer, processorCount: 4}, parallelWorkers{pacer: &pacer, processorCount: 4}
	for now := time.Duration(0); now < time.Second; now += 5 * time.Millisecond {
		pacer.RecordItems(80, 0)
		hot.recordItems(80, now, now+3*time.Millisecond)
		pacer.RecordItems(20, 0)
		cold.recordItems(20, now, now+3*time.Millisecond)
	}
	require.Equal(t, 3, hot.GetWorkerCount(128))
	require.Equal(t, 2, hot.GetWorkerCount(2*minCommandsPerWorker))
	require.Less(t, cold.GetWorkerCount(128), 2)
}

func TestMostlyIdleApplyLoopGetsNoWorkers(t *testing.T) {
	workers := parallelWorkers{pacer: &flow.Pacer{}, processorCount: 4}
	for now := time.Duration(0); now < time.Second; now += 5 * time.Millisecond {
		workers.pacer.RecordItems(80, now)
		workers.recordItems(80, now, now+2*time.Millisecond)
	}
	require.Less(t, workers.GetWorkerCount(128), 2)
}
