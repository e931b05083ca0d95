package executor

import (
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
)

const (
	// burstDuration is how much unused rate a node may accumulate.
	burstDuration = 50 * time.Millisecond
	// refillInterval is the shortest wait for tokens; it batches the calls of a saturated node.
	refillInterval = 2 * time.Millisecond
	// permitsPerRound are divided among waiting consumers in proportion to their backlogs.
	permitsPerRound = 256
	// demandHeadroom scales the usage of an unsaturated node to its demand.
	demandHeadroom = 1.25
	// concurrencyGrowth does so for the concurrency of a saturated one, beyond an equal share. Idle slots would stay taken if it fell silent.
	concurrencyGrowth = 2
	// collectionTimeout is how long a consumer, whose loop may be blocked on a disk, keeps permits that it does not collect.
	collectionTimeout = 3 * reportPeriod
)

// consumer is one executor's state in a limiter. The limiter's mutex guards it.
type consumer struct {
	// notifyGrant schedules a call of acquirePermits. It runs with the mutex held.
	notifyGrant func()
	backlog     uint64
	// retryCount of the backlog have failed, and do not lengthen the consumer's turn. It needs no mutex.
	retryCount atomic.Uint64
	// requestedCount is not zero exactly while the consumer is in limiter.waiting.
	requestedCount int
	// urgentCount of the requested permits are for sends that a look-up has authorized.
	urgentCount int
	// quantum is what remains of the consumer's turn at the head of limiter.waiting.
	quantum int
	// grantedCount permits are taken from the limiter but not yet collected.
	grantedCount int
	// grantTime is when the first of them was granted.
	grantTime time.Duration
}

// limiter admits one node's calls to one gateway. A permit is one token of the
// leased rate and one slot of the leased concurrency. It is safe for concurrent
// use, so an unsaturated executor starts a call without leaving its own loop.
type limiter struct {
	gateway  *config.Gateway
	loop     loop.Loop
	logger   *slog.Logger
	fallback share
	outcome  config.GatewayOutcome
	// bulkSender is nil if the gateway has no bulk URL. Its mutex is taken before the limiter's.
	bulkSender *bulkSender
	// predecessorCalls are those of the node's previous process. They are constant once the dispatcher has started.
	predecessorCalls reportedCalls
	// isDraining ends the granting of permits for good.
	isDraining atomic.Bool
	recentKeys recentKeys

	mutex           sync.Mutex
	nodeCount       int
	lease           share
	leaseExpiry     time.Duration
	tokens          float64
	refillTime      time.Duration
	refillScheduled bool
	inFlightCount   int
	backlog         uint64
	waiting         []*consumer
	// notified are the consumers that have been told of permits, and have not collected them.
	notified   []*consumer
	breaker    gatewayBreaker
	evidence   gatewayEvidence
	throttle   throttle
	congestion congestionWindow

	// These describe the current reportPeriod.
	startedCount, peakInFlightCount int
	wasSaturated                    bool
	tickTime                        time.Duration
	// These are computed from the previous reportPeriod.
	demand                share
	lastPeakInFlightCount int
}

func newLimiter(gateway *config.Gateway, nodeCount int, l loop.Loop, logger *slog.Logger) *limiter {
	return &limiter{
		gateway: gateway, nodeCount: nodeCount, loop: l, logger: logger.With("gateway", gateway.Name),
		fallback: getFallbackShare(gateway, nodeCount), throttle: throttle{maxRate: math.Inf(1)},
		outcome: gateway.GetOutcome(), breaker: gatewayBreaker{failedEntities: map[string]struct{}{}},
		congestion: newCongestionWindow(time.Duration(gateway.RequestTimeout)),
	}
}

// acquirePermits returns at most count permits, each of which the caller must
// release. If it returns fewer, c.notifyGrant runs when there are more.
func (l *limiter) acquirePermits(c *consumer, count, urgentCount int, backlog uint64) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.notified = slices.DeleteFunc(l.notified, func(other *consumer) bool { return other == c })
	l.updateRequest(c, count, urgentCount, backlog)
	l.distributePermits(c)
	grantedCount := c.grantedCount
	c.grantedCount = 0
	return grantedCount
}

