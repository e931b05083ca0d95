package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestGatewayThatIsAddedAfterAReconciliationDoesNotInheritIt(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Fourth, version.Fifth} {
		c := newTestClusterAtVersion(t, 1, 1, 3, protocolVersion)
		g := c.groups[0]
		hasLoss := func(gateway string) bool {
			_, found := g.getLeader().machine.GetLostHistory().FindPossibleLoss(gateway)
			return found
		}
		for epochID := uint64(2); epochID <= 3; epochID++ {
			g.beginEpoch(epochID)
			c.RunFor(5 * time.Second)
			cluster := g.getLeader().config.Cluster
			cluster.Gateways = append(cluster.Gateways[:1], config.Gateway{Name: "unused"})
			require.True(t, hasLoss("added"))
			c.releaseHold()
			require.Equal(t, protocolVersion == version.Fourth, hasLoss("added"), "from protocol 5 the release needs no operator")
			require.Equal(t, wire.Code_CODE_OK, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION).Code)
			require.Equal(t, []bool{false, true, false}, []bool{hasLoss(coretest.Gateway), hasLoss("unused"), hasLoss("added")})
		}
	}
}

func TestRestoredClusterDoesNotKnowTheGatewaysOfItsLostHistory(t *testing.T) {
	restored := &config.Cluster{IsRestored: true, Gateways: []config.Gateway{{Name: "bank"}}}
	require.Empty(t, listKnownGateways(restored, nil, &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION}))
	release := &wire.MatchingStep{Step: &wire.MatchingStep_Release{Release: &wire.HoldRelease{}}}
	require.Empty(t, listKnownGateways(restored, nil, &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_MATCH, Matching: release}))
	require.Equal(t, []string{"bank"}, listKnownGateways(restored, nil, &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESUME}),
		"a resume needs only the present ones")
}

func TestResumeKeepsAGatewayPausedThatOnlyAThirdNodeHas(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	leader := c.groups[0].getLeader()
	leader.config.ListOtherGateways = func() []string { return []string{"added"} }
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_PAUSE, PausesLaterGateways: true}).Code)
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESUME}).Code)
	require.True(t, leader.machine.GetOutboxes().FindOutbox("added").GetPaused())
}
