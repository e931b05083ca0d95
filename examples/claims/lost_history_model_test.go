package main

// A random history of one claim ID is cut. The restored module is then driven as the manual tells operators
// and clients to, with requests between any two lost-payment handlers, and its ledger is compared with the bank.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

type bankPayment struct {
	key    string
	payout payout.Payout
}

// historyStep is a command, "expire", or the bank's answer to the oldest intent: "pay" or "decline".
type historyStep struct {
	name  string
	claim adjudication.SubmitClaimRequest
	floor time.Time
}

// historyRun is the module with its bank.
type historyRun struct {
	*fixture
	random   *rand.Rand
	payments []bankPayment
	floor    time.Time
	// lostSteps are the requests that remain to be repeated.
	lostSteps []historyStep
	// subjects are those of the accepted payouts. A Revision of -1 stands for the whole claim.
	subjects []payout.Payout
	// trace is for the message of a failure.
	trace strings.Builder
}

func newHistoryRun(t *testing.T, random *rand.Rand, hasFloor bool) *historyRun {
	r := &historyRun{fixture: newFixture(t, newPlan(0, 0, 0)), random: random}
	r.DisableReplay()
	if r.SetTime(r.parseDate("2027-07-10")); hasFloor {
		r.runStep(historyStep{name: "expire", floor: r.parseDate("2027-06-01")})
	}
	return r
}

// runStep reports whether step was accepted.
func (r *historyRun) runStep(step historyStep) bool {
	var err error
	switch intents := r.GetPendingIntents(); {
	case step.name == "submit_claim" || step.name == "replace_claim":
		_, err = sdktest.Call[adjudication.Result](r.Harness, step.name, step.claim)
	case step.name == "reverse_claim":
		_, err = sdktest.Call[adjudication.Result](r.Harness, step.name, newReference(step.claim.ClaimID))
	case step.name == "reissue_payouts":
		_, err = sdktest.Call[payout.ReissueResult](r.Harness, step.name, payout.ProviderRequest{ProviderID: providerID})
	case step.name == "expire" && step.floor.After(r.floor):
		r.floor = step.floor
		r.expireBefore(step.floor.Format(time.DateOnly))
	case step.name == "pay" && len(intents) > 0:
		r.payments = append(r.payments, bankPayment{intents[0].BusinessKey, r.getPendingPayouts()[0]})
		r.settleOldestPayout()
	case step.name == "decline" && len(intents) > 0:
		r.declineOldestPayout()
	}
	require.NotContains(r.t, sdktest.GetRejectionCode(err), "handler_", "%v\n%s", err, &r.trace)
	fmt.Fprintln(&r.trace, step.name, step.claim, step.floor.Format(time.DateOnly), err)
	return err == nil
}

// repeatLostStep may skip the step, leave it for another repetition, or submit a replacement as a new claim. No row expires during a hold.
func (r *historyRun) repeatLostStep(isHeld bool) {
	if len(r.lostSteps) == 0 {
		return
	}
	step := r.lostSteps[0]
	if r.random.IntN(4) > 0 {
		r.lostSteps = r.lostSteps[1:]
	}
	if step.name == "replace_claim" && r.random.IntN(4) == 0 {
		step.name = "submit_claim"
	}
	if r.random.IntN(6) > 0 && (!isHeld || step.name != "expire") {
		r.runStep(step)
	}
}

func (r *historyRun) isPaid(intent sdktest.Intent) bool {
	return slices.Contains(r.payments, bankPayment{intent.BusinessKey, sdktest.GetPayload[payout.Payout](r.Harness, intent)})
}

// acceptLostPayments skips a payment whose key and body have been emitted again, as a cluster does.
func (r *historyRun) acceptLostPayments(lost []bankPayment) (acceptedCount int) {
	var emittedKeys []string
	for _, payment := range lost {
		for range 1 + r.random.IntN(2)*r.random.IntN(4) {
			if r.random.IntN(2) == 0 {
				r.repeatLostStep(true)
			}
			for _, intent := range r.GetPendingIntents() {
				if r.isPaid(intent) {
					if emittedKeys = append(emittedKeys, intent.BusinessKey); r.random.IntN(3) == 0 {
						fmt.Fprintln(&r.trace, "applied", intent.BusinessKey)
						require.NoError(r.t, r.Apply(intent))
					}
				}
			}
		}
		if !slices.Contains(emittedKeys, payment.key) {
			fmt.Fprintln(&r.trace, "accepted", payment.payout)
			subject := payment.payout
			if !slices.Contains(r.acceptLostPayouts(subject), "revision") {
				subject.Revision = -1
			}
			r.subjects, acceptedCount = append(r.subjects, subject), acceptedCount+1
		}
	}
	return acceptedCount
}

