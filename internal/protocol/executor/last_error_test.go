package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func TestLastErrorHasTheTimeAndStatusButNotTheBody(t *testing.T) {
	c, p := newLedPartition(t, removeLookup)
	require.Zero(t, p.leader.executor.GetLastError(gatewayName))
	c.interceptCall = func(executor.Call) *executor.Reply {
		c.interceptCall = nil
		return &executor.Reply{Status: 503, Body: []byte("member Jane Doe")}
	}
	expected := executor.CallError{UnixNanos: c.GetUnixNanos() + int64(time.Millisecond), Text: "send: status 503"}
	p.addIntents(1)
	c.drainAndVerify(time.Minute)
	require.Equal(t, expected, p.leader.executor.GetLastError(gatewayName))
}
