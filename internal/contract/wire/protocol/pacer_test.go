package protocol

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerWaitsOnlyWhileManyRequestsAreOutstanding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewBatchPacer()
		for _, scenario := range []struct {
			queuedCount, outstandingCount int
			expectedPause                 time.Duration
		}{{0, 0, 0}, {0, 7, 0}, {1, 8, maxBatchPause}, {2, 8, 0}, {4, 20, maxBatchPause}, {31, 9000, maxBatchPause}, {32, 9000, 0}} {
			start := time.Now()
			pacer.RecordCounts(scenario.queuedCount, scenario.outstandingCount)
			pacer.WaitForBatch(t.Context(), start)
			require.Equal(t, scenario.expectedPause, time.Since(start), "%+v", scenario)
		}

		start := time.Now()
		pacer.RecordCounts(0, 20)
		time.AfterFunc(maxBatchPause/4, func() { pacer.RecordCounts(5, 20) })
		pacer.WaitForBatch(t.Context(), start)
		require.Equal(t, maxBatchPause/4, time.Since(start))
	})
}