// answerIntents declines the intents that need review, and reports whether the bank has made a payment.
func (r *historyRun) answerIntents(arePossiblyReplaced bool) (hasPaid bool) {
	for _, intent := range r.GetPendingIntents() {
		sent := sdktest.GetPayload[payout.Payout](r.Harness, intent)
		needsReview := arePossiblyReplaced || slices.ContainsFunc(r.payments, func(paid bankPayment) bool { return paid.key == intent.BusinessKey }) ||
			slices.ContainsFunc(r.subjects, func(subject payout.Payout) bool {
				return strings.EqualFold(subject.ClaimID, sent.ClaimID) && (subject.Revision == -1 || subject.Revision == sent.Revision)
			})
		fmt.Fprintln(&r.trace, "answered", sent, "paid before:", r.isPaid(intent), "review:", needsReview)
		if !needsReview {
			r.payments, hasPaid = append(r.payments, bankPayment{intent.BusinessKey, sent}), true
		}
		if r.isPaid(intent) {
			require.NoError(r.t, r.Apply(intent))
		} else {
			require.NoError(r.t, r.Decline(intent, "review"))
		}
	}
	return hasPaid
}

// hasStoredClaim is false while a lost payout is rightly reserved for a claim that has not been resubmitted.
func (r *historyRun) hasStoredClaim() bool {
	return slices.ContainsFunc([]string{"C1", "c1"}, func(claimID string) bool {
		_, err := sdktest.Call[adjudication.GetClaimResult](r.Harness, "get_claim", adjudication.GetClaimRequest{MemberID: memberID, ClaimID: claimID})
		return err == nil
	})
}

// runOriginalHistory runs a prefix of it on restored, and returns the payments that follow the prefix.
func runOriginalHistory(original, restored *historyRun) (lost []bankPayment) {
	random, floor := original.random, original.parseDate("2027-06-01")
	names := strings.Fields("submit_claim submit_claim submit_claim replace_claim replace_claim pay pay pay pay expire expire reverse_claim decline reissue_payouts")
	names, claimIDs := names[:len(names)-3*random.IntN(2)], []string{"C1", "C1", "c1"}[:1+random.IntN(3)]
	stepCount := 4 + random.IntN(22)
	keptCount := random.IntN(stepCount) * random.IntN(3) / 2
	for index := range stepCount {
		step := historyStep{name: names[random.IntN(len(names))]}
		if step.name == "expire" && floor.Month() == time.June {
			floor = floor.AddDate(0, 0, 1+random.IntN(2))
		}
		serviceDate := floor.AddDate(0, 0, random.IntN(2)).Format(time.DateOnly)
		step.floor, step.claim = floor, newDatedClaim(claimIDs[random.IntN(len(claimIDs))], serviceDate, 10*(1+random.Int64N(9)))
		if isAccepted := original.runStep(step); index < keptCount {
			restored.runStep(step)
		} else if isAccepted && step.name != "pay" && step.name != "decline" {
			restored.lostSteps = append(restored.lostSteps, step)
		}
	}
	lost, restored.payments = slices.Clone(original.payments[len(restored.payments):]), original.payments
	random.Shuffle(len(lost), func(a, b int) { lost[a], lost[b] = lost[b], lost[a] })
	if steps := restored.lostSteps; random.IntN(2) == 0 {
		random.Shuffle(len(steps), func(a, b int) { steps[a], steps[b] = steps[b], steps[a] })
	}
	return lost
}

func TestLedgerEqualsTheBankAfterAnyLostHistoryOfOneClaimID(t *testing.T) {
	for seed := range uint64(600) {
		random, hasFloor := rand.New(rand.NewPCG(seed, 0)), seed%3 > 0
		r := newHistoryRun(t, random, hasFloor)
		lost := runOriginalHistory(newHistoryRun(t, random, hasFloor), r)
		fmt.Fprintln(&r.trace, "seed", seed, "has lost", lost)
		hasLostPayouts := r.acceptLostPayments(lost) > 0
		r.answerIntents(hasLostPayouts)
		reissuePayouts := func() bool { return r.runStep(historyStep{name: "reissue_payouts"}) && r.answerIntents(false) }
		for range 3*len(r.lostSteps) + 1 {
			r.repeatLostStep(false)
			if r.answerIntents(false) || random.IntN(2) == 0 && reissuePayouts() {
				ledger := r.getLedger()
				require.True(t, !hasLostPayouts || !r.hasStoredClaim() || ledger.PayoutSettledCents <= ledger.PayableCents, "a new payment exceeds what is payable\n%s", &r.trace)
			}
		}

		// Only a lost correction may stay reserved, for a replacement that has not come.
		reissuePayouts()
		r.runStep(historyStep{name: "expire", floor: r.parseDate("2027-07-10")})
		for _, claimID := range []string{"C1", "C2"} {
			r.runStep(historyStep{name: "submit_claim", claim: newDatedClaim(claimID, "2027-07-10", 5000)})
			r.answerIntents(false)
			reissuePayouts()
		}
		var bankCents, correctionCents int64
		for _, payment := range r.payments {
			if bankCents += payment.payout.AmountCents; payment.payout.Revision > 0 && slices.Contains(lost, payment) {
				correctionCents += payment.payout.AmountCents
			}
		}
		ledger := r.getLedger()
		require.Equal(t, []int64{bankCents, bankCents, bankCents},
			[]int64{ledger.PayoutSettledCents, ledger.PayoutIssuedCents, ledger.PayableCents + ledger.OverpaymentCents}, "%s", &r.trace)
		require.LessOrEqual(t, ledger.OverpaymentCents, correctionCents, "%s", &r.trace)
	}
}
