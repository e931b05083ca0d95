package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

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
