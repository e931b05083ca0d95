package executor_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func enableBulk(gateway *config.Gateway) { gateway.BulkURL = "bulk" }

func TestBulkCallGathersThePartitionsOfANode(t *testing.T) {
	c := newTestCluster(t, 1, 3, enableBulk)
	for range 8 {
		c.addPartition(0).electLeader(c.nodes[0])
	}
	c.RunFor(time.Millisecond)
	for range 100 {
		for _, p := range c.partitions {
			p.addIntents(1)
		}
		c.RunFor(10 * time.Millisecond)
	}
	c.drainAndVerify(time.Second)
	require.Equal(t, 800, c.countCalls(gatewaystub.OutcomeApplied))
	require.LessOrEqual(t, c.callCount, 45)
	require.JSONEq(t, `{"idempotency_key":"p3-100","status":"applied"}`, string(c.partitions[3].lastResult.ResponseBody))
}

func TestBulkFaultsPayEachIntentOnce(t *testing.T) {
	for _, settings := range []gatewaystub.Settings{
		{DropResponsePercent: 40, DeclinePercent: 50, KeyRetentionMilliseconds: 1},
		{CachedErrorPercent: 50, KeyRetentionMilliseconds: 1},
		{RequestsPerSecond: 50},
	} {
		c, p := newLedPartition(t, enableBulk)
		*c.settings = settings
		p.addIntents(500)
		c.drainAndVerify(10 * time.Minute)
		require.Zero(t, p.countOutcomes(needsReview), "%+v", settings)
	}
}

func TestBulkLimitsCountIntents(t *testing.T) {
	c, p := newLedPartition(t, enableBulk)
	p.addIntents(20_000)
	c.RunFor(10 * time.Second)
	require.InDelta(t, 9500, len(c.gateway.Log.Calls), 550, "the limit is 1,000 a second")

	c, p = newLedPartition(t, func(gateway *config.Gateway) { gateway.BulkURL, gateway.MaxConcurrency = "bulk", 40 })
	c.settings.LatencyMilliseconds = 500
	p.addIntents(20_000)
	c.RunFor(10 * time.Second)
	require.InDelta(t, 700, len(c.gateway.Log.Calls), 100, "the limit is 40 in each 500 ms")
}

func TestOnlyALineThatStatesTheOutcomeSettles(t *testing.T) {
	const format = `{"idempotency_key":"p0-1","http_status":%v,"body":%s}`
	appliedLine := fmt.Sprintf(format, 200, `{"status":"applied"}`)
	for _, test := range []struct {
		status   int
		lines    string
		expected wire.EffectOutcome
	}{
		{200, appliedLine, applied},
		{200, "\uFEFF" + appliedLine + "\r\n\r\n", applied},
		{200, "{malformed\n" + appliedLine + "\n", applied},
		{200, fmt.Sprintf(format, 402, `{"status":"declined"}`), declined},
		{200, fmt.Sprintf(format, 422, `{}`), needsReview},
		{200, fmt.Sprintf(format, 500, `{"status":"applied"}`), pending},
		{200, fmt.Sprintf(format, `"200"`, `{"status":"applied"}`), pending},
		{200, fmt.Sprintf(format, 200, `{"idempotency_key":"p0-2","status":"applied"}`), pending},
		{200, fmt.Sprintf(format, 200, `{"status":"declined"},"body":{"status":"applied"}`), pending},
		{200, fmt.Sprintf(format, 200, `null`), pending},
		{200, appliedLine[:len(appliedLine)-1], pending},
		{200, `{"http_status":200,"body":{"status":"applied"}}`, pending},
		{200, `{"idempotency_key":"p0-2","http_status":200,"body":{"status":"applied"}}`, pending},
		{200, `{"status":"applied"}`, pending},
		{200, ``, pending},
		{400, `{"status":"declined"}`, pending},
		{429, ``, pending},
	} {
		c, p := newLedPartition(t, enableBulk)
		var laterCalls []executor.Call
		c.interceptCall = func(call executor.Call) *executor.Reply {
			if call.ReceiveLines != nil {
				return nil
			}
			laterCalls = append(laterCalls, call)
			return &executor.Reply{Status: http.StatusServiceUnavailable}
		}
		c.gateway.InterceptCall = func(executor.Call) *executor.Reply {
			return &executor.Reply{Status: test.status, Body: []byte(test.lines)}
		}
		p.addIntents(1)
		c.RunFor(2 * time.Second)
		require.Equal(t, test.expected, p.outcomes[0], "status %d with lines %s", test.status, test.lines)
		if test.expected == pending {
			require.True(t, laterCalls[0].IsLookup, "the outcome of %s is unknown", test.lines)
		}
	}
}

