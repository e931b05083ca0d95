package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const testOperationCount = 1500

// verifyScenario changes a correct run.
type verifyScenario struct {
	configure func(backend *fakeBackend)
	// editCalls changes the call log.
	editCalls     func(calls []gatewayCall) []gatewayCall
	payoutsPaused bool
}

// runAndVerify sends operations in order, so that each scenario meets the same history.
func (s verifyScenario) runAndVerify(t *testing.T) (Report, error) {
	fees, err := LoadFeeSchedule()
	require.NoError(t, err)
	backend := newFakeBackend(fees)
	parameters := GetStandardParameters(7)
	parameters.ProviderCount, parameters.MemberCount = 100, 60
	parameters.RetryShare, parameters.ReversalShare, parameters.ReadShare = 0.05, 0.1, 0.15
	run, err := NewRun(backend, parameters)
	require.NoError(t, err)
	require.NoError(t, run.SetUp(t.Context()))
	if s.configure != nil {
		s.configure(backend)
	}
	require.NoError(t, run.SendClosedLoop(t.Context(), 1, func(sentCount int) bool { return sentCount < testOperationCount }, func(Completion) {}))

	if s.editCalls != nil {
		backend.calls = s.editCalls(backend.calls)
	}
	var callLog bytes.Buffer
	for _, call := range backend.calls {
		require.NoError(t, json.NewEncoder(&callLog).Encode(map[string]any{"key": call.Key, "body": call.Body, "outcome": call.Outcome}))
	}
	options := VerifyOptions{CallLogPath: filepath.Join(t.TempDir(), "calls.jsonl"), PayoutsPaused: s.payoutsPaused, DeliveryTimeout: time.Millisecond}
	require.NoError(t, os.WriteFile(options.CallLogPath, callLog.Bytes(), 0o600))
	return run.Verify(t.Context(), options)
}

// interceptNth replaces the answer to the nth request for handler.
func interceptNth(handler string, n int, replace func(execute func() fakeAnswer) fakeAnswer) verifyScenario {
	return verifyScenario{configure: func(backend *fakeBackend) {
		count := 0
		backend.intercept = func(request Request, execute func() fakeAnswer) fakeAnswer {
			if request.Handler == handler {
				if count++; count == n {
					return replace(execute)
				}
			}
			return execute()
		}
	}}
}

// editNthClaim changes the answer to one submit_claim.
func editNthClaim(edit func(answer *fakeAnswer, result *claimResult)) verifyScenario {
	return interceptNth("submit_claim", 901, func(execute func() fakeAnswer) fakeAnswer {
		answer := execute()
		result := answer.result.(claimResult)
		edit(&answer, &result)
		answer.result = result
		return answer
	})
}

// editResults changes every result of type T.
func editResults[T any](edit func(result *T)) verifyScenario {
	return verifyScenario{configure: func(backend *fakeBackend) {
		backend.intercept = func(_ Request, execute func() fakeAnswer) fakeAnswer {
			answer := execute()
			if result, matches := answer.result.(T); matches {
				edit(&result)
				answer.result = result
			}
			return answer
		}
	}}
}

func editFirstCall(edit func(call *gatewayCall)) verifyScenario {
	return verifyScenario{editCalls: func(calls []gatewayCall) []gatewayCall {
		edit(&calls[0])
		return calls
	}}
}

func repeatFirstCall(edit func(call *gatewayCall)) verifyScenario {
	return verifyScenario{editCalls: func(calls []gatewayCall) []gatewayCall {
		calls = append(calls, calls[0])
		edit(&calls[len(calls)-1])
		return calls
	}}
}

// endCommandsAsTooOld answers every 20th command with too_old, then and on every retry; the even ones have run.
func endCommandsAsTooOld(backend *fakeBackend) {
	backend.intercept = func(request Request, execute func() fakeAnswer) fakeAnswer {
		number := request.ID[7]
		if request.ID.IsZero() || number%20 != 1 {
			return execute()
		}
		if number/20%2 == 0 {
			execute()
		}
		return fakeAnswer{errorCode: client.CodeTooOld}
	}
}

