package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// maxIntervalCount bounds the intervals of one trial. Each has six histograms of about 200 KB.
	maxIntervalCount = 1000
	// failureMargin extends a change of leader on both sides, to the commands in flight before it and the backlog after it.
	failureMargin = 500 * time.Millisecond
)

// ReportOptions select the rows and classes of a TimelineReport.
type ReportOptions struct {
	Interval time.Duration
	// FailedPartitions count as failed throughout. If it is empty, a partition does around each change of its leader.
	FailedPartitions []int
}

func (o ReportOptions) validateInterval(duration time.Duration) error {
	if err := requirePositive("interval", o.Interval); err != nil {
		return err
	}
	if duration%o.Interval != 0 || duration/o.Interval > maxIntervalCount {
		return fmt.Errorf("duration is %s, expected 1 to %d times the interval of %s", duration, maxIntervalCount, o.Interval)
	}
	return nil
}

func (o ReportOptions) validatePartitions(partitionCount int) error {
	for _, partition := range o.FailedPartitions {
		if partition < 0 || partition >= partitionCount {
			return fmt.Errorf("a failed partition is %d, expected 0 to %d", partition, partitionCount-1)
		}
	}
	return nil
}

// leaderChange is the time between a partition's last answer through one node and its first through another.
type leaderChange struct {
	Partition          int
	StartTime, EndTime time.Time
}

// timelineTrial holds the operations of one trial. The origin of its timelines is the start of the measured time.
type timelineTrial struct {
	commands, reads *timeline
	duration        time.Duration
	offeredRate     int
	leaderChanges   []leaderChange
}

func newTimelineTrial(partitionCount int, startTime time.Time, duration time.Duration) *timelineTrial {
	return &timelineTrial{
		commands: &timeline{origin: startTime, partitionCount: partitionCount},
		reads:    &timeline{origin: startTime, partitionCount: partitionCount}, duration: duration,
	}
}

// TimelineReport has a row for each interval, and one for each whole trial.
type TimelineReport struct {
	Intervals []timelineRow `json:"intervals"`
	Totals    []timelineRow `json:"totals"`
}

type timelineRow struct {
	StartTime         time.Time `json:"start_time"`
	OfferedRate       int       `json:"offered_per_second"`
	ReceiptsPerSecond float64   `json:"receipts_per_second"`
	Commands          Latency   `json:"commands"`
	SinglePartition   Latency   `json:"single_partition"`
	CrossPartition    Latency   `json:"cross_partition"`
	Reads             Latency   `json:"reads"`
	// Affected commands have their member or provider on one of FailedPartitions, and Unaffected ones have neither.
	FailedPartitions []int   `json:"failed_partitions,omitempty"`
	Affected         Latency `json:"affected"`
	Unaffected       Latency `json:"unaffected"`
	// ErrorCount counts the commands without a receipt.
	ErrorCount int `json:"errors"`
	// LongestGap is the whole length of the longest gap, on any partition, that overlaps the interval.
	LongestGap float64 `json:"longest_gap_ms"`
	// LongestStall is the longest part of a gap during which a command waited. It counts where it begins.
	LongestStall float64 `json:"longest_stall_ms"`
}

// The classes of operations in a row.
const (
	classCommands = iota
	classSinglePartition
	classCrossPartition
	classReads
	classAffected
	classUnaffected
	classCount
)

// rowBuilder collects the operations that were intended in the period of row.
type rowBuilder struct {
	row        timelineRow
	histograms [classCount]latencyHistogram
}

func newRowBuilder(startTime time.Time, offeredRate int) *rowBuilder {
	builder := &rowBuilder{row: timelineRow{StartTime: startTime, OfferedRate: offeredRate}}
	for class := range builder.histograms {
		builder.histograms[class] = newLatencyHistogram()
	}
	return builder
}

func (b *rowBuilder) recordCommand(event commandEvent, isAffected bool) {
	routeClass, faultClass := classSinglePartition, classUnaffected
	if event.homePartition != event.providerPartition {
		routeClass = classCrossPartition
	}
	if isAffected {
		faultClass = classAffected
	}
	for _, class := range [...]int{classCommands, routeClass, faultClass} {
		b.histograms[class].recordLatency(event.answerTime - event.intendedTime)
	}
	if !event.hasReceipt {
		b.row.ErrorCount++
	}
}

