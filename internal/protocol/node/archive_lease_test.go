package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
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
	require.False(t, other.HasArchiveLease())
	other.requireSuccess(c.newCommand())

	reader.archiveLeaseExpiry, c.addedDelay = reader.process.GetElapsed()+leaseDuration, 20*time.Millisecond
	c.scheduler.RunFor(leaseDuration - time.Second)
	require.True(t, other.HasArchiveLease())
	c.scheduler.RunFor(time.Second)
	require.False(t, other.HasArchiveLease())
}

func TestNodeThatAwaitsAnArchiveCheckIssuesNoReceipt(t *testing.T) {
	c := startDeployedCluster(t, 1)
	m := c.machines[1]
	c.scheduler.Schedule(time.Microsecond, func() { m.isAwaitingArchiveCheck = true })
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, m.sendRequest(c.newCommand()).Code)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, m.sendRequest(c.newCommand()).Code)
	require.False(t, m.IsReady())
}
