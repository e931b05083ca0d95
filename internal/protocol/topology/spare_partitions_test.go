package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
)

func TestSparesFillNewNodesAcrossZonesAndHaveNoVotes(t *testing.T) {
	zones := []string{"a", "b", "c"}
	cluster := &config.Cluster{Placement: placement.Table{RootPartitionCount: 8}}
	for index := range 9 {
		cluster.Nodes = append(cluster.Nodes, config.Peer{ID: group.NodeID(index + 1), Zone: zones[index%3]})
	}
	allNodes := ConvertConfig(cluster).Nodes
	cluster.Nodes = cluster.Nodes[:3]
	PlaceReplicas(cluster, 3, 3)
	current := ConvertConfig(cluster)
	current.Nodes = allNodes
	votes := CountVotes(current)

	_, err := PlaceSpares(current, 1, func(id uint32) bool { return FindNode(current, id).Zone != "c" })
	require.ErrorContains(t, err, "too few zones")
	targets, err := PlaceSpares(current, 16, func(id uint32) bool { return id != 9 })
	require.NoError(t, err)
	require.Equal(t, 8, CountPartitions(current))
	for _, target := range targets {
		require.Equal(t, map[string]int{"a": 1, "b": 1, "c": 1}, newPlacer(current, acceptAnyNode).countByZone(target))
		AddFoundingPartition(current, target)
	}
	for id, expected := range map[uint32]int{1: 9, 4: 8, 7: 8, 9: 0} {
		require.Equal(t, expected, CountReplicas(current, id), "node %d", id)
	}
	// The gateways' limits need a majority of these, so the loss of every new node must not take it.
	require.Equal(t, votes, CountVotes(current))
}
