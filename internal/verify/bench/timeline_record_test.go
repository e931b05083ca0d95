package bench

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

var testStartTime = time.Unix(1_800_000_000, 0).UTC()

func writeTestRecord(t *testing.T, trials ...*timelineTrial) string {
	scenario := Timeline{RecordPath: filepath.Join(t.TempDir(), "record")}
	require.NoError(t, scenario.writeRecord(trials))
	return scenario.RecordPath
}

func TestMergedReportEqualsThatOfOneGenerator(t *testing.T) {
	const partitionCount, duration, startOffset = 8, 4 * time.Second, 3 * time.Millisecond
	whole := newTimelineTrial(partitionCount, testStartTime, duration)
	parts := []*timelineTrial{
		newTimelineTrial(partitionCount, testStartTime, duration),
		newTimelineTrial(partitionCount, testStartTime.Add(startOffset), duration),
	}
	whole.offeredRate, parts[0].offeredRate, parts[1].offeredRate = 3, 1, 2
	whole.leaderChanges = []leaderChange{{5, testStartTime.Add(2 * time.Second), testStartTime.Add(3 * time.Second)}}
	parts[1].leaderChanges = whole.leaderChanges
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		intendedTime := time.Duration(random.IntN(45_000)-5000) * recordResolution
		latency, isRead := time.Duration(random.IntN(3000))*recordResolution, random.IntN(10) == 0
		event := commandEvent{
			homePartition: random.Int32N(partitionCount), providerPartition: random.Int32N(partitionCount),
			hasReceipt: random.IntN(50) > 0,
		}
		for _, trial := range []*timelineTrial{whole, parts[random.IntN(len(parts))]} {
			events := trial.commands
			if isRead {
				events = trial.reads
			}
			event.intendedTime = testStartTime.Add(intendedTime).Sub(events.origin)
			event.answerTime = event.intendedTime + latency
			events.appendEvent(event)
		}
	}
	options, expected := ReportOptions{Interval: time.Second}, &TimelineReport{}
	expected.addTrial(whole, options)
	merged, err := MergeTimelines([]string{writeTestRecord(t, parts[0]), writeTestRecord(t, parts[1])}, options)
	require.NoError(t, err)
	require.Equal(t, expected, merged)
}

func TestReportSeparatesCommandsThatTouchAFailedPartition(t *testing.T) {
	trial := newTimelineTrial(3, testStartTime, 4*time.Second)
	tracker := &leaderTracker{lastAnswers: make([]partitionAnswer, 3)}
	tracker.recordAttempt(client.Attempt{Partition: 1, Node: "n1"}, testStartTime.Add(2600*time.Millisecond))
	tracker.recordAttempt(client.Attempt{Partition: 1, Node: "n2"}, testStartTime.Add(3*time.Second))
	trial.leaderChanges = tracker.listChanges()
	for _, intendedTime := range []time.Duration{time.Second, 3 * time.Second} {
		for index, route := range [][2]int32{{0, 2}, {0, 1}, {1, 1}} {
			trial.commands.appendEvent(commandEvent{
				intendedTime: intendedTime, answerTime: intendedTime + time.Duration(index+1)*500*time.Microsecond,
				homePartition: route[0], providerPartition: route[1], hasReceipt: true,
			})
		}
	}
	report := &TimelineReport{}
	report.addTrial(trial, ReportOptions{Interval: 2 * time.Second})
	report.addTrial(trial, ReportOptions{Interval: 2 * time.Second, FailedPartitions: []int{2}})
	require.Empty(t, report.Intervals[0].FailedPartitions)
	failed := report.Intervals[1]
	require.Equal(t, []int{1}, failed.FailedPartitions)
	require.Equal(t, []float64{1.5, 0.5}, []float64{failed.Affected.P99, failed.Unaffected.P99})
	require.Equal(t, []int64{2, 4}, []int64{report.Totals[0].Affected.Count, report.Totals[0].Unaffected.Count})
	require.Equal(t, Latency{2, 0.5, 0.5, 0.5, 0.5, 0.5}, report.Totals[1].Affected)
}

func TestMergeRefusesRecordsThatDoNotMatch(t *testing.T) {
	first := writeTestRecord(t, newTimelineTrial(8, testStartTime, time.Second))
	content, err := os.ReadFile(first)
	require.NoError(t, err)
	truncated := filepath.Join(t.TempDir(), "truncated")
	require.NoError(t, os.WriteFile(truncated, content[:len(content)-1], 0o600))
	for expectedMessage, second := range map[string]string{
		"from the same generator": first,
		"not a complete file":     truncated,
		"at least one trial":      writeTestRecord(t),
		"has 4 partitions":        writeTestRecord(t, newTimelineTrial(4, testStartTime, time.Second)),
		"use the same --start-at": writeTestRecord(t, newTimelineTrial(8, testStartTime.Add(time.Minute), time.Second)),
	} {
		_, err := MergeTimelines([]string{first, second}, ReportOptions{Interval: time.Second})
		require.ErrorContains(t, err, expectedMessage)
	}
}
