package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

// startFounder returns a cluster of one node, whose messages to others are lost.
func startFounder(t *testing.T) *testCluster {
	c := startConfiguredCluster(t, 1, &config.Cluster{
		ID: "test", Nodes: []config.Peer{{ID: 1, URL: "http://127.0.0.1:1"}}, Placement: placement.Table{RootPartitionCount: 1},
		PartitionReplicas: [][]group.NodeID{{1}}, ControlReplicas: []group.NodeID{1},
		DedupRetention: config.Duration(time.Hour), ProtocolVersion: version.Sixth, DisableBalancing: true,
	})
	require.NotZero(t, c.machines[1].GetUnixNanos(), "a single node trusts its clock")
	c.isDropped = func(to group.NodeID, _ network.Message) bool { return to != 1 }
	return c
}

func (m *machine) addNode(id uint32) {
	change := &wire.NodeChange{Node: &wire.TopologyNode{Id: id, Url: fmt.Sprintf("http://127.0.0.1:%d", id)}}
	m.requireSuccess(&wire.Request{Group: uint32(group.ControlID), Operation: &wire.Request_ChangeNode{ChangeNode: change}})
}

func TestFounderOfAGrownClusterNeedsPeersToTrustItsClock(t *testing.T) {
	c := startFounder(t)
	founder := c.machines[1]
	founder.addNode(2)
	founder.Receive(2, nodepb.EncodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_NodeReport{NodeReport: &nodepb.NodeReport{}}}))
	c.scheduler.RunFor(5 * time.Second)
	c.rebootAll(0)
	require.Zero(t, founder.GetUnixNanos())
}

func TestNodesThatHaveNeverRunCountTowardNoQuorum(t *testing.T) {
	c := startFounder(t)
	founder := c.machines[1]
	for id := uint32(2); id <= 5; id++ {
		founder.addNode(id)
	}
	c.scheduler.RunFor(5 * time.Second)
	c.rebootAll(0)
	c.waitUntil(func() bool { return founder.IsReady() })
	require.NotZero(t, founder.GetUnixNanos())

	var results []bool
	founder.ConfirmDistribution(func(isOnMajority bool) { results = append(results, isOnMajority) })
	c.scheduler.RunFor(detectionTime)
	require.Equal(t, []bool{true}, results)
}

// The ring of all 23 nodes would give node 12 only neighbors that have never run.
func TestNodeJoinsAmongNodesThatHaveNeverRun(t *testing.T) {
	const joiningID, lastID = 12, 23
	c := startFounder(t)
	c.isDropped = func(to group.NodeID, _ network.Message) bool {
		return int(to) >= len(c.machines) || c.machines[to] == nil
	}
	grown := *c.config
	for id := uint32(2); id <= lastID; id++ {
		c.machines[1].addNode(id)
		grown.Nodes = append(grown.Nodes, config.Peer{ID: group.NodeID(id), URL: fmt.Sprintf("http://127.0.0.1:%d", id)})
	}
	grown.Nodes = grown.Nodes[:joiningID]
	joining := &machine{cluster: c, id: joiningID, disk: simdisk.New(c.scheduler)}
	c.config, c.machines = &grown, append(append(c.machines, make([]*machine, joiningID-len(c.machines))...), joining)
	joining.startProcess()
	c.scheduler.RunFor(time.Minute)
	require.True(t, joining.IsReady())
}
