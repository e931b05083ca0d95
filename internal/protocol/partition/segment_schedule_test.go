package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

func TestLeaderDefersNoSegmentAfterAPaymentHold(t *testing.T) {
	const partitionCount = 64
	c := newMatchedCluster(t)
	*c.frontier = *checkpoint.NewFrontier(partitionCount)
	for id := group.ID(1); id < partitionCount; id++ {
		c.frontier.PublishPositions(session.Position{Partition: id, Epoch: 1})
	}
	c.group.beginEpoch(2)
	require.True(t, c.RunUntil(time.Minute, c.group.getLeader().IsHoldingPayments))
	require.True(t, c.RunUntil(time.Minute, func() bool { return !c.group.getLeader().IsHoldingPayments() }))
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(3 * time.Second)
	require.Len(t, c.gateway.Log.Calls, 1)
}

func TestDecisionWaitsForNoDeferredSegmentOfALaterEntry(t *testing.T) {
	const partitionCount, commandInterval = 64, 100 * time.Millisecond
	// The phases differ in the time since the last sample.
	for phase := range 4 {
		c := newArchivedCluster(t)
		*c.frontier = *checkpoint.NewFrontier(partitionCount)
		for id := group.ID(1); id < partitionCount; id++ {
			c.frontier.PublishPositions(session.Position{Partition: id, Epoch: 1})
		}
		c.call(c.newCommand("emit:a/1:claim", "a/1"))
		c.RunFor(time.Minute)
		var sendCommands func()
		sendCommands = func() {
			c.start(c.newCommand("add:a/1:a", "a/1"))
			c.Schedule(commandInterval, sendCommands)
		}
		sendCommands()
		c.RunFor(6*time.Second + time.Duration(phase)*commandInterval)
		response := c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_PAUSE})
		require.Equal(t, wire.Code_CODE_OK, response.Code, "phase %d: %s", phase, response.Message)
	}
}
