package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/protocol/node/gossip"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const detectionTime = 5 * time.Second

func TestTokenLeaseEndsOnACutOffNodeAndSurvivesNoRestart(t *testing.T) {
	c := startCluster(t, 1)
	m := c.machines[3]
	m.isConnected = false
	c.scheduler.RunFor(gossip.TokenLease - time.Second)
	require.True(t, m.HasTokenLease())
	c.scheduler.RunFor(detectionTime)
	require.False(t, m.HasTokenLease())
	require.True(t, c.machines[4].HasTokenLease())

	m.killProcess()
	m.startProcess()
	m.isConnected = false
	c.scheduler.RunFor(time.Second)
	require.False(t, m.HasTokenLease())
	m.isConnected = true
	c.scheduler.RunFor(time.Second)
	require.True(t, m.HasTokenLease())
}

func TestTokenLeaseNeedsHalfOfTheControlGroupOrMostNodes(t *testing.T) {
	for name, row := range map[string]struct {
		killed        []group.NodeID
		expectedLease bool
	}{
		"only the control group lost its majority": {[]group.NodeID{1, 5}, true},
		"only most nodes are down":                 {[]group.NodeID{3, 4, 5}, true},
		"both":                                     {[]group.NodeID{1, 4, 5}, false},
	} {
		c := startCluster(t, 1)
		for _, id := range row.killed {
			c.machines[id].killProcess()
		}
		c.scheduler.RunFor(gossip.TokenLease + detectionTime)
		require.Equal(t, row.expectedLease, c.machines[2].HasTokenLease(), name)
	}
}

func TestEveryNodeKnowsWhichAreDownBeyondItsNeighbors(t *testing.T) {
	cluster := &config.Cluster{ID: "test", Placement: placement.Table{RootPartitionCount: 2}, DedupRetention: config.Duration(time.Hour)}
	expected := map[group.NodeID]bool{}
	for id := group.NodeID(1); id <= 30; id++ {
		cluster.Nodes, expected[id] = append(cluster.Nodes, config.Peer{ID: id}), true
	}
	topology.PlaceReplicas(cluster, 3, 3)
	c := startConfiguredCluster(t, 1, cluster)
	for _, id := range slices.Concat(cluster.ControlReplicas, []group.NodeID{17}) {
		c.machines[id].killProcess()
		expected[id] = false
	}
	c.scheduler.RunFor(detectionTime)
	for id, isUp := range expected {
		if isUp {
			require.Equal(t, expected, c.machines[id].GetLiveness(), "node %s", id)
		}
	}
}

func TestControlLeaderListsAWaitingActivation(t *testing.T) {
	c := startCluster(t, 1)
	c.machines[3].killProcess()
	c.machines[4].killProcess()
	c.machines[1].Handle(c.newDeployment(), func(*wire.Response) {})
	c.scheduler.RunFor(detectionTime)
	administration := &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_GetStatus{GetStatus: true}}
	response := c.machines[2].requireSuccess(&wire.Request{Operation: &wire.Request_Administration{Administration: administration}})
	activations := response.GetPartitionStatus().GetActivations().GetActivations()
	require.Len(t, activations, 1)
	require.Equal(t, "empty", activations[0].Module)
	require.Equal(t, []uint32{1}, activations[0].WaitingPartitions)
}

func TestPeersAreNotCurrentJustAfterAnInterruptionWithinTheTokenLease(t *testing.T) {
	c := startCluster(t, 1)
	m := c.machines[3]
	c.scheduler.RunFor(detectionTime)
	require.True(t, m.ArePeersCurrent())
	m.isConnected = false
	c.scheduler.RunFor(2 * detectionTime)
	require.True(t, m.HasTokenLease())
	require.False(t, m.ArePeersCurrent())
	m.isConnected = true
	c.scheduler.RunFor(time.Second)
	require.False(t, m.ArePeersCurrent())
	c.scheduler.RunFor(detectionTime)
	require.True(t, m.ArePeersCurrent())
}
