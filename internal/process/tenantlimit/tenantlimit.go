// Package tenantlimit bounds what each tenant can ask of one node, before its requests reach a queue that others share.
//
// A partition's admission refuses whoever arrives once its queue is long, so one tenant's flood would take every tenant's
// latency to that bound. Fair queues in each partition would not prevent it: the flood's commands would still
// take all idle processor time, and a busy node batches for longer. See journal/caller.md.
package tenantlimit

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxOpenCount bounds a tenant's unfinished HTTP requests and streams.
	MaxOpenCount = 128
	// BurstDuration is how far a tenant may be ahead of its rate.
	BurstDuration = 250 * time.Millisecond
	// BytesPerRequest of a body cost as much as one more request.
	BytesPerRequest = 4 << 10
	// A refusal costs a node about as much as a small query, so a tenant gets one in each refusalInterval, or after maxRefusalBacklog.
	refusalInterval   = 10 * time.Millisecond
	maxRefusalBacklog = 1400 * time.Millisecond
	// An empty page of the feed costs pageRequestCount requests, so paced pages take at most a tenth of the rate for requests.
	pageRequestCount = 10
	maxPageDelay     = time.Second
	// sweepInterval is the time between two deletions of the idle tenants.
	sweepInterval = time.Minute
)

// Limiter holds the tenants that have lately used a node. It is safe for concurrent use. Times are monotonic.
type Limiter struct {
	requestInterval time.Duration

	mutex         sync.Mutex
	quotas        map[string]*Quota
	nextSweepTime time.Duration
}

// New returns a Limiter that allows each tenant requestsPerSecond, which must be positive.
func New(requestsPerSecond int) *Limiter {
	return &Limiter{requestInterval: time.Second / time.Duration(requestsPerSecond), quotas: map[string]*Quota{}}
}

// Quota is one tenant's share. Its rate follows the generic cell rate algorithm.
type Quota struct {
	requestInterval time.Duration
	openCount       atomic.Int32
	// repaidTime is when the rate will have covered all that has been charged.
	repaidTime atomic.Int64
	// pagesRepaidTime is the same for the work of reading the feed. That depends on other callers' records, so it has a rate of its own.
	pagesRepaidTime atomic.Int64
	// lastRefusalTime is when the last scheduled refusal is due. It belongs to Limiter.mutex.
	lastRefusalTime time.Duration
}

// OpenQuota counts one more unfinished request or stream of tenant, until Close. It returns nil if that would exceed MaxOpenCount.
func (l *Limiter) OpenQuota(tenant string, now time.Duration) *Quota {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now >= l.nextSweepTime {
		l.nextSweepTime = now + sweepInterval
		maps.DeleteFunc(l.quotas, func(_ string, quota *Quota) bool {
			return quota.openCount.Load() == 0 && max(quota.repaidTime.Load(), quota.pagesRepaidTime.Load()) <= int64(now)
		})
	}
	quota := l.quotas[tenant]
	if quota == nil {
		quota = &Quota{requestInterval: l.requestInterval}
		l.quotas[tenant] = quota
	}
	if quota.openCount.Load() >= MaxOpenCount {
		return nil
	}
	quota.openCount.Add(1)
	return quota
}

// ScheduleRefusal returns the time for which the refusal of an HTTP request of tenant waits for the earlier ones.
// A client that ignores refusals then gets few, however many connections it uses.
func (l *Limiter) ScheduleRefusal(tenant string, now time.Duration) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if quota := l.quotas[tenant]; quota != nil {
		delay = min(max(quota.lastRefusalTime+refusalInterval-now, 0), maxRefusalBacklog)
		quota.lastRefusalTime = now + delay
	}
	return delay
}

// Close reverses OpenQuota.
func (q *Quota) Close() { q.openCount.Add(-1) }

// AdmitRequest charges a request of byteCount and returns 0, or returns the time until the tenant may send one.
func (q *Quota) AdmitRequest(byteCount int, now time.Duration) (retryDelay time.Duration) {
	if excess := time.Duration(q.repaidTime.Load()) - now - BurstDuration; excess > 0 {
		return excess
	}
	q.ChargeRequests(1+byteCount/BytesPerRequest, now)
	return 0
}

// ChargeRequests adds the cost of requestCount requests, which later requests wait for.
func (q *Quota) ChargeRequests(requestCount int, now time.Duration) {
	q.addCost(&q.repaidTime, requestCount, now)
}

// SchedulePage returns the time for which a request for a page of the feed must wait, and charges it unless that is too long.
func (q *Quota) SchedulePage(now time.Duration) (delay time.Duration, isScheduled bool) {
	if delay = max(time.Duration(q.pagesRepaidTime.Load())-now-BurstDuration, 0); delay > maxPageDelay {
		return delay, false
	}
	q.addCost(&q.pagesRepaidTime, pageRequestCount, now)
	return delay, true
}

// ChargePageBytes adds the cost of reading byteCount of the feed, which later pages wait for.
func (q *Quota) ChargePageBytes(byteCount int, now time.Duration) {
	q.addCost(&q.pagesRepaidTime, byteCount/BytesPerRequest, now)
}

func (q *Quota) addCost(repaidTime *atomic.Int64, requestCount int, now time.Duration) {
	for {
		previous := repaidTime.Load()
		if repaidTime.CompareAndSwap(previous, max(previous, int64(now))+int64(requestCount)*int64(q.requestInterval)) {
			return
		}
	}
}
