//go:build long

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func (n *nightlyTest) submitToClaims(handler, request string) {
	n.run(0, "submit", "claims", handler, request)
}

// waitForReviews waits until no intent is pending, and returns the list of the others.
func (n *nightlyTest) waitForReviews() string {
	waitUntil(n.T, func() error {
		if pending := n.run(0, "effects", "list", "--pending", "--json").stdout; strings.Contains(pending, `"key"`) {
			return fmt.Errorf("intents are pending: %s", pending)
		}
		return nil
	})
	return n.run(0, "effects", "list", "--json").stdout
}

func TestRestoreDoesNotSendAnIntentThatWasDeclinedInLostHistory(t *testing.T) {
	t.Parallel()
	for reason, losesArchive := range map[string]bool{"has resolved it in lost history": false, "manual hold": true} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			f := startBankFixture(t, func(gateway *config.Gateway) { gateway.RequestTimeout = config.Duration(2 * time.Second) })
			n := &nightlyTest{T: t, old: f.cluster, directory: f.cluster.Directory, clusterFilePath: f.cluster.GetClusterFilePath()}
			n.run(0, "effects", "pause")
			f.submitPayout("refused", fixedAnswer{status: http.StatusBadRequest})
			n.createBackup()
			n.run(0, "effects", "resume")
			f.waitForOutbox(hasNoPendingIntent)
			intents, err := f.cluster.Client.ListEffects(t.Context(), client.EffectFilter{Gateway: "bank"})
			require.NoError(t, err)
			n.run(0, "effects", "resolve", intents[0].Key, "declined")

			f.useBank(func(b *scopedBank) { clear(b.fixedAnswers) })
			var flags []string
			if losesArchive {
				localcluster.KillNodes(f.cluster.Nodes...)
				require.NoError(t, os.RemoveAll(filepath.Join(n.directory, "archive")))
				flags = []string{"--new-archive"}
			}
			n.restoreToOwnNodes(flags...)
			if losesArchive {
				acknowledgeLostArchive(t, n.clusterFilePath)
			}
			n.run(0, "effects", "release")
			n.run(0, "effects", "resume")
			require.Contains(t, n.waitForReviews(), reason)
			_, paymentCount := f.getCounts("refused")
			require.Zero(t, paymentCount)

			n.run(0, "effects", "resolve", intents[0].Key, "resend")
			n.waitForReviews()
			_, paymentCount = f.getCounts("refused")
			require.Equal(t, 1, paymentCount)
		})
	}
}

func TestLostClaimResubmittedForAnotherProviderBeforeMatchingIsNotPaidAgain(t *testing.T) {
	n := startNightlyTest(t, false)
	n.submitToClaims("enroll_member", formatEnrollment("r00/M"))
	for _, providerID := range []string{"r00/P", "r01/P"} {
		n.submitToClaims("register_provider", fmt.Sprintf(`{"provider_id": %q, "bank_account": "A"}`, providerID))
	}
	n.createBackup()
	n.submitToClaims("submit_claim", formatClaim("LOST", "r00/M", "r00/P", 20_000))
	n.waitForReviews()

	n.restoreToOwnNodes()
	for _, claimID := range []string{"lost", "new"} {
		n.submitToClaims("submit_claim", formatClaim(claimID, "r00/M", "r01/P", 20_000))
	}
	n.supplyStatement()
	n.run(0, "effects", "release")
	path := filepath.Join(t.TempDir(), "reviews.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(n.waitForReviews()), 0o600))
	require.Contains(t, n.run(1, "effects", "resolve-list", path, "resend").stdout, "1 of 2")
	require.Contains(t, n.waitForReviews(), "a lost payment under another key")
	payments, _ := n.listPayments()
	require.Len(t, payments, 2)
	require.Contains(t, fmt.Sprintf("%s", payments[1]["body"]), `"new"`)
}

func TestLostKeyThatIsEmittedAfterTheReconciliationIsNotPaidAgain(t *testing.T) {
	n := startNightlyTest(t, true)
	require.NoError(t, n.old.UpdateGatewaySettings(t.Context(), map[string]any{"key_retention_ms": 5000}))
	n.run(0, "module", "deploy", "testdata/answers")
	n.createBackup()
	n.run(0, "submit", "answers", "emit_payment", `{"id": "1"}`)
	n.waitForReviews()

	n.restoreToOwnNodes() // This outlasts the key.
	require.Contains(t, n.run(1, "effects", "release").stderr, "1 lost payments or decisions are open")
	n.run(0, "effects", "acknowledge", "--all", "--booked")
	n.run(0, "effects", "end-reconciliation")
	n.run(0, "submit", "answers", "emit_payment", `{"id": "1"}`)
	require.NotContains(t, n.waitForReviews(), `"key"`)
	payments, _ := n.listPayments()
	require.Len(t, payments, 1)
}
