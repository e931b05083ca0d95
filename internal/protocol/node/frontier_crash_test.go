package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func TestCrashOfAllNodesKeepsARecentPositionOfAPartitionWithoutReplicas(t *testing.T) {
	checkAfterRestart := func(isGraceful bool) error {
		c, cluster := &archivedCluster{keepsMarkers: true}, newClusterConfig()
		cluster.PartitionReplicas[1] = []group.NodeID{4}
		c.startWithArchive(t, cluster)
		c.deployModule()
		for _, m := range c.machines[1:] {
			if isGraceful {
				m.HandOver(func() {})
			}
		}
		c.scheduler.RunFor(100 * time.Millisecond)
		c.submitAfterRestartWithoutNode4()
		if count := c.countLaggingLeaders(); count > 0 {
			return fmt.Errorf("%d leaders wait for a position that the archive has", count)
		}
		return nil
	}
	require.NoError(t, checkAfterRestart(true))
	require.NoError(t, checkAfterRestart(false))
}
