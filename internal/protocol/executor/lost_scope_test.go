package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

func TestScopeChangeAfterALossUnderProtocolOneNeedsReview(t *testing.T) {
	c, p := newLedPartition(t, nil)
	p.state.KeyScope, p.state.ReconcileSinceUnixNanos, c.nodes[1].credentialIndex = wire.ScopeUnrecorded, c.GetUnixNanos(), 1
	replaceLeader(p, c.nodes[1])
	p.addIntents(40)
	c.drainAndVerify(time.Minute)
	require.Equal(t, 40, p.countOutcomes(needsReview))
}

func TestLostScopeAppliesOnlyToTheReconciliationOfItsRestore(t *testing.T) {
	for sinceOffset, expected := range []wire.EffectOutcome{needsReview, applied} {
		lost := &config.LostScopes{}
		c, p := newLedPartition(t, func(gateway *config.Gateway) { gateway.LostScopes = lost })
		lost.Uses = []config.LostScope{{Scope: 77, CutUnixNanos: c.GetUnixNanos()}}
		p.state.ReconcileSinceUnixNanos = c.GetUnixNanos() + int64(sinceOffset)
		p.addIntents(40)
		c.drainAndVerify(time.Minute)
		require.Equal(t, 40, p.countOutcomes(expected))
	}
}
