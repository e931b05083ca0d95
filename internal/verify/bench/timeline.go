package bench

import (
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/verify/workload"
)

// interval is a half-open range of time, measured from the origin of a timeline.
type interval struct{ start, end time.Duration }

func (i interval) containsTime(offset time.Duration) bool { return offset >= i.start && offset < i.end }

// commandEvent is the final answer to one command.
type commandEvent struct {
	intendedTime, answerTime         time.Duration
	homePartition, providerPartition int32
	memberIndex                      int32
	hasReceipt                       bool
}

func (e commandEvent) touchesAny(partitions []int) bool {
	return slices.Contains(partitions, int(e.homePartition)) || slices.Contains(partitions, int(e.providerPartition))
}

// timeline keeps every command of a trial, so that they can be classified once
// the times and partitions of its faults are known. Only the record methods are safe for concurrent use.
type timeline struct {
	origin         time.Time
	partitionCount int

	mutex sync.Mutex
	// chunks avoids the copy of a growing slice, which would delay answers.
	chunks [][]commandEvent
}

const eventsPerChunk = 1 << 14

func newTimeline(partitionCount int) *timeline {
	return &timeline{origin: time.Now(), partitionCount: partitionCount}
}

func (t *timeline) getOffset() time.Duration { return time.Since(t.origin) }

// recordCompletion ignores reads.
func (t *timeline) recordCompletion(completion workload.Completion) {
	if !completion.Operation.Kind.IsRead() {
		t.recordOperation(completion)
	}
}

func (t *timeline) recordOperation(completion workload.Completion) {
	operation := completion.Operation
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.appendEvent(commandEvent{
		intendedTime: completion.IntendedTime.Sub(t.origin), answerTime: completion.AnswerTime.Sub(t.origin),
		homePartition: int32(operation.HomePartition), providerPartition: int32(operation.ProviderIndex % t.partitionCount),
		memberIndex: int32(operation.MemberIndex), hasReceipt: completion.Err == nil,
	})
}

func (t *timeline) appendEvent(event commandEvent) {
	if len(t.chunks) == 0 || len(t.chunks[len(t.chunks)-1]) == eventsPerChunk {
		t.chunks = append(t.chunks, make([]commandEvent, 0, eventsPerChunk))
	}
	chunk := &t.chunks[len(t.chunks)-1]
	*chunk = append(*chunk, event)
}

func (t *timeline) iterateEvents(yield func(commandEvent) bool) {
	for _, chunk := range t.chunks {
		for _, event := range chunk {
			if !yield(event) {
				return
			}
		}
	}
}

// summarizeUnaffected returns the latency of the commands intended in period that touch none of partitions.
func (t *timeline) summarizeUnaffected(period interval, partitions []int) Latency {
	return t.summarizeCommands(period, func(event commandEvent) bool { return !event.touchesAny(partitions) })
}

// summarizeCommands returns the latency of the selected commands that were intended in period.
func (t *timeline) summarizeCommands(period interval, isSelected func(commandEvent) bool) Latency {
	histogram := newLatencyHistogram()
	for event := range t.iterateEvents {
		if period.containsTime(event.intendedTime) && isSelected(event) {
			histogram.recordLatency(event.answerTime - event.intendedTime)
		}
	}
	return histogram.summarizeLatency()
}

// listReceiptTimes returns the sorted arrival times of the receipts of partition.
func (t *timeline) listReceiptTimes(partition int) (times []time.Duration) {
	for event := range t.iterateEvents {
		if event.hasReceipt && int(event.homePartition) == partition {
			times = append(times, event.answerTime)
		}
	}
	slices.Sort(times)
	return times
}

// findNextReceiptTime returns when the first receipt of partition arrived, from start on.
func (t *timeline) findNextReceiptTime(partition int, start time.Duration) (receiptTime time.Duration, found bool) {
	times := t.listReceiptTimes(partition)
	if index, _ := slices.BinarySearch(times, start); index < len(times) {
		return times[index], true
	}
	return 0, false
}

// findLongestGap returns the whole length of the longest gap between receipts, on one of partitions, that overlaps period.
func (t *timeline) findLongestGap(period interval, partitions []int) (longest time.Duration) {
	for _, partition := range partitions {
		times := t.listReceiptTimes(partition)
		// The bounds of period stand in for a missing receipt before or after it.
		previous := period.start
		index, _ := slices.BinarySearch(times, period.start)
		if index > 0 {
			previous = times[index-1]
		}
		for ; index < len(times) && previous < period.end; index++ {
			longest, previous = max(longest, times[index]-previous), times[index]
		}
		longest = max(longest, period.end-previous)
	}
	return longest
}
