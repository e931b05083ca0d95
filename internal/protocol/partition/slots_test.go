package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

const testSlot = 4 * time.Millisecond

// newPacedCluster returns a quarter into a slot of a leader whose node is busy and hosts replicaCount replicas.
func newPacedCluster(t *testing.T, replicaCount int) (*testCluster, *testGroup) {
	c := newTestCluster(t, 1, 1, 3)
	leader := c.groups[0].getLeader()
	leader.config.CountReplicas = func() int { return replicaCount }
	c.RunFor(5*time.Second - time.Duration(c.GetUnixNanos())%testSlot + testSlot/4)
	leader.config.Pacer.RecordItems(1<<30, leader.loop.GetElapsed())
	return c, c.groups[0]
}

func TestCommandsWaitForTheSlotOnlyBesideOtherReplicas(t *testing.T) {
	for replicaCount, expectedWait := range map[int]time.Duration{1: 0, MinSharingReplicas: testSlot * 3 / 4} {
		c, g := newPacedCluster(t, replicaCount)
		startTime, call := c.GetElapsed(), c.start(c.newCommand("add:a/1:n:1", "a/1"))
		c.RunUntil(time.Second, func() bool { return len(g.uncommitted) > 0 })
		require.Equal(t, expectedWait, c.GetElapsed()-startTime, "replicaCount %d", replicaCount)
		require.Equal(t, wire.Code_CODE_OK, call.waitForResponse().Code)
	}
}

func TestFullEntryDoesNotWaitForTheSlot(t *testing.T) {
	c, g := newPacedCluster(t, MinSharingReplicas)
	for range flow.MaxEntryItems {
		c.start(c.newCommand("add:a/1:n:1", "a/1"))
	}
	c.RunFor(0)
	require.Len(t, g.uncommitted, 1)
}
