package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/workload"
)

func TestGapCountsWholeInEachIntervalThatItOverlaps(t *testing.T) {
	events := newTimeline(1)
	for _, answerTime := range []time.Duration{5, 12, 13, 34, 36, 41, 42} {
		events.recordCompletion(workload.Completion{AnswerTime: events.origin.Add(answerTime)})
	}
	receiptCounts, longestGaps := events.summarizeIntervals(10, 10, 4)
	require.Equal(t, []int{2, 0, 2, 2}, receiptCounts)
	require.Equal(t, []time.Duration{21, 21, 21, 8}, longestGaps)
}
