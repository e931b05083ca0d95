package main

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

const (
	north, south = "r01/north", "r02/south"
	firstRunID   = "weekly@2031-03-10T06:00:00Z"
)

// fixture has a fee of 100 dollars for procedure A, and a bank account for north. Its time is a day before the first run.
type fixture struct {
	*sdktest.Harness
	t *testing.T
}

func newFixture(t *testing.T) fixture {
	f := fixture{sdktest.New(t, module), t}
	f.SetTime(time.Date(2031, time.March, 9, 6, 0, 0, 0, time.UTC))
	callHandler[sdk.Empty](f, "set_fee", Fee{ProcedureCode: "A", FeeCents: 10_000})
	callHandler[Provider](f, "set_bank_account", BankAccountRequest{north, "N1"})
	callHandler[sdk.Empty](f, "schedule_payments", ScheduleRequest{"weekly", "2031-03-10T06:00:00Z"})
	f.runJobsAfter(0)
	return f
}

func callHandler[Result, Request any](f fixture, name string, request Request) Result {
	f.t.Helper()
	result, err := sdktest.Call[Result](f.Harness, name, request)
	require.NoError(f.t, err)
	return result
}

func getRejectionCode[Result, Request any](f fixture, name string, request Request) string {
	_, err := sdktest.Call[Result](f.Harness, name, request)
	return sdktest.GetRejectionCode(err)
}

func (f fixture) submitClaim(providerID, controlNumber, procedureCode string, billedCents int64) Claim {
	return callHandler[Claim](f, "submit_claim", ClaimRequest{ClaimID{"r03/M" + controlNumber, providerID, controlNumber}, procedureCode, billedCents})
}

func (f fixture) runJobsAfter(duration time.Duration) {
	f.AdvanceTime(duration)
	for _, run := range f.RunJobs() {
		require.Empty(f.t, run.Failures)
	}
}

// requireStatement compares the balance of north, and the status of each of its payments.
func (f fixture) requireStatement(balanceCents int64, statuses ...string) {
	f.t.Helper()
	statement := callHandler[Statement](f, "get_provider", ProviderRequest{ProviderID: north})
	var actualStatuses []string
	for _, payment := range statement.Payments {
		actualStatuses = append(actualStatuses, payment.Status)
	}
	require.Equal(f.t, balanceCents, statement.Provider.BalanceCents)
	require.Equal(f.t, statuses, actualStatuses)
}

func TestReviewQueueListsPendedClaimsByAge(t *testing.T) {
	f := newFixture(t)
	expensive := f.submitClaim(north, "1", "A", reviewThresholdCents+1)
	f.submitClaim(north, "2", "A", reviewThresholdCents)
	f.AdvanceTime(5 * day)
	for number := range 100 {
		f.submitClaim(south, strconv.Itoa(number), "unknown", 500)
	}
	require.Equal(t, ClaimPage{Claims: []Claim{expensive}}, callHandler[ClaimPage](f, "list_pended_claims", QueueRequest{MinAgeDays: 5}))
	require.Empty(t, callHandler[ClaimPage](f, "list_pended_claims", QueueRequest{MinAgeDays: 6}).Claims)
	first := callHandler[ClaimPage](f, "list_pended_claims", QueueRequest{})
	require.Equal(t, expensive, first.Claims[0])
	require.Len(t, callHandler[ClaimPage](f, "list_pended_claims", QueueRequest{Cursor: first.Cursor}).Claims, 1)

	require.Equal(t, "invalid_amount", getRejectionCode[Claim](f, "review_claim", ReviewRequest{expensive.ClaimID, expensive.BilledCents + 1}))
	callHandler[Claim](f, "review_claim", ReviewRequest{expensive.ClaimID, 700})
	require.Equal(t, "not_pended", getRejectionCode[Claim](f, "review_claim", ReviewRequest{expensive.ClaimID, 700}))
	require.Empty(t, callHandler[ClaimPage](f, "list_pended_claims", QueueRequest{MinAgeDays: 5}).Claims)
	f.requireStatement(10_700)
}

func TestTenantFindsOnlyItsOwnClaims(t *testing.T) {
	f := newFixture(t)
	f.submitClaim(south, "1", "A", 500)
	f.SetCaller(sdk.Caller{Subject: "clinic", Tenant: north, Roles: []string{"submit", "read"}})
	own := f.submitClaim(north, "1", "A", 600)
	f.submitClaim(north, "10", "A", 700)
	require.Equal(t, []Claim{own}, callHandler[ClaimPage](f, "find_claims", FindRequest{ProviderID: north, ControlNumber: "1"}).Claims)
	require.Equal(t, "duplicate_claim", getRejectionCode[Claim](f, "submit_claim", own.ClaimRequest))
	require.Equal(t, "invalid_code", getRejectionCode[Claim](f, "submit_claim", ClaimRequest{ClaimID{"r03/M", north, "x|1"}, "A", 1}))
	require.Equal(t, "invalid_amount", getRejectionCode[Claim](f, "submit_claim", ClaimRequest{ClaimID{"r03/M", north, "2"}, "A", -1}))

	require.Equal(t, "forbidden", getRejectionCode[ClaimPage](f, "find_claims", FindRequest{ProviderID: south, ControlNumber: "1"}))
	require.Equal(t, "forbidden", getRejectionCode[Provider](f, "set_bank_account", BankAccountRequest{south, "N1"}))
	require.Equal(t, "forbidden", getRejectionCode[ClaimPage](f, "list_pended_claims", QueueRequest{}))
}

