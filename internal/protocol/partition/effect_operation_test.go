package partition

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

func TestPauseIsAcceptedWhileTheArchiveBacklogIsFull(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.groups[0].getLeader().setArchive(&checkpoint.Archive{MaxBacklogBytes: 1, RunTask: func(time.Duration, func(context.Context)) {}})
	require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "max_backlog_bytes")
	require.Contains(t, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_PAUSE).Message, "the decision has committed")
	require.True(t, c.groups[0].getLeader().machine.GetOutboxes().ListOutboxes()[0].Paused)
}

func TestListsOfAnUnknownGatewayAreRefused(t *testing.T) {
	leader := newTestCluster(t, 1, 1, 3).groups[0].getLeader()
	for _, scan := range []*wire.MatchingScan{nil, {Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS}} {
		list := &wire.Request_ListEffects{ListEffects: &wire.ListEffectsRequest{Gateway: "other", Scan: scan}}
		require.Equal(t, wire.Code_CODE_NOT_FOUND, leader.call(&wire.Request{Operation: list}).Code)
	}
}

func TestListOfPendingIntentsHasThoseOfEveryEarlierReceipt(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_PAUSE}).Code)
	listPending := func() *wire.Response {
		return c.groups[0].getLeader().call(&wire.Request{Operation: &wire.Request_ListEffects{ListEffects: &wire.ListEffectsRequest{Pending: true}}})
	}
	c.groups[0].commitInterval = 100 * time.Millisecond
	require.Equal(t, wire.Code_CODE_OK, c.call(c.newCommand("emit:a/1:claim add:b/1:a", "a/1", "b/1")).Code)
	list := listPending().GetEffects()
	require.Len(t, list.GetIntents(), 1)
	require.False(t, list.AwaitsOutcome)

	c.blockMessagesTo(1)
	c.start(c.newCommand("emit:a/1:stranded add:b/1:a", "a/1", "b/1"))
	for _, lockAge := range []time.Duration{time.Second, 10 * time.Second} {
		c.RunFor(lockAge)
		startTime := c.GetElapsed()
		list = listPending().GetEffects()
		require.Len(t, list.GetIntents(), 1)
		require.True(t, list.AwaitsOutcome)
		require.Equal(t, lockAge == time.Second, c.GetElapsed()-startTime > time.Second)
	}
}