func (b *rowBuilder) buildRow() timelineRow {
	row := b.row
	latencies := [classCount]*Latency{
		classCommands: &row.Commands, classSinglePartition: &row.SinglePartition, classCrossPartition: &row.CrossPartition,
		classReads: &row.Reads, classAffected: &row.Affected, classUnaffected: &row.Unaffected,
	}
	for class, latency := range latencies {
		*latency = b.histograms[class].summarizeLatency()
	}
	row.FailedPartitions = slices.Compact(slices.Sorted(slices.Values(row.FailedPartitions)))
	return row
}

// listFailedPartitions returns the partitions that count as failed in the interval that begins at startTime.
func (t *timelineTrial) listFailedPartitions(startTime time.Time, options ReportOptions) (partitions []int) {
	if len(options.FailedPartitions) > 0 {
		return options.FailedPartitions
	}
	start, end := startTime.Add(-failureMargin), startTime.Add(options.Interval+failureMargin)
	for _, change := range t.leaderChanges {
		if change.StartTime.Before(end) && change.EndTime.After(start) && !slices.Contains(partitions, change.Partition) {
			partitions = append(partitions, change.Partition)
		}
	}
	return partitions
}

func (r *TimelineReport) addTrial(trial *timelineTrial, options ReportOptions) {
	length, window := options.Interval, interval{0, trial.duration}
	builders, total := make([]*rowBuilder, trial.duration/length), newRowBuilder(trial.commands.origin, trial.offeredRate)
	receiptCounts, longestGaps := trial.commands.summarizeIntervals(0, length, len(builders))
	longestStalls := trial.commands.findLongestStalls(0, length, len(builders))
	for index := range builders {
		builders[index] = newRowBuilder(trial.commands.origin.Add(time.Duration(index)*length), trial.offeredRate)
		row := &builders[index].row
		row.ReceiptsPerSecond = float64(receiptCounts[index]) / length.Seconds()
		row.LongestGap = convertToMilliseconds(longestGaps[index])
		row.LongestStall = convertToMilliseconds(longestStalls[index])
		row.FailedPartitions = trial.listFailedPartitions(row.StartTime, options)
		total.row.ReceiptsPerSecond += float64(receiptCounts[index]) / trial.duration.Seconds()
		total.row.FailedPartitions = append(total.row.FailedPartitions, row.FailedPartitions...)
	}
	total.row.LongestGap = convertToMilliseconds(slices.Max(longestGaps))
	total.row.LongestStall = convertToMilliseconds(slices.Max(longestStalls))
	for event := range trial.commands.iterateEvents {
		if window.containsTime(event.intendedTime) {
			builder := builders[event.intendedTime/length]
			isAffected := event.touchesAny(builder.row.FailedPartitions)
			builder.recordCommand(event, isAffected)
			total.recordCommand(event, isAffected)
		}
	}
	for event := range trial.reads.iterateEvents {
		if window.containsTime(event.intendedTime) {
			builders[event.intendedTime/length].histograms[classReads].recordLatency(event.answerTime - event.intendedTime)
			total.histograms[classReads].recordLatency(event.answerTime - event.intendedTime)
		}
	}
	for _, builder := range builders {
		r.Intervals = append(r.Intervals, builder.buildRow())
	}
	r.Totals = append(r.Totals, total.buildRow())
}

// FormatText returns the report for a person to read.
func (r *TimelineReport) FormatText() string {
	var text strings.Builder
	r.writeRows(newRowWriter(&text))
	return text.String()
}

func (r *TimelineReport) writeRows(writeRow rowWriter) {
	writeRow("Time (UTC)", "%9s %10s %8s %10s %10s %10s %8s %8s %6s %6s %12s %14s",
		"offered/s", "receipts/s", "p50 ms", "p99 single", "p99 cross", "p99 reads", "gap ms", "stall ms",
		"errors", "failed", "p99 affected", "p99 unaffected")
	writeFigures := func(label string, row *timelineRow) {
		writeRow(label, "%9d %10.0f %8.1f %10.1f %10.1f %10.1f %8.0f %8.0f %6d %6d %12.1f %14.1f",
			row.OfferedRate, row.ReceiptsPerSecond, row.Commands.P50, row.SinglePartition.P99, row.CrossPartition.P99,
			row.Reads.P99, row.LongestGap, row.LongestStall,
			row.ErrorCount, len(row.FailedPartitions), row.Affected.P99, row.Unaffected.P99)
	}
	for index := range r.Intervals {
		writeFigures(r.Intervals[index].StartTime.UTC().Format("15:04:05.0"), &r.Intervals[index])
	}
	for index := range r.Totals {
		writeFigures(fmt.Sprintf("Trial %d", index+1), &r.Totals[index])
	}
}
