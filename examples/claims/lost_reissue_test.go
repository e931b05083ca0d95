package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

// acceptAfterClaims returns the result of AcceptLostPayout for 100 cents, when C1 has failed and C2 is pending.
func acceptAfterClaims(t *testing.T, lost payout.ClaimReference) sdk.LostPaymentResult {
	payoutModule := payout.NewModule()
	payoutModule.Handlers = append(payoutModule.Handlers,
		sdk.Command("pay", func(ctx *sdk.Context, claim payout.ClaimReference) (sdk.Empty, error) {
			row, _ := payout.Providers.Get(ctx, providerID)
			return sdk.Empty{}, payout.PayClaim(ctx, &row, claim, 100, payout.ServiceTime{})
		}, provider),
		sdk.Command("accept", func(ctx *sdk.Context, payload payout.Payout) (sdk.LostPaymentResult, error) {
			return payout.AcceptLostPayout(ctx, sdk.LostPayment[payout.Payout]{Key: "K", Payload: payload})
		}, provider))
	harness := sdktest.New(t, payoutModule)
	harness.DisableReplay()
	for _, claimID := range []string{"C1", "C2"} {
		_, err := sdktest.Call[sdk.Empty](harness, "pay", newReference(claimID))
		require.NoError(t, err)
	}
	require.NoError(t, harness.Decline(harness.GetPendingIntents()[0], "closed account"))
	result, err := sdktest.Call[sdk.LostPaymentResult](harness, "accept", payout.Payout{ClaimReference: lost, AmountCents: 100})
	require.NoError(t, err)
	return result
}

// Lost history declined C2, reversed C1 and reissued the difference, which equals the failed payout of C1.
func TestLostReissueMayReplacePendingPayoutsWhateverItsAmount(t *testing.T) {
	reissue := payout.ClaimReference{ClaimID: "reissue/" + providerID + "/1", ProviderID: providerID}
	require.True(t, acceptAfterClaims(t, reissue).ReplacesEarlier)
}

func TestLostPayoutMayReplaceThatOfItsClaimInAnotherLetterCase(t *testing.T) {
	for claimID, expected := range map[string]bool{"c2": true, "C2": false, "c3": false} {
		require.Equal(t, expected, acceptAfterClaims(t, newReference(claimID)).ReplacesEarlier, claimID)
	}
}
