package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/workload"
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

func TestStallExcludesTheTimeWithoutAWaitingCommand(t *testing.T) {
	events := newTimeline(1)
	// The command of time 30 is answered last, so it waits during both gaps after that time.
	for _, wait := range []interval{{2, 12}, {24, 25}, {30, 49}, {38, 41}} {
		events.recordCompletion(workload.Completion{IntendedTime: events.origin.Add(wait.start), AnswerTime: events.origin.Add(wait.end)})
	}
	require.Equal(t, []time.Duration{2, 1, 11, 8}, events.findLongestStalls(10, 10, 4))
}
