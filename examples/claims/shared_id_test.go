package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

var tenantIDs = []string{providerID, "second", "third"}

func newTenantFixture(t *testing.T) *fixture {
	f := newFixture(t, newPlan(0, 0, 0))
	for _, tenant := range tenantIDs[1:] {
		requireResult[sdk.Empty](f, "register_provider", payout.AccountRequest{ProviderID: tenant, BankAccount: "account-1"})
	}
	return f
}

// callForProvider returns the code of a rejection, or "". It settles every payout.
func (f *fixture) callForProvider(provider string, isTenant bool, name string, claim adjudication.SubmitClaimRequest) string {
	if claim.ProviderID = provider; isTenant {
		f.SetCaller(sdk.Caller{Subject: "clinic", Tenant: provider})
	}
	var err error
	if name == "reverse_claim" {
		_, err = sdktest.Call[adjudication.Result](f.Harness, name, claim.GetReference())
	} else {
		_, err = sdktest.Call[adjudication.Result](f.Harness, name, claim)
	}
	f.SetCaller(sdk.Caller{Subject: "service"})
	for range f.GetPendingIntents() {
		f.settleOldestPayout()
	}
	return sdktest.GetRejectionCode(err)
}

func TestTenantsDoNotShareTheClaimIDsOfAMember(t *testing.T) {
	f := newTenantFixture(t)
	require.Empty(t, f.callForProvider("second", true, "submit_claim", newClaim("C1", 1)))
	require.Empty(t, f.callForProvider(providerID, true, "submit_claim", newClaim("C1", 100)))
	require.Empty(t, f.callForProvider(providerID, true, "replace_claim", newClaim("C1", 150)))
	require.Equal(t, "duplicate_claim", f.callForProvider(providerID, true, "submit_claim", newClaim("c1", 100)))
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 150, PayoutIssuedCents: 150, PayoutSettledCents: 150}, f.getLedger())
	for provider, expectedCents := range map[string]int64{"": 1, "second": 1, providerID: 150, "third": 0, strings.Repeat("p", 600): 0} {
		query := adjudication.GetClaimRequest{ClaimID: "C1", MemberID: memberID, ProviderID: provider}
		result, err := sdktest.Call[adjudication.GetClaimResult](f.Harness, "get_claim", query)
		require.Equal(t, expectedCents, result.PlanPaidCents)
		require.Equal(t, expectedCents == 0, sdktest.GetRejectionCode(err) == "unknown_claim")
	}
}

func TestTenantCannotTakeTheClaimIDOfACallerWithoutATenant(t *testing.T) {
	for _, takenID := range []string{"C1", "c1"} {
		f := newTenantFixture(t)
		require.Empty(t, f.callForProvider("second", true, "submit_claim", newClaim(takenID, 1)))
		require.Empty(t, f.callForProvider("third", true, "submit_claim", newClaim(takenID, 100)))
		require.Empty(t, f.callForProvider("third", true, "reverse_claim", newClaim(takenID, 100)))
		require.Empty(t, f.callForProvider(providerID, false, "submit_claim", newClaim("C1", 100)))
		require.Equal(t, "duplicate_claim", f.callForProvider(providerID, false, "submit_claim", newClaim("C1", 100)))
		require.Empty(t, f.callForProvider(providerID, false, "replace_claim", newClaim("C1", 150)))
		stored := requireResult[adjudication.GetClaimResult](f, "get_claim", adjudication.GetClaimRequest{ClaimID: "C1", MemberID: memberID})
		require.EqualValues(t, 150, stored.PlanPaidCents)
		require.Empty(t, f.callForProvider(providerID, false, "reverse_claim", newClaim("C1", 150)))
	}
}

func TestServiceCannotRepeatTheClaimOfATenantUnderAnotherProvider(t *testing.T) {
	f := newTenantFixture(t)
	for index, tenant := range tenantIDs[1:] { // The second one's claim is shared.
		require.Empty(t, f.callForProvider(tenant, true, "submit_claim", newClaim("C1", 100+int64(index))))
		require.Equal(t, "duplicate_claim", f.callForProvider(providerID, false, "submit_claim", newClaim("c1", 100+int64(index))))
	}
}