func TestRepricingChangesOnlyPricedClaimsOfItsProcedure(t *testing.T) {
	f := newFixture(t)
	callHandler[sdk.Empty](f, "set_fee", Fee{ProcedureCode: "AB", FeeCents: 1000})
	f.submitClaim(north, "1", "A", 20_000)
	f.submitClaim(north, "2", "A", 5000)
	f.submitClaim(north, "3", "AB", 20_000)
	callHandler[Claim](f, "review_claim", ReviewRequest{f.submitClaim(north, "4", "A", reviewThresholdCents+1).ClaimID, 30_000})
	f.runJobsAfter(day)
	f.requireStatement(0, "pending")

	callHandler[sdk.Empty](f, "set_fee", Fee{ProcedureCode: "A", FeeCents: 8000})
	callHandler[sdk.Empty](f, "set_fee", Fee{ProcedureCode: "AB", FeeCents: 1})
	for _, jobID := range []string{"correction", "repetition"} {
		callHandler[sdk.Empty](f, "start_repricing", RepricingRequest{jobID, "A"})
		f.runJobsAfter(7 * day)
		f.requireStatement(-2000, "pending")
	}
	require.Equal(t, "duplicate_job", getRejectionCode[sdk.Empty](f, "start_repricing", RepricingRequest{"correction", "A"}))
	require.Equal(t, "duplicate_job", getRejectionCode[sdk.Empty](f, "schedule_payments", ScheduleRequest{"weekly", "2031-03-11T06:00:00Z"}))
}

func TestReturnedTransferIsPaidAgainToANewAccount(t *testing.T) {
	f := newFixture(t)
	f.submitClaim(north, "1", "A", 20_000)
	f.submitClaim(south, "1", "A", 20_000)
	f.runJobsAfter(day)
	require.Len(t, f.GetPendingIntents(), 1, "south has no bank account")
	first := f.GetPendingIntents()[0]
	require.Equal(t, Transfer{north, firstRunID, "N1", 10_000}, sdktest.GetPayload[Transfer](f.Harness, first))
	require.NoError(t, f.Accept(first))
	f.requireStatement(0, "accepted")
	require.NoError(t, f.Apply(first))
	require.NoError(t, f.Return(first, "R02"))
	f.runJobsAfter(7 * day)
	f.requireStatement(10_000, "returned")

	callHandler[Provider](f, "set_bank_account", BankAccountRequest{north, "N2"})
	f.runJobsAfter(7 * day)
	second := f.GetPendingIntents()[0]
	require.Equal(t, Transfer{north, "weekly@2031-03-24T06:00:00Z", "N2", 10_000}, sdktest.GetPayload[Transfer](f.Harness, second))
	require.NoError(t, f.Apply(second))
	require.NoError(t, f.Finalize(second))
	f.requireStatement(0, "returned", "final")
}

func TestOnlyTheBanksDeclineClearsTheAccount(t *testing.T) {
	f := newFixture(t)
	f.submitClaim(north, "1", "A", 20_000)
	f.runJobsAfter(day)
	require.NoError(t, f.DeliverUpdate(f.GetPendingIntents()[0], sdk.EffectDeclined, "a lost payment may have replaced it", nil))
	f.runJobsAfter(7 * day)
	f.requireStatement(0, "declined", "pending")
	require.NoError(t, f.Decline(f.GetPendingIntents()[0], ""))
	f.runJobsAfter(7 * day)
	f.requireStatement(10_000, "declined", "declined")
}

func TestLostTransferIsNotPaidAgain(t *testing.T) {
	f := newFixture(t)
	f.submitClaim(north, "1", "A", 20_000)
	lost := sdk.LostPayment[Transfer]{Key: "lost", Payload: Transfer{north, firstRunID, "N1", 15_000}}
	require.NoError(t, sdktest.ReportLostPayment(f.Harness, "payer_transfer", lost))
	f.submitClaim(north, "lost", "A", 5000)
	f.submitClaim(north, "new", "A", 700)
	f.runJobsAfter(day)
	f.requireStatement(700, "accepted")
	f.runJobsAfter(7 * day)
	require.Equal(t, int64(700), sdktest.GetPayload[Transfer](f.Harness, f.GetPendingIntents()[0]).AmountCents)
	require.NoError(t, f.Return(f.GetTrackedIntents()[0], ""))
	f.requireStatement(15_000, "returned", "pending")
}

func TestOversizedBankAccountFailsOnlyItsProvider(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, "invalid_account", getRejectionCode[Provider](f, "set_bank_account", BankAccountRequest{south, strings.Repeat("S", 257)}))
	require.NoError(t, f.Run(func(ctx *sdk.Context) error { // As an earlier version has stored it.
		providers.Put(ctx, south, Provider{BankAccount: strings.Repeat("S", 262_120), BalanceCents: 500})
		return nil
	}))
	f.submitClaim(north, "1", "A", 600)
	f.AdvanceTime(day)
	require.Len(t, f.RunJobs()[0].Failures, 1)
	f.requireStatement(0, "pending")
}
