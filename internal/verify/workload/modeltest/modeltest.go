// Package modeltest compares the claims handlers with package model, on random commands.
package modeltest

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

const (
	seedCount    = 150
	commandCount = 120
	// dayCount days from the start of 2020 precede the harness's clock.
	dayCount = 1200
	memberID = "M"
	// exactTotalsOutcome counts the comparisons of compareDatedTotals that permit only one value.
	exactTotalsOutcome = "check_eligibility exact"
)

// Modules holds the harnesses of the packages adjudication, eligibility and payout, which may be the same.
type Modules struct{ Claims, Members, Providers *sdktest.Harness }

type comparison struct {
	Modules
	t      *testing.T
	random *rand.Rand
	model  *model.Model
	// revisions counts the accepted replacements by claim ID.
	revisions map[string]int64
	// shares is keyed by the claim ID in upper case.
	shares map[string]*datedShare
	// outcomeCounts is keyed by a handler's name, a space and the rejection code.
	outcomeCounts map[string]int
}

// CompareWithModel requires the model's results, payouts, totals and ledgers. createModules returns empty harnesses.
func CompareWithModel(t *testing.T, createModules func(*testing.T) Modules) {
	outcomeCounts := map[string]int{}
	for seed := range uint64(seedCount) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			c := comparison{
				Modules: createModules(t), t: t, random: rand.New(rand.NewPCG(seed, 0)),
				model:     model.New(model.FeeSchedule{"36415": 300}),
				revisions: map[string]int64{}, shares: map[string]*datedShare{}, outcomeCounts: outcomeCounts,
			}
			c.runCommands()
		})
	}
	if outcomeCounts["enroll_member "] == seedCount { // The flag -run may select fewer seeds.
		for _, outcome := range []string{
			"renew_member ", "renew_member invalid_claim", "update_member ", "update_member invalid_claim",
			"replace_claim ", "replace_claim not_covered", "replace_claim unknown_claim", "replace_claim already_reversed",
			"replace_claim unknown_procedure", "submit_claim invalid_claim", "reverse_claim ", exactTotalsOutcome,
		} {
			require.Greater(t, outcomeCounts[outcome], 20, "too few commands have the outcome %q", outcome)
		}
	}
}

func chooseValue[Value any](c *comparison, values ...Value) Value {
	return values[c.random.IntN(len(values))]
}

