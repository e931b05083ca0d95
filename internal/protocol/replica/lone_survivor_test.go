package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

func TestSurvivorThatHasJustInstalledASnapshotResumesItsGroup(t *testing.T) {
	checkWithLossAfter := func(delay time.Duration, capacityBytes uint64) error {
		c := startClusterWithMarkers(t, 5)
		for _, m := range c.machines {
			m.disk.CapacityBytes = capacityBytes // With 0, no log is retained, so a replica needs a snapshot within the interval of checkpoints.
		}
		lagging, survivor, absent := c.machines[2], c.machines[3], c.machines[4]
		leader, _ := c.isolateUntilCompacted(2)
		previous, _ := leader.replica.config.State.GetConfirmedCheckpoint()
		c.waitUntil("the next checkpoint", func() bool {
			confirmed, _ := leader.replica.config.State.GetConfirmedCheckpoint()
			return confirmed != previous
		})
		c.healNetwork()
		c.isolateMachines(absent)
		lastIndex := c.history.lastIndex
		c.waitUntil("the snapshot", func() bool { return survivor.application.applied.Index > lastIndex })
		c.isolateMachines(lagging)
		c.waitUntil("compaction", func() bool {
			firstIndex, _ := survivor.replica.config.Log.FirstIndex()
			return firstIndex > lagging.replica.config.Log.GetLastPosition().Index+10
		})
		c.RunFor(delay)
		killMachines(c.machines[:2]...)
		c.healNetwork()
		lossTime := c.GetElapsed()
		if !c.RunUntil(recoveryTimeout, func() bool { return c.history.lastAcknowledgedProposalTime > lossTime }) {
			return errors.New("three of five replicas run, and nothing commits")
		}
		return nil
	}
	for _, delay := range []time.Duration{0, 16 * time.Second} {
		for _, capacityBytes := range []uint64{0, simdisk.DefaultCapacityBytes} {
			require.NoError(t, checkWithLossAfter(delay, capacityBytes), "loss after %v, with disks of %d bytes", delay, capacityBytes)
		}
	}
}