// revokeUncollectedPermits also withdraws the requests and backlogs of their consumers, until those ask again.
func (l *limiter) revokeUncollectedPermits(now time.Duration) {
	l.notified = slices.DeleteFunc(l.notified, func(c *consumer) bool {
		isBlocked := now-c.grantTime >= collectionTimeout
		if isBlocked {
			l.updateRequest(c, 0, 0, 0)
		}
		return isBlocked
	})
}

// updateRequest takes back the permits of c beyond count.
func (l *limiter) updateRequest(c *consumer, count, urgentCount int, backlog uint64) {
	l.backlog += backlog - c.backlog
	c.backlog = backlog
	if surplus := c.grantedCount - count; surplus > 0 {
		c.grantedCount = count
		l.inFlightCount -= surplus
		l.startedCount -= surplus
		l.tokens += float64(surplus)
	}
	c.urgentCount = max(urgentCount-c.grantedCount, 0)
	l.setRequestedCount(c, count-c.grantedCount)
}

// releasePermit ends a call.
func (l *limiter) releasePermit(report *callReport) {
	l.mutex.Lock()
	now := l.loop.GetElapsed()
	l.evidence.recordCall(report)
	l.inFlightCount--
	l.congestion.recordCall(report, l.inFlightCount, now)
	wasOpen := l.breaker.isOpen()
	l.breaker.recordCall(report, now)
	isOpen := l.breaker.isOpen()
	// A recurring 429 may come from a limit on that intent alone.
	isLimitShared := !report.isSuspect || l.evidence.isRateLimited(now) && l.evidence.throttleBalance > 0
	l.throttle.wasThrottled = l.throttle.wasThrottled || report.signal == signalThrottled && isLimitShared
	// A pending refill serves the waiting consumers in one batch.
	if !l.refillScheduled {
		l.distributePermits(nil)
	}
	l.mutex.Unlock()
	if isOpen && !wasOpen {
		l.logger.Warn("gateway circuit breaker opened", "last_error", report.failure)
	} else if wasOpen && !isOpen {
		l.logger.Info("gateway circuit breaker closed")
	}
}

func (l *limiter) getEvidence() gatewayEvidence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.evidence
}

func (l *limiter) isBreakerOpen() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.breaker.isOpen()
}

func (l *limiter) isOutageLikely() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.breaker.isOutageLikely()
}

func (l *limiter) getConcurrency() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getUsableConcurrency(l.loop.GetElapsed())
}

func (l *limiter) getUsableConcurrency(now time.Duration) int {
	return min(int(l.getShare(now).concurrency)-l.countPredecessorSlots(now), l.congestion.concurrency)
}

func (l *limiter) setLease(lease share, expiry time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.refillTokens(l.loop.GetElapsed())
	l.lease, l.leaseExpiry = lease, expiry
	l.distributePermits(nil)
}

// runTick ends a reportPeriod. It also resumes consumers that wait for the breaker.
func (l *limiter) runTick() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.loop.GetElapsed()
	l.revokeUncollectedPermits(now)
	currentRate := float64(max(l.startedCount, 0)) / max(now-l.tickTime, reportPeriod).Seconds()
	l.throttle.updateRate(currentRate)
	l.congestion.runTick(l.peakInFlightCount, now)
	l.demand = share{currentRate * demandHeadroom, math.Ceil(float64(l.peakInFlightCount) * demandHeadroom)}
	if l.wasSaturated && !l.breaker.isOpen() {
		backlog := float64(l.backlog)
		concurrency := min(backlog, float64(max(concurrencyGrowth*(l.peakInFlightCount+1), l.gateway.MaxConcurrency/l.nodeCount)))
		l.demand = getMaxShare(l.demand, share{min(backlog/reportPeriod.Seconds(), l.throttle.maxRate), concurrency})
	} else if l.wasSaturated {
		l.demand = getMaxShare(l.demand, share{1 / minTrialInterval.Seconds(), 1})
	}
	l.demand = getMinShare(l.demand, getLimit(l.gateway))
	l.lastPeakInFlightCount = l.peakInFlightCount
	l.startedCount, l.peakInFlightCount, l.wasSaturated, l.tickTime = 0, l.inFlightCount, false, now
	l.distributePermits(nil)
}

