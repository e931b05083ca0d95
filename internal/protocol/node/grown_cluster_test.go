package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
)

func TestFounderOfAGrownClusterNeedsPeersToTrustItsClock(t *testing.T) {
	c := startConfiguredCluster(t, 1, &config.Cluster{
		ID: "test", Nodes: []config.Peer{{ID: 1, URL: "http://127.0.0.1:1"}}, Placement: placement.Table{RootPartitionCount: 1},
		PartitionReplicas: [][]group.NodeID{{1}}, ControlReplicas: []group.NodeID{1},
		DedupRetention: config.Duration(time.Hour),
	})
	founder := c.machines[1]
	require.NotZero(t, founder.GetUnixNanos(), "a single node trusts its clock")
	c.isDropped = func(to group.NodeID, _ network.Message) bool { return to != founder.id }
	change := &wire.NodeChange{Node: &wire.TopologyNode{Id: 2, Url: "http://127.0.0.1:2"}}
	founder.requireSuccess(&wire.Request{
		Group: uint32(group.ControlID), Operation: &wire.Request_ChangeNode{ChangeNode: change},
	})
	c.scheduler.RunFor(5 * time.Second)
	c.rebootAll(0)
	require.Zero(t, founder.GetUnixNanos())
}
