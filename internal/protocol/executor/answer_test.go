package executor_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

// answerAlways returns the partition of one intent, three minutes after a gateway began to give one answer.
func answerAlways(t *testing.T, outcome *config.GatewayOutcome, status int, body string) *testPartition {
	c, p := newLedPartition(t, func(gateway *config.Gateway) { gateway.LookupURL, gateway.Outcome = "", outcome })
	c.interceptCall = func(executor.Call) *executor.Reply { return &executor.Reply{Status: status, Body: []byte(body)} }
	p.addIntents(1)
	c.RunFor(3 * time.Minute)
	return p
}

func TestOnlyAnAnswerThatStatesTheOutcomeSettles(t *testing.T) {
	nested := &config.GatewayOutcome{Field: "data.state", Applied: []string{"sent", "true"}, Declined: []string{"7"}}
	for _, test := range []struct {
		outcome  *config.GatewayOutcome
		status   int
		body     string
		expected wire.EffectOutcome
	}{
		{nil, 200, `{"status":"applied","reference":7}`, applied},
		{nil, 201, `{"idempotency_key":"p0-1","status":"applied"}`, applied},
		{nil, 200, `{"idempotency_key":null,"status":"applied"}`, applied},
		{nil, 402, `{"idempotency_key":"","status":"declined","body":null}`, declined},
		{nil, 200, `{"idempotency_key":"p0-1","status":null}`, pending},
		{nil, 200, `{"status":"declined"}`, declined},
		{nil, 402, `{"status":"declined"}`, declined},
		{nil, 422, `{"status":"declined"}`, declined},
		{nil, 200, `<html>Down for maintenance</html>`, pending},
		{nil, 204, ``, pending},
		{nil, 200, `{"Status":"applied"}`, pending},
		{nil, 200, `["status","applied"]`, pending},
		{nil, 200, `{"status":"refused","status":"applied"}`, pending},
		{nil, 200, `{"status":"applied"} {"status":"refused"}`, pending},
		{nil, 200, `{"idempotency_key":"other","status":"applied"}`, pending},
		{nil, 500, `{"status":"declined"}`, pending},
		{nil, 500, `{"status":"applied"}`, pending},
		{nil, 403, `{"status":"declined"}`, pending},
		{nil, 408, `{"status":"declined"}`, pending},
		{nil, 200, `{"status":"refused"}`, pending},
		{nil, 200, `{"status":null}`, pending},
		{nil, 402, `Payment required`, pending},
		{nil, 402, `{"status":"applied"}`, pending},
		{nil, 202, ``, needsReview},
		{nil, 200, `{"idempotency_key":"p0-1","status":"refused"}`, needsReview},
		{nil, 409, `{"idempotency_key":"p0-1","status":"declined"}`, needsReview},
		{nil, 409, `{"status":"declined"}`, pending},
		{nested, 200, `{"data":{"state":"sent"}}`, applied},
		{nested, 200, `{"data":{"state": true }}`, applied},
		{nested, 200, `{"data":{"state":7}}`, declined},
		{nested, 200, `{"status":"applied"}`, pending},
		{nested, 200, `{"data":{"state":"applied"}}`, pending},
	} {
		p := answerAlways(t, test.outcome, test.status, test.body)
		require.Equal(t, test.expected, p.outcomes[0], "status %d with body %s", test.status, test.body)
		if test.expected == applied || test.expected == declined {
			require.Equal(t, test.body, string(p.lastResult.ResponseBody))
		} else {
			require.Empty(t, p.lastResult.GetResponseBody())
		}
	}
}

func TestOversizedAnswerSettlesWithoutItsBody(t *testing.T) {
	p := answerAlways(t, nil, 200, `{"status":"applied"}`+strings.Repeat(" ", 64<<10))
	require.Equal(t, applied, p.outcomes[0])
	require.Empty(t, p.lastResult.ResponseBody)
	require.Equal(t, "body omitted: the answer has 65556 bytes, limit is 65536", p.lastResult.Detail)

	p = answerAlways(t, nil, 402, `{"status":"declined"}`+strings.Repeat(" ", 64<<10))
	require.Equal(t, "declined by the gateway; body omitted: the answer has 65557 bytes, limit is 65536", p.lastResult.Detail)
}

