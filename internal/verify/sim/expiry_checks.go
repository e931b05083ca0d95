package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/expiry"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/protofield"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/matching"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/sdk"
)

const (
	// keyExpirySeedInterval selects the seeds that wait for the expiry of effect keys, which takes several simulated minutes.
	keyExpirySeedInterval = 16

	counterFilingLimit           = "outcome.filing_limit"
	counterExpiryRollbackRefused = "outcome.rollback_below_expiry_refused"
	counterClaimIDReused         = "outcome.claim_id_reused"
	counterFailedClaimKept       = "outcome.failed_claim_kept"
	counterDatedPayoutLost       = "outcome.dated_payout_lost"
	counterHoldAfterKeyExpiry    = "outcome.hold_after_effect_keys_expired"
)

var expiryCounterNames = []string{
	counterFilingLimit, counterExpiryRollbackRefused, counterClaimIDReused, counterFailedClaimKept, counterDatedPayoutLost, counterHoldAfterKeyExpiry,
}

type claimPayout struct {
	expiringClaim
	ProviderID  string `json:"provider_id"`
	BankAccount string `json:"bank_account"`
	AmountCents int64  `json:"amount_cents"`
	Revision    int64  `json:"revision"`
}

// parseClaimPayout returns nil for the body of another effect.
func parseClaimPayout(body []byte) *claimPayout {
	payout := &claimPayout{}
	if json.Unmarshal(body, payout) != nil || payout.BankAccount == "" {
		return nil
	}
	return payout
}

// verifyExpiryInvariants follows each entry: no clock has moved a floor, and every unfinished payout has its claim's row.
func (e *expiryWorkload) verifyExpiryInvariants(status *wire.PartitionStatus, store kv.Store) {
	for _, expiry := range status.Expiries {
		e.require(expiry.FloorUnixNanos <= e.maxFloorOffsetNanos[expiry.Module]+int64(e.GetElapsed()),
			"expiry: the floor of partition %d has risen faster than time, to %s", status.Partition, time.Unix(0, expiry.FloorUnixNanos).UTC())
	}
	if len(status.Expiries) == 0 {
		return
	}
	// The machine's own store would count these reads, and its faults.
	var records state.Store
	records.Init(store, &state.BufferSlot{Buffers: &state.Buffers{}})
	for _, prefix := range []byte{state.PendingPrefix, state.ParkedPrefix} {
		for _, intent := range state.ReadAll[wire.Intent](&records, prefix) {
			// A payload begins with its claim and its member. A reissue has no member.
			tag, length, end := protofield.Read(intent.Payload, 0)
			if intent.Effect != "payout" || tag == 0 {
				continue
			}
			claimID := protofield.GetString(intent.Payload, length, end)
			if tag, length, end = protofield.Read(intent.Payload, end); tag == 2*protofield.Number+protofield.Bytes {
				rowKey := sdk.EffectKey(protofield.GetString(intent.Payload, length, end), claimID)
				if records.Get(kv.AppendRowKey(nil, intent.Entity, "claims", rowKey)) == nil && records.Err() == nil {
					e.require(false, "expiry: the claim %s of the unfinished payout %s is gone", rowKey, intent.Key)
				}
			}
		}
	}
}

// recordLeaf counts the sends by which the claims module reports its lost claims.
func (e *expiryWorkload) recordLeaf(leaf *audit.Leaf) {
	isOwnCode := func(codeHash []byte) bool { return bytes.Equal(codeHash, leaf.CodeHash[:]) }
	if leaf.Kind == audit.KindCommand && state.IsSent(leaf.CommandID[:]) && slices.ContainsFunc(e.sendingCodeHashes, isOwnCode) {
		e.executedSendCount++
	}
}

// enableDeletions finalizes an upgrade that the seed has omitted, or has not completed. No pass may have run without one.
func (e *expiryWorkload) enableDeletions() {
	plan := getUpgradePlan(e.seed)
	if version.AtomicExpiry.AppliesAt(plan.initialVersion) {
		return
	}
	if plan.timing == upgradeNever && e.mode != ModeRestore {
		for partition := range e.cluster.Placement.GetPartitionCount() {
			for _, status := range e.getPartitionStatus(partition).Expiries {
				e.require(status.StepCount == 0, "expiry: partition %d has taken %d steps before the upgrade", partition, status.StepCount)
			}
		}
	}
	e.waitForSuccess(createUpgradeRequest())
}

