package request

// Every queue for a lock or a route serves normal priority first, and then the request whose first try is oldest. No ID
// tells that time: a query has none, a client renews its own after a refusal, and its clock may be wrong. A replica therefore
// remembers the start of each wait that has ended without a result, and gives it to the next equal request.

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
)

const (
	// startTimeRetention exceeds the time from a refusal to its retry.
	startTimeRetention = 10 * time.Second
	// maxStartTimeCount ends a generation of start times early.
	maxStartTimeCount = 4096
)

// HasWaited reports whether this try of r, or an earlier one, has met a lock or a full route.
func (r *Request) HasWaited() bool { return r.ConflictCount > 0 || r.StartTime < r.Arrival }

// GetWait returns the Item.wait_nanos of r. Batch priority bounds it, so that a normal request soon outranks any backlog.
func (r *Request) GetWait(now time.Duration) time.Duration {
	switch {
	case !r.HasWaited():
		return 0
	case r.BatchPriority:
		return min(now-r.StartTime, core.MaxIDAgeNanos)
	}
	return now - r.StartTime
}

// FindQueueIndex returns the index at which r joins queue: behind each request that does not rank lower.
func FindQueueIndex(queue []*Request, r *Request) int {
	index, _ := slices.BinarySearchFunc(queue, r, func(waiter, added *Request) int {
		switch {
		case waiter.BatchPriority == added.BatchPriority:
			return cmp.Or(cmp.Compare(waiter.StartTime, added.StartTime), -1)
		case waiter.BatchPriority:
			return 1
		}
		return -1
	})
	return index
}

// startTimeTable holds start times by the hash of their request, for one or two periods of startTimeRetention.
// Equal requests of several clients each have one.
type startTimeTable struct {
	current, previous map[uint64][]time.Duration
	currentCount      int
	rotationTime      time.Duration
}

// hashSeed changes no result unless two requests collide.
var hashSeed = maphash.MakeSeed()

func hashRequest(r *Request) uint64 {
	type identity struct {
		module, handler, home string
		payload, caller       uint64
	}
	if command := r.GetCommand(); command != nil {
		return maphash.Comparable(hashSeed,
			identity{command.Module, command.Handler, command.Home, maphash.Bytes(hashSeed, command.Payload), maphash.Bytes(hashSeed, r.Caller)})
	}
	query := r.GetQuery()
	return maphash.Comparable(hashSeed,
		identity{query.GetModule(), query.GetHandler(), query.GetHome(), maphash.Bytes(hashSeed, query.GetPayload()), maphash.Bytes(hashSeed, r.Caller)})
}

func (s *startTimeTable) rotateIfDue(now time.Duration) {
	if now >= s.rotationTime+startTimeRetention {
		s.current = nil
	}
	if now >= s.rotationTime || s.currentCount == maxStartTimeCount {
		s.previous, s.current, s.currentCount, s.rotationTime = s.current, nil, 0, now+startTimeRetention
	}
}

// recordStartTime takes the answer to r.
func (t *Table) recordStartTime(r *Request, code wire.Code) {
	if !r.HasWaited() || code != wire.Code_CODE_OVERLOADED && code != wire.Code_CODE_UNAVAILABLE && code != wire.Code_CODE_OUTCOME_UNKNOWN {
		return
	}
	s, hash := &t.startTimes, hashRequest(r)
	if s.rotateIfDue(t.clock.GetElapsed()); s.current == nil {
		s.current = map[uint64][]time.Duration{}
	}
	s.current[hash], s.currentCount = append(s.current[hash], r.StartTime), s.currentCount+1
}

// RestoreStartTime gives a command or query that has just arrived the start time of an equal one that got no result, if there is one.
func (t *Table) RestoreStartTime(r *Request) {
	s := &t.startTimes
	if len(s.current)+len(s.previous) == 0 || r.GetCommand() == nil && r.GetQuery() == nil {
		return
	}
	s.rotateIfDue(t.clock.GetElapsed())
	hash := hashRequest(r)
	for _, generation := range []map[uint64][]time.Duration{s.previous, s.current} {
		if startTimes := generation[hash]; len(startTimes) > 0 {
			if r.StartTime, generation[hash] = min(startTimes[0], r.Arrival), startTimes[1:]; len(startTimes) == 1 {
				delete(generation, hash)
			}
			return
		}
	}
}
