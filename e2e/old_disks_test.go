//go:build long

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// installDisksFromBeforeATransfer leaves the nodes stopped. The bank has paid the transfer, and forgets its key.
func (n *nightlyTest) installDisksFromBeforeATransfer() {
	require.NoError(n, n.old.UpdateGatewaySettings(n.Context(), map[string]any{"key_retention_ms": 1000}))
	n.run(0, "effects", "resume") // It returns once every partition is archived.
	n.createBackup()
	directory := n.TempDir()
	for _, node := range n.old.Nodes {
		require.NoError(n, node.Pause())
	}
	for _, node := range n.old.Nodes {
		require.NoError(n, node.CopyData(filepath.Join(directory, node.Name)))
	}
	for _, node := range n.old.Nodes {
		require.NoError(n, node.Resume())
	}
	n.runTransfer("2027-01-01")
	n.requirePaid(8000)
	localcluster.KillNodes(n.old.Nodes...)
	for _, node := range n.old.Nodes {
		require.NoError(n, node.RollBackData(filepath.Join(directory, node.Name)))
	}
}

func (n *nightlyTest) waitForStatusText(expected string) {
	waitUntil(n.T, func() error {
		if output, _ := newCommand(n.T, "status", "--cluster", n.clusterFilePath).Output(); !strings.Contains(string(output), expected) {
			return fmt.Errorf("the status lacks %q: %s", expected, output)
		}
		return nil
	})
}

// Only an earlier release serves, and so can be backed up, before it has compared its disks with the archive.
func TestRestoreRefusesABackupOfDisksOlderThanTheArchive(t *testing.T) {
	// That release's bootstrap marker has only the line with the cluster's ID.
	wrapperPath := filepath.Join(t.TempDir(), "quorate")
	script := fmt.Sprintf("#!/bin/sh\nif [ -f \"$3.bootstrap\" ]; then sed -i '2,$d' \"$3.bootstrap\"; fi\nexec %q \"$@\"\n", buildRelease(t, fourthRelease))
	require.NoError(t, os.WriteFile(wrapperPath, []byte(script), 0o700))
	n := startNightlyTestWithBinary(t, wrapperPath, func(node *config.Node) {
		node.Cluster.ProtocolVersion, node.Cluster.Gateways[0].ListURL = fourthRelease.protocolVersion, ""
	})
	n.rollsForward = true
	n.installDisksFromBeforeATransfer()
	restoreArchive := hidePath(t, filepath.Join(n.directory, "archive"))
	require.NoError(t, localcluster.StartNodes(n.old.Nodes...))
	n.waitUntilServing()
	n.createBackup()
	localcluster.KillNodes(n.old.Nodes...)
	for _, node := range n.old.Nodes {
		node.Command[0] = executable
	}
	require.NoError(t, localcluster.StartNodes(n.old.Nodes...))
	restoreArchive()
	n.waitForStatusText("the disks are older than the archive")

	dryRun := append([]string{
		"backup", "restore", filepath.Join(t.TempDir(), "restored"), "--dry-run",
		"--archive", filepath.Join(n.directory, "archive"), "--archive-keys", filepath.Join(n.directory, "archive-keys"),
		"--audit-authority-key", provision.GetAuditAuthorityKeyPath(n.directory),
	}, n.getBackupFlags()...)
	require.Contains(t, runCommand(t, 1, dryRun...).stderr, "disks older than the archive")
	require.Contains(t, runCommand(t, 0, append(dryRun, "--no-roll-forward")...).stdout, "earlier_cut")
	listing := runCommand(t, 0, append([]string{"backup", "list"}, n.getBackupFlags()...)...).stdout
	newestName := strings.Fields(strings.Split(listing, "\n")[2])[0]
	runCommand(t, 0, append([]string{"backup", "delete", newestName, "--cluster-is-gone"}, n.getBackupFlags()...)...)
	n.restoreToOwnNodes()
	n.run(0, "effects", "release", "--original-archive")
	n.runTransfer("2027-01-02")
	n.requirePaid(8000)
}

func TestColdStartAcrossAnAcceptedGapHasAManualHold(t *testing.T) {
	n := startNightlyTest(t, false)
	n.installDisksFromBeforeATransfer()
	require.NoError(t, os.RemoveAll(filepath.Join(n.directory, "archive")))
	require.NoError(t, os.Mkdir(filepath.Join(n.directory, "archive"), 0o700))
	require.NoError(t, localcluster.StartNodes(n.old.Nodes...))
	n.waitForStatusText("not serving")
	for partition := range n.old.PartitionCount {
		pattern := regexp.MustCompile(fmt.Sprintf(`expected partition %d up to log index (\d+)`, partition))
		waitUntil(t, func() error {
			log, err := os.ReadFile(filepath.Join(n.directory, "logs", "n1.log"))
			match := pattern.FindSubmatch(log)
			if match == nil {
				return errors.Join(fmt.Errorf("the log lacks %s", pattern), err)
			}
			n.run(0, "archive", "accept-gap", "--partition", strconv.Itoa(partition), "--log-index", string(match[1]))
			return nil
		})
	}
	n.waitForStatusText("accepted_loss")
	acknowledgeLostArchive(t, n.clusterFilePath)
	n.runTransfer("2027-01-02")
	n.supplyStatement()
	n.releaseAndDecline()
	n.requirePaid(8000)
	n.addClaim("C", 500)
	n.runTransfer("2027-01-03")
	n.requirePaid(8500)
}
