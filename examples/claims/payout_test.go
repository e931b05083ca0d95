package main

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestClaimEmitsOnePayout(t *testing.T) {
	f := newFixture(t, newPlan(100, 0, 100))
	f.submitClaim(newClaim("C1", 100))
	require.Empty(t, f.GetPendingIntents(), "the plan pays nothing")
	f.submitClaim(newClaim("C2", 300, 400))
	require.Equal(t, []payout.Payout{{ClaimReference: newReference("C2"), BankAccount: "account-1", AmountCents: 700}}, f.getPendingPayouts())
	// A change to the effect's name, entity or business key would pay resubmitted claims twice.
	intent := f.GetPendingIntents()[0]
	require.Equal(t, []string{"payout", "bank", "provider", providerID, "7:r05/M172:C2"},
		[]string{intent.Effect, intent.Gateway, intent.EntityType, intent.EntityID, intent.BusinessKey})
	f.settleOldestPayout()
	require.Equal(t, payout.Ledger{ClaimCount: 2, PayableCents: 700, PayoutIssuedCents: 700, PayoutSettledCents: 700}, f.getLedger())
}

func TestRecoveryTakesOnlyOverpaymentAboveFailedPayouts(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("C1", 500))
	f.submitClaim(newClaim("C2", 200))
	f.settleOldestPayout()
	f.declineOldestPayout()
	f.reverseClaim("C1")

	f.submitClaim(newClaim("C3", 100))
	require.Empty(t, f.GetPendingIntents(), "all 100 cents are recovered")
	f.submitClaim(newClaim("C4", 1000))
	require.EqualValues(t, 800, f.getPendingPayouts()[0].AmountCents)
	require.Equal(t, payout.Ledger{
		ClaimCount: 3, PayableCents: 1300, PayoutIssuedCents: 1500, PayoutSettledCents: 500, PayoutFailedCents: 200, OverpaymentCents: 200,
	}, f.getLedger())

	require.Equal(t, payout.ReissueResult{NettedCents: 200}, f.reissuePayouts())
	require.Len(t, f.GetPendingIntents(), 1)
	require.Equal(t, payout.Ledger{ClaimCount: 3, PayableCents: 1300, PayoutIssuedCents: 1300, PayoutSettledCents: 500}, f.getLedger())
}

func TestReissuePaysRemainderToCurrentAccount(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	require.Zero(t, f.reissuePayouts())
	f.submitClaim(newClaim("C1", 500))
	f.submitClaim(newClaim("C2", 200))
	f.declineOldestPayout()
	f.declineOldestPayout()
	f.reverseClaim("C2")
	requireResult[sdk.Empty](f, "update_provider", payout.AccountRequest{ProviderID: providerID, BankAccount: "account-2"})

	require.Equal(t, payout.ReissueResult{NettedCents: 200, ReissuedCents: 500}, f.reissuePayouts())
	require.Zero(t, f.reissuePayouts())
	require.Equal(t, []payout.Payout{{
		ClaimReference: payout.ClaimReference{ClaimID: "reissue/r09/P3/1", ProviderID: providerID}, BankAccount: "account-2", AmountCents: 500,
	}}, f.getPendingPayouts())

	f.declineOldestPayout()
	require.Equal(t, payout.ReissueResult{ReissuedCents: 500}, f.reissuePayouts())
	require.Equal(t, "0:16:reissue/r09/P3/2", f.GetPendingIntents()[0].BusinessKey)
	f.settleOldestPayout()
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 500, PayoutIssuedCents: 500, PayoutSettledCents: 500}, f.getLedger())
}

func TestReissueAfterLostHistoryUsesNoNewKey(t *testing.T) {
	lost, restored := newFixture(t, newPlan(0, 0, 0)), newFixture(t, newPlan(0, 0, 0))
	for _, f := range []*fixture{lost, restored} {
		f.submitClaim(newClaim("C1", 100))
		f.declineOldestPayout()
	}
	lost.submitClaim(newClaim("C2", 50))
	lost.declineOldestPayout()
	require.EqualValues(t, 150, lost.reissuePayouts().ReissuedCents)

	// The restored history groups the failures differently. The bank refuses the reused key with its new amount.
	require.EqualValues(t, 100, restored.reissuePayouts().ReissuedCents)
	require.Equal(t, lost.GetPendingIntents()[0].Key, restored.GetPendingIntents()[0].Key)
	restored.submitClaim(newClaim("C2", 50))
	require.NoError(t, restored.Decline(restored.GetPendingIntents()[1], ""))
	requireRejection[payout.ReissueResult](restored, "reissue_pending", "reissue_payouts", payout.ProviderRequest{ProviderID: providerID})
}

