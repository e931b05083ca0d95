//go:build long

package e2e

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestRestoreThatOmitsAPauseHoldsPaymentsAndListsIt(t *testing.T) {
	n := startNightlyTest(t, false)
	n.createBackup()
	n.run(0, "effects", "pause")

	n.restoreToOwnNodes()
	n.supplyStatement()
	require.Contains(t, n.run(0, "effects", "lost").stdout, "pause")
	n.run(0, "effects", "pause")
	require.Contains(t, n.run(0, "effects", "release").stdout, "Released")
	n.runTransfer("2027-01-01")
	time.Sleep(5 * time.Second)
	payments, _ := n.listPayments()
	require.Empty(t, payments)
	n.run(0, "effects", "resume")
	n.requirePaid(8000)
}

func TestPauseInAnArchiveOutageIsInForceButNotConfirmed(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2})
	l.enrollEntities()
	l.waitUntilArchived()
	require.NoError(t, errors.Join(os.Remove(l.mountPath), os.Mkdir(l.mountPath, 0o700)))
	result := runCommand(t, 1, "effects", "pause", "--timeout", "10s", "--cluster", l.old.GetClusterFilePath())
	require.Contains(t, result.stderr, "the archive does not hold that yet")
	for partition := range 2 {
		l.waitForStatus(l.old.Client, partition, func(status client.PartitionStatus) bool {
			return len(status.Outboxes) > 0 && status.Outboxes[0].Paused
		})
	}
	require.NoError(t, errors.Join(os.Remove(l.mountPath), os.Symlink(l.location.URL, l.mountPath)))
	runCommand(t, 0, "effects", "pause", "--cluster", l.old.GetClusterFilePath())
}