func TestServiceCannotRepeatAnyRevisionOfATenantsClaim(t *testing.T) {
	f := newTenantFixture(t)
	f.SetTime(f.parseDate("2027-12-01"))
	revisions := []adjudication.SubmitClaimRequest{
		newDatedClaim("C1", "2027-06-05", 100), newDatedClaim("C1", "2027-06-05", 150), newDatedClaim("C1", "2027-06-03", 150),
		newDatedClaim("C1", "2027-06-07", 80), newDatedClaim("C1", "2027-06-04", 100),
	}
	name := "submit_claim"
	for index, revision := range revisions {
		require.Empty(t, f.callForProvider("second", true, name, revision))
		for _, copied := range revisions[:index+1] {
			require.Equal(t, "duplicate_claim", f.callForProvider(providerID, false, "submit_claim", copied), "revision %d: %+v", index, copied)
		}
		name = "replace_claim"
	}
	require.Empty(t, f.callForProvider(providerID, false, "submit_claim", newDatedClaim("C1", "2027-06-05", 120)))
}

// callAsFifthRelease submits or replaces the claim C1 of a tenant. That release's module leaves BilledHistoryCents as it is, as an unknown field.
func (f *fixture) callAsFifthRelease(name string, billedCents int64) {
	var previous adjudication.Claim
	require.NoError(f.t, f.Run(func(ctx *sdk.Context) error {
		previous, _ = claimTable.Get(ctx, memberID, "C1")
		return nil
	}))
	require.Empty(f.t, f.callForProvider("second", true, name, newClaim("C1", billedCents)))
	require.NoError(f.t, f.Run(func(ctx *sdk.Context) error {
		stored, _ := claimTable.Get(ctx, memberID, "C1")
		stored.BilledHistoryCents = previous.BilledHistoryCents
		claimTable.Put(ctx, memberID, "C1", stored)
		return nil
	}))
}

func TestTenantsClaimWithoutItsBilledHistoryBarsItsIDUntilItIsReversed(t *testing.T) {
	for _, name := range []string{"submit_claim", "replace_claim"} {
		f := newTenantFixture(t)
		if name == "replace_claim" {
			require.Empty(t, f.callForProvider("second", true, "submit_claim", newClaim("C1", 100)))
		}
		f.callAsFifthRelease(name, 150)
		require.Equal(t, "duplicate_claim", f.callForProvider(providerID, false, "submit_claim", newClaim("C1", 7)), name)
		require.Empty(t, f.callForProvider("second", true, "replace_claim", newClaim("C1", 100)))
		require.Equal(t, "duplicate_claim", f.callForProvider(providerID, false, "submit_claim", newClaim("C1", 7)), name)
		require.Empty(t, f.callForProvider("second", true, "reverse_claim", newClaim("C1", 100)))
		require.Empty(t, f.callForProvider(providerID, false, "submit_claim", newClaim("C1", 7)))
	}
}

func TestServiceCannotRepeatARevisionThatTheFifthReleaseHasUndone(t *testing.T) {
	f := newTenantFixture(t)
	require.Empty(t, f.callForProvider("second", true, "submit_claim", newClaim("C1", 100)))
	f.callAsFifthRelease("replace_claim", 150)
	f.callAsFifthRelease("replace_claim", 100)
	knownbug.ExpectFailure(t, "rollback_hides_claim_revision", func() error {
		if code := f.callForProvider(providerID, false, "submit_claim", newClaim("C1", 150)); code != "duplicate_claim" {
			return fmt.Errorf("the rejection code of a copy of revision 1 is %q, expected duplicate_claim", code)
		}
		return nil
	})
}

func TestBilledHistoryOfATenantsClaimIsBounded(t *testing.T) {
	f := newTenantFixture(t)
	require.Empty(t, f.callForProvider("second", true, "submit_claim", newClaim("C1", 200)))
	for billedCents := int64(199); billedCents >= 100; billedCents-- {
		require.Empty(t, f.callForProvider("second", true, "replace_claim", newClaim("C1", billedCents)))
	}
	require.Equal(t, "invalid_claim", f.callForProvider("second", true, "replace_claim", newClaim("C1", 99)))
	require.Empty(t, f.callForProvider("second", true, "replace_claim", newClaim("C1", 100)))
	require.Equal(t, "duplicate_claim", f.callForProvider(providerID, false, "submit_claim", newClaim("C1", 200)))
	require.Empty(t, f.callForProvider(providerID, false, "submit_claim", newClaim("C1", 99)))
}

