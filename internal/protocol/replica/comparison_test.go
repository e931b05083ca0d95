package replica

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/wal"
)

// corruptKey is a row that no entry reads or writes.
var corruptKey = []byte{kv.LedgerPrefix}

func (m *machine) corruptState() {
	m.isDamaged, m.application.isRebuilding = true, true
	m.application.store.Set(corruptKey, []byte{1})
	m.replica.config.State.FinishEntry(m.application.applied)
}

func (m *machine) hasCorruptState() bool { return m.application.store.Get(corruptKey) != nil }

// startLaggingCluster returns a group whose last machine is cut off and needs a snapshot. The first leads.
func startLaggingCluster(t *testing.T, machineCount int) (c *testCluster, leader, receiver *machine) {
	c = startCluster(t, machineCount)
	leader, receiver = c.isolateUntilCompacted(1)
	return c, leader, receiver
}

type laggingClusterFactory func(t *testing.T, machineCount, laggingCount int) (c *testCluster, leader, receiver *machine)

// runWithoutCheckpoints runs test in groups that compare rows and in groups that compare hashes, both without a confirmed checkpoint.
func runWithoutCheckpoints(t *testing.T, test func(t *testing.T, startLaggingCluster laggingClusterFactory)) {
	for name, protocolVersion := range map[string]uint32{"Rows": version.Third, "Hashes": version.Fourth} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(t *testing.T, machineCount, laggingCount int) (c *testCluster, leader, receiver *machine) {
				c = newCluster(t, 1, machineCount)
				c.protocolVersion, c.dropsCheckpoints = protocolVersion, true
				startMachines(c.machines...)
				c.waitUntilHealthy()
				leader, receiver = c.isolateUntilCompacted(laggingCount)
				return c, leader, receiver
			})
		})
	}
}

func (c *testCluster) isolateUntilCompacted(laggingCount int) (leader, receiver *machine) {
	machineCount := len(c.machines)
	leader, receiver = c.machines[0], c.machines[machineCount-1]
	c.waitUntil("the preferred leader", func() bool { return c.getLeader() == leader })
	c.isolateMachines(c.machines[machineCount-laggingCount:]...)
	for _, m := range c.machines[:machineCount-laggingCount] {
		c.waitUntil("compaction", func() bool {
			firstIndex, _ := m.replica.config.Log.FirstIndex()
			return firstIndex > receiver.replica.config.Log.GetLastPosition().Index+10
		})
	}
	return leader, receiver
}

func (c *testCluster) requireNoInstall(receiver *machine) {
	c.t.Helper()
	restoreCount := receiver.application.restoreCount
	c.RunFor(30 * time.Second)
	require.Equal(c.t, restoreCount, receiver.application.restoreCount, "a snapshot was installed")
}

func TestSnapshotOfADivergedLeaderIsNeverReleased(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, leader, receiver := startLaggingCluster(t, 3, 1)
		leader.corruptState()
		c.healNetwork()
		c.requireNoInstall(receiver)
		c.isolateMachines(c.machines[1])
		c.requireNoInstall(receiver)
		require.False(t, c.machines[1].hasCorruptState())
	})
}

func TestSnapshotWaitsForASilentWitnessOrAnOperator(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		for name, resolve := range map[string]func(*testCluster){
			"Witness":  func(c *testCluster) { c.healNetwork() },
			"Operator": func(c *testCluster) { c.machines[0].replica.ForceRecovery() },
		} {
			t.Run(name, func(t *testing.T) {
				c, _, receiver := startLaggingCluster(t, 3, 1)
				c.healNetwork()
				c.isolateMachines(c.machines[1])
				c.requireNoInstall(receiver)
				resolve(c)
				c.waitUntil("the snapshot", func() bool { return receiver.application.applied.Index >= c.history.lastIndex })
				c.waitForCommit()
			})
		}
	})
}

func TestComparisonRebuildsTheReplicaThatDiffers(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		for name, index := range map[string]int{"Leader": 0, "Follower": 1} {
			t.Run(name, func(t *testing.T) {
				c, _, _ := startLaggingCluster(t, 5, 1)
				c.machines[index].corruptState()
				c.healNetwork()
				c.waitUntil("the rebuild", func() bool { return !c.machines[index].hasCorruptState() })
				c.waitUntilHealthy()
				for _, m := range c.machines {
					require.False(t, m.hasCorruptState())
				}
			})
		}
	})
}

