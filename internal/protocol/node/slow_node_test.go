package node_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const meanPauseDuration = 15 * time.Millisecond

// pauseAtRandom stops m for a third of the next duration, in pauses of meanPauseDuration on average.
func (c *regionCluster) pauseAtRandom(m *machine, duration time.Duration) {
	random := rand.New(rand.NewPCG(uint64(m.id), uint64(c.scheduler.GetElapsed())))
	for offset := time.Duration(0); offset < duration; offset += time.Duration(2 * random.ExpFloat64() * float64(meanPauseDuration)) {
		c.scheduler.Schedule(offset, m.process.Pause)
		offset += time.Duration(random.ExpFloat64()*float64(meanPauseDuration)) + 1
		c.scheduler.Schedule(offset, m.process.Resume)
	}
}

// listLeaders returns each partition's leader, as node 3 knows it.
func (c *regionCluster) listLeaders() (leaders []group.NodeID) {
	for partition := range group.ID(regionPartitionCount) {
		leaders = append(leaders, c.machines[3].GetLeader(partition))
	}
	return leaders
}

func (c *regionCluster) listTerms() (terms []uint64) {
	for _, notice := range c.machines[3].GetLeaderTable().Notices {
		terms = append(terms, notice.Term)
	}
	return terms
}

// findPartitionWithNearSuccessor returns one that has two replicas in region a.
func (c *regionCluster) findPartitionWithNearSuccessor() group.ID {
	return group.ID(slices.IndexFunc(c.config.PartitionReplicas, func(replicas []group.NodeID) bool {
		return len(slices.DeleteFunc(slices.Clone(replicas), func(id group.NodeID) bool { return getZone(id) != "a" })) == 2
	}))
}

func TestLeaderLeavesAStallingNodeWithinItsRegionUntilThatRecovers(t *testing.T) {
	t.Parallel()
	c := startClusterLedFromRegionA(t)
	partition := c.findPartitionWithNearSuccessor()
	stalling := c.getLeader(partition)
	c.pauseAtRandom(stalling, time.Minute)
	c.scheduler.RunFor(10 * time.Second)
	require.NotEqual(t, stalling.id, c.listLeaders()[partition])
	require.Equal(t, []string{"a"}, c.listLeaderZones())
	terms := c.listTerms()
	c.scheduler.RunFor(70 * time.Second)
	require.Equal(t, terms, c.listTerms())
	c.scheduler.RunFor(25 * time.Second)
	require.Contains(t, c.listLeaders(), stalling.id)
}

func TestEquallyStallingNodesKeepTheirLeaders(t *testing.T) {
	t.Parallel()
	c := startClusterLedFromRegionA(t)
	terms := c.listTerms()
	for _, m := range c.machines[1:] {
		c.pauseAtRandom(m, time.Minute)
	}
	c.scheduler.RunFor(70 * time.Second)
	require.Equal(t, terms, c.listTerms())
}

func TestAllLeadersLeaveANodeWithASlowLinkInAHealthyRegion(t *testing.T) {
	t.Parallel()
	c := startClusterLedFromRegionA(t)
	slowID, getLinkDelay := c.getLeader(0).id, c.getLinkDelay
	c.getLinkDelay = func(from, to group.NodeID) time.Duration {
		if from == slowID || to == slowID {
			return getLinkDelay(from, to) + 50*time.Millisecond
		}
		return getLinkDelay(from, to)
	}
	c.scheduler.RunFor(10 * time.Second)
	require.NotContains(t, c.listLeaders(), slowID)
	require.Equal(t, "a", getZone(c.listLeaders()[c.findPartitionWithNearSuccessor()]))
}