func TestLostPayoutOfATenantBarsItsIDOnlyUntilItsClaimIsStored(t *testing.T) {
	f := newTenantFixture(t)
	f.reportLostClaim(t)
	require.Equal(t, "duplicate_claim", f.callForProvider("second", false, "submit_claim", newClaim("C1", 7)))
	require.Empty(t, f.callForProvider(providerID, true, "submit_claim", newClaim("C1", 100)))
	require.Empty(t, f.callForProvider("second", false, "submit_claim", newClaim("C1", 7)))
	require.Empty(t, f.callForProvider("second", false, "replace_claim", newClaim("C1", 8)))
}

func TestSharedClaimIDsFollowTheModelThroughExpiry(t *testing.T) {
	type modelClaim struct {
		id, provider         string
		isTenant, isReversed bool
		// day is the latest of any revision.
		day           int
		cents         int64
		revisionCents []int64
	}
	for seed := range uint64(100) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newTenantFixture(t)
		f.DisableReplay()
		f.SetTime(f.parseDate("2027-12-01"))
		formatDay := func(day int) string { return f.parseDate("2027-06-01").AddDate(0, 0, day).Format("2006-01-02") }
		var claims []*modelClaim
		floorDay, payableCents := 0, map[string]int64{}
		for range 60 {
			if random.IntN(8) == 0 {
				floorDay++
				storedCount := len(claims)
				claims = slices.DeleteFunc(claims, func(stored *modelClaim) bool { return stored.day < floorDay })
				require.Equal(t, 2*(storedCount-len(claims)), f.expireBefore(formatDay(floorDay)), "seed %d", seed)
			}
			request := &modelClaim{
				id: []string{"C1", "c1", "C10"}[random.IntN(3)], provider: tenantIDs[random.IntN(3)], isTenant: random.IntN(4) > 0,
				day: floorDay + random.IntN(3), cents: 1 + random.Int64N(3),
			}
			request.revisionCents = []int64{request.cents}
			name, expectedCode := []string{"submit_claim", "submit_claim", "replace_claim", "reverse_claim"}[random.IntN(4)], ""
			index := slices.IndexFunc(claims, func(stored *modelClaim) bool { return stored.id == request.id && stored.provider == request.provider })
			switch {
			case name == "submit_claim" && slices.ContainsFunc(claims, func(stored *modelClaim) bool {
				isSameService := !stored.isReversed && request.day <= stored.day && slices.Contains(stored.revisionCents, request.cents)
				return strings.EqualFold(stored.id, request.id) && (stored.provider == request.provider || !stored.isTenant || !request.isTenant && isSameService)
			}):
				expectedCode = "duplicate_claim"
			case name == "submit_claim":
				claims = append(claims, request)
				payableCents[request.provider] += request.cents
			case index < 0:
				expectedCode = "unknown_claim"
			case claims[index].isReversed:
				expectedCode = "already_reversed"
			case name == "replace_claim":
				payableCents[request.provider] += request.cents - claims[index].cents
				request.day = min(request.day, claims[index].day) // A later one can outlive the date in the payout's key.
				claims[index].cents, claims[index].revisionCents = request.cents, append(claims[index].revisionCents, request.cents)
			default:
				payableCents[request.provider] -= claims[index].cents
				claims[index].isReversed = true
			}
			code := f.callForProvider(request.provider, request.isTenant, name, newDatedClaim(request.id, formatDay(request.day), request.cents))
			require.Equal(t, expectedCode, code, "seed %d: %s %+v", seed, name, request)
			ledger := requireResult[payout.Ledger](f, "get_ledger", payout.ProviderRequest{ProviderID: request.provider})
			require.Equal(t, payableCents[request.provider], ledger.PayableCents, "seed %d", seed)
		}
	}
}

