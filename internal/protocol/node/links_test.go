package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func TestEveryNodeLearnsOfABrokenLinkButNotOfARestart(t *testing.T) {
	c := startCluster(t, 1)
	countObservers := func(first, second group.NodeID) int {
		return len(slices.DeleteFunc(slices.Clone(c.machines[1:]), func(m *machine) bool { return !m.IsLinkBroken(first, second) }))
	}
	c.machines[4].killProcess()
	for tick := range 200 {
		if tick == 100 {
			c.machines[4].startProcess()
		}
		c.scheduler.RunFor(100 * time.Millisecond)
		require.Zero(t, countObservers(2, 4), tick)
	}
	c.getLinkDelay = func(from, to group.NodeID) time.Duration {
		if from == 2 && to == 3 {
			return -1
		}
		return 0
	}
	c.scheduler.RunFor(5 * time.Second)
	require.Equal(t, 5, countObservers(3, 2))
	require.Zero(t, countObservers(1, 2))
	c.getLinkDelay = nil
	c.scheduler.RunFor(5 * time.Second)
	require.Zero(t, countObservers(3, 2))
}

func TestEveryNodeKnowsWhichClocksAreUntrusted(t *testing.T) {
	c := startCluster(t, 1)
	for _, expected := range [][]group.NodeID{{2, 4}, nil} {
		for _, id := range []group.NodeID{2, 4} {
			c.machines[id].process.WallOffset = time.Duration(len(expected)) * time.Second
		}
		c.scheduler.RunFor(5 * time.Second)
		for _, m := range c.machines[1:] {
			require.Equal(t, expected, m.ListNodesWithUntrustedClock())
		}
	}
}
