package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	deliveryPollInterval   = 200 * time.Millisecond
	defaultDeliveryTimeout = 2 * time.Minute
)

// gatewayCall is one line of the stub's call log.
type gatewayCall struct {
	Time    time.Time
	Key     string
	Body    payoutRequest
	Outcome gatewaystub.Outcome
}

type payoutRequest struct {
	ClaimID     string `json:"claim_id"`
	MemberID    string `json:"member_id"`
	ProviderID  string `json:"provider_id"`
	BankAccount string `json:"bank_account"`
	AmountCents int64  `json:"amount_cents"`
}

// payoutState is what the call log shows of one claim's payout.
type payoutState struct {
	// callDigest covers the key and the amount, which must be the same in every call.
	callDigest  uint32
	amountCents uint32
	isDecided   bool
}

func getUndeliveredCents(ledger model.Ledger) int64 {
	return ledger.PayoutIssuedCents - ledger.PayoutSettledCents - ledger.PayoutFailedCents
}

// readLedgers reads the ledger of each provider that the run used, once its payouts have results.
func (v *verifier) readLedgers(ctx context.Context) error {
	var operations []Operation
	for index, provider := range v.providers {
		if provider.isUsed {
			operations = append(operations, Operation{Kind: KindLedgerRead, ProviderIndex: index})
		}
	}
	v.report.LedgerCount = len(operations)
	deliveryTimeout := cmp.Or(v.options.DeliveryTimeout, defaultDeliveryTimeout)
	var previousCents int64
	for progressTime := time.Now(); ; time.Sleep(deliveryPollInterval) {
		err := v.queryAll(ctx, operations, func(operation Operation, answer Answer) error {
			ledger := &v.providers[operation.ProviderIndex].ledger
			*ledger = model.Ledger{}
			return decodeResult(answer, nil, ledger)
		})
		if err != nil || v.options.PayoutsPaused {
			return err
		}
		var undeliveredCents int64
		operations = slices.DeleteFunc(operations, func(operation Operation) bool {
			cents := max(0, getUndeliveredCents(v.providers[operation.ProviderIndex].ledger))
			undeliveredCents += cents
			return cents == 0
		})
		switch {
		case len(operations) == 0:
			return nil
		case undeliveredCents != previousCents:
			previousCents, progressTime = undeliveredCents, time.Now()
		case time.Since(progressTime) > deliveryTimeout:
			v.violations.addf("payouts of %d cents to %d providers got no result for %s", undeliveredCents, len(operations), deliveryTimeout)
			return nil
		}
	}
}

// checkCallLog checks every call of the run against the claim that it pays.
func (v *verifier) checkCallLog(ctx context.Context) error {
	payouts := make([]payoutState, v.records.getCount())
	err := readRunCalls(ctx, v.options.CallLogPath, v.generator.runID, func(call *gatewayCall, err error) {
		if err == nil {
			err = v.checkCall(call, payouts)
		}
		if err != nil {
			v.violations.addf("gateway call with key %s: %v", call.Key, err)
		}
	})
	if err == nil {
		v.checkPayoutAmounts(payouts)
	}
	return err
}

