package bench

import (
	"context"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/nivara-health/quorate/internal/verify/workload"
)

// maxLatency is the greatest latency that a histogram distinguishes.
const maxLatency = time.Hour

// Latency summarizes the latencies of one class of operations, in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// latencyHistogram holds microseconds with three significant digits.
type latencyHistogram struct{ *hdrhistogram.Histogram }

func newLatencyHistogram() latencyHistogram {
	return latencyHistogram{hdrhistogram.New(1, maxLatency.Microseconds(), 3)}
}

func (h latencyHistogram) recordLatency(latency time.Duration) {
	_ = h.RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // The value is in range.
}

func (h latencyHistogram) summarizeLatency() Latency {
	getPercentile := func(percent float64) float64 { return float64(h.ValueAtQuantile(percent)) / 1000 }
	return Latency{h.TotalCount(), getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(99.9), float64(h.Max()) / 1000}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// recorder collects the completions of one trial. Latency covers the
// operations intended inside the window, whenever they are answered;
// throughput and gaps cover the receipts that arrive inside it.
type recorder struct {
	windowStart, windowEnd time.Time

	mutex                                            sync.Mutex
	commands, singlePartition, crossPartition, reads latencyHistogram
	refused                                          latencyHistogram
	// minutes divides commands into equal periods of minuteDuration.
	minutes        []latencyHistogram
	minuteDuration time.Duration
	// receiptCount includes the claimCount receipts of new claims.
	receiptCount, claimCount int
	errorCount               int
	// lastReceiptTimes and longestGaps are indexed by partition.
	lastReceiptTimes []time.Time
	longestGaps      []time.Duration
}

func newRecorder(partitionCount int, windowStart, windowEnd time.Time) *recorder {
	r := &recorder{
		windowStart: windowStart, windowEnd: windowEnd,
		commands: newLatencyHistogram(), singlePartition: newLatencyHistogram(),
		crossPartition: newLatencyHistogram(), reads: newLatencyHistogram(), refused: newLatencyHistogram(),
		longestGaps: make([]time.Duration, partitionCount),
	}
	for range max(windowEnd.Sub(windowStart)/time.Minute, 1) {
		r.minutes = append(r.minutes, newLatencyHistogram())
	}
	r.minuteDuration = windowEnd.Sub(windowStart) / time.Duration(len(r.minutes))
	for range partitionCount {
		r.lastReceiptTimes = append(r.lastReceiptTimes, windowStart)
	}
	return r
}

func (r *recorder) recordCompletion(completion workload.Completion) {
	operation := completion.Operation
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if completion.Err != nil {
		r.errorCount++
	} else if !operation.Kind.IsRead() {
		r.recordReceipt(operation, completion.AnswerTime)
	}
	if completion.IntendedTime.Before(r.windowStart) {
		return
	}
	latency := completion.AnswerTime.Sub(completion.IntendedTime)
	if workload.IsExcessLoad(completion.Err) {
		r.refused.recordLatency(latency)
	}
	if operation.Kind.IsRead() {
		r.reads.recordLatency(latency)
		return
	}
	r.commands.recordLatency(latency)
	minuteIndex := int(completion.IntendedTime.Sub(r.windowStart) / r.minuteDuration)
	r.minutes[min(minuteIndex, len(r.minutes)-1)].recordLatency(latency)
	if operation.CrossPartition {
		r.crossPartition.recordLatency(latency)
	} else {
		r.singlePartition.recordLatency(latency)
	}
}

func (r *recorder) recordReceipt(operation workload.Operation, answerTime time.Time) {
	partition := operation.HomePartition
	// The first receipt after the window ends the partition's last gap.
	if lastTime := r.lastReceiptTimes[partition]; answerTime.After(lastTime) && lastTime.Before(r.windowEnd) {
		r.longestGaps[partition] = max(r.longestGaps[partition], answerTime.Sub(lastTime))
		r.lastReceiptTimes[partition] = answerTime
	}
	if answerTime.Before(r.windowStart) || answerTime.After(r.windowEnd) {
		return
	}
	r.receiptCount++
	if operation.Kind == workload.KindClaim {
		r.claimCount++
	}
}

// watchMinutes calls abort after a minute whose p99 exceeds p99Limit, unless that is the last one.
func (r *recorder) watchMinutes(ctx context.Context, p99Limit time.Duration, abort func()) {
	for index, minute := range r.minutes[:len(r.minutes)-1] {
		// A command that is unanswered after twice the limit cannot lower the p99 below the limit.
		if sleepFor(ctx, time.Until(r.windowStart.Add(time.Duration(index+1)*r.minuteDuration+2*p99Limit))) != nil {
			return
		}
		r.mutex.Lock()
		p99 := minute.summarizeLatency().P99
		r.mutex.Unlock()
		if p99 > convertToMilliseconds(p99Limit) {
			abort()
		}
	}
}

// fillTrial writes the summary to trial. No completion may be recorded concurrently.
func (r *recorder) fillTrial(trial *Trial) {
	seconds := r.windowEnd.Sub(r.windowStart).Seconds()
	trial.ReceiptsPerSecond, trial.ClaimsPerSecond = float64(r.receiptCount)/seconds, float64(r.claimCount)/seconds
	trial.Commands, trial.Reads = r.commands.summarizeLatency(), r.reads.summarizeLatency()
	trial.SinglePartition, trial.CrossPartition = r.singlePartition.summarizeLatency(), r.crossPartition.summarizeLatency()
	trial.ErrorCount, trial.Refused = r.errorCount, r.refused.summarizeLatency()
	for _, minute := range r.minutes {
		latency := minute.summarizeLatency()
		if trial.MinuteP99s = append(trial.MinuteP99s, latency.P99); latency.P99 >= trial.WorstMinute.P99 {
			trial.WorstMinute = latency
		}
	}
	for partition, gap := range r.longestGaps {
		gap = max(gap, r.windowEnd.Sub(r.lastReceiptTimes[partition]))
		trial.LongestGaps = append(trial.LongestGaps, convertToMilliseconds(gap))
	}
}
