package partition

// A queue bound alone refuses too late: when the CPUs are saturated, the refusal
// waits for the apply loop like everything else. This file limits the pending
// requests instead, so that Handle can refuse at once and the loops' queues stay
// short. By Little's law, the limit is the throughput times the target latency.
// See journal/overload.md.

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	limitPeriod = 100 * time.Millisecond
	// A limit begins after limitPeriodCount consecutive periods above the target
	// latency, and ends after as many within it and without a refusal.
	limitPeriodCount = 3
	// The target for the mean latency is targetQueueDelay above twice the unloaded commit time.
	targetQueueDelay = 30 * time.Millisecond
	// batchQueueDelay is how much delay batch-priority requests may add to the others.
	batchQueueDelay = 8 * time.Millisecond
	// The unloaded commit time is the minimum of the current and the previous baselinePeriod.
	baselinePeriod = time.Minute
	// maxBaseline keeps a commit that was delayed by a fault from disabling the limit.
	maxBaseline = 250 * time.Millisecond

	// Requests that spend less than 1/loopDelayDivisor of their latency waiting for the
	// apply loop are slowed by disks or the network. A limit below pipelineCapacity would
	// then cost throughput and gain no latency, so the load counts as at most ioBoundLoad.
	loopDelayDivisor = 64
	pipelineCapacity = maxProposalsInFlight * maxItemsPerEntry
	ioBoundLoad      = 0.7

	// A node's partitions together may have pipelineCapacity requests pending, up to a latency of maxBatchingDelay.
	// Fewer requests make smaller entries, not fewer of them, so a node that is busy with packets would gain nothing.
	maxBatchingDelay = 150 * time.Millisecond

	minNormalLimit = 16
	minBatchLimit  = 2
)

var stepLimitConcurrency = probe.NewStep("partition.limit_concurrency")

// concurrencyLimit counts the pending requests of one priority. A request is
// pending until its first result, so a wait for a lock or a peer does not count.
type concurrencyLimit struct {
	// Any goroutine may use these. maxCount is 0 while there is no limit.
	pendingCount, maxCount atomic.Int64
	hasRefused             atomic.Bool

	// These cover the results of the current period.
	resultCount  int
	totalLatency time.Duration
	// transitionCount counts the consecutive periods that argue for beginning or ending the limit.
	transitionCount int
}

// acquireSlot is safe for concurrent use.
func (l *concurrencyLimit) acquireSlot() bool {
	if maxCount := l.maxCount.Load(); maxCount > 0 && l.pendingCount.Load() >= maxCount {
		stepLimitConcurrency.Record()
		l.hasRefused.Store(true)
		return false
	}
	l.pendingCount.Add(1)
	return true
}

// getLoad returns the period's mean latency over target.
func (l *concurrencyLimit) getLoad(target time.Duration) float64 {
	return float64(l.totalLatency) / float64(max(l.resultCount, 1)) / float64(target)
}

// endPeriod moves the limit toward the concurrency at which load would be 1.
func (l *concurrencyLimit) endPeriod(duration time.Duration, load float64, minLimit int64) {
	maxCount, hasRefused := l.maxCount.Load(), l.hasRefused.Swap(false)
	idealCount := maxCount
	if load > 0 {
		idealCount = int64(math.Ceil(float64(l.totalLatency) / float64(duration) / load))
	}
	// Without any result there is no throughput to measure, so the limit is what is pending.
	pendingCount := l.pendingCount.Load()
	isStalled := l.resultCount == 0 && pendingCount > 0
	if isStalled {
		idealCount = max(maxCount, pendingCount)
	}
	l.resultCount, l.totalLatency = 0, 0
	l.transitionCount++
	if isOverloaded := load > 1 || hasRefused || isStalled; isOverloaded == (maxCount > 0) {
		l.transitionCount = 0
	}
	switch {
	case l.transitionCount == limitPeriodCount && maxCount > 0:
		l.removeLimit()
	case l.transitionCount == limitPeriodCount:
		l.transitionCount = 0
		l.maxCount.Store(max(idealCount, minLimit))
	case maxCount > 0 && load > 1:
		l.maxCount.Store(max((maxCount+idealCount)/2, minLimit))
	case maxCount > 0 && hasRefused:
		l.maxCount.Store(max((maxCount+idealCount)/2, maxCount+1))
	}
}

