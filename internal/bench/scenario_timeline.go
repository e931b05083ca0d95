package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/workload"
)

const (
	// maxIntervalCount bounds the intervals of one trial. Each has four histograms of about 200 KB.
	maxIntervalCount = 1000
	// trialSeparation is the time between two trials, in which the first one's last answers arrive.
	trialSeparation = time.Second
)

// Timeline offers each rate in turn and reports every interval, so that faults
// from another tool can be matched by their time. Generators with the same
// StartTime and durations run their trials simultaneously.
type Timeline struct {
	Rates    []int
	Interval time.Duration
	// StartTime is the start of the first warmup. If it is zero, each trial starts as soon as it can.
	StartTime time.Time
}

type timelineSummary struct {
	Intervals []timelineInterval `json:"intervals"`
}

type timelineInterval struct {
	StartTime         time.Time `json:"start_time"`
	OfferedRate       int       `json:"offered_per_second"`
	ReceiptsPerSecond float64   `json:"receipts_per_second"`
	Commands          Latency   `json:"commands"`
	SinglePartition   Latency   `json:"single_partition"`
	CrossPartition    Latency   `json:"cross_partition"`
	Reads             Latency   `json:"reads"`
	// LongestGap is the whole length of the longest gap, on any partition, that overlaps the interval.
	LongestGap float64 `json:"longest_gap_ms"`
	// LongestStall is the longest part of a gap during which a command waited. It counts in the interval in which it begins.
	LongestStall float64 `json:"longest_stall_ms"`
}

// Configure selects the scenario in options.
func (s Timeline) Configure(options *Options) error {
	options.Scenario = s.runTrials
	if err := errors.Join(requirePositive("interval", s.Interval), requirePositive("rate count", len(s.Rates))); err != nil {
		return err
	}
	if options.Duration%s.Interval != 0 || options.Duration/s.Interval > maxIntervalCount {
		return fmt.Errorf("duration is %s, expected 1 to %d times the interval of %s", options.Duration, maxIntervalCount, s.Interval)
	}
	if slices.Min(s.Rates) < 1 || slices.Max(s.Rates) > MaxRate {
		return fmt.Errorf("rates are %v, expected 1 to %d each", s.Rates, MaxRate)
	}
	return nil
}

func (s Timeline) runTrials(ctx context.Context, h *Harness) (trial *Trial, err error) {
	summary := &timelineSummary{}
	h.summary = summary
	for index, rate := range s.Rates {
		if !s.StartTime.IsZero() {
			start := s.StartTime.Add(time.Duration(index) * (h.options.Warmup + h.options.Duration + trialSeparation))
			if delay := time.Since(start); delay > 0 && index == 0 {
				return nil, fmt.Errorf("the set-up ended %s after the start time", delay.Round(time.Millisecond))
			} else if delay > 0 {
				h.options.ReportProgress(fmt.Sprintf("Skipping the rates %v: the previous trial overran by %s", s.Rates[index:], delay.Round(time.Millisecond)))
				break
			}
			sleepUntil(ctx, start)
		}
		if trial, err = s.runRate(ctx, h, rate, summary); err != nil {
			return nil, err
		}
	}
	return trial, nil
}

