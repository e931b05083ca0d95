//go:build long

package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/knownbug"
)

func TestUpgradeBeforeTheFirstSegmentCreatesTheArchive(t *testing.T) {
	directory, installedPath := t.TempDir(), filepath.Join(t.TempDir(), "quorate")
	// A file in the directory's place keeps the released binary from archiving.
	ledgerPath := filepath.Join(directory, "archive", "ledger")
	require.NoError(t, os.Mkdir(filepath.Dir(ledgerPath), 0o700))
	require.NoError(t, os.WriteFile(ledgerPath, nil, 0o600))
	installBinary(t, buildReleasedCommit(t), installedPath)
	cluster, connection := startDevBinary(t, installedPath, directory,
		"--nodes", "3", "--replicas", "3", "--partitions", "1", "--base-port", strconv.Itoa(reserveBasePort(t)))
	installBinary(t, executable, installedPath)
	cluster.runClientCommand(t, 0, "cluster", "restart")
	require.NoError(t, os.Remove(ledgerPath))
	submitAccepted(t, connection, "claims", "enroll_member", formatEnrollment("r00/M"))

	knownbug.ExpectFailure(t, "upgrade_before_first_segment", func() error {
		for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(100 * time.Millisecond) {
			if _, err := os.Stat(ledgerPath); err == nil || time.Now().After(deadline) {
				return err
			}
		}
	})
}
