package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

func TestIntentWaitsForAMajorityOfRoots(t *testing.T) {
	c := newTestCluster(t, 1, 1, 5)
	followers := c.groups[0].replicas[1:]
	for _, follower := range followers[1:] {
		follower.isIsolated = true
	}
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(2 * time.Second)
	require.Empty(t, c.gateway.Log.Calls)
	followers[1].isIsolated = false
	followers[1].applyCommitted()
	c.RunFor(time.Second)
	require.Len(t, c.gateway.Log.Calls, 1)
	c.requireResult("1", c.call(newQuery("get:a/1:applied", "a/1")))
}

func TestSoleVoterConfirmsItsRootWithoutANewEntry(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.groups[0].elect(1, false)
	leader := c.groups[0].getLeader()
	require.Equal(t, leader.machine.GetTree().GetSize(), leader.leader.effects.GetConfirmedTreeSize())
}

func TestPausedIntentIsListedAndSentAfterAResume(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	leader := c.groups[0].getLeader()
	operate := func(action wire.EffectAction, gateway string) wire.Code {
		operation := &wire.EffectOperation{OperationId: coretest.MakeID(c.GetUnixNanos(), uint64(action)), Action: action, Gateway: gateway}
		return leader.call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}}).Code
	}
	require.Equal(t, wire.Code_CODE_NOT_FOUND, operate(wire.EffectAction_EFFECT_ACTION_PAUSE, "other"))
	require.Equal(t, wire.Code_CODE_OK, operate(wire.EffectAction_EFFECT_ACTION_PAUSE, coretest.Gateway))
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(2 * time.Second)
	list := leader.call(&wire.Request{Operation: &wire.Request_ListEffects{ListEffects: &wire.ListEffectsRequest{Gateway: coretest.Gateway, Pending: true}}})
	require.Len(t, list.GetEffects().Intents, 1)
	require.Equal(t, wire.Code_CODE_OK, operate(wire.EffectAction_EFFECT_ACTION_RESUME, coretest.Gateway))
	c.RunFor(time.Second)
	require.Len(t, c.gateway.Log.Calls, 1)
}