func (s Timeline) runRate(ctx context.Context, h *Harness, rate int, summary *timelineSummary) (*Trial, error) {
	partitionCount := h.run.GetGenerator().GetPartitionCount()
	recorders := make([]*recorder, h.options.Duration/s.Interval)
	windowStart := time.Now().Add(h.options.Warmup)
	for index := range recorders {
		intervalStart := windowStart.Add(time.Duration(index) * s.Interval)
		recorders[index] = newRecorder(partitionCount, intervalStart, intervalStart.Add(s.Interval))
	}
	events := newTimeline(partitionCount)
	trial, err := h.RunTrial(ctx, TrialOptions{Rate: rate, KeepsBacklog: true, Observe: func(completion workload.Completion) {
		events.recordCompletion(completion)
		if index := int(completion.IntendedTime.Sub(windowStart) / s.Interval); index >= 0 && index < len(recorders) {
			recorders[index].recordCompletion(completion)
		}
	}})
	if err != nil {
		return nil, err
	}
	receiptCounts, longestGaps := events.summarizeIntervals(windowStart.Sub(events.origin), s.Interval, len(recorders))
	longestStalls := events.findLongestStalls(windowStart.Sub(events.origin), s.Interval, len(recorders))
	for index, current := range recorders {
		summary.Intervals = append(summary.Intervals, timelineInterval{
			StartTime: current.windowStart, OfferedRate: rate, ReceiptsPerSecond: float64(receiptCounts[index]) / s.Interval.Seconds(),
			Commands: current.commands.summarizeLatency(), Reads: current.reads.summarizeLatency(),
			SinglePartition: current.singlePartition.summarizeLatency(), CrossPartition: current.crossPartition.summarizeLatency(),
			LongestGap: convertToMilliseconds(longestGaps[index]), LongestStall: convertToMilliseconds(longestStalls[index]),
		})
	}
	return trial, nil
}

// summarizeIntervals returns, for count consecutive intervals, the number of receipts and the longest overlapping gap of any partition.
func (t *timeline) summarizeIntervals(start, length time.Duration, count int) (receiptCounts []int, longestGaps []time.Duration) {
	receiptCounts, longestGaps = make([]int, count), make([]time.Duration, count)
	end := start + time.Duration(count)*length
	for partition := range t.partitionCount {
		previous := start
		recordGap := func(next time.Duration) {
			for index := int((max(previous, start) - start) / length); index < count && start+time.Duration(index)*length < next; index++ {
				longestGaps[index] = max(longestGaps[index], next-previous)
			}
			previous = next
		}
		for _, receiptTime := range t.listReceiptTimes(partition) {
			recordGap(receiptTime)
			if receiptTime >= start && receiptTime < end {
				receiptCounts[(receiptTime-start)/length]++
			}
		}
		recordGap(end)
	}
	return receiptCounts, longestGaps
}

// findLongestStalls returns, for count consecutive intervals, the longest time for which
// a partition had an unanswered command and returned no receipt. A gap also includes the time between requests.
func (t *timeline) findLongestStalls(start, length time.Duration, count int) []time.Duration {
	waits := make([][]interval, t.partitionCount)
	for event := range t.iterateEvents {
		if event.hasReceipt {
			waits[event.homePartition] = append(waits[event.homePartition], interval{event.intendedTime, event.answerTime})
		}
	}
	longestStalls := make([]time.Duration, count)
	for _, partitionWaits := range waits {
		slices.SortFunc(partitionWaits, func(a, b interval) int { return cmp.Compare(a.end, b.end) })
		firstIntendedTime := time.Duration(math.MaxInt64)
		for position, wait := range slices.Backward(partitionWaits) {
			firstIntendedTime = min(firstIntendedTime, wait.start)
			stallStart := max(firstIntendedTime, start)
			if position > 0 {
				stallStart = max(stallStart, partitionWaits[position-1].end)
			}
			if index := int((stallStart - start) / length); index < count {
				longestStalls[index] = max(longestStalls[index], wait.end-stallStart)
			}
		}
	}
	return longestStalls
}

func (s *timelineSummary) writeRows(writeRow rowWriter) {
	writeRow("Time (UTC)", "%9s %10s %8s %10s %10s %10s %8s %8s", "offered/s", "receipts/s", "p50 ms", "p99 single", "p99 cross", "p99 reads", "gap ms", "stall ms")
	for _, row := range s.Intervals {
		writeRow(row.StartTime.UTC().Format("15:04:05.0"), "%9d %10.0f %8.1f %10.1f %10.1f %10.1f %8.0f %8.0f",
			row.OfferedRate, row.ReceiptsPerSecond, row.Commands.P50, row.SinglePartition.P99, row.CrossPartition.P99, row.Reads.P99, row.LongestGap, row.LongestStall)
	}
}
