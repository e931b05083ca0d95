package matching

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/internal/knownbug"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestLostClaimResubmittedForAnotherProviderBeforeMatchingIsNotPaidAgain(t *testing.T) {
	module := payout.NewModule()
	module.Handlers = append(module.Handlers, sdk.Command("pay", func(ctx *sdk.Context, claim payout.ClaimReference) (sdk.Empty, error) {
		return sdk.Empty{}, payout.PayClaim(ctx, payout.Provider{BankAccount: "A"}, claim, 100)
	}, payout.DeclareProvider()))
	harness, claim := sdktest.New(t, module), payout.ClaimReference{ClaimID: "C1", MemberID: "M", ProviderID: "P1"}
	lost := sdk.LostPayment[payout.Payout]{Key: "K", Payload: payout.Payout{ClaimReference: claim, BankAccount: "A", AmountCents: 100}}
	claim.ProviderID = "P2"
	_, err := sdktest.Call[sdk.Empty](harness, "pay", claim)
	require.NoError(t, err)
	require.NoError(t, sdktest.ReportLostPayment(harness, "payout", lost))
	knownbug.ExpectFailure(t, "backup/resubmitted_case_variant", func() error {
		if len(harness.GetPendingIntents()) > 0 {
			return errors.New("the claim is paid to both providers")
		}
		return nil
	})
}
