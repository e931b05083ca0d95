package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

func TestTwoLaggingReplicasCatchUpWhileAThirdIsDead(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		for name, deadIndex := range map[string]int{"Leader": 0, "Follower": 2} {
			for reason, isRebooted := range map[string]bool{"CutOff": false, "Rebooted": true} {
				t.Run(name+reason, func(t *testing.T) {
					c, _, _ := startLaggingCluster(t, 5, 2)
					c.machines[deadIndex].killProcess()
					if isRebooted {
						killMachines(c.machines[3:]...)
						startMachines(c.machines[3:]...)
					}
					c.healNetwork()
					c.waitUntilHealthy()
				})
			}
		}
	})
}

func TestSnapshotWithADeadVoterNeedsTwoEqualDigests(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		for name, injectFault := range map[string]func(*testCluster){
			"DivergedLeader":  func(c *testCluster) { c.machines[0].corruptState() },
			"DivergedWitness": func(c *testCluster) { c.machines[1].corruptState() },
			"DeadWitness":     func(c *testCluster) { c.machines[1].killProcess() },
		} {
			t.Run(name, func(t *testing.T) {
				c, _, receiver := startLaggingCluster(t, 5, 2)
				c.machines[2].killProcess()
				injectFault(c)
				c.healNetwork()
				c.requireNoInstall(receiver)
			})
		}
	})
}

func TestTwoEqualDigestsDoNotOutweighAThirdVoter(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		t.Run("ThatDissentedAndDied", func(t *testing.T) {
			c, _, receiver := startLaggingCluster(t, 5, 2)
			c.machines[0].corruptState()
			c.machines[1].corruptState()
			c.healNetwork()
			c.RunFor(2 * time.Second)
			c.machines[2].killProcess()
			c.requireNoInstall(receiver)
		})
		t.Run("ThatIsHashing", func(t *testing.T) {
			c, _, receiver := startLaggingCluster(t, 5, 2)
			c.machines[2].replica.config.DigestLoop.Stop()
			c.healNetwork()
			c.requireNoInstall(receiver)
		})
	})
}

func TestBackupIsNotConfirmedWithoutSilentVoters(t *testing.T) {
	c := startCluster(t, 5)
	leader := c.machines[0]
	c.waitUntil("the preferred leader", func() bool { return c.getLeader() == leader })
	c.dropMessage = func(from, _ group.NodeID, envelope *replicapb.Envelope) bool {
		return from > 2 && envelope.DigestReport != nil
	}
	var result error
	isDone := false
	leader.replica.CompareState(func() {}, func(_ uint64, err error) { isDone, result = true, err })
	c.waitUntil("the comparison", func() bool { return isDone })
	require.ErrorContains(t, result, "no majority")
}

func TestDissentOfAnOutvotedReplicaDoesNotBlockSnapshots(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, _, _ := startLaggingCluster(t, 5, 2)
		c.machines[1].corruptState()
		c.healNetwork()
		c.RunFor(2 * time.Second)
		c.machines[1].requestRebuild()
		c.waitUntilHealthy()
		for _, m := range c.machines {
			require.False(t, m.hasCorruptState())
		}
	})
}
