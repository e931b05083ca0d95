package main

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func (f *fixture) parseDate(date string) time.Time {
	parsed, err := time.Parse(time.DateOnly, date)
	require.NoError(f.t, err)
	return parsed
}

// expireBefore returns the number of deleted rows, of which a claim has two.
func (f *fixture) expireBefore(date string) int {
	f.RaiseExpiryFloor(f.parseDate(date))
	return f.ExpireRows()
}

func newDatedClaim(claimID, serviceDate string, billedCents int64) adjudication.SubmitClaimRequest {
	claim := newClaim(claimID, billedCents)
	claim.ServiceDate = serviceDate
	return claim
}

func (f *fixture) requireFilingLimit(claim adjudication.SubmitClaimRequest) {
	f.t.Helper()
	requireRejection[adjudication.Result](f, "filing_limit", "replace_claim", claim)
	requireRejection[adjudication.Result](f, "filing_limit", "reverse_claim", newReference(claim.ClaimID))
}

func TestExpiredClaimIsNotPaidAgain(t *testing.T) {
	f := newSettledClaimFixture(t)
	requireResult[sdk.Empty](f, "register_provider", payout.AccountRequest{ProviderID: "other", BankAccount: "account-2"})
	ledger := f.getLedger()
	require.Zero(t, f.expireBefore("2027-06-15"))
	requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim("C1", 100))

	f.RaiseExpiryFloor(f.parseDate("2027-06-16"))
	f.requireFilingLimit(newDatedClaim("C1", "2027-07-01", 200))
	require.Equal(t, 2, f.ExpireRows())
	for _, provider := range []string{providerID, "other"} {
		repeated := newClaim("C1", 100)
		repeated.ProviderID = provider
		requireRejection[adjudication.Result](f, "filing_limit", "submit_claim", repeated)
	}
	requireRejection[adjudication.Result](f, "filing_limit", "replace_claim", newClaim("C1", 200))
	requireRejection[adjudication.Result](f, "unknown_claim", "reverse_claim", newReference("C1"))
	require.Empty(t, requireResult[payout.ClaimPage](f, "list_claims", payout.ListClaimsRequest{ProviderID: providerID}).Claims)
	require.Equal(t, ledger, f.getLedger())
}

func TestReusedClaimIDHasKeysOfItsOwn(t *testing.T) {
	f := newSettledClaimFixture(t)
	f.replaceClaim(newClaim("C1", 150))
	f.settleOldestPayout()
	for _, serviceDate := range []string{"2027-07-01", "2027-08-01"} {
		require.Equal(t, 2, f.expireBefore(serviceDate))
		// The harness refuses a key that it has ever seen.
		f.submitClaim(newDatedClaim("C1", serviceDate, 100))
		f.replaceClaim(newDatedClaim("C1", serviceDate, 150))
		original, correction := newPayout(0, 100), newPayout(1, 50)
		original.ServiceDate, correction.ServiceDate = serviceDate, serviceDate
		require.Equal(t, []payout.Payout{original, correction}, f.getPendingPayouts())
		require.Equal(t, sdk.EffectKey(memberID, "C1", "0", serviceDate), f.GetPendingIntents()[0].BusinessKey)
		f.settleOldestPayout()
		f.settleOldestPayout()
	}
	require.Equal(t, payout.Ledger{ClaimCount: 3, PayableCents: 450, PayoutIssuedCents: 450, PayoutSettledCents: 450}, f.getLedger())
}

func TestClaimStaysUntilEveryPayoutIsSettledOrReissued(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("C1", 100))
	f.replaceClaim(newClaim("C1", 150))
	for _, advance := range []func(){f.settleOldestPayout, f.declineOldestPayout, func() { f.reissuePayouts() }} {
		require.Zero(t, f.expireBefore("2027-07-01"))
		requireResult[adjudication.GetClaimResult](f, "get_claim", adjudication.GetClaimRequest{ClaimID: "C1", MemberID: memberID})
		requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newDatedClaim("C1", "2027-07-01", 100))
		advance()
	}
	require.Equal(t, 2, f.ExpireRows())
	f.settleOldestPayout()
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 150, PayoutIssuedCents: 150, PayoutSettledCents: 150}, f.getLedger())
}

