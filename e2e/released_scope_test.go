//go:build long

package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func replaceInConfigs(t *testing.T, cluster *devCluster, old, replacement string) {
	for _, node := range cluster.Nodes {
		path := filepath.Join(cluster.directory, node.ID+".json")
		content, err := os.ReadFile(path)
		require.Contains(t, string(content), old)
		content = bytes.ReplaceAll(content, []byte(old), []byte(replacement))
		require.NoError(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
	}
}

// upgradeAfterLostReply runs the released binary until the bank has paid the claim "lost" without a reply. It
// then restarts each node with password, first with the third release and then with today's binary, and submits the claim "next".
func upgradeAfterLostReply(t *testing.T, released, password string) (*bankFixture, *devCluster) {
	bank := &scopedBank{
		bodies: map[[2]string]json.RawMessage{}, sendCounts: map[string]int{}, paymentCounts: map[string]int{}, isMute: true,
	}
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	installedPath := filepath.Join(t.TempDir(), "quorate")
	installBinary(t, released, installedPath)
	cluster, connection := startDevBinary(t, installedPath, t.TempDir(),
		"--nodes", "3", "--replicas", "3", "--partitions", "1", "--base-port", strconv.Itoa(reserveBasePort(t)))
	bankURL := strings.Replace(server.URL, "://", "://user:old-password@", 1)
	replaceInConfigs(t, cluster, cluster.Gateway.URL+gatewaystub.PayoutsPath, bankURL)
	cluster.runClientCommand(t, 0, "cluster", "restart")
	f := &bankFixture{t, bank, &localcluster.Cluster{Client: connection}}
	submitAccepted(t, connection, "claims", "enroll_member", formatEnrollment("r00/M"))
	f.submitPayout("lost", fixedAnswer{})
	f.waitForSends("lost", 1)

	if password != "old-password" {
		replaceInConfigs(t, cluster, "old-password", password)
	}
	upgradeToThirdRelease(t, cluster, installedPath)
	installBinary(t, executable, installedPath)
	// The second restart shows that the evidence outlives the first.
	cluster.runClientCommand(t, 0, "cluster", "restart")
	cluster.runClientCommand(t, 0, "cluster", "restart")
	f.useBank(func(b *scopedBank) { b.isMute = false })
	f.submitPayout("next", fixedAnswer{})
	return f, cluster
}

func TestUpgradeAfterALostReplyPaysOnce(t *testing.T) {
	released := buildReleasedCommit(t)
	t.Run("same credential", func(t *testing.T) {
		f, _ := upgradeAfterLostReply(t, released, "old-password")
		outbox := f.waitForOutbox(hasNoPendingIntent)
		require.Equal(t, []uint64{0, 2}, []uint64{outbox.NeedsReviewCount, outbox.AppliedCount})
		f.useBank(func(b *scopedBank) { require.Equal(t, map[string]int{"lost": 1, "next": 1}, b.paymentCounts) })
	})
	t.Run("new credential", func(t *testing.T) {
		f, cluster := upgradeAfterLostReply(t, released, "new-password")
		f.waitForOutbox(func(outbox client.Outbox) bool {
			return outbox.PendingCount == 2 && strings.Contains(outbox.LastError, "finalize-upgrade")
		})
		sendCount, _ := f.getCounts("next")
		require.Zero(t, sendCount)
		cluster.runClientCommand(t, 0, "cluster", "finalize-upgrade")
		outbox := f.waitForOutbox(hasNoPendingIntent)
		require.Equal(t, []uint64{1, 1}, []uint64{outbox.NeedsReviewCount, outbox.AppliedCount})
		f.useBank(func(b *scopedBank) { require.Equal(t, map[string]int{"lost": 1, "next": 1}, b.paymentCounts) })
	})
}