func (v *verifier) checkCall(call *gatewayCall, payouts []payoutState) error {
	if v.options.PayoutsPaused {
		return errors.New("a payout was sent while delivery was paused")
	}
	index, err := strconv.Atoi(strings.TrimPrefix(call.Body.ClaimID, "C"))
	if err != nil || index < 0 || index >= v.records.getCount() {
		return errors.New("a payout has no committed claim")
	}
	record, operation := v.records.getRecord(index), v.generator.GenerateOperation(index)
	if operation.Kind != KindClaim || record.state == stateTooOld {
		return fmt.Errorf("the payout of operation %d has no committed claim", index)
	}
	planPaidCents := record.outcome.getAmounts().PlanPaidCents
	if call.Body.AmountCents <= 0 || call.Body.AmountCents > planPaidCents {
		return fmt.Errorf("the payout of operation %d is %d cents, expected 1 to %d", index, call.Body.AmountCents, planPaidCents)
	}
	if call.Body.MemberID != v.generator.FormatMemberID(operation.MemberIndex) || call.Body.BankAccount != formatBankAccount(operation.ProviderIndex) ||
		call.Body.ProviderID != v.generator.FormatProviderID(operation.ProviderIndex) {
		return fmt.Errorf("the payout of operation %d names another member, provider or bank account", index)
	}
	payout, callDigest := &payouts[index], uint32(computeDigest(gatewayCall{Key: call.Key, Body: call.Body}))
	if payout.amountCents != 0 && payout.callDigest != callDigest {
		return fmt.Errorf("the payout of operation %d was sent with two different keys or amounts", index)
	}
	if payout.amountCents == 0 && v.options.ObserveFirstCall != nil {
		v.options.ObserveFirstCall(index, call.Time)
	}
	payout.callDigest, payout.amountCents = callDigest, uint32(call.Body.AmountCents)
	if call.Outcome != gatewaystub.OutcomeApplied && call.Outcome != gatewaystub.OutcomeDeclined {
		return nil
	}
	if payout.isDecided {
		return fmt.Errorf("the payout of operation %d was applied or declined twice", index)
	}
	payout.isDecided = true
	if provider := &v.providers[operation.ProviderIndex]; call.Outcome == gatewaystub.OutcomeApplied {
		provider.appliedCents += call.Body.AmountCents
		v.report.AppliedPayoutCount++
		v.report.AppliedPayoutCents += call.Body.AmountCents
	} else {
		provider.declinedCents += call.Body.AmountCents
		v.report.DeclinedPayoutCount++
	}
	return nil
}

// hasExactPayouts reports whether the model knows each of the provider's
// payouts. After a reversal they depend on the order of the provider's
// commands and declines, which receipts show only for single-partition commands.
func (p *providerState) hasExactPayouts() bool {
	return !p.isShared && (p.reversedCents == 0 || !p.isOrderUnknown && p.ledger.PayoutFailedCents == 0)
}

func (v *verifier) checkPayoutAmounts(payouts []payoutState) {
	if v.options.PayoutsPaused {
		return
	}
	for index, payout := range payouts {
		if payout.amountCents != v.modelPayoutCents[index] && v.providers[v.generator.GenerateOperation(index).ProviderIndex].hasExactPayouts() {
			v.violations.addf("the payout of operation %d is %d cents, expected %d", index, payout.amountCents, v.modelPayoutCents[index])
		}
	}
}

func (v *verifier) checkLedgers(context.Context) error {
	for index, provider := range v.providers {
		if !provider.isUsed {
			continue
		}
		providerID := v.generator.FormatProviderID(index)
		v.model.RecordPayoutResult(providerID, provider.appliedCents, true)
		v.model.RecordPayoutResult(providerID, provider.declinedCents, false)
		expected := v.model.GetLedger(providerID)
		if provider.isShared {
			expected = addOtherRuns(expected, provider.ledger)
		} else if !provider.hasExactPayouts() {
			expected.OverpaymentCents = min(max(provider.ledger.OverpaymentCents, 0), provider.reversedCents)
			expected.PayoutIssuedCents = expected.PayableCents + expected.OverpaymentCents
		}
		if provider.ledger != expected {
			v.violations.addf("provider %d: its ledger is %+v, expected %+v", index, provider.ledger, expected)
		} else if err := checkLedgerInvariant(provider.ledger); err != nil {
			v.violations.addf("provider %d: %v", index, err)
		}
	}
	return nil
}

// addOtherRuns returns the ledger nearest to observed that includes own, the part of one run. No run reverses another's claims.
func addOtherRuns(own, observed model.Ledger) model.Ledger {
	observed.ClaimCount, observed.PayableCents = max(observed.ClaimCount, own.ClaimCount), max(observed.PayableCents, own.PayableCents)
	observed.PayoutSettledCents = max(observed.PayoutSettledCents, own.PayoutSettledCents)
	observed.PayoutFailedCents = max(observed.PayoutFailedCents, own.PayoutFailedCents)
	return observed
}
