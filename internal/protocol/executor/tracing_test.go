package executor_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func TestSendsAndLookupsCarryTheTrace(t *testing.T) {
	c, p := newLedPartition(t, nil)
	p.trace = &wire.TraceContext{TraceIdHigh: 1, TraceIdLow: 2, SpanId: 3, Flags: 1}
	callCountByIsLookup := map[bool]int{}
	c.interceptCall = func(call executor.Call) *executor.Reply {
		require.Equal(t, "00-00000000000000010000000000000002-0000000000000003-01", call.Traceparent)
		if callCountByIsLookup[call.IsLookup]++; callCountByIsLookup[true] == 0 {
			return &executor.Reply{Status: http.StatusBadRequest, IsUnattributed: true} // It causes a look-up.
		}
		return nil
	}
	p.addIntents(1)
	c.drainAndVerify(time.Minute)
	require.Equal(t, map[bool]int{false: 2, true: 1}, callCountByIsLookup)
}

func TestBulkLineHasATraceOnlyIfTheGatewayAcceptsIt(t *testing.T) {
	for _, isBulkTraced := range []bool{false, true} {
		c, p := newLedPartition(t, func(gateway *config.Gateway) { gateway.BulkURL, gateway.IsBulkTraced = "bulk", isBulkTraced })
		p.trace = &wire.TraceContext{TraceIdHigh: 1, TraceIdLow: 2, SpanId: 3, Flags: 1}
		var lines []byte
		c.interceptCall = func(call executor.Call) *executor.Reply {
			lines = append(lines, call.Body...)
			return nil
		}
		p.addIntents(1)
		c.drainAndVerify(time.Minute)
		require.Contains(t, string(lines), "not_after")
		require.Equal(t, isBulkTraced, bytes.Contains(lines, []byte("traceparent")))
	}
}