// The lost claim has paid 100 cents, and its replacement 50. Each order of the steps after the loss must leave the provider with what is payable.
func TestLostClaimWithASharedIDIsPaidOnce(t *testing.T) {
	for seed := range uint64(400) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newTenantFixture(t)
		f.DisableReplay()
		require.Empty(t, f.callForProvider("second", true, "submit_claim", newClaim("C1", 1)))
		for revision, amountCents := range []int64{100, 50} {
			lost := payout.Payout{ClaimReference: newReference("C1"), BankAccount: "account-1", AmountCents: amountCents, Revision: int64(revision)}
			require.NoError(t, sdktest.ReportLostPayment(f.Harness, "payout", sdk.LostPayment[payout.Payout]{Key: "K", Payload: lost}))
		}
		bankCents, unclaimedCents := int64(150), int64(150)
		if seed < 200 {
			f.SetCaller(sdk.Caller{Subject: "clinic", Tenant: providerID})
		}
		callAndPay := func(name string, claim adjudication.SubmitClaimRequest) {
			if random.IntN(2) == 0 {
				f.DeliverSends() // They end the reservation, since another provider has the ID.
			}
			_, err := sdktest.Call[adjudication.Result](f.Harness, name, claim)
			require.NoError(t, err)
			if claim.ClaimID == "C1" {
				unclaimedCents = 150 - claim.Lines[0].BilledCents
			}
			if random.IntN(2) == 0 || claim.ClaimID == "last" {
				f.reissuePayouts()
			}
			for _, sent := range f.getPendingPayouts() {
				require.False(t, sent.ClaimID == "C1" && sent.Revision < 2, "seed %d: a lost key is emitted again", seed)
				bankCents += sent.AmountCents
				f.settleOldestPayout()
			}
			require.LessOrEqual(t, bankCents, f.getLedger().PayableCents+unclaimedCents, "seed %d", seed)
		}
		for index, name := range []string{"submit_claim", "replace_claim"} {
			if random.IntN(2) == 0 {
				callAndPay("submit_claim", newClaim("before_"+name, 1+random.Int64N(200)))
			}
			callAndPay(name, newClaim("C1", 100+50*int64(index)))
		}
		callAndPay("submit_claim", newClaim("last", 1000))
		ledger := f.getLedger()
		require.Equal(t, []int64{bankCents, bankCents, 0}, []int64{ledger.PayableCents, ledger.PayoutSettledCents, ledger.OverpaymentCents}, "seed %d", seed)
	}
}

// reportLostClaim books a lost payout of 100 cents for the claim C1 of providerID.
func (f *fixture) reportLostClaim(t *testing.T) {
	lost := payout.Payout{ClaimReference: newReference("C1"), BankAccount: "account-1", AmountCents: 100}
	require.NoError(t, sdktest.ReportLostPayment(f.Harness, "payout", sdk.LostPayment[payout.Payout]{Key: "K", Payload: lost}))
	f.DeliverSends()
}

func TestLostPayoutDoesNotBarTheClaimOfAnotherTenant(t *testing.T) {
	for _, isStored := range []bool{false, true} {
		f := newTenantFixture(t)
		if isStored {
			require.Empty(t, f.callForProvider("second", true, "submit_claim", newClaim("C1", 1)))
		}
		f.reportLostClaim(t)
		require.Equal(t, "duplicate_claim", f.callForProvider("third", false, "submit_claim", newClaim("C1", 1)))
		if !isStored {
			require.Empty(t, f.callForProvider("second", true, "submit_claim", newClaim("c1", 1)))
		}
		claimID := map[bool]string{false: "c1", true: "C1"}[isStored]
		require.Empty(t, f.callForProvider("second", true, "replace_claim", newClaim(claimID, 7)))
		f.DeliverSends()

		require.Empty(t, f.callForProvider(providerID, true, "submit_claim", newClaim("C1", 100)))
		require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 100, PayoutSettledCents: 100}, f.getLedger())
	}
}

// A service has filed the lost claim under the wrong provider, and the right one now submits it as a tenant.
func TestLostClaimThatAnotherTenantRepeatsIsPayableOnce(t *testing.T) {
	f := newTenantFixture(t)
	f.reportLostClaim(t)
	require.Empty(t, f.callForProvider("second", true, "submit_claim", newClaim("c1", 100)))
	f.DeliverSends()
	require.Equal(t, "duplicate_claim", f.callForProvider(providerID, false, "submit_claim", newClaim("C1", 100)))
	require.Empty(t, f.callForProvider(providerID, false, "submit_claim", newClaim("C2", 130)))
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 130, PayoutIssuedCents: 130, PayoutSettledCents: 130}, f.getLedger())
}
