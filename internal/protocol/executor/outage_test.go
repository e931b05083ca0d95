package executor_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func parseSequence(call executor.Call) int {
	sequence, _ := strconv.Atoi(call.Key[strings.IndexByte(call.Key, '-')+1:])
	return sequence
}

// answerSends makes reply the answer to each send of an intent up to lastSequence.
func (c *testCluster) answerSends(lastSequence int, reply executor.Reply) {
	c.interceptCall = func(call executor.Call) *executor.Reply {
		if call.IsLookup || parseSequence(call) > lastSequence {
			return nil
		}
		return &reply
	}
}

func TestCallsInFlightAtTheStartOfAnOutageDoNotReachReview(t *testing.T) {
	for _, status := range []int{403, 404, 500} {
		c, p := newLedPartition(t, nil)
		c.gateway.GetTransitDelay = func(call executor.Call) time.Duration {
			return time.Duration(11-parseSequence(call)) * 10 * time.Millisecond
		}
		p.addIntents(10)
		c.RunFor(15 * time.Millisecond)
		c.gateway.InterceptCall = func(executor.Call) *executor.Reply { return &executor.Reply{Status: status} }
		c.RunFor(10 * time.Minute)
		require.Equal(t, []int{1, 9}, []int{p.countOutcomes(applied), p.countOutcomes(pending)}, "status %d", status)
	}
}

func TestFailureJustBeforeAnOutageDoesNotReachReview(t *testing.T) {
	c, p := newLedPartition(t, nil)
	failFirstIntents(c, p, 1, http.StatusInternalServerError)
	c.RunFor(10 * time.Millisecond)
	requirePromptPayout(c, p, 30*time.Millisecond)
	c.answerSends(3, executor.Reply{Status: http.StatusInternalServerError})
	p.addIntents(1)
	c.RunFor(10 * time.Minute)
	require.Equal(t, 2, p.countOutcomes(pending))
}

func TestAnswerThatNamesNoKeyCountsOnlyAmongSuccesses(t *testing.T) {
	for _, reply := range []executor.Reply{
		{Status: 402, Body: []byte(`Payment required`)}, {Status: 402, Body: []byte(`{"status":"applied"}`)},
		{Status: 200, Body: []byte(`{"status":"maintenance"}`)}, {Status: 200, Body: []byte(`{"status":null}`)},
		{Status: 409, Body: []byte(`{"status":"declined"}`)},
	} {
		c, p := newLedPartition(t, nil)
		c.answerSends(10, reply)
		p.addIntents(10)
		c.RunFor(10 * time.Minute)
		require.Equal(t, 10, p.countOutcomes(pending), "%d %s", reply.Status, reply.Body)
		requirePromptPayout(c, p, time.Second)
		c.drainAndVerify(10 * time.Minute)
		require.Equal(t, 10, p.countOutcomes(needsReview), "%d %s", reply.Status, reply.Body)
	}
}

func TestRefusalOfEveryBodyCountsAsAnOutage(t *testing.T) {
	c, p := newLedPartition(t, nil)
	c.answerSends(5000, executor.Reply{Status: http.StatusBadRequest})
	p.addIntents(5000)
	c.RunFor(10 * time.Minute)
	c.interceptCall = nil
	c.drainAndVerify(time.Minute)
	require.LessOrEqual(t, p.countOutcomes(needsReview), 128)
}

func TestWrongLookupURLMovesNothingToReview(t *testing.T) {
	c, p := newLedPartition(t, nil)
	c.settings.DropResponsePercent = 10
	c.interceptCall = func(call executor.Call) *executor.Reply {
		if !call.IsLookup {
			return nil
		}
		return &executor.Reply{Status: http.StatusNotFound}
	}
	for range 600 {
		p.addIntents(1)
		c.RunFor(time.Second)
	}
	require.Zero(t, p.countOutcomes(needsReview))
	require.Equal(t, 600, c.countCalls(gatewaystub.OutcomeApplied))
}

