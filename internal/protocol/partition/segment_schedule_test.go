package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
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
