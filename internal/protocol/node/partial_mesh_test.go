package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/protocol/node/gossip"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

func newPartialMeshConfig(partitionCount int) *config.Cluster {
	cluster := &config.Cluster{
		ID: "test", Placement: placement.Table{PartitionCount: partitionCount}, DedupRetention: config.Duration(time.Hour), DisableBalancing: true,
	}
	for id := group.NodeID(1); id <= 15; id++ {
		cluster.Nodes = append(cluster.Nodes, config.Peer{ID: id, URL: fmt.Sprint("url-", id)})
	}
	topology.PlaceReplicas(cluster, 5, 5)
	return cluster
}

// Node 1 holds no replica. Each of its neighbors shares a group with all other nodes.
func TestNodeLearnsLeadersFromNeighborsThatHearEveryNode(t *testing.T) {
	cluster := newPartialMeshConfig(3)
	cluster.PartitionReplicas = [][]group.NodeID{{3, 5, 6, 2, 4, 13, 15}, {7, 8, 9, 2, 4, 13, 15}, {10, 11, 12, 2, 4, 13, 15}}
	cluster.ControlReplicas = []group.NodeID{14, 2, 4, 13, 15}
	require.Equal(t, []group.NodeID{2, 4, 13, 15}, topology.ListNeighbors(topology.ConvertConfig(cluster), 1))
	c := startConfiguredCluster(t, 1, cluster)
	c.scheduler.RunFor(10 * time.Second)
	require.True(t, c.machines[1].IsReady())
}

func TestNodeHasATokenLeaseAmongNeighborsOfTheFirstRelease(t *testing.T) {
	c := startConfiguredCluster(t, 1, newPartialMeshConfig(1))
	index := slices.IndexFunc(c.config.Nodes, func(peer config.Peer) bool {
		neighbors := topology.ListNeighbors(topology.ConvertConfig(c.config), peer.ID)
		return len(neighbors) == 4 && len(slices.DeleteFunc(neighbors, func(id group.NodeID) bool { return slices.Contains(c.config.ControlReplicas, id) })) > 1
	})
	upgraded := c.machines[index+1]
	// Messages reach upgraded only from here, without relayed contacts.
	c.observeMessage = func(from, to group.NodeID, message network.Message) {
		gossip := &nodepb.Gossip{}
		if to == upgraded.id && message.Kind == network.KindGossip && gossip.UnmarshalVT(message.Payload) == nil && gossip.GetHeartbeat() != nil {
			gossip.GetHeartbeat().ContactNodes, gossip.GetHeartbeat().ContactAges = nil, nil
			upgraded.Receive(from, network.Message{Kind: network.KindGossip, Payload: wire.Marshal(gossip)})
		}
	}
	c.scheduler.RunFor(time.Second)
	upgraded.isConnected = false
	c.scheduler.RunFor(gossip.TokenLease + detectionTime)
	require.True(t, upgraded.HasTokenLease())
	c.observeMessage = nil
	c.scheduler.RunFor(gossip.TokenLease + detectionTime)
	require.False(t, upgraded.HasTokenLease())
}
