package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/version"
)

func TestIdlePartitionLogsAFinalizedUpgradeOnce(t *testing.T) {
	c := newTestClusterAtVersion(t, 1, 1, 3, version.Second)
	c.RunFor(5 * time.Second)
	g := c.groups[0]
	entryCount := len(g.log)
	c.protocolVersion = version.Third
	c.RunFor(5 * time.Second)
	require.Equal(t, uint32(version.Third), g.getLeader().machine.GetProtocolVersion())
	require.Len(t, g.log, entryCount+1)
}