// verifyExpiry requires that no partition has halted, and that every intent has its result.
func (e *expiryWorkload) verifyExpiry() {
	if len(e.codeHashes) == 0 {
		return
	}
	e.verifySingleAcceptance()
	e.enableDeletions()
	if isCombinedSeed(e.seed) {
		e.emitExpiringKey()
	}
	e.expireClaims(calendarStart.AddDate(0, 0, calendarDayCount+4))
	for provider := range expiringProviderCount {
		e.verifyProvider(provider)
	}
	if e.seed%keyExpirySeedInterval == 0 {
		e.verifyHoldAfterKeyExpiry()
	}
}

// emitExpiringKey pays one claim under a floor and protocol 5. A loss of history may have discarded all other such claims.
func (e *expiryWorkload) emitExpiringKey() {
	for partition := range group.ID(e.cluster.Placement.GetPartitionCount()) {
		e.waitForSuccess(e.createSetting(partition, time.Minute, e.getCalendarDay(0)))
	}
	e.runCommand("submit_claim", fmt.Sprintf(
		`{"provider_id":%q,"member_id":%q,"claim_id":"last","service_date":%q,"lines":[{"procedure_code":"TEST","billed_cents":1000}]}`,
		formatExpiringProvider(unreissuedProvider+1), formatExpiringMember(0), e.getCalendarDay(2).Format(time.DateOnly)))
	e.operator.waitForRecovery()
}

func (e *expiryWorkload) verifySingleAcceptance() {
	isAccepted, isIDUsed := map[expiringClaim]bool{}, map[expiringClaim]bool{}
	for _, accepted := range e.submissions {
		if e.nemesis.mayBeDiscarded(accepted.receiptTime, clientTimeout) {
			continue
		}
		e.require(!isAccepted[accepted.expiringClaim], "expiry: claim %+v was accepted twice", accepted.expiringClaim)
		id := expiringClaim{MemberID: accepted.MemberID, ClaimID: accepted.ClaimID}
		if isIDUsed[id] {
			e.counts[counterClaimIDReused]++
		}
		isAccepted[accepted.expiringClaim], isIDUsed[id] = true, true
	}
}

// getExpiryStatus requires that the claims module has a setting on partition.
func (e *expiryWorkload) getExpiryStatus(partition int) *wire.ExpiryStatus {
	statuses := e.getPartitionStatus(partition).Expiries
	return statuses[slices.IndexFunc(statuses, func(status *wire.ExpiryStatus) bool { return status.Module == claimsModule })]
}

// expireClaims returns after two passes on each partition, of which the second finds the rows that were locked in the first.
func (e *expiryWorkload) expireClaims(floor time.Time) {
	for range 2 {
		for partition := range group.ID(e.cluster.Placement.GetPartitionCount()) {
			e.waitForSuccess(e.createSetting(partition, time.Minute, floor))
			e.waitUntil("an expiry pass", func() bool {
				status := e.getExpiryStatus(int(partition))
				e.require(status.FailedRowCount == 0, "expiry: the handler has failed on partition %d", partition)
				return status.NextPassUnixNanos != 0
			})
		}
		e.runFor(time.Second)
	}
}

// sumPayments returns what the bank has paid to the provider, less what an operator has booked without the module.
func (e *expiryWorkload) sumPayments(providerID string) (paidCents int64, hasLostPayout bool) {
	for _, call := range e.gateway.Log.Calls {
		if payout := parseClaimPayout(call.Body); payout != nil && payout.ProviderID == providerID && call.Outcome == gatewaystub.OutcomeApplied {
			paidCents += payout.AmountCents
		}
	}
	for _, lost := range e.verifier.listLostPayments() {
		if payout := parseClaimPayout(lost.Body); payout != nil && payout.ProviderID == providerID {
			if hasLostPayout = true; lost.State == wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN {
				paidCents -= payout.AmountCents
			} else if payout.ServiceDate != "" {
				e.counts[counterDatedPayoutLost]++
			}
		}
	}
	return paidCents, hasLostPayout
}

// hasLostPayout reports whether an accepted lost payout has the ID of claim, which then stays for two days.
func (e *expiryWorkload) hasLostPayout(claim expiringClaim) bool {
	return slices.ContainsFunc(e.verifier.listLostPayments(), func(lost *wire.LostPayment) bool {
		payout := parseClaimPayout(lost.Body)
		return payout != nil && lost.State == wire.LostPaymentState_LOST_PAYMENT_STATE_ACCEPTED &&
			payout.MemberID == claim.MemberID && payout.ClaimID == claim.ClaimID
	})
}

