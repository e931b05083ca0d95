package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/placement"
)

// standbyNodeCount makes a node's dials outlast the wait for a preferred leader.
const standbyNodeCount = 90

// standbyNetwork records the standby connections of one process.
type standbyNetwork struct {
	*machine
	dialedPeers map[group.NodeID]bool
}

func (n standbyNetwork) OpenStandby(peer group.NodeID) { n.dialedPeers[peer] = true }

// restartWithStandbyConnections returns once the node is ready. The map grows with its dials.
func (m *machine) restartWithStandbyConnections() (dialedPeers map[group.NodeID]bool) {
	dialedPeers = map[group.NodeID]bool{}
	m.network = standbyNetwork{m, dialedPeers}
	m.killProcess()
	m.startProcess()
	m.cluster.waitUntil(m.IsReady)
	return dialedPeers
}

func TestPlannedHandoversAvoidANodeThatIsConnecting(t *testing.T) {
	cluster := &config.Cluster{
		ID: "test", Placement: placement.Table{PartitionCount: standbyNodeCount / 3}, DisableBalancing: true,
		ControlReplicas: []group.NodeID{4, 5, 6}, DedupRetention: config.Duration(time.Hour),
	}
	for id := group.NodeID(1); id <= standbyNodeCount; id += 3 {
		cluster.Nodes = append(cluster.Nodes, config.Peer{ID: id}, config.Peer{ID: id + 1}, config.Peer{ID: id + 2})
		cluster.PartitionReplicas = append(cluster.PartitionReplicas, []group.NodeID{id, id + 1, id + 2})
	}
	c := startConfiguredCluster(t, 1, cluster)
	handOver := func(leader group.NodeID) (successor group.NodeID) {
		isDone := false
		c.machines[leader].HandOver(func() { isDone = true })
		c.waitUntil(func() bool { return isDone && c.machines[leader].GetLeader(0) != 0 })
		return c.machines[leader].GetLeader(0)
	}

	for _, m := range c.machines[1:4] {
		m.restartWithStandbyConnections()
	}
	c.waitUntil(func() bool { return c.machines[3].GetLeader(0) == 1 })
	c.scheduler.RunFor(5 * time.Second)

	c.machines[2].restartWithStandbyConnections()
	c.scheduler.RunFor(time.Second)
	require.EqualValues(t, 3, handOver(1))

	dialedPeers := c.machines[1].restartWithStandbyConnections()
	c.waitUntil(func() bool { return c.machines[3].GetLeader(0) == 1 })
	require.Len(t, dialedPeers, standbyNodeCount-1)

	c.machines[2].restartWithStandbyConnections()
	c.machines[3].restartWithStandbyConnections()
	require.EqualValues(t, 2, handOver(1), "a stopping leader needs a successor even if all are connecting")
}