func TestVerifyAcceptsCorrectRuns(t *testing.T) {
	t.Run("no fault", func(t *testing.T) {
		report, err := verifyScenario{}.runAndVerify(t)
		require.NoError(t, err)
		require.Equal(t, testOperationCount, report.ClaimCount+report.ReversalCount+report.RejectionCount+report.ReadCount+report.IdenticalRetryCount)
		require.Equal(t, fakePartitionCount*fakeReplicaCount, report.ReplicaCount)
		for _, count := range []int{
			report.CrossPartitionClaimCount, report.ReversalCount, report.RejectionCount, report.ReadCount,
			report.IdenticalRetryCount, report.ProofCount, report.AppliedPayoutCount,
		} {
			require.Positive(t, count, "%+v", report)
		}
	})
	t.Run("too old", func(t *testing.T) {
		report, err := verifyScenario{configure: endCommandsAsTooOld}.runAndVerify(t)
		require.NoError(t, err)
		require.Positive(t, report.RanWithoutReceiptCount)
		require.Greater(t, report.TooOldCount, report.RanWithoutReceiptCount)
	})
	for name, scenario := range map[string]verifyScenario{
		"declined payouts": {configure: func(backend *fakeBackend) { backend.declineInterval = 7 }},
		"paused payouts":   {configure: func(backend *fakeBackend) { backend.isDeliveryPaused = true }, payoutsPaused: true},
		"replayed call":    repeatFirstCall(func(call *gatewayCall) { call.Outcome = gatewaystub.OutcomeReplayed }),
		"unknown outcome": interceptNth("submit_claim", 901, func(execute func() fakeAnswer) fakeAnswer {
			execute()
			return fakeAnswer{errorCode: client.CodeOutcomeUnknown}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			_, err := scenario.runAndVerify(t)
			require.NoError(t, err)
		})
	}
}

