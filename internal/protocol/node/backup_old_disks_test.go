package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

func TestWriteOnlyNodesOnOldDisksContinueNoPrunedChain(t *testing.T) {
	c := startChainTest(t)
	c.isWriteOnly = true
	first := c.requireBackup(backup.CreateOptions{})
	c.scheduler.RunFor(25 * time.Second) // A checkpoint makes the recording of changes durable.
	var copies []*simdisk.Disk
	for _, m := range c.machines[1:] {
		copies = append(copies, m.disk.Clone())
	}
	c.requireBackup(backup.CreateOptions{IsFull: true})
	require.Equal(t, []string{first.Name}, c.pruneBackups(time.Nanosecond))

	for index, m := range c.machines[1:] {
		m.killProcess()
		m.disk = copies[index]
		m.startProcess()
	}
	c.waitUntilReady()
	c.scheduler.RunFor(5 * time.Second)
	full := c.requireBackup(backup.CreateOptions{})
	require.Equal(t, full.Name, c.requireBackup(backup.CreateOptions{}).ParentName)
}
