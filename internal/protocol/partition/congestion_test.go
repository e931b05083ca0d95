package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countCongestedSamples runs one command in each 50 ms of duration.
func (c *testCluster) countCongestedSamples(duration time.Duration) (congestedCount int) {
	const interval = 50 * time.Millisecond
	for range duration / interval {
		c.start(c.newCommand("add:a/1:a", "a/1"))
		if c.RunFor(interval); c.groups[0].getLeader().leader.isCongested() {
			congestedCount++
		}
	}
	return congestedCount
}

func TestPartitionIsCongestedWhileTheFollowersThatWouldSucceedItsLeaderLag(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1, 5)
	g := c.groups[0]
	g.status.CurrentNodes = g.status.Voters
	g.elect(1, true)
	require.Zero(t, c.countCongestedSamples(time.Second))
	g.replicas[4].isIsolated = true
	require.Zero(t, c.countCongestedSamples(time.Second), "three followers suffice")
	g.replicas[4].isIsolated = false
	c.countCongestedSamples(time.Second)

	g.replicas[3].isIsolated, g.replicas[4].isIsolated = true, true
	require.Zero(t, c.countCongestedSamples(maxFollowerLag))
	c.countCongestedSamples(100 * time.Millisecond)
	require.Equal(t, 20, c.countCongestedSamples(time.Second))
	c.countCongestedSamples(maxAwaitedLag)
	require.Zero(t, c.countCongestedSamples(time.Second), "stuck followers must not hold a backlog for good")
}

func TestPartitionIsCongestedWhileCommandsWait(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1, 3)
	c.groups[0].isStalled = true
	require.Positive(t, c.countCongestedSamples(500*time.Millisecond))
}
