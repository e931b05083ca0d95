package executor_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

// failFirstIntents makes every send of the first count intents of p fail with status.
func failFirstIntents(c *testCluster, p *testPartition, count, status int) {
	c.interceptCall = func(call executor.Call) *executor.Reply {
		sequence, _ := strconv.Atoi(strings.TrimPrefix(call.Key, fmt.Sprintf("p%d-", p.id)))
		if call.IsLookup || sequence < 1 || sequence > count {
			return nil
		}
		return &executor.Reply{Status: status}
	}
	p.addIntents(count)
}

// requirePromptPayout requires that a new intent of p is applied within timeout, in simulated time.
func requirePromptPayout(c *testCluster, p *testPartition, timeout time.Duration) {
	c.t.Helper()
	p.addIntents(1)
	isApplied := func() bool { return p.outcomes[len(p.outcomes)-1] == applied }
	require.True(c.t, c.RunUntil(timeout, isApplied), "intent %d of partition %d at %s", len(p.outcomes), p.id, c.GetElapsed())
}

func TestFailingIntentsDelayNoOtherAndReachReview(t *testing.T) {
	for _, status := range []int{0, 200, 400, 403, 404, 409, 422, 429, 500, 503} {
		for variant, configure := range lookupVariants {
			t.Run(fmt.Sprint(status, ", ", variant), func(t *testing.T) {
				c, p := newLedPartition(t, configure)
				other := c.addPartition(0)
				other.electLeader(c.nodes[0])
				// Retries share the rate limit with first calls, and an intent's first two 429s lower that limit.
				timeout := 100 * time.Millisecond
				if status == http.StatusTooManyRequests {
					timeout = 2 * time.Second
				}
				failFirstIntents(c, p, 100, status)
				requirePromptPayout(c, p, time.Second)
				for c.GetElapsed() < 20*time.Minute && p.state.PendingCount > 0 {
					c.RunFor(5 * time.Second)
					requirePromptPayout(c, p, timeout)
					requirePromptPayout(c, other, timeout)
				}
				require.Equal(t, 100, p.countOutcomes(needsReview))
			})
		}
	}
}

func TestOneSuccessSufficesToMoveFailingIntentsToReview(t *testing.T) {
	c, p := newLedPartition(t, nil)
	failFirstIntents(c, p, 100, 500)
	c.RunFor(10 * time.Minute)
	require.Equal(t, 100, p.countOutcomes(pending), "so far this may be an outage")
	requirePromptPayout(c, p, 100*time.Millisecond)
	c.drainAndVerify(10 * time.Minute)
	require.Equal(t, 100, p.countOutcomes(needsReview))
}

func TestFailingIntentsOfOneEntityDoNotFillTheWindow(t *testing.T) {
	const burstSize, burstCount = 1500, 4
	c, p := newLedPartition(t, func(gateway *config.Gateway) { gateway.RequestsPerSecond = 100_000 })
	isFailing := func(sequence uint64) bool { return sequence%(burstSize+1) != 0 }
	p.getEntity = func(sequence uint64) string { return strconv.FormatBool(isFailing(sequence)) }
	c.interceptCall = func(call executor.Call) *executor.Reply {
		if sequence, _ := strconv.ParseUint(call.Key[len("p0-"):], 10, 64); isFailing(sequence) {
			return &executor.Reply{Status: 500}
		}
		return nil
	}
	for range burstCount {
		p.addIntents(burstSize)
		requirePromptPayout(c, p, time.Second)
	}
	c.drainAndVerify(10 * time.Minute)
	require.Equal(t, burstSize*burstCount, p.countOutcomes(needsReview))
}

func TestOutageAfterSuccessesMovesNothingToReview(t *testing.T) {
	for _, status := range []int{0, 200, 401, 500, 503} {
		c, p := newLedPartition(t, nil)
		c.settings.LatencyMilliseconds, c.settings.DropResponsePercent = 200, 10
		p.addIntents(2000)
		c.RunFor(time.Second)
		c.interceptCall = func(executor.Call) *executor.Reply { return &executor.Reply{Status: status} }
		c.RunFor(10 * time.Minute)
		c.interceptCall = nil
		c.drainAndVerify(time.Minute)
		require.Equal(t, 2000, p.countOutcomes(applied), "status %d", status)
	}
}
