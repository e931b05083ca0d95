package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

func newPartialMeshConfig(partitionCount int) *config.Cluster {
	cluster := &config.Cluster{
		ID: "test", Placement: placement.Table{RootPartitionCount: partitionCount}, DedupRetention: config.Duration(time.Hour), DisableBalancing: true,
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
