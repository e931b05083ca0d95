package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
)

func TestOldDiskAndLaggingFollowerNeedNoColdStart(t *testing.T) {
	c := startCluster(t, 3)
	leader, rolledBack, lagging := c.machines[0], c.machines[1], c.machines[2]
	c.waitUntil("the preferred leader", func() bool { return c.getLeader() == leader })
	oldDisk := rolledBack.disk.Clone()
	c.isolateMachines(lagging)
	c.waitUntil("compaction", func() bool {
		return leader.replica.GetDetails().FirstIndex > lagging.replica.GetDetails().LastIndex+10
	})
	c.healNetwork()
	rolledBack.replaceDisk(oldDisk)
	rolledBack.startProcess()
	c.waitUntilHealthy()
	require.Len(t, c.history.epochs, 1)
}

func TestIdleGroupRebuildsAReplicaThatDiffers(t *testing.T) {
	for name, index := range map[string]int{"Leader": 0, "Follower": 1} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.isLoadPaused = true
			c.RunFor(time.Second)
			m := c.machines[index]
			m.corruptState()
			c.RunFor(snapshot.StaggerTicks * tickPeriod)
			c.waitUntil("the rebuild", func() bool { return !m.hasCorruptState() })
			c.isLoadPaused = false
			c.waitUntilHealthy()
		})
	}
}
