package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyHotPartitionGetsWorkers(t *testing.T) {
	var pacer Pacer
	hot, cold := parallelWorkers{pacer: &pacer, processorCount: 4}, parallelWorkers{pacer: &pacer, processorCount: 4}
	for range 200 {
		pacer.recordItems(80, 0)
		hot.recordItems(80)
		pacer.recordItems(20, 0)
		cold.recordItems(20)
	}
	require.Equal(t, 3, hot.GetWorkerCount(128))
	require.Equal(t, 2, hot.GetWorkerCount(2*minCommandsPerWorker))
	require.Less(t, cold.GetWorkerCount(128), 2)
}