func TestUnattributedAnswerLeavesTheOutcomeUnknown(t *testing.T) {
	for _, status := range []int{200, 400, 401, 402, 404, 429, 503} {
		c, p := newLedPartition(t, nil)
		var calls []executor.Call
		c.interceptCall = func(call executor.Call) *executor.Reply {
			if calls = append(calls, call); len(calls) > 1 {
				return nil
			}
			return &executor.Reply{Status: status, IsUnattributed: true}
		}
		p.addIntents(1)
		c.drainAndVerify(time.Minute)
		require.Equal(t, applied, p.outcomes[0], "status %d", status)
		require.Len(t, calls, 3, "status %d", status)
		require.True(t, calls[1].IsLookup, "status %d", status)
		require.Equal(t, status < 429, calls[2].NeedsNewConnection, "status %d", status)
	}
}

func TestLookupAnswersUseTheConfiguredField(t *testing.T) {
	outcome := &config.GatewayOutcome{Field: "state", Applied: []string{"paid"}, NotFound: []string{"none"}}
	for _, test := range []struct {
		status    int
		member    string
		expected  wire.EffectOutcome
		sendCount int
	}{
		{200, `"state":"paid"`, applied, 0},
		{200, `"state":"declined"`, declined, 0},
		{404, `"state":"none"`, applied, 1},
		{404, `"status":"not_found"`, pending, 0},
		{200, `"status":"applied"`, needsReview, 0},
		{409, `"state":"paid"`, needsReview, 0},
	} {
		c, p := newLedPartition(t, func(gateway *config.Gateway) { gateway.Outcome = outcome })
		sendCount := 0
		c.interceptCall = func(call executor.Call) *executor.Reply {
			if !call.IsLookup {
				sendCount++
				return &executor.Reply{Status: 200, Body: []byte(`{"state":"paid"}`)}
			}
			const format = `{"idempotency_key":"p0-1",%s,"body":{"claim_id":"p0-1","amount_cents":1}}`
			return &executor.Reply{Status: test.status, Body: fmt.Appendf(nil, format, test.member)}
		}
		p.state.ReconcileSinceUnixNanos = 1
		p.addIntents(1)
		c.RunFor(3 * time.Minute)
		require.Equal(t, []any{test.expected, test.sendCount}, []any{p.outcomes[0], sendCount}, "%+v", test)
	}
}

func TestMaintenancePageKeepsTheBacklogPending(t *testing.T) {
	c, p := newLedPartition(t, nil)
	c.interceptCall = func(executor.Call) *executor.Reply { return &executor.Reply{Status: 200, Body: []byte("<html>")} }
	p.addIntents(1000)
	c.RunFor(10 * time.Minute)
	require.Equal(t, 1000, p.countOutcomes(pending))
	c.interceptCall = nil
	c.drainAndVerify(time.Minute)
	require.Equal(t, 1000, p.countOutcomes(applied))
}

func TestBulkCallThatMayRepeatAKeyNeedsANewConnection(t *testing.T) {
	c, p := newLedPartition(t, enableBulk)
	var needsNewConnection []bool
	c.interceptCall = func(call executor.Call) *executor.Reply {
		if call.ReceiveLines == nil {
			return nil
		}
		if needsNewConnection = append(needsNewConnection, call.NeedsNewConnection); len(needsNewConnection) > 1 {
			return nil
		}
		c.Schedule(0, func() { p.electLeader(c.nodes[1]) })
		return &executor.Reply{Status: 200}
	}
	p.addIntents(1)
	c.drainAndVerify(time.Minute)
	require.Equal(t, []bool{false, true}, needsNewConnection)
}