func TestWitnessWhoseAdmissionCannotCommitConfirmsAfterAColdStart(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, _, _ := startLaggingCluster(t, 3, 1)
		c.machines[1].restartWithoutLastEntries()
		c.healNetwork()
		// An earlier release ignores these messages.
		c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool { return envelope.CommittedEntries != nil }
		c.waitUntilHealthy()
		require.Len(t, c.history.epochs, 2)
	})
}

// restartWithoutLastEntries restarts the machine from a disk that lacks a few committed entries.
func (m *machine) restartWithoutLastEntries() {
	oldDisk := m.disk.Clone()
	m.cluster.waitForCommit()
	m.replaceDisk(oldDisk)
	m.startProcess()
}

func TestRebootedWitnessConfirmsASnapshotWithoutAColdStart(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		for _, hashDelay := range []time.Duration{0, 10 * time.Second} {
			c, _, _ := startLaggingCluster(t, 3, 1)
			restartMachines(c.machines[1])
			c.GetTaskDelay = func(_ *simloop.Process, loopName string) (delay time.Duration) {
				if loopName == "digest" {
					delay, hashDelay = hashDelay, 0
				}
				return delay
			}
			c.healNetwork()
			c.waitUntilHealthy()
			require.Len(t, c.history.epochs, 1)
		}
	})
}

func TestRebootedWitnessConfirmsNoSnapshotOfADivergedLeader(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, leader, receiver := startLaggingCluster(t, 3, 1)
		leader.corruptState()
		restartMachines(c.machines[1])
		c.healNetwork()
		c.requireNoInstall(receiver)
	})
}

func TestLastCopyOfTheStateIsSentWithoutAWitness(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, _, _ := startLaggingCluster(t, 3, 1)
		c.healNetwork()
		c.machines[1].replaceDisk(nil)
		c.machines[1].startProcess()
		c.waitUntilHealthy()
	})
}

func TestWitnessThatHasAppliedMoreThanTheLeaderTakesOver(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, leader, receiver := startLaggingCluster(t, 5, 2)
		witness := c.machines[1]
		c.waitUntil("entries that the leader has applied and not flushed", func() bool {
			c.isLoadPaused = leader.application.applied.Index > leader.replica.config.State.GetDurableIndex()+2
			return c.isLoadPaused && witness.application.applied == leader.replica.config.Log.GetLastPosition()
		})
		killMachines(leader, receiver)
		startMachines(leader, receiver)
		c.machines[2].replaceDisk(nil)
		c.machines[2].startProcess()
		c.healNetwork()
		c.waitUntil("a leader behind its witness", func() bool {
			return leader.getStatus().Leader == leader.id && leader.application.applied.Index < witness.application.applied.Index
		})
		c.isLoadPaused = false
		c.waitUntilHealthy()
	})
}

func TestReceiverRefusesRowsWithAnotherDigest(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, _, receiver := startLaggingCluster(t, 3, 1)
		c.healNetwork()
		c.dropMessage = func(from, _ group.NodeID, envelope *replicapb.Envelope) bool {
			if envelope.SnapshotChunk.GetSequence() != 1 {
				return false
			}
			data := envelope.SnapshotChunk.Data
			data[len(data)-1] ^= 1
			binary.LittleEndian.PutUint32(data, wal.ComputeChecksum(data[4:]))
			receiver.replica.Receive(from, replicapb.Encode(envelope))
			return true
		}
		c.requireNoInstall(receiver)
		c.healNetwork()
		c.waitUntilHealthy()
	})
}

func TestCompareStateConfirmsOnlyTheStateOfAMajority(t *testing.T) {
	c := startCluster(t, 3)
	compareState := func(m *machine) (err error) {
		var snapshot *storage.Snapshot
		isDone := false
		m.replica.CompareState(func() { snapshot = m.replica.applier.OpenSnapshot(storage.Marks{}) }, func(digest uint64, comparisonErr error) {
			if isDone, err = true, comparisonErr; err == nil {
				_, err = snapshot.SkipChunk(1 << 20)
				require.Equal(t, snapshot.GetDigest(), digest)
			}
		})
		c.waitUntil("the comparison", func() bool { return isDone })
		return err
	}
	for _, m := range c.machines {
		require.NoError(t, compareState(m))
	}
	c.machines[2].corruptState()
	require.ErrorContains(t, compareState(c.machines[2]), "no majority")
	c.waitUntil("the rebuild", func() bool { return !c.machines[2].hasCorruptState() })
	c.waitUntilHealthy()

	c.machines[2].corruptState()
	c.isolateMachines(c.machines[1])
	c.waitForCommit()
	require.ErrorContains(t, compareState(c.machines[0]), "no majority")
}
