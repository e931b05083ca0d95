package executor_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func TestResumedLeaderSendsNothingWithoutANewConfirmation(t *testing.T) {
	for name, configure := range map[string]func(*config.Gateway){"look-up": nil, "no look-up": removeLookup} {
		t.Run(name, func(t *testing.T) {
			c, p := newLedPartition(t, configure)
			// The confirmation of the first round is delivered only after the pause.
			p.leader.confirmationDelay = 10 * time.Millisecond
			p.addIntents(10)
			c.RunFor(time.Millisecond)
			c.nodes[0].Pause()
			p.deposeLeader().isCutOff = true
			c.RunFor(executor.SendLeaseDuration)
			c.nodes[0].Resume()
			c.RunFor(time.Minute)
			require.Zero(t, c.countCalls(gatewaystub.OutcomeApplied))
		})
	}
}

func TestEverySendCarriesTheExpiryOfItsLease(t *testing.T) {
	for name, bulkURL := range map[string]string{"single": "", "bulk": "bulk"} {
		t.Run(name, func(t *testing.T) {
			c, p := newLedPartition(t, func(gateway *config.Gateway) { gateway.LookupURL, gateway.BulkURL = "", bulkURL })
			expiryUnixNanos := c.GetUnixNanos() + int64(executor.SendLeaseDuration)
			c.interceptCall = func(call executor.Call) *executor.Reply {
				require.Equal(t, expiryUnixNanos, call.SendByUnixNanos)
				require.Less(t, c.GetUnixNanos(), expiryUnixNanos)
				p.leader.isCutOff = true
				return &executor.Reply{Status: http.StatusServiceUnavailable}
			}
			p.addIntents(5)
			c.RunFor(time.Minute)
			require.Positive(t, c.callCount)
		})
	}
}

func TestSendThatMissedItsLeaseIsNoFailure(t *testing.T) {
	c, p := newLedPartition(t, nil)
	c.interceptCall = func(executor.Call) *executor.Reply {
		c.interceptCall = nil
		return &executor.Reply{NotSent: true, Err: executor.ErrSendLeaseExpired}
	}
	p.addIntents(1)
	c.drainAndVerify(time.Second)
	require.Equal(t, 2, c.callCount)
	require.Empty(t, p.leader.executor.GetLastError(gatewayName))
}
