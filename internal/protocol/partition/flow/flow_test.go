package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type testRequest struct {
	arrivalTime, latency time.Duration
	callerHash           uint64
}

func (*testRequest) IsAnswered() bool { return false }

func (r *testRequest) GetCallerHash() uint64 { return r.callerHash }

// sharedProcessor applies the entries of all its partitions in turn, as a node with few cores does.
type sharedProcessor struct {
	partitions []*testPartition
	// busyUntil is the time at which the last proposed entry is released.
	busyUntil                  time.Duration
	receiptCount, refusalCount int
	// maxLatency leaves out the first 2 s, in which the controllers have not yet seen a slow entry.
	maxLatency time.Duration
	// An entry is released roundTrip and linkDelay after its execution. The controllers know only of roundTrip.
	roundTrip, linkDelay time.Duration
}

type testPartition struct {
	Controller[*testRequest]
	inFlight []testEntry
}

type testEntry struct {
	requests                 []*testRequest
	proposeTime, releaseTime time.Duration
}

const (
	entryCost   = 60 * time.Microsecond
	requestCost = 100 * time.Microsecond
	capacity    = int(time.Second / requestCost)
	tickPeriod  = time.Millisecond
	// distantTickPeriod separates the partial entries of a leader with a distant quorum.
	distantTickPeriod = 5 * time.Millisecond
)

func (s *sharedProcessor) runPartition(p *testPartition, now time.Duration) {
	for ; len(p.inFlight) > 0 && p.inFlight[0].releaseTime <= now; p.inFlight = p.inFlight[1:] {
		p.RecordRelease(now - p.inFlight[0].proposeTime)
		for _, r := range p.inFlight[0].requests {
			p.RecordAnswer(r, 0)
			r.latency = now - r.arrivalTime
			if s.receiptCount++; r.arrivalTime > 2*time.Second {
				s.maxLatency = max(s.maxLatency, now-r.arrivalTime)
			}
		}
	}
	for _, r := range p.TakeArrived() {
		p.Enqueue(r, PriorityNormal, now)
	}
	for count, _ := p.CountQueued(); count > 0 && HasWindow(p.CountQueuedEntries(len(p.inFlight), s.roundTrip), count); count, _ = p.CountQueued() {
		if s.roundTrip > 0 && count < MaxEntryItems && now%distantTickPeriod != 0 {
			return
		}
		entry := testEntry{proposeTime: now}
		for range min(count, MaxEntryItems) {
			r, _ := p.Dequeue()
			entry.requests = append(entry.requests, r)
		}
		s.busyUntil = max(s.busyUntil, now) + entryCost + time.Duration(len(entry.requests))*requestCost
		entry.releaseTime = s.busyUntil + s.roundTrip + s.linkDelay
		p.RecordProposal(len(entry.requests))
		p.inFlight = append(p.inFlight, entry)
	}
}

// offerLoad offers rate requests a second for 10 s. The processor stalls for stallDuration in the middle.
func offerLoad(partitionCount, rate int, stallDuration time.Duration) *sharedProcessor {
	return (&sharedProcessor{}).offerLoad(partitionCount, rate, stallDuration)
}

func (s *sharedProcessor) offerLoad(partitionCount, rate int, stallDuration time.Duration) *sharedProcessor {
	const duration = 10 * time.Second
	for range partitionCount {
		s.partitions = append(s.partitions, &testPartition{})
	}
	offeredCount := 0
	for now := time.Duration(0); now < duration; now += tickPeriod {
		if now == duration/2 {
			s.busyUntil = max(s.busyUntil, now) + stallDuration
		}
		for ; offeredCount < int(float64(rate)*now.Seconds()); offeredCount++ {
			if !s.partitions[offeredCount%partitionCount].Admit(&testRequest{arrivalTime: now}, PriorityNormal, 0, now).IsAdmitted {
				s.refusalCount++
			}
		}
		for _, p := range s.partitions {
			s.runPartition(p, now)
		}
	}
	return s
}

func TestNothingIsRefusedBelowCapacity(t *testing.T) {
	for partitionCount, stallDuration := range map[int]time.Duration{1: 50 * time.Millisecond, 8: 90 * time.Millisecond, 64: 300 * time.Millisecond} {
		require.Zero(t, offerLoad(partitionCount, capacity*8/10, stallDuration).refusalCount, "%d partitions", partitionCount)
	}
}

func TestOverloadKeepsGoodputAndBoundsLatency(t *testing.T) {
	for _, partitionCount := range []int{1, 8, 64} {
		s := offerLoad(partitionCount, 3*capacity, 0)
		require.Greater(t, s.receiptCount, 10*capacity*9/10, "%d partitions", partitionCount)
		require.Less(t, s.maxLatency, 1400*time.Millisecond, "%d partitions", partitionCount)
	}
}

func TestBatchRequestsAreRefusedFirstAndOperatorsLast(t *testing.T) {
	var c Controller[*testRequest]
	for range MaxEntryItems {
		c.Enqueue(&testRequest{}, PriorityNormal, 0)
	}
	admit := func(priority Priority, now time.Duration) Verdict { return c.Admit(&testRequest{}, priority, 0, now) }
	require.Equal(t, Verdict{RetryDelay: 2 * batchWaitBudget}, admit(PriorityBatch, 2*batchWaitBudget))
	require.True(t, admit(PriorityNormal, 2*batchWaitBudget).IsAdmitted)
	require.Equal(t, Verdict{RetryDelay: 2 * waitBudget}, admit(PriorityNormal, 2*waitBudget))
	require.True(t, admit(PriorityOperator, 2*waitBudget).IsAdmitted)
}

func TestLaterRoundIsRefusedWhileTheApplyLoopIsBusy(t *testing.T) {
	var c Controller[*testRequest]
	for range MaxEntryItems {
		require.True(t, c.Admit(&testRequest{}, PriorityLaterRound, 1, 0).IsAdmitted)
	}
	require.False(t, c.Admit(&testRequest{}, PriorityLaterRound, 1, 2*waitBudget).IsAdmitted)
	require.True(t, c.Admit(&testRequest{}, PriorityOperator, 1, 2*waitBudget).IsAdmitted)
}
