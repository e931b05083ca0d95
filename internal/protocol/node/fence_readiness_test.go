package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeWithoutPartitionsIsReadyOnlyAfterTheirFences(t *testing.T) {
	c := startDeployedCluster(t, 1)
	for _, m := range c.machines[1:] {
		m.killProcess()
		m.startProcess()
	}
	c.waitUntil(c.machines[5].IsReady)
	c.machines[5].requireSuccess(c.newCommand())
}

func TestLostPartitionLeavesTheNodesWithoutItsReplicasReady(t *testing.T) {
	c := startDeployedCluster(t, 1)
	c.machines[3].killProcess()
	c.machines[4].killProcess()
	c.scheduler.RunFor(20 * time.Second)
	require.Zero(t, c.machines[1].GetLeader(1))
	require.False(t, c.machines[2].IsReady(), "it hosts partition 1")
	require.True(t, c.machines[1].IsReady())
	require.True(t, c.machines[5].IsReady())
	c.machines[5].requireSuccess(c.newCommand())

	c.machines[5].killProcess()
	c.machines[5].startProcess()
	c.scheduler.RunFor(20 * time.Second)
	require.True(t, c.machines[5].IsReady())
}
