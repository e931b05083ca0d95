package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/wire"
)

func TestUncommittedEndOfAComparisonPermitsNoRead(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	g := c.groups[0]
	g.rollBack(len(g.log))
	g.beginEpoch(2)
	follower := g.replicas[2]
	require.True(t, c.RunUntil(5*time.Second, func() bool { return follower.getUnreadableReason() == "" }))
	g.isStalled = true
	require.NotEmpty(t, follower.outputs.uncommitted)
	read := follower.start(newSessionQuery(nil, "get:a/1:a", "a/1"))
	c.RunFor(5 * busyTickInterval)
	g.elect(2, false)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, read.waitForResponse().Code)
}