func TestVerifyFailsOnEachKindOfWrongAnswer(t *testing.T) {
	for name, testCase := range map[string]struct {
		scenario        verifyScenario
		expectedMessage string
	}{
		"wrong amount":     {editNthClaim(func(_ *fakeAnswer, result *claimResult) { result.PlanPaidCents++ }), "its result is"},
		"negative amount":  {editNthClaim(func(_ *fakeAnswer, result *claimResult) { result.PlanPaidCents = -1 }), "an amount is -1 cents"},
		"wrong adjustment": {editNthClaim(func(_ *fakeAnswer, result *claimResult) { result.DeductibleCents++ }), "adjustments do not match"},
		"wrong rejection":  {editNthClaim(func(answer *fakeAnswer, _ *claimResult) { answer.rejection = model.DuplicateClaim }), `rejection "duplicate_claim"`},
		"other rejection":  {editNthClaim(func(answer *fakeAnswer, _ *claimResult) { answer.rejection = "handler_panic" }), "rejected with handler_panic"},
		"final error":      {editNthClaim(func(answer *fakeAnswer, _ *claimResult) { answer.errorCode = client.CodeIDConflict }), "id_conflict"},
		"wrong partition":  {editNthClaim(func(answer *fakeAnswer, _ *claimResult) { answer.receipt.Partition ^= 1 }), "its receipt is"},
		"leaf used twice":  {editNthClaim(func(answer *fakeAnswer, _ *claimResult) { answer.receipt.LeafIndex-- }), "have the same leaf"},
		"changed retry":    {verifyScenario{configure: changeReceiptsOfRetries}, "a retry returned another receipt"},
		"stale read":       {verifyScenario{configure: answerReadsFromInitialState}, "which is stale or never existed"},
		"lost claim":       {verifyScenario{configure: loseClaimsBeforeVerification}, "its totals for"},
		"hidden too-old claim": {verifyScenario{configure: func(backend *fakeBackend) {
			endCommandsAsTooOld(backend)
			intercept := backend.intercept
			backend.intercept = func(request Request, execute func() fakeAnswer) fakeAnswer {
				if request.Handler == "get_claim" {
					return fakeAnswer{rejection: model.UnknownClaim}
				}
				return intercept(request, execute)
			}
		}}, "its result is"},

		"wrong claim count":  {editResults(func(ledger *model.Ledger) { ledger.ClaimCount++ }), "its ledger is"},
		"broken invariant":   {editResults(func(ledger *model.Ledger) { ledger.OverpaymentCents++ }), "breaks its invariant"},
		"ledger off by cent": {editResults(func(ledger *model.Ledger) { ledger.PayableCents--; ledger.OverpaymentCents++ }), "its ledger is"},
		"not eligible":       {editResults(func(result *eligibilityResult) { result.Eligible = false }), "not eligible"},

		"invalid proof": {verifyScenario{configure: func(backend *fakeBackend) { backend.proofErr = errors.New("wrong path") }}, "wrong path"},
		"diverged replica": {verifyScenario{configure: func(backend *fakeBackend) {
			backend.editRoots = func(roots map[string]client.Hash, _ uint64) { roots["n2"] = client.Hash{1} }
		}}, "latest roots"},
		"roots differ from receipt": {verifyScenario{configure: func(backend *fakeBackend) {
			backend.editRoots = func(roots map[string]client.Hash, _ uint64) {
				for node := range roots {
					roots[node] = client.Hash{1}
				}
			}
		}}, "the roots at tree size"},

		"paid twice":             {repeatFirstCall(func(*gatewayCall) {}), "applied or declined twice"},
		"paid under a new key":   {repeatFirstCall(func(call *gatewayCall) { call.Key = "other" }), "two different keys"},
		"paid without a claim":   {repeatFirstCall(func(call *gatewayCall) { call.Body.ClaimID = "C999999" }), "no committed claim"},
		"paid too much":          {editFirstCall(func(call *gatewayCall) { call.Body.AmountCents += 1_000_000_000 }), "expected 1 to"},
		"paid too little":        {editFirstCall(func(call *gatewayCall) { call.Body.AmountCents-- }), "its ledger is"},
		"paid another account":   {editFirstCall(func(call *gatewayCall) { call.Body.BankAccount = "other" }), "another member, provider or bank account"},
		"settled but declined":   {editFirstCall(func(call *gatewayCall) { call.Outcome = gatewaystub.OutcomeDeclined }), "its ledger is"},
		"settled without a call": {verifyScenario{editCalls: func(calls []gatewayCall) []gatewayCall { return slices.Delete(calls, 0, 1) }}, "its ledger is"},
		"paid while paused":      {verifyScenario{payoutsPaused: true}, "while delivery was paused"},
		"never delivered":        {verifyScenario{configure: func(backend *fakeBackend) { backend.isDeliveryPaused = true }}, "got no result"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := testCase.scenario.runAndVerify(t)
			require.ErrorAs(t, err, new(*ViolationError))
			require.ErrorContains(t, err, testCase.expectedMessage)
		})
	}
}

func changeReceiptsOfRetries(backend *fakeBackend) {
	backend.intercept = func(request Request, execute func() fakeAnswer) fakeAnswer {
		_, isRetry := backend.answers[request.ID]
		answer := execute()
		if isRetry {
			answer.receipt.LogIndex++
		}
		return answer
	}
}

// answerReadsFromInitialState returns totals that every member once had.
func answerReadsFromInitialState(backend *fakeBackend) {
	editResults(func(result *eligibilityResult) { result.Totals = model.Totals{} }).configure(backend)
}

// loseClaimsBeforeVerification answers the operations of the run correctly, and later queries without any claim.
func loseClaimsBeforeVerification(backend *fakeBackend) {
	requestCount := 0
	backend.intercept = func(request Request, execute func() fakeAnswer) fakeAnswer {
		if requestCount++; requestCount > testOperationCount && request.Handler == "check_eligibility" {
			return fakeAnswer{result: eligibilityResult{Eligible: true}}
		}
		return execute()
	}
}

func TestSharedLedgerMustIncludeTheRun(t *testing.T) {
	own := model.Ledger{ClaimCount: 2, PayableCents: 200, PayoutIssuedCents: 200, PayoutSettledCents: 200}
	whole := model.Ledger{ClaimCount: 5, PayableCents: 500, PayoutIssuedCents: 500, PayoutSettledCents: 500}
	require.Equal(t, whole, addOtherRuns(own, whole))
	require.NotEqual(t, own, addOtherRuns(whole, own))
}
