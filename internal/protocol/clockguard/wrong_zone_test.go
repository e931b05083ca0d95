package clockguard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestZoneThatBootsFirstWithAWrongTimeIsNotTrusted(t *testing.T) {
	const zoneError = 8 * time.Hour
	cluster := newCluster(zoneError, zoneError, zoneError, 0, 0, 0, 0, 0, 0)
	allNodes := cluster.nodes
	for runningCount := 3; runningCount < 8; runningCount++ {
		cluster.nodes = allNodes[:runningCount]
		cluster.uptime += time.Hour
		require.Empty(t, cluster.exchangeReadings(time.Millisecond), "%d nodes run", runningCount)
	}
	cluster.nodes = allNodes[:8]
	require.Equal(t, []int{3, 4, 5, 6, 7}, cluster.exchangeReadings(time.Millisecond))
}

func TestTwoTrustedPeersSufficeOnceOthersHadTimeToObject(t *testing.T) {
	cluster := newCluster(0, 0, 0, 0, 0, 0, 0, 0, 0)
	cluster.nodes = cluster.nodes[:3]
	cluster.nodes[0].Confirm()
	cluster.nodes[1].Confirm()
	require.Equal(t, []int{0, 1}, cluster.exchangeReadings(time.Millisecond))
	cluster.uptime += time.Minute
	require.Equal(t, []int{0, 1, 2}, cluster.exchangeReadings(time.Millisecond))
}
