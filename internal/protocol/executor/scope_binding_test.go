package executor_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func TestRefusedSendIsRepeatedUnderANewCredentialOnlyAfterStatus401(t *testing.T) {
	for status, expected := range map[int]wire.EffectOutcome{
		http.StatusTooManyRequests: needsReview, http.StatusForbidden: needsReview, http.StatusUnauthorized: applied,
	} {
		c, p := newLedPartition(t, nil)
		c.interceptCall = func(executor.Call) *executor.Reply { return &executor.Reply{Status: status} }
		p.addIntents(1)
		c.RunFor(time.Second)
		c.interceptCall, c.nodes[0].credentialIndex = nil, 1
		c.drainAndVerify(time.Minute)
		require.Equal(t, expected, p.outcomes[0], "status %d", status)
	}
}

func TestResumeWaitsForTheCredentialThatWasReplacedDuringThePause(t *testing.T) {
	c, p := newLedPartition(t, nil)
	p.state.Paused = true
	p.addIntents(10)
	c.RunFor(time.Second)
	oldScope := p.state.KeyScope
	c.interceptCall = func(call executor.Call) *executor.Reply {
		require.NotEqual(t, oldScope, call.Scope)
		return nil
	}
	c.nodes[0].unreadCredentialCount, p.state.Paused = 1, false
	c.drainAndVerify(time.Second)
	require.Equal(t, 10, p.countOutcomes(applied))
}