func formatDay(dayIndex int) string {
	return time.Date(2020, time.January, 1+dayIndex, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

// generateDay returns few distinct and some adjacent day indexes below limit, so that dates meet at boundaries.
func (c *comparison) generateDay(limit int) int { return c.random.IntN(limit)/61*61 - c.random.IntN(2) }

func (c *comparison) runCommands() {
	for _, harness := range []*sdktest.Harness{c.Claims, c.Members, c.Providers} {
		harness.DisableReplay() // It would slow every build of the module.
	}
	for _, providerID := range []string{"P1", "P2"} {
		_, err := sdktest.Call[sdk.Empty](c.Providers, "register_provider", payout.AccountRequest{ProviderID: providerID, BankAccount: "A"})
		c.requireOutcome("register_provider", c.model.RegisterProvider(providerID), err)
	}
	c.changeCoverage("enroll_member", c.model.EnrollMember, c.generateDay(200), 365)
	for range commandCount {
		switch choice := c.random.IntN(20); {
		case choice < 2:
			c.changeCoverage("renew_member", c.model.RenewMember, c.generateDay(dayCount), c.generateDay(600))
		case choice < 4:
			c.changeCoverage("update_member", c.model.UpdateMember, c.generateDay(dayCount), c.generateDay(600))
		case choice < 6:
			c.setFee()
		case choice < 7:
			c.reverseClaim()
		case choice < 8:
			c.answerPayout()
		default:
			c.adjudicateClaim(chooseValue(c, "submit_claim", "replace_claim"))
		}
		c.compareDatedTotals()
		c.compareTotals()
	}
}

func (c *comparison) requireOutcome(handler string, expected model.Rejection, err error) {
	require.EqualValues(c.t, expected, sdktest.GetRejectionCode(err), "%s: %v", handler, err)
	c.outcomeCounts[handler+" "+string(expected)]++
}

func (c *comparison) changeCoverage(handler string, applyToModel func(model.Enrollment) model.Rejection, startDay, lengthDays int) {
	enrollment := model.Enrollment{
		MemberID: memberID, DeductibleCents: c.random.Int64N(1500), CoinsurancePercent: c.random.Int64N(101),
		OutOfPocketMaxCents: c.random.Int64N(4000), PlanYearStartMonth: chooseValue(c, 0, 1, 3, 7, 7, 12),
		CoverageStart: formatDay(startDay), CoverageEnd: formatDay(startDay + lengthDays),
	}
	_, err := sdktest.Call[sdk.Empty](c.Members, handler, eligibility.EnrollMemberRequest{MemberID: memberID, Plan: eligibility.Plan{
		DeductibleCents: enrollment.DeductibleCents, CoinsurancePercent: enrollment.CoinsurancePercent,
		OutOfPocketMaxCents: enrollment.OutOfPocketMaxCents, PlanYearStartMonth: enrollment.PlanYearStartMonth,
		CoverageStart: enrollment.CoverageStart, CoverageEnd: enrollment.CoverageEnd,
	}})
	c.requireOutcome(handler, applyToModel(enrollment), err)
}

func (c *comparison) setFee() {
	fee := adjudication.ProcedureFee{ProcedureCode: chooseValue(c, "36415", "NEW"), FeeCents: c.random.Int64N(10) * 100}
	date := formatDay(c.generateDay(dayCount))
	date = chooseValue(c, date, date, date, date, "", "2021-02-29")
	_, err := sdktest.Call[sdk.Empty](c.Claims, "set_fees",
		adjudication.SetFeesRequest{Fees: []adjudication.ProcedureFee{fee}, EffectiveDate: date})
	change := model.FeeChange{Fees: model.FeeSchedule{fee.ProcedureCode: fee.FeeCents}, EffectiveDate: date}
	c.requireOutcome("set_fees", c.model.SetFees(change), err)
}

func (c *comparison) generateClaim() *model.Claim {
	claim := &model.Claim{ClaimID: "C" + strconv.Itoa(c.random.IntN(10)), MemberID: memberID, ProviderID: "P1"}
	for range 8 {
		if claim.ServiceDate = formatDay(c.generateDay(dayCount)); c.model.IsCovered(memberID, claim.ServiceDate) {
			break
		}
	}
	for range 1 + c.random.IntN(2) {
		claim.Lines = append(claim.Lines, model.Line{
			ProcedureCode: chooseValue(c, "36415", "36415", "36415-25", "NEW"), BilledCents: c.random.Int64N(3000), Units: c.random.Int64N(5),
		})
	}
	switch c.random.IntN(20) {
	case 0:
		claim.ProviderID = chooseValue(c, "P2", "absent")
	case 1:
		claim.Lines[0].Units = chooseValue[int64](c, -1, 9999, 10_000, math.MaxInt64)
	case 2:
		claim.ClaimID = "c" + claim.ClaimID[1:]
	}
	return claim
}

func (c *comparison) adjudicateClaim(handler string) {
	claim, pendingCount := c.generateClaim(), len(c.Providers.GetPendingIntents())
	request := adjudication.SubmitClaimRequest{
		ClaimID: claim.ClaimID, MemberID: memberID, ProviderID: claim.ProviderID, ServiceDate: claim.ServiceDate,
	}
	for _, line := range claim.Lines {
		request.Lines = append(request.Lines, adjudication.Line(line))
	}
	result, err := sdktest.Call[adjudication.Result](c.Claims, handler, request)

	var expectedPayoutCents int64
	expected, rejection := c.model.AdjudicateClaim(claim)
	if handler == "replace_claim" {
		if expected, expectedPayoutCents, rejection = c.model.ReplaceClaim(claim); rejection == "" {
			c.revisions[claim.ClaimID]++
		}
	} else if rejection == "" {
		expectedPayoutCents = c.model.CommitClaim(claim, expected)
	}
	c.requireOutcome(handler, rejection, err)
	c.requireAmounts(expected, result)
	if rejection == "" {
		c.shares[strings.ToUpper(claim.ClaimID)] = newDatedShare(claim.ServiceDate, expected)
	}
	intents := c.Providers.GetPendingIntents()[pendingCount:]
	require.Len(c.t, intents, int(min(expectedPayoutCents, 1)))
	for _, intent := range intents {
		payload := sdktest.GetPayload[payout.Payout](c.Providers, intent)
		require.Equal(c.t, expectedPayoutCents, payload.AmountCents)
		require.Equal(c.t, c.revisions[claim.ClaimID], payload.Revision)
	}
}

func (c *comparison) reverseClaim() {
	claim := c.generateClaim()
	result, err := sdktest.Call[adjudication.Result](c.Claims, "reverse_claim",
		payout.ClaimReference{ClaimID: claim.ClaimID, MemberID: memberID, ProviderID: claim.ProviderID})
	expected, rejection := c.model.ReverseClaim(claim.ClaimID, memberID, claim.ProviderID)
	c.requireOutcome("reverse_claim", rejection, err)
	c.requireAmounts(expected, result)
	if rejection == "" {
		delete(c.shares, strings.ToUpper(claim.ClaimID))
	}
}

func (c *comparison) requireAmounts(expected model.Amounts, result adjudication.Result) {
	actual := model.Amounts{
		AllowedCents: result.AllowedCents, DeductibleCents: result.DeductibleCents,
		CoinsuranceCents: result.CoinsuranceCents, PlanPaidCents: result.PlanPaidCents,
	}
	if len(result.Adjustments) > 0 && result.Adjustments[0].Code == "CO-45" {
		actual.ContractualCents = result.Adjustments[0].AmountCents
	}
	require.Equal(c.t, expected, actual)
}

func (c *comparison) answerPayout() {
	if intents := c.Providers.GetPendingIntents(); len(intents) > 0 {
		intent, isApplied := chooseValue(c, intents...), chooseValue(c, true, false)
		c.model.RecordPayoutResult(intent.EntityID, sdktest.GetPayload[payout.Payout](c.Providers, intent).AmountCents, isApplied)
		require.NoError(c.t, c.Providers.DeliverAnswer(intent, sdktest.Answer{Applied: isApplied}))
	}
}

func (c *comparison) checkEligibility(date string) eligibility.CheckEligibilityResult {
	result, err := sdktest.Call[eligibility.CheckEligibilityResult](c.Members, "check_eligibility",
		eligibility.CheckEligibilityRequest{MemberID: memberID, ServiceDate: date})
	require.NoError(c.t, err)
	return result
}

func (c *comparison) compareTotals() {
	date := formatDay(c.generateDay(dayCount))
	result, totals := c.checkEligibility(date), c.model.GetTotals(memberID, date)
	require.Equal(c.t, eligibility.CheckEligibilityResult{
		Eligible: c.model.IsCovered(memberID, date), DeductibleMetCents: totals.DeductibleMetCents, OutOfPocketCents: totals.OutOfPocketCents,
	}, result, date)
	ledger, err := sdktest.Call[payout.Ledger](c.Providers, "get_ledger", payout.ProviderRequest{ProviderID: "P1"})
	require.NoError(c.t, err)
	require.Equal(c.t, c.model.GetLedger("P1"), model.Ledger(ledger))
}
