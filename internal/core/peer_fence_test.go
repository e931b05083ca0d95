package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBoundOfAPeerFenceSurvivesARestart(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	id := c.makeID()
	c.backUp(1)(2)
	c.deliver(1, 0)
	c.reopen(0)
	require.True(t, c.partitions[0].channels.MayPrecedePeerFence(id))
	c.advanceTime(2 * time.Second)
	require.False(t, c.partitions[0].channels.MayPrecedePeerFence(c.makeID()))
}
