//go:build !race

package replica

// These tests run on one goroutine, so the race detector can find nothing in them, and it makes each take minutes.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

func TestRoundTripOfFullEntriesIsExecutedOnAppend(t *testing.T) {
	t.Parallel()
	const uncommittedCount = 32
	f := newSpeculatingFollower(t, 10*uncommittedCount, 512<<10)
	for index, entry := range f.entries {
		f.requireExecuted(entry.GetIndex(), f.entries[index:index+1])
		if index >= uncommittedCount {
			f.applyEntries(f.entries[index-uncommittedCount:][:1], false)
		}
	}
}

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
