package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// LeaveEpoch implements group.EpochLeaver.
func (r *testReplica) LeaveEpoch(lostEpoch uint64) { r.leftEpoch = lostEpoch }

func TestEpochBelowALostOneIsLeft(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	g := c.groups[0]
	entryCount := len(g.log)
	g.beginEpoch(9)
	c.RunFor(3 * time.Second)
	require.Zero(t, g.getLeader().leftEpoch)

	g.rollBack(entryCount)
	g.beginEpoch(5)
	c.RunFor(3 * time.Second)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
	for _, replica := range g.replicas {
		require.EqualValues(t, 9, replica.leftEpoch)
	}

	g.beginEpoch(10)
	c.RunFor(3 * time.Second)
	c.requireResult("1 1", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
}
