package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZoneOrderListsEachZoneOnceAndThePreferredOneFirst(t *testing.T) {
	cluster := Cluster{Nodes: []Peer{{Zone: "a"}, {Zone: "b"}, {Zone: "a"}}}
	require.NoError(t, cluster.CheckZoneOrder())
	for _, cluster.ZoneOrder = range [][]string{{"a"}, {"a", "a"}, {"a", "b", "b"}, {"a", "c"}} {
		require.ErrorContains(t, cluster.CheckZoneOrder(), "expected each of the nodes' zones once", cluster.ZoneOrder)
	}
	cluster.ZoneOrder = []string{"b", "a"}
	require.NoError(t, cluster.CheckZoneOrder())
	require.Equal(t, uint32(1), cluster.GetZoneRank("a"))
	cluster.PreferredZone = "a"
	require.ErrorContains(t, cluster.CheckZoneOrder(), "expected the preferred_zone")
}