func (l *concurrencyLimit) removeLimit() {
	l.maxCount.Store(0)
	l.transitionCount = 0
}

// concurrencyLimits belongs to the apply loop, apart from selectLimit.
type concurrencyLimits struct {
	normal, batch concurrencyLimit
	periodStart   time.Duration
	// totalLoopDelay sums, over the period, the time from each request's arrival to its dispatch.
	totalLoopDelay time.Duration
	// minCommitTimes covers the current and the previous baselinePeriod; 0 if it had no commit.
	minCommitTimes [2]time.Duration
	baselineStart  time.Duration
	// nodeShare is the partition's share of its node's load.
	nodeShare float64
}

// selectLimit returns nil for an operator's request, which is never limited.
func (l *concurrencyLimits) selectLimit(message *wire.Request) *concurrencyLimit {
	switch {
	case message.GetCommand() == nil && message.GetQuery() == nil:
		return nil
	case message.BatchPriority:
		return &l.batch
	}
	return &l.normal
}

// recordCommit takes the time from an entry's proposal until now, when it has been applied.
func (l *concurrencyLimits) recordCommit(commitTime, now time.Duration) {
	commitTime = min(max(commitTime, 1), maxBaseline)
	if l.minCommitTimes[0] == 0 || now-l.baselineStart > baselinePeriod {
		l.minCommitTimes, l.baselineStart = [2]time.Duration{commitTime, l.minCommitTimes[0]}, now
	}
	l.minCommitTimes[0] = min(l.minCommitTimes[0], commitTime)
}

func (l *concurrencyLimits) updateLimits(now time.Duration) {
	duration := now - l.periodStart
	if duration < limitPeriod {
		return
	}
	l.periodStart = now
	baseline := l.minCommitTimes[0]
	if previous := l.minCommitTimes[1]; previous != 0 {
		baseline = min(baseline, previous)
	}
	target := 2*baseline + targetQueueDelay
	normalLoad, batchLoad := l.normal.getLoad(target), l.batch.getLoad(target)
	if batchLoad > 0 && l.normal.resultCount > 0 {
		batchLoad = max(batchLoad, l.normal.getLoad(2*baseline+batchQueueDelay))
	}
	totalLatency := l.normal.totalLatency + l.batch.totalLatency
	if l.totalLoopDelay < totalLatency/loopDelayDivisor && totalLatency < pipelineCapacity*duration {
		normalLoad, batchLoad = min(normalLoad, ioBoundLoad), min(batchLoad, ioBoundLoad)
	}
	l.totalLoopDelay = 0
	if batchLoad > 1 && l.normal.resultCount > 0 && l.batch.maxCount.Load() == 0 {
		l.batch.transitionCount = limitPeriodCount - 1 // The limit begins now, before the others need one.
	}
	if l.batch.totalLatency > l.normal.totalLatency && l.batch.maxCount.Load() != minBatchLimit {
		normalLoad = min(normalLoad, 1) // Refusing batch priority can still remove most of the delay.
	}
	l.batch.endPeriod(duration, batchLoad, minBatchLimit)
	batchingCount := min(l.nodeShare*pipelineCapacity, float64(l.normal.resultCount)*float64(maxBatchingDelay)/float64(duration))
	l.normal.endPeriod(duration, normalLoad, max(minNormalLimit, int64(batchingCount)))
}

func (l *concurrencyLimits) removeLimits() {
	l.normal.removeLimit()
	l.batch.removeLimit()
}

// recordResult ends the pending state of r with a result of the machine.
func (p *Partition) recordResult(r *request) {
	if limit := r.limit; limit != nil {
		limit.resultCount++
		limit.totalLatency += p.loop.GetElapsed() - r.arrival
		r.releaseSlot()
	}
}

// releaseSlot ends the pending state of r, unless it has ended.
func (r *request) releaseSlot() {
	if r.limit != nil {
		r.limit.pendingCount.Add(-1)
		r.limit = nil
	}
}
