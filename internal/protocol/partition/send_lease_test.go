package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func TestIsolatedFormerLeaderStopsCallingTheGateway(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	c.gateway.Bank.Settings.Down = true
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(time.Second)
	require.NotEmpty(t, c.gateway.Log.Calls)
	g.getLeader().isIsolated = true
	g.elect(2, false)
	c.RunFor(time.Second)
	require.Equal(t, wire.Code_CODE_OK, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_PAUSE).Code)
	c.RunFor(executor.SendLeaseDuration)
	require.NotNil(t, g.replicas[0].leader, "the former leader must not know of its successor")
	c.gateway.InterceptCall = func(executor.Call) *executor.Reply {
		require.Fail(t, "a call was made during the pause")
		return nil
	}
	c.RunFor(time.Minute)
}

func TestLeadershipIsConfirmedOnlyOnceEarlierEntriesAreReleased(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	followers := c.groups[0].replicas[1:]
	for _, follower := range followers {
		follower.isIsolated = true
	}
	c.call(c.newCommand("add:a/1:a", "a/1"))
	isConfirmed := false
	c.groups[0].getLeader().leader.effects.ConfirmLeadership(func(result bool) { isConfirmed = result })
	c.RunFor(time.Second)
	require.False(t, isConfirmed)
	followers[0].isIsolated = false
	followers[0].applyCommitted()
	c.RunFor(time.Second)
	require.True(t, isConfirmed)
}

func (c *testCluster) operateOutbox(action wire.EffectAction) *wire.Response {
	return c.sendOperation(&wire.EffectOperation{Action: action})
}
