package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

type itemCounts struct{ entriesWithoutCommand, checkpoints, scrubSteps, results int }

// runSteadyLoad submits a command with a payout every 100 ms for 20 s, and counts what is logged meanwhile.
func (c *testCluster) runSteadyLoad() itemCounts { return c.runPeriodicLoad(100 * time.Millisecond) }

func (c *testCluster) runPeriodicLoad(period time.Duration) (counts itemCounts) {
	g := c.groups[0]
	var firstIndex int
	for index := range 210 {
		if index == 10 {
			firstIndex = len(g.log)
		}
		c.start(c.newCommand(fmt.Sprintf("emit:a/1:claim%d", index), "a/1"))
		c.RunFor(period)
	}
	for _, logged := range g.log[firstIndex:] {
		entry := &corepb.Entry{}
		require.NoError(c.t, entry.UnmarshalVT(logged.Data))
		counts.entriesWithoutCommand++
		for _, item := range entry.Items {
			switch item.Operation.(type) {
			case *corepb.Item_Command:
				counts.entriesWithoutCommand--
			case *corepb.Item_SignedNote:
				counts.checkpoints++
			case *corepb.Item_ScrubStep:
				counts.scrubSteps++
			case *corepb.Item_EffectResult:
				counts.results++
			case *corepb.Item_EffectResults:
				counts.results += wire.CountBatchResults(item.GetEffectResults())
			}
		}
	}
	return counts
}

func TestBackgroundItemsJoinTheEntriesOfCommands(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	require.Equal(t, itemCounts{checkpoints: 10, scrubSteps: 40, results: 200}, c.runSteadyLoad())

	c.RunFor(minDeferral + view.NodeTickInterval)
	c.requireResult("210", c.call(newQuery("get:a/1:applied", "a/1")))
	c.RunFor(3 * view.IdleTickInterval)
	g := c.groups[0]
	signed, _ := g.replicas[2].verifier.FindCheckpoint(1 << 40)
	require.Equal(t, g.getLeader().machine.GetTree().GetSize(), signed.TreeSize, "a follower has the last checkpoint")
}

func TestItemsWaitLongerOnANodeWithManyReplicas(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.groups[0].getLeader().config.CountReplicas = func() int { return 64 }
	require.Zero(t, c.runPeriodicLoad(time.Second).entriesWithoutCommand)
	c.RunFor(maxDeferral)
	c.requireResult("210", c.call(newQuery("get:a/1:applied", "a/1")))
}

func TestNodeWithManyReplicasLogsFewerCheckpointsAndTheLastOne(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.getLeader().config.CountReplicas = func() int { return 64 }
	require.Equal(t, 3, c.runSteadyLoad().checkpoints)
	c.RunFor(10 * time.Second)
	signed, _ := g.replicas[2].verifier.FindCheckpoint(1 << 40)
	require.Equal(t, g.getLeader().machine.GetTree().GetSize(), signed.TreeSize)
}

func TestScrubStepsAreSharedByTheReplicasOfANode(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.groups[0].getLeader().config.CountReplicas = func() int { return 64 }
	require.Equal(t, 5, c.runSteadyLoad().scrubSteps)
}

func TestResultOfALoneCommandIsNotDeferred(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	require.Equal(t, wire.Code_CODE_OK, c.call(c.newCommand("emit:a/1:claim", "a/1")).Code)
	c.RunFor(minDeferral / 2)
	c.requireResult("1", c.call(newQuery("get:a/1:applied", "a/1")))
}
