package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func TestNodesThatRestartAtOnceDoNotCountEachOther(t *testing.T) {
	c := startDeployedCluster(t, 1)
	announceRestarts := func(ids ...group.NodeID) map[group.NodeID][]group.NodeID {
		results := map[group.NodeID][]group.NodeID{}
		for _, id := range ids {
			c.machines[id].AnnounceRestart(func(stayingNodes []group.NodeID) { results[id] = stayingNodes })
		}
		c.waitUntil(func() bool { return len(results) == len(ids) })
		return results
	}
	results := announceRestarts(1, 2)
	require.ElementsMatch(t, []group.NodeID{3, 5}, results[1])
	require.NotContains(t, results[2], group.NodeID(1))
	c.machines[1].WithdrawRestart()
	require.ElementsMatch(t, []group.NodeID{1, 3, 4, 5}, announceRestarts(2)[2])
}