func TestListClaims(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("C1", 0))
	for _, claimID := range []string{"C2", "C3", "C4", "C5"} {
		f.submitClaim(newClaim(claimID, 100))
	}
	f.settleOldestPayout()
	f.declineOldestPayout()
	f.reissuePayouts()
	f.declineOldestPayout()
	f.reverseClaim("C2")

	var summaries []string
	request := payout.ListClaimsRequest{ProviderID: providerID, Limit: 2}
	for range 3 {
		page := requireResult[payout.ClaimPage](f, "list_claims", request)
		for _, claim := range page.Claims {
			summaries = append(summaries, claim.ClaimID+" "+claim.Status+" "+claim.PayoutStatus)
		}
		request.Cursor = page.NextCursor
	}
	require.Empty(t, request.Cursor)
	require.Equal(t, []string{
		"C1 adjudicated none", "C2 reversed settled", "C3 adjudicated reissued", "C4 adjudicated failed", "C5 adjudicated pending",
	}, summaries)

	for _, request := range []payout.ListClaimsRequest{{Limit: -1}, {Limit: 1001}, {Cursor: strings.Repeat("x", 513)}} {
		request.ProviderID = providerID
		requireRejection[payout.ClaimPage](f, "invalid_claim", "list_claims", request)
	}
}

// ledgerModel tracks what the ledger must show from the results and the bank's side alone.
type ledgerModel struct {
	*fixture
	random       *rand.Rand
	activeClaims []string
	results      map[string]adjudication.Result
	settledCents int64
}

func (m *ledgerModel) runRandomOperation(claimID string) {
	intents := m.GetPendingIntents()
	switch choice := m.random.IntN(10); {
	case choice < 2 && len(m.activeClaims) > 0:
		index := m.random.IntN(len(m.activeClaims))
		require.Equal(m.t, m.results[m.activeClaims[index]], m.reverseClaim(m.activeClaims[index]))
		m.activeClaims = append(m.activeClaims[:index], m.activeClaims[index+1:]...)
	case choice < 4 && len(intents) > 0:
		require.NoError(m.t, m.Decline(intents[m.random.IntN(len(intents))], ""))
	case choice < 6 && len(intents) > 0:
		m.settlePayout(intents[m.random.IntN(len(intents))])
	case choice == 6:
		_, err := sdktest.Call[payout.ReissueResult](m.Harness, "reissue_payouts", payout.ProviderRequest{ProviderID: providerID})
		require.Contains(m.t, []string{"", "reissue_pending"}, sdktest.GetRejectionCode(err))
	default:
		claim := newClaim(claimID, m.random.Int64N(1000), m.random.Int64N(1000))
		claim.Lines[0].ProcedureCode = "36415"
		result := m.submitClaim(claim)
		explainedCents := result.PlanPaidCents
		for _, adjustment := range result.Adjustments {
			require.Positive(m.t, adjustment.AmountCents)
			explainedCents += adjustment.AmountCents
		}
		require.Equal(m.t, claim.Lines[0].BilledCents+claim.Lines[1].BilledCents, explainedCents)
		m.results[claimID], m.activeClaims = result, append(m.activeClaims, claimID)
	}
}

func (m *ledgerModel) settlePayout(intent sdktest.Intent) {
	m.settledCents += sdktest.GetPayload[payout.Payout](m.Harness, intent).AmountCents
	require.NoError(m.t, m.Apply(intent))
}

func (m *ledgerModel) requireInvariants() {
	var payableCents, deductibleCents, coinsuranceCents, pendingCents int64
	for _, claimID := range m.activeClaims {
		payableCents += m.results[claimID].PlanPaidCents
		deductibleCents += m.results[claimID].DeductibleCents
		coinsuranceCents += m.results[claimID].CoinsuranceCents
	}
	for _, pending := range m.getPendingPayouts() {
		require.Positive(m.t, pending.AmountCents)
		pendingCents += pending.AmountCents
	}
	ledger, spent := m.getLedger(), m.checkEligibility("2027-06-15")
	require.Len(m.t, m.activeClaims, int(ledger.ClaimCount))
	require.Equal(m.t, payableCents, ledger.PayableCents)
	require.Equal(m.t, payableCents, ledger.PayoutIssuedCents-ledger.OverpaymentCents)
	require.Equal(m.t, m.settledCents, ledger.PayoutSettledCents)
	require.Equal(m.t, pendingCents, ledger.PayoutIssuedCents-ledger.PayoutSettledCents-ledger.PayoutFailedCents)
	require.GreaterOrEqual(m.t, min(ledger.OverpaymentCents, ledger.PayoutFailedCents), int64(0))
	require.Equal(m.t, deductibleCents, spent.DeductibleMetCents)
	require.Equal(m.t, deductibleCents+coinsuranceCents, spent.OutOfPocketCents)
}

func TestLedgerInvariantsUnderRandomOperations(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			plan := newPlan(random.Int64N(3000), random.Int64N(101), random.Int64N(10000))
			model := &ledgerModel{fixture: newFixture(t, plan), random: random, results: map[string]adjudication.Result{}}
			for step := range 150 {
				model.runRandomOperation("C" + strconv.Itoa(step))
				model.requireInvariants()
			}
			// Once the bank accepts everything, the provider has received the payable amount plus the overpayment.
			for range 2 {
				for _, intent := range model.GetPendingIntents() {
					model.settlePayout(intent)
				}
				model.reissuePayouts()
			}
			ledger := model.getLedger()
			require.Equal(t, ledger.PayableCents+ledger.OverpaymentCents, model.settledCents)
		})
	}
}
