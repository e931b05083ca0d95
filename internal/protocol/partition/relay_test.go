package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/channel"
)

func TestTransactionsContinueWhenTwoLeadersCannotReachEachOther(t *testing.T) {
	// The home's leader is on node 1 and the decider's on node 2. Node 5 reaches all.
	for name, cutLinks := range map[string][][2]group.NodeID{
		"home to decider": {{1, 2}},
		"decider to home": {{2, 1}},
		"both directions": {{1, 2}, {2, 1}},
		"only one relay":  {{1, 2}, {2, 1}, {3, 2}, {2, 4}, {1, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 2, 5)
			for index, g := range c.groups {
				g.status.CurrentNodes = g.status.Voters
				g.elect(group.NodeID(index+1), true)
			}
			c.RunFor(time.Second)
			c.isLinkCut = func(from, to group.NodeID) bool { return slices.Contains(cutLinks, [2]group.NodeID{from, to}) }
			first := c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
			c.start(first)
			c.RunFor(10 * time.Second)
			c.requireResult("1 1", c.call(first))
			c.requireResult("2 2", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))

			c.isLinkCut = nil
			c.RunFor(channel.RelayLifetime)
			c.requireResult("3 3", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
			c.RunFor(time.Second)
			relayedCount := probe.GetCounts()["partition.relay_channel_batch"]
			c.requireResult("4 4", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
			c.RunFor(time.Second)
			require.Equal(t, relayedCount, probe.GetCounts()["partition.relay_channel_batch"])
			c.requireIdle()
		})
	}
}