func TestClaimExpiresByTheLatestDateOfAnyRevision(t *testing.T) {
	f := newSettledClaimFixture(t)
	f.replaceClaim(newDatedClaim("C1", "2027-03-01", 100))
	require.Zero(t, f.expireBefore("2027-06-15"))
	requireRejection[adjudication.Result](f, "filing_limit", "replace_claim", newDatedClaim("C1", "2027-03-01", 100))
	f.replaceClaim(newDatedClaim("C1", "2027-09-01", 100))
	require.Zero(t, f.expireBefore("2027-09-01"))
	require.Equal(t, 2, f.expireBefore("2027-09-02"))
}

func TestIncreaseIsRefusedOnceTheDateOfItsKeyIsBelowTheFloor(t *testing.T) {
	f := newSettledClaimFixture(t)
	f.expireBefore("2027-07-01")
	f.submitClaim(newDatedClaim("C2", "2027-07-01", 100))
	f.replaceClaim(newDatedClaim("C2", "2027-08-01", 150))
	f.expireBefore("2027-07-02")
	requireRejection[adjudication.Result](f, "filing_limit", "replace_claim", newDatedClaim("C2", "2027-08-01", 200))
	f.replaceClaim(newDatedClaim("C2", "2027-08-01", 120))
}

func TestClaimOfAnEarlierReleaseExpiresAfterAnyDateThatItCanHave(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.SetTime(f.parseDate("2027-06-14").Add(23 * time.Hour))
	f.storeUncheckedClaims(0, "C1", "C2", "C3")
	require.Zero(t, f.expireBefore("2027-06-15"))
	f.reverseClaim("C2")
	f.replaceClaim(newDatedClaim("C3", "2027-06-15", 0))
	require.Zero(t, f.expireBefore("2027-06-16"))

	// The first release accepted any date of the claim's year.
	require.Zero(t, f.expireBefore("2027-12-31"))
	f.SetTime(f.parseDate("2028-01-01"))
	requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newDatedClaim("C1", "2027-12-31", 100))
	require.Equal(t, 6, f.expireBefore("2028-01-01"))
}

// storeOrphanedClaim stores a member's row whose provider's row an earlier release has deleted.
func (f *fixture) storeOrphanedClaim(claimID string, serviceEndUnixSeconds int64) {
	require.NoError(f.t, f.Run(func(ctx *sdk.Context) error {
		claimTable.Put(ctx, memberID, claimID, adjudication.Claim{ProviderID: providerID, Year: 2027, ServiceEndUnixSeconds: serviceEndUnixSeconds})
		return nil
	}))
}

func TestJobDeletesOnlyTheOrphanedClaimsBelowTheFloor(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("pending", 100))
	f.storeOrphanedClaim("dated", f.parseDate("2027-06-15").Unix())
	f.storeOrphanedClaim("undated", 0)
	listClaimsAfterJob := func(jobID string) (claimIDs []string) {
		_, err := sdktest.Call[sdk.Empty](f.Harness, "delete_orphaned_claims", orphanSearchRequest{JobID: jobID})
		require.NoError(t, err)
		require.Len(t, f.RunJobs(), 1)
		for _, claimID := range []string{"pending", "dated", "undated"} {
			if _, err := sdktest.Call[adjudication.GetClaimResult](f.Harness, "get_claim", adjudication.GetClaimRequest{ClaimID: claimID, MemberID: memberID}); err == nil {
				claimIDs = append(claimIDs, claimID)
			}
		}
		return claimIDs
	}
	require.Equal(t, []string{"pending", "dated", "undated"}, listClaimsAfterJob("without-floor"))
	require.Zero(t, f.expireBefore("2027-12-31"))
	f.requireFilingLimit(newDatedClaim("undated", "2027-12-31", 100))
	require.Equal(t, []string{"pending", "undated"}, listClaimsAfterJob("first"))
	require.Zero(t, f.expireBefore("2028-01-01"))
	require.Equal(t, []string{"pending"}, listClaimsAfterJob("second"))
}

