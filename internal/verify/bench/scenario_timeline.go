package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// trialSeparation is the time between two trials, in which the first one's last answers arrive.
const trialSeparation = time.Second

// Timeline offers each rate in turn and reports every interval, so that faults
// from another tool can be matched by their time. Generators with the same
// StartTime and durations run their trials simultaneously.
type Timeline struct {
	ReportOptions
	Rates []int
	// StartTime is the start of the first warmup. If it is zero, each trial starts as soon as it can.
	StartTime time.Time
	// RecordPath, if set, receives every operation for MergeTimelines.
	RecordPath string
}

// Configure selects the scenario in options.
func (s Timeline) Configure(options *Options) error {
	options.Scenario = s.runTrials
	if err := errors.Join(s.validateInterval(options.Duration), requirePositive("rate count", len(s.Rates))); err != nil {
		return err
	}
	if slices.Min(s.Rates) < 1 || slices.Max(s.Rates) > MaxRate {
		return fmt.Errorf("rates are %v, expected 1 to %d each", s.Rates, MaxRate)
	}
	// A path that cannot be written fails before the run.
	return s.writeRecord(nil)
}

// runTrials reports and records after the last trial, so that neither delays the start of one.
func (s Timeline) runTrials(ctx context.Context, h *Harness) (trial *Trial, err error) {
	partitionCount := h.run.GetGenerator().GetPartitionCount()
	if err := s.validatePartitions(partitionCount); err != nil {
		return nil, err
	}
	var completed []*timelineTrial
	for index, rate := range s.Rates {
		if !s.StartTime.IsZero() {
			start := s.StartTime.Add(time.Duration(index) * (h.options.Warmup + h.options.Duration + trialSeparation))
			if delay := time.Since(start); delay > 0 && index == 0 {
				return nil, fmt.Errorf("the set-up ended %s after the start time", delay.Round(time.Millisecond))
			} else if delay > 0 {
				h.options.ReportProgress(fmt.Sprintf("Skipping the rates %v: the previous trial overran by %s",
					s.Rates[index:], delay.Round(time.Millisecond)))
				break
			}
			sleepUntil(ctx, start)
		}
		events := newTimelineTrial(partitionCount, time.Now().Add(h.options.Warmup), h.options.Duration)
		events.offeredRate = rate
		if trial, err = events.runTrial(ctx, h); err != nil {
			return nil, errors.Join(err, s.writeRecord(completed))
		}
		completed = append(completed, events)
	}
	report := &TimelineReport{}
	for _, events := range completed {
		report.addTrial(events, s.ReportOptions)
	}
	h.summary = report
	return trial, s.writeRecord(completed)
}

func (s Timeline) writeRecord(trials []*timelineTrial) error {
	if s.RecordPath == "" {
		return nil
	}
	record := &timelineRecord{Version: recordVersion, GeneratorID: rand.Uint64()}
	for _, trial := range trials {
		record.PartitionCount, record.Trials = trial.commands.partitionCount, append(record.Trials, encodeTrial(trial))
	}
	return record.writeFile(s.RecordPath)
}

func (t *timelineTrial) runTrial(ctx context.Context, h *Harness) (*Trial, error) {
	tracker := &leaderTracker{lastAnswers: make([]partitionAnswer, t.commands.partitionCount)}
	observeAttempt := func(attempt client.Attempt) { tracker.recordAttempt(attempt, time.Now()) }
	h.observeAttempt.Store(&observeAttempt)
	defer h.observeAttempt.Store(nil)
	observeCompletion := func(completion workload.Completion) {
		if completion.Operation.Kind.IsRead() {
			t.reads.recordOperation(completion)
		} else {
			t.commands.recordOperation(completion)
		}
	}
	trial, err := h.RunTrial(ctx, TrialOptions{Rate: t.offeredRate, KeepsBacklog: true, Observe: observeCompletion})
	t.leaderChanges = tracker.listChanges()
	return trial, err
}

// leaderTracker infers changes of leader from the nodes that answer, at no cost to the cluster.
// It is safe for concurrent use.
type leaderTracker struct {
	mutex sync.Mutex
	// lastAnswers is indexed by partition.
	lastAnswers []partitionAnswer
	changes     []leaderChange
}

type partitionAnswer struct {
	nodeURL    string
	answerTime time.Time
}

func (t *leaderTracker) recordAttempt(attempt client.Attempt, now time.Time) {
	if attempt.Code != "" || attempt.IsQuery {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := t.lastAnswers[attempt.Partition]; last.nodeURL != "" && last.nodeURL != attempt.Node {
		t.changes = append(t.changes, leaderChange{attempt.Partition, last.answerTime, now})
	}
	t.lastAnswers[attempt.Partition] = partitionAnswer{attempt.Node, now}
}

func (t *leaderTracker) listChanges() []leaderChange {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.changes)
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
