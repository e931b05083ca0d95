package checker

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func TestSecondPaymentOfAChargeOrPurchaseFailsItsCheck(t *testing.T) {
	for check, body := range map[string]string{
		CheckJobs:   `{"account_id":"r00/B","charge_key":"permanent0","charge_cents":100}`,
		CheckExpiry: `{"purchase_id":"0","payment_serial":1}`,
	} {
		history := &History{Header: Header{HasJobs: true, HasExpiry: true, IsComplete: true}}
		addCall := func(key string, outcome gatewaystub.Outcome) {
			history.Calls = append(history.Calls, &gatewaystub.Call{Method: http.MethodPost, Key: key, Body: []byte(body), Outcome: outcome})
		}
		addCall("first", gatewaystub.OutcomeDeclined)
		addCall("second", gatewaystub.OutcomeApplied)
		require.NotContains(t, Check(history).GetFailedChecks(), check)
		require.NotContains(t, Check(history).GetFailedChecks(), CheckPayouts)
		addCall("third", gatewaystub.OutcomeApplied)
		require.Contains(t, Check(history).GetFailedChecks(), check)
	}
}