func (l *limiter) collectUsage() *budgetpb.Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	held := getMaxShare(l.getShare(l.loop.GetElapsed()), share{concurrency: float64(l.inFlightCount)})
	return &budgetpb.Usage{
		Gateway: l.gateway.Name, Held: held.encodeShare(), Demand: l.demand.encodeShare(), Backlog: l.backlog,
		InFlightCount: uint32(max(l.inFlightCount, l.lastPeakInFlightCount)), LastLeasedConcurrency: uint32(l.lease.concurrency),
	}
}

func (l *limiter) getShare(now time.Duration) share {
	if now < l.leaseExpiry {
		return l.lease
	}
	return l.fallback
}

// refillTokens returns the current rate. The bucket holds one token more than
// its burst, so that a low rate loses no fraction of a token between refills.
func (l *limiter) refillTokens(now time.Duration) float64 {
	rate := min(l.getShare(now).rate, l.throttle.maxRate)
	l.tokens = min(l.tokens+rate*(now-l.refillTime).Seconds(), 1+rate*burstDuration.Seconds())
	l.refillTime = now
	return rate
}

func (l *limiter) setRequestedCount(c *consumer, count int) {
	if count > 0 && c.requestedCount == 0 {
		l.waiting = append(l.waiting, c)
	} else if count == 0 && c.requestedCount > 0 {
		index := slices.Index(l.waiting, c)
		l.waiting = slices.Delete(l.waiting, index, index+1)
	}
	c.requestedCount = count
}

// distributePermits serves urgent requests, then all others by weighted round
// robin. It notifies every served consumer except caller.
func (l *limiter) distributePermits(caller *consumer) {
	if len(l.waiting) == 0 || l.isDraining.Load() {
		return
	}
	now := l.loop.GetElapsed()
	rate := l.refillTokens(now)
	available := min(int(l.tokens), l.getUsableConcurrency(now)-l.inFlightCount, l.breaker.getAllowance(now))
	if available > 0 {
		l.breaker.recordStart(now)
	}
	for available > 0 && len(l.waiting) > 0 {
		next, count := l.selectConsumer(available)
		if next.grantedCount == 0 && next != caller {
			next.grantTime, l.notified = now, append(l.notified, next)
			next.notifyGrant()
		}
		next.grantedCount += count
		l.setRequestedCount(next, next.requestedCount-count)
		available -= count
		l.tokens -= float64(count)
		l.inFlightCount += count
		l.startedCount += count
	}
	l.peakInFlightCount = max(l.peakInFlightCount, l.inFlightCount)
	if len(l.waiting) > 0 {
		l.wasSaturated = true
		l.scheduleRefill(rate)
	}
}

// selectConsumer returns the next consumer and how many of the available permits it receives.
func (l *limiter) selectConsumer(available int) (*consumer, int) {
	for _, candidate := range l.waiting {
		if count := min(candidate.urgentCount, available); count > 0 {
			candidate.urgentCount -= count
			return candidate, count
		}
	}
	head := l.waiting[0]
	if head.quantum == 0 {
		// A round lasts about reportPeriod at most, so a small backlog never waits long for its turn.
		roundSize := min(permitsPerRound, uint64(float64(l.gateway.RequestsPerSecond)*reportPeriod.Seconds()))
		weight := head.backlog - min(head.retryCount.Load(), head.backlog)
		head.quantum = int(1 + roundSize*weight/max(l.backlog, 1))
	}
	if l.breaker.isOpen() {
		// Each consumer makes one trial call in turn.
		head.quantum = 1
	}
	count := min(head.quantum, head.requestedCount, available)
	head.quantum -= count
	if head.quantum == 0 {
		copy(l.waiting, l.waiting[1:])
		l.waiting[len(l.waiting)-1] = head
	}
	return head, count
}

// scheduleRefill resumes waiting consumers when the next token is due, unless runTick comes first.
func (l *limiter) scheduleRefill(rate float64) {
	seconds := (1 - l.tokens) / rate
	if l.refillScheduled || l.tokens >= 1 || seconds > reportPeriod.Seconds() {
		return
	}
	l.refillScheduled = true
	l.loop.PostAfter(max(time.Duration(seconds*float64(time.Second)), refillInterval), func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.refillScheduled = false
		l.distributePermits(nil)
	})
}
