//go:build long

package e2e

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
)

// supplyStatement is nightlyTest.supplyStatement for the payments of f.bank.
func (f *bankFixture) supplyStatement(n *nightlyTest) {
	var payments []map[string]any
	f.useBank(func(b *scopedBank) {
		for scopedKey, body := range b.bodies {
			payments = append(payments, map[string]any{"idempotency_key": scopedKey[1], "body": body})
		}
	})
	n.matchPayments(func() []map[string]any { return payments })
}

func TestPayoutThatALostReissueHasReplacedCannotBeResent(t *testing.T) {
	t.Parallel()
	f := startBankFixture(t, func(gateway *config.Gateway) {
		gateway.RequestTimeout, gateway.ListURL = config.Duration(2*time.Second), ""
	})
	n := &nightlyTest{T: t, old: f.cluster, directory: f.cluster.Directory, clusterFilePath: f.cluster.GetClusterFilePath()}
	n.run(0, "effects", "pause")
	f.submitPayout("replaced", fixedAnswer{http.StatusPaymentRequired, `{"status": "declined"}`})
	n.createBackup()
	n.run(0, "effects", "resume")
	f.waitForOutbox(hasNoPendingIntent)
	f.useBank(func(b *scopedBank) { clear(b.fixedAnswers) })
	const provider = `{"provider_id": "r00/replaced"}`
	n.submitToClaims("reissue_payouts", provider)
	f.waitForOutbox(hasNoPendingIntent)

	n.restoreToOwnNodes()
	n.run(0, "effects", "resume")
	f.supplyStatement(n)
	n.run(0, "effects", "release")
	var intent client.Intent
	require.NoError(t, json.Unmarshal([]byte(n.waitForReviews()), &intent))
	require.Contains(t, n.run(1, "effects", "resolve", intent.Key, "resend").stderr, "could pay twice")
	n.run(0, "effects", "resolve", intent.Key, "declined")
	n.submitToClaims("reissue_payouts", provider)
	require.NotContains(t, n.waitForReviews(), `"key"`)
	f.useBank(func(b *scopedBank) { require.Equal(t, map[string]int{"reissue/r00/replaced/1": 1}, b.paymentCounts) })
}
