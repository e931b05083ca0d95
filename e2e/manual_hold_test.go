//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// testLossWithForgottenKeys calls markCut before a transfer, and then restore, which must lose that transfer.
func testLossWithForgottenKeys(t *testing.T, expectedCause string, markCut, restore func(*nightlyTest)) {
	n := startNightlyTest(t, true)
	n.rollsForward = true
	require.NoError(t, n.old.UpdateGatewaySettings(t.Context(), map[string]any{"key_retention_ms": 1000}))
	n.createBackup()
	markCut(n)
	n.runTransfer("2027-01-01")
	n.requirePaid(8000)
	localcluster.KillNodes(n.old.Nodes...)

	restore(n)
	n.runTransfer("2027-01-02")
	require.Equal(t, "open", n.waitForLostRecord("claim_ids").State)
	require.Contains(t, n.run(0, "status").stdout, expectedCause)
	require.Contains(t, n.run(1, "effects", "release", "--original-archive").stderr, "known to be lost")
	n.releaseAndDecline()
	n.addClaim("C", 500)
	n.runTransfer("2027-01-03")
	n.requirePaid(8500)
}

func TestSecondRestoreInheritsTheHoldOfARestoreUntilATime(t *testing.T) {
	var cutTime time.Time
	testLossWithForgottenKeys(t, "earlier_cut", func(*nightlyTest) { cutTime = time.Now() }, func(n *nightlyTest) {
		n.restoreToOwnNodes("--until", cutTime.Format(time.RFC3339Nano))
		require.Contains(t, n.run(0, "status").stdout, "earlier_cut")
		n.restoreToOwnNodes()
	})
}

// acknowledgeLostArchive opens the command gate after a restore with --new-archive.
func acknowledgeLostArchive(t *testing.T, clusterFilePath string) {
	waitUntil(t, func() error {
		output, err := newCommand(t, "effects", "lost", "--cluster", clusterFilePath).Output()
		if err == nil && !strings.Contains(string(output), "unreadable:archive") {
			err = fmt.Errorf("the output is %q, expected the decision unreadable:archive", output)
		}
		return err
	})
	runCommand(t, 0, "effects", "acknowledge", "--decisions", "--cluster", clusterFilePath)
}

func TestRestoreOntoANewArchivePaysNothingTwice(t *testing.T) {
	testLossWithForgottenKeys(t, "new_archive", func(*nightlyTest) {}, func(n *nightlyTest) {
		require.NoError(t, os.RemoveAll(filepath.Join(n.directory, "archive")))
		n.rollsForward = false
		n.restoreToOwnNodes("--new-archive")
		acknowledgeLostArchive(t, n.clusterFilePath)
	})
}

func TestRestoreOfAnOldCopyOfTheArchivePaysNothingTwice(t *testing.T) {
	copyPath := filepath.Join(t.TempDir(), "archive")
	copyArchive := func(n *nightlyTest) {
		n.run(0, "effects", "resume") // It returns once every partition is archived.
		waitUntil(t, func() error {
			require.NoError(t, os.RemoveAll(copyPath))
			return os.CopyFS(copyPath, os.DirFS(filepath.Join(n.directory, "archive")))
		})
	}
	testLossWithForgottenKeys(t, "lost_payment", copyArchive, func(n *nightlyTest) {
		require.NoError(t, os.RemoveAll(filepath.Join(n.directory, "archive")))
		require.NoError(t, os.CopyFS(filepath.Join(n.directory, "archive"), os.DirFS(copyPath)))
		n.restoreToOwnNodes()
	})
}
