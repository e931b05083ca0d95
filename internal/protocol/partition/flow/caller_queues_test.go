package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOtherCallersAreAdmittedAndOvertakeAFlood(t *testing.T) {
	const floodHash, otherCallerCount = 0, 199
	p := &testPartition{}
	s := &sharedProcessor{partitions: []*testPartition{p}}
	var otherRequests []*testRequest
	for now := time.Duration(0); now < 3*time.Second; now += tickPeriod {
		for range 3 * tickPeriod / requestCost {
			p.Admit(&testRequest{arrivalTime: now, callerHash: floodHash}, PriorityNormal, 0, now)
		}
		other := &testRequest{arrivalTime: now, callerHash: 1 + uint64(len(otherRequests)%otherCallerCount)}
		require.True(t, p.Admit(other, PriorityNormal, 0, now).IsAdmitted, "at %v", now)
		otherRequests = append(otherRequests, other)
		s.runPartition(p, now)
	}
	require.Greater(t, s.receiptCount, 3*capacity*9/10)
	// A request waits for the entries in flight, and joins the next.
	const maxLatency = (maxEntries + 2) * MaxEntryItems * requestCost
	for _, r := range otherRequests[:len(otherRequests)-int(maxLatency/tickPeriod)] {
		require.Positive(t, r.latency)
		require.Less(t, r.latency, maxLatency)
	}
}

func TestOverloadByManyCallersIsRefused(t *testing.T) {
	p, callerHash := &testPartition{}, uint64(0)
	s := &sharedProcessor{partitions: []*testPartition{p}}
	for now := time.Duration(0); now < 4*time.Second; now += tickPeriod {
		for range 3 * tickPeriod / requestCost {
			callerHash++
			p.Admit(&testRequest{arrivalTime: now, callerHash: callerHash}, PriorityNormal, 0, now)
		}
		s.runPartition(p, now)
	}
	require.Less(t, s.maxLatency, 2*waitBudget)
	require.LessOrEqual(t, len(p.callers.accounts), p.GetUnansweredCount()+1)
}

func TestCallerWithFewBytesIsAdmittedBeyondTheBound(t *testing.T) {
	var c Controller[*testRequest]
	admit := func(callerHash uint64, byteCount int) bool {
		return c.Admit(&testRequest{callerHash: callerHash}, PriorityNormal, byteCount, 0).IsAdmitted
	}
	require.True(t, admit(0, maxUnansweredBytes))
	require.False(t, admit(0, 1))
	for callerHash := range uint64(5) {
		require.Equal(t, callerHash < 4, admit(1+callerHash, maxUnansweredBytes/16))
	}
}