// verifyProvider requires that only the claims with a failed or lost payout remain, and that the ledger has exactly what the bank has paid.
func (e *expiryWorkload) verifyProvider(provider int) {
	providerID := formatExpiringProvider(provider)
	request := fmt.Sprintf(`{"provider_id":%q}`, providerID)
	var ledger struct {
		PayableCents     int64 `json:"payable_cents"`
		IssuedCents      int64 `json:"payout_issued_cents"`
		SettledCents     int64 `json:"payout_settled_cents"`
		FailedCents      int64 `json:"payout_failed_cents"`
		OverpaymentCents int64 `json:"overpayment_cents"`
	}
	e.runQuery("get_ledger", request, &ledger)
	paidCents, hasLostPayout := e.sumPayments(providerID)
	e.require(ledger.SettledCents == paidCents && ledger.IssuedCents == ledger.SettledCents+ledger.FailedCents &&
		ledger.IssuedCents-ledger.OverpaymentCents == ledger.PayableCents,
		"expiry: provider %s has the ledger %+v, and the bank has paid %d cents", providerID, ledger, paidCents)

	var page struct {
		Claims []struct {
			expiringClaim
			PayoutCents  int64  `json:"payout_cents"`
			PayoutStatus string `json:"payout_status"`
		}
	}
	e.runQuery("list_claims", request, &page)
	var failedCents int64
	for _, kept := range page.Claims {
		code := e.runQuery("get_claim", fmt.Sprintf(`{"member_id":%q,"claim_id":%q}`, kept.MemberID, kept.ClaimID), &struct{}{})
		e.require((kept.PayoutStatus == "failed" || e.hasLostPayout(kept.expiringClaim)) && code == "",
			"expiry: provider %s keeps the claim %+v, and its member answers %q", providerID, kept, code)
		if kept.PayoutStatus == "failed" {
			failedCents += kept.PayoutCents
			e.counts[counterFailedClaimKept]++
		}
	}
	e.require(provider != unreissuedProvider || hasLostPayout || failedCents == ledger.FailedCents,
		"expiry: provider %s has %d failed cents, and its remaining claims have %d", providerID, ledger.FailedCents, failedCents)
}

// verifyHoldAfterKeyExpiry lets every effect key expire, and every claim without a lost payout. A cold start must then find no further lost payment.
func (e *expiryWorkload) verifyHoldAfterKeyExpiry() {
	for provider := range expiringProviderCount {
		e.runCommand("reissue_payouts", fmt.Sprintf(`{"provider_id":%q}`, formatExpiringProvider(provider)))
	}
	e.operator.waitForRecovery()
	lostCount, finishTime := len(e.verifier.listLostPayments()), time.Unix(0, e.GetUnixNanos())
	e.runFor(time.Duration(expiry.KeyGraceNanos) + time.Minute + 2*time.Second)
	e.expireClaims(time.Unix(0, e.GetUnixNanos()))
	for index := range expiringMemberCount * expiringClaimIDCount {
		claim := expiringClaim{MemberID: formatExpiringMember(index % expiringMemberCount), ClaimID: fmt.Sprint("c", index/expiringMemberCount)}
		request := fmt.Sprintf(`{"member_id":%q,"claim_id":%q}`, claim.MemberID, claim.ClaimID)
		e.require(e.runQuery("get_claim", request, &struct{}{}) == "unknown_claim" || e.hasLostPayout(claim), "expiry: the claim %s is still there", request)
	}
	var keyCount uint64
	for partition := range e.cluster.Placement.GetPartitionCount() {
		keyCount += e.getExpiryStatus(partition).ExpiredKeyCount
	}
	e.require(keyCount > 0, "expiry: no effect key has expired")

	e.statementStart = finishTime.Add(matching.ClockMargin + 2*time.Second)
	for _, m := range e.machines {
		m.losePower()
	}
	for _, m := range e.machines {
		m.startProcess()
	}
	e.operator.waitForRecovery()
	e.require(len(e.verifier.listLostPayments()) == lostCount, "expiry: a payment whose key has expired is recorded as lost")
	e.counts[counterHoldAfterKeyExpiry]++
}