func TestLostPayoutOfAReusedIDIsNotTakenForTheEarlierClaim(t *testing.T) {
	lost := newPayout(0, 70)
	lost.ServiceDate = "2027-07-01"
	f := newSettledClaimFixture(t)
	f.acceptLostPayouts(lost)
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 170, PayoutSettledCents: 170, OverpaymentCents: 70}, f.getLedger())
	require.Equal(t, 2, f.expireBefore("2027-07-01"))
	f.submitClaim(newDatedClaim("C1", "2027-07-01", 70))
	require.Empty(t, f.GetPendingIntents())
	require.Equal(t, payout.Ledger{ClaimCount: 2, PayableCents: 170, PayoutIssuedCents: 170, PayoutSettledCents: 170}, f.getLedger())

	f = newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("C1", 100))
	require.Equal(t, []string{"member_id", "claim_id", "revision"}, f.acceptLostPayouts(lost))
	f.declineOldestPayout()
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 100, PayoutSettledCents: 70, PayoutFailedCents: 30}, f.getLedger())
}

func TestLostDatedPayoutCoversAResubmissionWithoutAFloor(t *testing.T) {
	lost := newPayout(0, 100)
	lost.ServiceDate = "2027-06-15"
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("C1", 100))
	require.Equal(t, []string{"member_id", "claim_id", "revision"}, f.acceptLostPayouts(lost))
	f.declineOldestPayout()
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 100, PayoutSettledCents: 100}, f.getLedger())
}

func TestRandomCommandsUnderARisingFloorPayEachClaimOnce(t *testing.T) {
	for seed := range uint64(30) {
		f, random := newFixture(t, newPlan(0, 0, 0)), rand.New(rand.NewPCG(seed, 0))
		f.DisableReplay()
		floor, isAccepted := f.parseDate("2027-02-01"), map[[2]string]bool{}
		var bankCents, deletedCount int64
		answerPayout := func(isApplied bool) {
			intent := f.GetPendingIntents()[random.IntN(len(f.GetPendingIntents()))]
			require.NoError(t, f.DeliverAnswer(intent, sdktest.Answer{Applied: isApplied}))
			if isApplied {
				bankCents += sdktest.GetPayload[payout.Payout](f.Harness, intent).AmountCents
			}
		}
		for range 400 {
			claim := newDatedClaim(strconv.Itoa(random.IntN(4)), floor.AddDate(0, 0, random.IntN(6)-3).Format(time.DateOnly), 1+random.Int64N(100))
			var err error
			switch choice, name := random.IntN(12), [2]string{claim.ClaimID, claim.ServiceDate}; {
			case choice < 5:
				handler := []string{"submit_claim", "replace_claim"}[choice/3]
				if _, err = sdktest.Call[adjudication.Result](f.Harness, handler, claim); err == nil {
					require.False(t, handler == "submit_claim" && isAccepted[name], "seed %d: claim %v is accepted again", seed, name)
					isAccepted[name] = true
				}
			case choice < 6:
				_, err = sdktest.Call[adjudication.Result](f.Harness, "reverse_claim", newReference(claim.ClaimID))
			case choice < 7:
				_, err = sdktest.Call[payout.ReissueResult](f.Harness, "reissue_payouts", payout.ProviderRequest{ProviderID: providerID})
			case choice < 9:
				floor = floor.AddDate(0, 0, 1)
				deletedCount += int64(f.expireBefore(floor.Format(time.DateOnly)))
			case len(f.GetPendingIntents()) > 0:
				answerPayout(random.IntN(4) > 0)
			}
			require.NotContains(t, sdktest.GetRejectionCode(err), "handler_", "seed %d: %v", seed, err)
		}
		for range 2 {
			for len(f.GetPendingIntents()) > 0 {
				answerPayout(true)
			}
			f.reissuePayouts()
		}
		ledger := f.getLedger()
		require.Equal(t, ledger.PayableCents+ledger.OverpaymentCents, bankCents, "seed %d", seed)
		require.Equal(t, [2]int64{bankCents, bankCents}, [2]int64{ledger.PayoutIssuedCents, ledger.PayoutSettledCents}, "seed %d", seed)
		require.Greater(t, deletedCount, int64(20))
		f.expireBefore("2029-01-01")
		require.Len(t, f.DumpRows(), 2, "only the member and the provider remain")
	}
}
