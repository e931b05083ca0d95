package node_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

var nodeCount = flag.Int("node-count", 60, "number of simulated nodes of TestLargeCluster")

func newLargeClusterConfig() *config.Cluster {
	cluster := &config.Cluster{ID: "test", Placement: placement.Table{RootPartitionCount: *nodeCount * 64 / 300}, DedupRetention: config.Duration(time.Hour)}
	for index := range *nodeCount {
		cluster.Nodes = append(cluster.Nodes, config.Peer{ID: group.NodeID(index + 1), Zone: fmt.Sprint(index % 3)})
	}
	topology.PlaceReplicas(cluster, 5, 5)
	return cluster
}

func startLargeCluster(t *testing.T) (*testCluster, *config.Cluster) {
	cluster := newLargeClusterConfig()
	c := startConfiguredCluster(t, 1, cluster)
	c.scheduler.RunFor(time.Second)
	return c, cluster
}

func TestLargeClusterLearnsLeadersThroughFewPeersWithoutControlGroup(t *testing.T) {
	c, cluster := startLargeCluster(t)
	senders, messageCounts := map[group.NodeID]map[group.NodeID]bool{}, map[group.NodeID]int{}
	c.observeMessage = func(from, to group.NodeID, _ network.Message) {
		if senders[to] == nil {
			senders[to] = map[group.NodeID]bool{}
		}
		senders[to][from] = true
		messageCounts[to]++
	}
	c.scheduler.RunFor(time.Second)
	controlLeader, maxSenderCount, maxMessageCount := c.machines[1].GetLeader(group.ControlID), 0, 0
	for id := range senders {
		if id != controlLeader {
			maxSenderCount, maxMessageCount = max(maxSenderCount, len(senders[id])), max(maxMessageCount, messageCounts[id])
		}
	}
	t.Logf("idle: a node hears at most %d peers and %d messages a second; the control leader %d and %d",
		maxSenderCount, maxMessageCount, len(senders[controlLeader]), messageCounts[controlLeader])
	require.LessOrEqual(t, maxSenderCount, 14+2*4)

	killed := append(slices.Clone(cluster.ControlReplicas[:3]), c.machines[1].GetLeader(1))
	for _, id := range killed {
		c.machines[id].killProcess()
	}
	survivors := slices.DeleteFunc(slices.Clone(c.machines[1:]), func(m *machine) bool { return slices.Contains(killed, m.id) })
	var leader group.NodeID
	c.waitUntil(func() bool {
		leader = c.machines[cluster.PartitionReplicas[1][1]].GetLeader(1)
		return leader != 0 && !slices.Contains(killed, leader)
	})
	electionTime := c.scheduler.GetElapsed()
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(survivors, func(m *machine) bool { return m.GetLeader(1) != leader })
	})
	t.Logf("every node knows the new leader %s after its election", c.scheduler.GetElapsed()-electionTime)

	// The dead control leader's claim must expire although its copies circulate.
	c.scheduler.RunFor(6 * time.Second)
	for _, m := range survivors {
		require.Zero(t, m.GetLeader(group.ControlID))
		require.Equal(t, leader, m.GetLeader(1))
	}
}

func TestLargeClusterLearnsTheSuccessorsOfAZoneWithLittleGossip(t *testing.T) {
	const period = time.Second
	c, cluster := startLargeCluster(t)
	var messageCount, byteCount int
	c.observeMessage = func(_, _ group.NodeID, message network.Message) {
		if message.Kind == network.KindGossip {
			messageCount, byteCount = messageCount+1, byteCount+len(message.Payload)
		}
	}
	c.scheduler.RunFor(period)
	t.Logf("normal: %d messages of %d bytes", messageCount, byteCount)
	normalByteCount, startTime, failedZone := byteCount, c.scheduler.GetElapsed(), c.machines[1].GetLeader(0)%3
	messageCount, byteCount = 0, 0
	var survivors []*machine
	for _, m := range c.machines[1:] {
		if m.id%3 == failedZone {
			m.killProcess()
		} else {
			survivors = append(survivors, m)
		}
	}
	for partition := range group.ID(cluster.Placement.GetPartitionCount()) {
		for _, m := range survivors {
			c.waitUntil(func() bool { return m.GetLeader(partition) != 0 && m.GetLeader(partition)%3 != failedZone })
		}
	}
	elapsed := c.scheduler.GetElapsed() - startTime
	require.Less(t, elapsed, period)
	c.scheduler.RunFor(period - elapsed)
	t.Logf("failover: %d messages of %d bytes; every leader is known after %s", messageCount, byteCount, elapsed)
	require.Less(t, byteCount, normalByteCount)
}
