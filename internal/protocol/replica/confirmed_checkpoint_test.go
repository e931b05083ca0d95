package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

func (m *machine) isRetainingCheckpoint() bool {
	_, isRetaining := m.replica.config.State.GetConfirmedCheckpoint()
	return isRetaining
}

// damageStoredRow changes a row in the engine, as a fault below the state hash would. It returns with the process stopped.
func (m *machine) damageStoredRow() {
	m.killProcess()
	engine, err := m.disk.OpenEngine(false, nil)
	require.NoError(m.cluster.t, err)
	batch := engine.NewBatch(0)
	require.NoError(m.cluster.t, engine.Scan([]byte("s"), []byte("t"), func(key, _ []byte) bool {
		prefix, isRow := bytes.CutSuffix(key, digestKey)
		if isRow {
			batch.Set(slices.Concat(prefix, corruptKey), []byte{1})
		}
		return !isRow
	}))
	require.NoError(m.cluster.t, batch.Commit())
	require.NoError(m.cluster.t, engine.Flush())
	m.isDamaged = true
}

func TestLastWitnessSendsItsConfirmedCheckpoint(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster){
		"FollowerDies": func(c *testCluster) { c.machines[1].killProcess() },
		"FollowerDiedLongAgo": func(c *testCluster) {
			c.machines[1].killProcess()
			c.RunFor(2 * time.Minute)
		},
		"LeaderDies": func(c *testCluster) { c.machines[0].killProcess() },
		"SurvivorRestarts": func(c *testCluster) {
			killMachines(c.machines[0], c.machines[1])
			c.machines[1].startProcess()
		},
	} {
		for reason, machineCount := range map[string]int{"OfThree": 3, "OfFive": 5} {
			t.Run(name+reason, func(t *testing.T) {
				c := startClusterWithMarkers(t, machineCount)
				c.isolateUntilCompacted(machineCount / 2)
				c.RunFor(25 * time.Second)
				if machineCount == 5 {
					c.machines[2].killProcess()
				}
				injectFault(c)
				c.healNetwork()
				c.waitForCommit()
				require.Len(t, c.history.epochs, 1)
			})
		}
	}
}

func TestCheckpointIsConfirmedBeforeTheLogIsCompacted(t *testing.T) {
	c, _, _ := startLaggingCluster(t, 3)
	c.machines[1].killProcess()
	c.healNetwork()
	c.waitForCommit()
}

func TestDivergedLeaderSendsOnlyItsEarlierState(t *testing.T) {
	c, leader, receiver := startLaggingCluster(t, 3)
	c.machines[1].killProcess()
	leader.corruptState()
	c.healNetwork()
	c.waitForCommit()
	require.False(t, receiver.hasCorruptState())
	c.machines[1].startProcess()
	c.RunFor(snapshot.StaggerTicks * tickPeriod)
	c.waitUntil("the rebuild", func() bool { return !leader.hasCorruptState() })
	c.waitUntilHealthy()
}

func TestCheckpointWithADamagedRowIsNotSent(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	leader, receiver := c.isolateUntilCompacted(1)
	c.RunFor(5 * time.Second)
	c.machines[1].killProcess()
	leader.damageStoredRow()
	leader.startProcess()
	require.True(t, leader.hasCorruptState())
	require.True(t, leader.isRetainingCheckpoint())
	c.healNetwork()
	c.requireNoInstall(receiver)
	confirmed, _ := leader.replica.config.State.GetConfirmedCheckpoint()
	require.Zero(t, confirmed, "the checkpoint was not read")
}

func TestIdleGroupRebuildsAReplicaWithADamagedRow(t *testing.T) {
	c := startCluster(t, 3)
	c.isLoadPaused = true
	damaged := c.machines[1]
	c.waitUntil("a checkpoint", func() bool { return damaged.replica.config.State.GetDurableIndex() >= c.history.lastIndex })
	damaged.damageStoredRow()
	damaged.startProcess()
	damaged.application.isRebuilding = true
	require.True(t, damaged.hasCorruptState())
	c.RunFor(snapshot.StaggerTicks * tickPeriod)
	c.waitUntil("the rebuild", func() bool { return !damaged.hasCorruptState() })
}

func TestHealthyGroupKeepsNoCheckpoint(t *testing.T) {
	for name, isReleaseLost := range map[string]bool{"Released": false, "ReleaseLost": true} {
		t.Run(name, func(t *testing.T) {
			c, leader, _ := startLaggingCluster(t, 3)
			follower := c.machines[1]
			require.True(t, leader.isRetainingCheckpoint() && follower.isRetainingCheckpoint())
			c.healNetwork()
			c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
				return isReleaseLost && envelope.DigestReport.GetHashComparison().GetReleasesStates()
			}
			c.waitUntilHealthy()
			c.RunFor(11 * time.Second)
			require.False(t, leader.isRetainingCheckpoint())
			require.Equal(t, isReleaseLost, follower.isRetainingCheckpoint())
			c.waitUntil("the release", func() bool { return !follower.isRetainingCheckpoint() })
		})
	}
}

func TestWitnessesOfASnapshotReadNoRow(t *testing.T) {
	c, _, _ := startLaggingCluster(t, 5)
	taskCount := 0
	c.GetTaskDelay = func(_ *simloop.Process, loopName string) time.Duration {
		if loopName == "digest" {
			taskCount++
		}
		return 0
	}
	c.healNetwork()
	c.waitUntilHealthy()
	require.LessOrEqual(t, taskCount, len(c.machines))
}

func TestEveryVoterCanContinueABackup(t *testing.T) {
	c := startCluster(t, 3)
	compareHash := func(m *machine, baseIndex uint64) (opened *storage.Snapshot) {
		isDone := false
		m.replica.CompareHash(baseIndex, func() { opened = m.replica.applier.OpenSnapshot(storage.Marks{}) }, func(hash uint64, err error) {
			require.NoError(t, err)
			_, err = opened.SkipChunk(1 << 20)
			require.NoError(t, err)
			require.Equal(t, hash, opened.GetRowHash())
			isDone = true
		})
		c.waitUntil("the comparison", func() bool { return isDone })
		c.waitForCommit()
		return opened
	}
	unmarked, base := compareHash(c.machines[0], storage.ConfirmOnly).Position, compareHash(c.machines[0], 0).Position
	for _, m := range c.machines {
		opened := compareHash(m, base.Index)
		_, err := opened.OpenChanges(base)
		require.NoError(t, err)
		_, err = opened.OpenChanges(unmarked)
		require.ErrorIs(t, err, storage.ErrChangesUnavailable)
	}
}

// The survivor's other groups fill its log meanwhile.
func TestFollowerThatLagsWhenTheMajorityIsLostCatchesUpFromTheLog(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	survivor, lagging := c.machines[0], c.machines[2]
	c.isolateMachines(lagging)
	c.waitForCommit()
	c.machines[1].killProcess()
	otherLog, _ := survivor.store.OpenGroup(1, survivor.process.NewLoop("other-raft"), survivor.process.NewLoop("other-apply"))
	for range 300 {
		otherLog.Append(storage.Update{Metadata: make([]byte, 1<<10)}, nil)
		c.RunFor(tickPeriod)
	}
	c.healNetwork()
	c.waitForCommit()
}
