package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

func TestLeadershipCrossesALinkThatLosesOnlyEntriesInOneElection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.RunFor(time.Second)
	term := c.getLeader().getStatus().Term
	require.Same(t, c.machines[0], c.getLeader())
	// Machines 1 and 2 still receive entries, so both stay current.
	c.dropMessage = func(from, to group.NodeID, envelope *replicapb.Envelope) bool {
		return from <= 2 && to > 2 && len(envelope.Raft.GetEntries()) > 0
	}
	c.RunFor(2 * time.Second)
	require.Greater(t, c.getLeader().id, group.NodeID(2))
	require.Equal(t, term+1, c.getLeader().getStatus().Term)
	require.False(t, c.machines[1].replica.isWillingToLead())
	require.Zero(t, c.countTerms(8*time.Second))

	// Each return fails, and doubles the wait for the next.
	c.RunFor(5 * time.Minute)
	c.waitForCommit()
	require.LessOrEqual(t, c.getLeader().getStatus().Term-term, uint64(11))
	c.dropMessage = nil
	c.RunFor(6 * time.Minute)
	require.Same(t, c.machines[0], c.getLeader())
}

func TestStuckDisksOfAMajorityMoveNoLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.RunFor(time.Second)
	leader := c.getLeader()
	term := leader.getStatus().Term
	for _, m := range c.machines[2:] {
		m.disk.SetStuck(true)
	}
	c.RunFor(time.Minute)
	require.True(t, leader.getStatus().Leading)
	require.Equal(t, term, leader.getStatus().Term)
}

func TestEntriesLostEverywhereCauseFewElections(t *testing.T) {
	c := startCluster(t, 5)
	c.RunFor(time.Second)
	term := c.getLeader().getStatus().Term
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool { return len(envelope.Raft.GetEntries()) > 0 }
	c.RunFor(10 * time.Second)
	for _, m := range c.machines {
		require.LessOrEqual(t, m.getStatus().Term, term+3)
	}
	c.dropMessage = nil
	c.waitForCommit()
}