func TestAcceptedSendClosesTheBreaker(t *testing.T) {
	c, p := newLedPartition(t, removeLookup)
	c.settings.Down = true
	p.addIntents(2000)
	c.RunFor(5 * time.Second)
	c.settings.Down = false
	isAccepted := map[string]bool{}
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration { return 100 * time.Millisecond }
	c.gateway.InterceptCall = func(call executor.Call) *executor.Reply {
		if isAccepted[call.Key] {
			return nil
		}
		isAccepted[call.Key] = true
		return &executor.Reply{Status: http.StatusAccepted}
	}
	c.drainAndVerify(20 * time.Second)
}

func TestFailingEntityDelaysNoOtherAfterAnOutage(t *testing.T) {
	for _, status := range []int{http.StatusUnauthorized, http.StatusServiceUnavailable} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			c, p := newLedPartition(t, nil)
			p.getEntity = func(sequence uint64) string { return fmt.Sprint(max(sequence, 100)) }
			c.answerSends(120, executor.Reply{Status: status})
			for _, count := range []int{100, 20} {
				p.addIntents(count)
				c.RunFor(2 * time.Second)
			}
			c.answerSends(100, executor.Reply{Status: http.StatusInternalServerError})
			c.RunFor(10 * time.Second)
			require.Equal(t, 20, p.countOutcomes(applied))
		})
	}
}

func TestRateLimitIsFollowedWhenTheBacklogConsistsOfRetries(t *testing.T) {
	c, p := newLedPartition(t, nil)
	c.settings.RequestsPerSecond, p.reservedSequence = 2, 2400
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration { return 20 * time.Millisecond }
	p.addIntents(1200)
	c.RunFor(time.Minute)
	for c.countPending() > 0 {
		require.Less(t, c.measureCallRate(30*time.Second), 6.0)
		require.Less(t, c.GetElapsed(), 20*time.Minute)
	}
	require.Equal(t, 1200, p.countOutcomes(applied))
}

func TestLargeFailingIntentsKeepNoOtherOut(t *testing.T) {
	c, p := newLedPartition(t, removeLookup)
	p.largeIntentCount, p.getEntity = 200, func(uint64) string { return "entity" }
	c.answerSends(200, executor.Reply{})
	p.addIntents(220)
	c.RunFor(10 * time.Second)
	require.Equal(t, 20, p.countOutcomes(applied))
	c.interceptCall = func(call executor.Call) *executor.Reply {
		require.Contains(t, string(call.Body[200<<10:]), strconv.Quote(call.Key))
		return &executor.Reply{Status: http.StatusOK, Body: []byte(`{"status":"applied"}`)}
	}
	c.RunFor(time.Minute)
	require.Equal(t, 220, p.countOutcomes(applied))
}

func TestBatchOfRefusedBodiesDelaysNoOtherIntent(t *testing.T) {
	c, p := newLedPartition(t, nil)
	c.answerSends(5000, executor.Reply{Status: http.StatusUnprocessableEntity})
	p.addIntents(5100)
	c.RunFor(30 * time.Second)
	require.Equal(t, 100, p.countOutcomes(applied))
	for range 30 {
		p.addIntents(1)
		c.RunFor(30 * time.Second)
	}
	require.Equal(t, []int{130, 5000}, []int{p.countOutcomes(applied), p.countOutcomes(needsReview)})
}

func TestRateLimitDoesNotLengthenTheBackoffAfterALostReply(t *testing.T) {
	c, p := newLedPartition(t, nil)
	c.answerSends(1, executor.Reply{Status: http.StatusTooManyRequests})
	p.addIntents(1)
	c.RunFor(time.Minute)
	c.answerSends(1, executor.Reply{})
	callCount := c.callCount
	require.True(t, c.RunUntil(time.Minute, func() bool { return c.callCount > callCount }))
	c.interceptCall = nil
	c.drainAndVerify(5 * time.Second)
}
