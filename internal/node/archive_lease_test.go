package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/wire"
)

func TestSharedArchiveLeaseEndsOnTime(t *testing.T) {
	const leaseDuration = 30 * time.Second
	c := startDeployedCluster(t, 1)
	for _, m := range c.machines[1:] {
		m.killProcess()
		m.archiveLeaseExpiry = 1
		m.startProcess()
		c.scheduler.RunFor(10 * time.Second)
	}
	reader, other := c.machines[5], c.machines[1]
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, other.sendRequest(c.newCommand()).Code)

	expiry := c.scheduler.GetElapsed() + leaseDuration
	reader.archiveLeaseExpiry, c.addedDelay = reader.process.GetElapsed()+leaseDuration, 20*time.Millisecond
	c.waitUntil(other.IsReady)
	other.requireSuccess(c.newCommand())
	c.scheduler.RunFor(expiry - c.scheduler.GetElapsed() - 2*c.addedDelay)
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, other.sendRequest(c.newCommand()).Code)
	require.False(t, other.IsReady())
}
