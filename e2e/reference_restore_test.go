//go:build long

package e2e

import (
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestFeesSurviveARestoreAndReplay(t *testing.T) {
	archive := blobtest.NewDirectory(t)
	b := &backupTest{T: t, location: archive, store: blobtest.Open(t, archive), old: startLocalCluster(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 2, ConfigureNode: func(node *config.Node) { node.Archive.BlobStore = archive },
	})}
	submitAccepted(t, b.old.Client, "claims", "enroll_member", strings.ReplaceAll(formatEnrollment("r00/M"), "2026", "2020"))
	for _, providerID := range []string{"r00/P", "r01/P"} {
		submitAccepted(t, b.old.Client, "claims", "register_provider", `{"provider_id": "`+providerID+`", "bank_account": "A"}`)
	}
	submitAccepted(t, b.old.Client, "claims", "set_fees", formatFees(11, 19_999))
	b.runBackupCommand(0, "create", "--cluster="+b.old.GetClusterFilePath(), "--new-key")
	requireAllowedCents(t, b.old.Client, "first", 11)
	submitAccepted(t, b.old.Client, "claims", "set_fees", formatFees(12, 0))
	b.waitUntilArchived()
	b.old.KillAll()

	restoredDirectory := filepath.Join(t.TempDir(), "restored")
	b.runRestore(0, restoredDirectory, "--nodes", "3", "--base-port", strconv.Itoa(reserveBasePort(t)),
		"--dev-gateway-dir", filepath.Join(b.old.Directory, "gateway"))
	restored, connection := startDevBinary(t, executable, restoredDirectory)
	requireAllowedCents(t, connection, "restored", 12)
	restored.postQuery(t, "get_fee", `{"procedure_code": "C19998"}`).requireResult(t, `{"fee_cents": 19998}`)
	submitAccepted(t, connection, "claims", "set_fees", formatFees(13, 0))
	requireAllowedCents(t, connection, "last", 13)

	var status *client.Status
	waitUntil(t, func() (err error) {
		if status, err = connection.GetStatus(t.Context()); err != nil {
			return err
		}
		replayed := restored.runClientCommand(t, 0, "audit", "replay").stdout
		if !strings.Contains(replayed, status.Partitions[0].AuditRoot.String()) ||
			!strings.Contains(replayed, status.Partitions[1].AuditRoot.String()) {
			return errors.New("the replay does not end with both roots: " + replayed)
		}
		return nil
	})
}
