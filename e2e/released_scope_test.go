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
	"syscall"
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
// then stops the cluster, starts it with password and this build, and ends the hold of that cold start.
func upgradeAfterLostReply(t *testing.T, released, password string) *bankFixture {
	bank := &scopedBank{
		bodies: map[[2]string]json.RawMessage{}, sendCounts: map[string]int{}, paymentCounts: map[string]int{}, isMute: true,
	}
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	cluster, connection := startDevBinary(t, released, t.TempDir(),
		"--nodes", "3", "--replicas", "3", "--partitions", "1", "--base-port", strconv.Itoa(reserveBasePort(t)))
	bankURL := strings.Replace(server.URL, "://", "://user:old-password@", 1)
	replaceInConfigs(t, cluster, cluster.Gateway.URL+gatewaystub.PayoutsPath, bankURL)
	cluster.runClientCommand(t, 0, "cluster", "restart")
	f := &bankFixture{t, bank, &localcluster.Cluster{Client: connection}}
	submitAccepted(t, connection, "claims", "enroll_member", formatEnrollment("r00/M"))
	f.submitPayout("lost", fixedAnswer{})
	f.waitForSends("lost", 1)

	cluster.stopWithSignal(syscall.SIGTERM)
	replaceInConfigs(t, cluster, "old-password", password)
	payments := []map[string]any{}
	f.useBank(func(b *scopedBank) {
		b.isMute = false
		for scopedKey, body := range b.bodies {
			payments = append(payments, map[string]any{"idempotency_key": scopedKey[1], "body": body})
		}
	})
	require.Len(t, payments, 1)
	_, f.cluster.Client = startDevBinary(t, executable, cluster.directory)
	fixtureCluster{T: t}.supplyPayments(f.cluster.Client, payments)
	waitUntil(t, func() error { return f.cluster.Client.ReleaseHold(t.Context(), "bank", client.HoldRelease{}) })
	fixtureCluster{T: t}.endReconciliation(f.cluster.Client)
	f.submitPayout("next", fixedAnswer{})
	return f
}

func TestUpgradeAfterALostReplyPaysOnce(t *testing.T) {
	released := buildReleasedCommit(t)
	for password, expectedReviewCount := range map[string]uint64{"old-password": 0, "new-password": 1} {
		t.Run(password, func(t *testing.T) {
			f := upgradeAfterLostReply(t, released, password)
			outbox := f.waitForOutbox(hasNoPendingIntent)
			require.Equal(t, []uint64{expectedReviewCount, 2 - expectedReviewCount}, []uint64{outbox.NeedsReviewCount, outbox.AppliedCount})
			f.useBank(func(b *scopedBank) { require.Equal(t, map[string]int{"lost": 1, "next": 1}, b.paymentCounts) })
		})
	}
}