func TestSlowIntentOfABulkCallDelaysNoOther(t *testing.T) {
	c, p := newLedPartition(t, enableBulk)
	c.gateway.GetTransitDelay = func(call executor.Call) time.Duration {
		if call.Key == p.getKey(2) {
			return time.Minute
		}
		return time.Millisecond
	}
	p.addIntents(5)
	c.RunFor(100 * time.Millisecond)
	require.Equal(t, []wire.EffectOutcome{applied, pending, applied, applied, applied}, p.outcomes)
	c.gateway.GetTransitDelay = nil
	c.RunFor(2 * time.Minute)
	c.drainAndVerify(time.Second)
	require.Equal(t, 1, c.countCalls(gatewaystub.OutcomeExpired), "the delayed line has a Not-After")
}

func TestIntentThatFailsAWholeBulkCallIsIsolated(t *testing.T) {
	c, p := newLedPartition(t, enableBulk)
	c.gateway.InterceptCall = func(call executor.Call) *executor.Reply {
		if call.Key != p.getKey(1) || call.IsLookup {
			return nil
		}
		return &executor.Reply{Status: http.StatusBadRequest}
	}
	p.addIntents(5)
	c.RunFor(300 * time.Millisecond)
	require.Equal(t, []wire.EffectOutcome{pending, applied, applied, applied, applied}, p.outcomes, "the line of the bulk call can still take effect")
	c.RunFor(time.Duration(c.config.Gateways[0].RequestTimeout) + time.Second)
	require.Equal(t, []wire.EffectOutcome{needsReview, applied, applied, applied, applied}, p.outcomes)
}

func TestWrongBulkURLLeavesDeliveryToSingleCalls(t *testing.T) {
	c, p := newLedPartition(t, enableBulk)
	c.interceptCall = func(call executor.Call) *executor.Reply {
		if call.ReceiveLines == nil {
			return nil
		}
		return &executor.Reply{NotSent: true}
	}
	p.addIntents(5000)
	c.drainAndVerify(7 * time.Second)
	require.Equal(t, 5000, p.countOutcomes(applied))
}

func TestGatheredSendIsCancelledByAPause(t *testing.T) {
	c, p := newLedPartition(t, enableBulk)
	c.settings.KeyRetentionMilliseconds = 100
	p.addIntents(1)
	c.RunFor(5 * time.Millisecond)
	p.addIntents(1)
	c.RunFor(5 * time.Millisecond)
	require.Len(t, c.gateway.Log.Calls, 1, "the second intent waits for the next bulk call")
	c.nodes[0].Pause()
	p.deposeLeader()
	p.electLeader(c.nodes[1])
	c.RunFor(3 * time.Second)
	require.Equal(t, 2, p.countOutcomes(applied))
	c.nodes[0].Resume()
	c.drainAndVerify(time.Second)
}

func TestBulkCallHasOneKeyScope(t *testing.T) {
	c, p := newLedPartition(t, enableBulk)
	for range 3 {
		p.addIntents(1)
		c.RunFor(8 * time.Millisecond)
		if p.state.LastSequence == 2 {
			c.nodes[0].credentialIndex++
		}
	}
	var scopes []uint64
	c.gateway.GetTransitDelay = func(call executor.Call) time.Duration {
		scopes = append(scopes, call.Scope)
		return time.Millisecond
	}
	c.drainAndVerify(time.Second)
	current := c.nodes[0].GetScope(nil)
	require.Equal(t, []uint64{current - 1}, scopes, "the third intent was sent alone, before the second")
	require.Equal(t, 3, p.countOutcomes(applied))
}
