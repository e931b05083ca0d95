package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

// A node that has the lost gateway records no open decision for it, so only that gateway's own hold prevents a second payment.
func TestLeaderKeepsTheManualHoldOfAGatewayThatItsConfigLacks(t *testing.T) {
	c := matchedCluster{attachArchive(t, newTestClusterAtVersion(t, 1, 1, 1, version.Supported.Newest, "second"))}
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount := len(c.group.log)
	c.activateChangedManifest(func(manifest *wire.Manifest) { manifest.Effects[0].Gateway = "second" })
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(10 * time.Second)
	require.Equal(t, 1, c.countPayments())
	c.config.Gateways[0].LookupURL = "simulated"
	c.loseHistory(entryCount)
	c.supplyStatement(c.startMatcher(), coretest.Gateway)

	c.config.Gateways = c.config.Gateways[:1]
	c.group.beginTerm(1, nil)
	c.RunFor(time.Second)
	require.NoError(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold))
	c.call(c.newCommand("emit:a/1:reissued", "a/1"))
	c.RunFor(time.Minute)
	require.Equal(t, 1, c.countPayments())
	require.True(t, c.group.getLeader().paymentHolds.IsHeld("second"))
	endOfComparison := &wire.ManualHoldChange{Hold: &wire.ManualHold{Stage: wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, Epoch: 2}}
	require.Contains(t, c.sendOperation(&wire.EffectOperation{
		Action: wire.EffectAction_EFFECT_ACTION_MATCH, Gateway: "second",
		Matching: &wire.MatchingStep{Step: &wire.MatchingStep_ChangeManualHold{ChangeManualHold: endOfComparison}},
	}).Message, "not configured on the leader")

	c.config.Gateways = c.config.Gateways[:2]
	c.group.beginTerm(1, nil)
	c.RunFor(time.Second)
	c.supplyStatement(c.startMatcher(), "second")
	require.NoError(t, c.callMatcher("second", (*matching.Matcher).ReleaseManualHold))
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
}
