package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

// createAlone runs the first process of each machine while no other runs.
func (c *testCluster) createAlone(machines ...*machine) {
	for _, m := range machines {
		m.startProcess()
		c.RunFor(time.Second)
		require.True(c.t, m.isCreated)
		m.killProcess()
	}
}

func TestRestartsBeforeTheFirstEpochLeaveItAGenesis(t *testing.T) {
	for name, prepareMachines := range map[string]func(c *testCluster){
		"RebootOfAMinority": func(c *testCluster) { c.createAlone(c.machines[0]) },
		"RestartOfAllProcesses": func(c *testCluster) {
			c.enableRestartMarkers()
			c.createAlone(c.machines...)
			c.RunFor(2 * recovery.RecordLifetime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3)
			prepareMachines(c)
			startMachines(c.machines...)
			c.waitUntilHealthy()
			require.Len(t, c.history.epochs, 1)
			require.True(t, c.history.epochs[0].Genesis)
		})
	}
}

func TestDiskCopiesFromBeforeTheFirstEpochBeginNoGenesis(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.enableRestartMarkers()
	c.history.mayFork = true
	earlyMachines := c.machines[:4]
	c.createAlone(earlyMachines...)
	var copies []*simdisk.Disk
	for _, m := range earlyMachines {
		copies = append(copies, m.disk.Clone())
	}
	startMachines(earlyMachines...)
	c.waitUntilHealthy()
	for index, m := range earlyMachines {
		m.replaceDisk(copies[index])
	}
	startMachines(c.machines...)
	c.waitUntilHealthy()
	require.Len(t, c.history.epochs, 2)
	require.False(t, c.history.epochs[1].Genesis)
}

func TestReplicaKeepsItsHistoryIfTheGroupIsFoundedAgain(t *testing.T) {
	for name, isColdStart := range map[string]bool{"Rejoin": false, "ColdStart": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			c.history.mayFork = true
			wiped, intact := c.machines[:4], c.machines[4]
			original := intact.application.applied
			killMachines(c.machines...)
			for _, m := range wiped {
				m.replaceDisk(nil)
				m.isCreated = false
			}
			startMachines(wiped...)
			c.waitUntilHealthy()
			if isColdStart {
				killMachines(wiped...)
			}
			startMachines(c.machines...)
			c.waitUntil("the fault", func() bool { return intact.fault != nil })
			require.ErrorIs(t, intact.fault, recovery.ErrForeignHistory)

			for _, m := range wiped {
				m.replaceDisk(nil)
			}
			restartMachines(c.machines...)
			c.RunFor(time.Second)
			intact.replica.ForceRecovery()
			c.waitUntilHealthy()
			require.Greater(t, c.history.epochs[len(c.history.epochs)-1].FirstIndex, original.Index)
		})
	}
}
