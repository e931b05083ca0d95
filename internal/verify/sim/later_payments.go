package sim

// In some seeds, transfers that finish later run beside the other modules. Their events come early, late, twice and out of order. In half of
// those seeds the periods are seconds, and events are also lost. In the others they are days, so only an
// event, or the look-up after a restore or a cold start, can tell the module of a change.

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	firstACHSeed, achSeedLimit = 8_000_000, 9_000_000

	achDirectory = "internal/testmodules/ach"
	achModule    = "ach"

	maxACHInterval         = 500 * time.Millisecond
	maxStatusDelay         = 3 * time.Second
	maxEventDelay          = 2 * time.Second
	achTickPeriod          = 50 * time.Millisecond
	shortLookupAfter       = 5 * time.Second
	maxACHRollbackInterval = 8 * time.Second
	// maxLateStatusDelay lets a lost payment change before, during or after the hold that finds it.
	maxLateStatusDelay = 40 * time.Second
	// A lost transfer is resubmitted after about resubmissionInterval others, so before, during or after its hold.
	resubmissionInterval = 40
	// shortReturnPeriod exceeds maxStatusDelay by more than any error of a trusted clock.
	shortReturnPeriod = 15 * time.Second

	counterPaymentReturned = "outcome.payment_returned_after_settlement"
	counterPaymentFinal    = "outcome.payment_final"

	counterLostTransferTracked  = "outcome.lost_payment_tracked"
	counterLostTransferRepeated = "outcome.tracked_lost_payment_emitted_again"
)

var (
	achCounterNames = []string{counterPaymentReturned, counterPaymentFinal}
	validHistory    = regexp.MustCompile(`^pending( accepted)?( declined| applied( returned| final)?)$|^pending accepted returned$`)
)

func isACHSeed(seed uint64) bool {
	return combinesFeature(seed, featureLaterPayments) ||
		firstACHSeed <= seed && seed < achSeedLimit && version.TrackedPayments.AppliesAt(getUpgradePlan(seed).initialVersion)
}

// parseTransferID returns "" for the body of another effect.
func parseTransferID(body []byte) string {
	var transfer struct {
		ID string `json:"transfer_id"`
	}
	_ = json.Unmarshal(body, &transfer) // A look-up has no body.
	return transfer.ID
}

// achTransfer is what the bank and the operator know of one transfer.
type achTransfer struct {
	id string
	// status is empty until the bank has executed a send.
	status gatewaystub.Outcome
	// key and keySpace are those of that send.
	key, keySpace string
	// staysPaid is true if the bank has accepted it, and will neither decline nor return it.
	staysPaid bool
	// resendTime is 0 unless the operator has resent it. executionTime is that of the bank's last execution of a send.
	resendTime, executionTime time.Duration
	// isDeclinedByOperator is true if the operator has resolved it as declined. isAcceptanceRefused is true if an event
	// has stated its acceptance afterwards, and isEventReviewed if the operator has then had a review of an event.
	isDeclinedByOperator, isAcceptanceRefused, isEventReviewed bool
	// receiptTime is 0 unless its command has had a receipt.
	receiptTime time.Duration
	// isOverruled is true if the operator has ended its look-ups, so that only an event reports its return.
	isOverruled bool
	// isReturnAnnounced is true if the bank has sent an event after that return, and repeats it until it is acknowledged.
	isReturnAnnounced bool
}

type achWorkload struct {
	*simulation
	// codeHashes begins with a version without the lost-payment handler, which only a combined seed has.
	codeHashes    [][]byte
	transfers     []*achTransfer
	transferByKey map[string]*achTransfer
	// readCallCount lines of the bank's log have been read, and changeCount of its changes are still to come.
	readCallCount, changeCount int
}

func (a *achWorkload) hasShortPeriods() bool { return a.seed/2%2 == 0 }

func (a *achWorkload) hasLostPaymentHandler() bool { return isCombinedSeed(a.seed) }

// deployTransfers precedes every backup.
func (a *achWorkload) deployTransfers() {
	deployVersion := func(hasHandler bool) {
		deployed := changeManifest(a.module.examples[achModule], func(manifest *wire.Manifest) {
			if a.hasShortPeriods() {
				manifest.Effects[0].LookupAfterNanos, manifest.Effects[0].ReturnPeriodNanos = int64(shortLookupAfter), int64(shortReturnPeriod)
			}
			if !hasHandler {
				manifest.Effects[0].LostPaymentHandler, manifest.Handlers = "", manifest.Handlers[:len(manifest.Handlers)-1]
			}
		})
		a.codeHashes = append(a.codeHashes, a.waitForSuccess(a.createDeploymentOf(deployed)).CodeHash)
	}
	if deployVersion(false); a.hasLostPaymentHandler() {
		deployVersion(true)
		deployVersion(true)
	}
	a.gateway.Bank.IsACHPayout = func(body []byte) bool { return parseTransferID(body) != "" }
	a.transferByKey = map[string]*achTransfer{}
}

func (a *achWorkload) startTransfers() {
	a.scheduleTransfer()
	a.runBankTick()
	if a.hasLostPaymentHandler() {
		a.reference.scheduleRepeatedly(maxACHRollbackInterval, func() {
			a.jobs.sendToAnyNode(a.jobs.createRollback(a.codeHashes[drawElement(a.random, 0, 1, 1, 1, 2, 2, 2)]))
		})
	}
}

func (a *achWorkload) createTransferCommand(handler string, transfer *achTransfer) *wire.Command {
	return a.encodeCommand(a.module.examples[achModule], handler, fmt.Sprintf(`{"transfer_id":%q}`, transfer.id))
}

func (a *achWorkload) scheduleTransfer() {
	a.Schedule(a.nemesis.drawLoadInterval(maxACHInterval), func() {
		if a.workload.isStopped {
			return
		}
		a.scheduleTransfer()
		transfer := &achTransfer{id: fmt.Sprint(len(a.transfers))}
		a.transfers = append(a.transfers, transfer)
		a.sendTransfer(transfer)
		if a.hasLostPaymentHandler() {
			a.resubmitTransfer()
		}
	})
}

func (a *achWorkload) sendTransfer(transfer *achTransfer) {
	command := a.createTransferCommand("send_transfer", transfer)
	command.Id = a.generateID(0)
	a.sendRequest(drawElement(a.random, a.machines...), wrapCommand(command), func(response *wire.Response) {
		if response.Code == wire.Code_CODE_OK && response.Rejection == nil {
			transfer.receiptTime = a.GetElapsed()
		}
	})
}

// resubmitTransfer sometimes repeats, under a new command ID, a transfer that stays paid and that a rollback may have discarded.
func (a *achWorkload) resubmitTransfer() {
	lost := slices.DeleteFunc(slices.Clone(a.transfers), func(transfer *achTransfer) bool {
		return !transfer.staysPaid || !a.nemesis.mayBeDiscarded(transfer.receiptTime, 0)
	})
	if a.drawChance(float64(len(lost)) / resubmissionInterval) {
		a.sendTransfer(drawElement(a.random, lost...))
	}
}

// repeatLostTransfers emits most keys again that the module has got as lost payments, whatever their status.
func (a *achWorkload) repeatLostTransfers() {
	for _, transfer := range a.transfers {
		if a.hasLostPaymentHandler() && a.findLostPayment(transfer) != nil && a.drawChance(0.7) {
			command := a.createTransferCommand("send_transfer", transfer)
			command.Id = a.generateID(0)
			a.waitForSuccess(wrapCommand(command))
		}
	}
}

// runBankTick reads the sends that the bank has executed, and plans their later changes.
func (a *achWorkload) runBankTick() {
	a.Schedule(achTickPeriod, a.runBankTick)
	for ; a.readCallCount < len(a.gateway.Log.Calls); a.readCallCount++ {
		call := a.gateway.Log.Calls[a.readCallCount]
		id := parseTransferID(call.Body)
		if id != "" {
			a.logger.Debug("bank", "transfer_id", id, "key", call.Key, "method", call.Method, "outcome", call.Outcome)
		}
		if id == "" || call.Method == gatewaystub.MethodEvent || call.Outcome != gatewaystub.OutcomeAccepted && call.Outcome != gatewaystub.OutcomeDeclined {
			continue
		}
		transfer := a.transfers[slices.IndexFunc(a.transfers, func(sent *achTransfer) bool { return sent.id == id })]
		a.require(transfer.status == "" || transfer.status == gatewaystub.OutcomeDeclined, "P3: transfer %s was sent again after its acceptance", id)
		transfer.key, transfer.keySpace, transfer.executionTime = call.Key, call.KeySpace, a.GetElapsed()
		if transfer.status, a.transferByKey[call.Key] = call.Outcome, transfer; call.Outcome == gatewaystub.OutcomeAccepted {
			applied, returned := gatewaystub.OutcomeApplied, gatewaystub.OutcomeReturned
			a.scheduleEvent(call.Key, transfer, call.Outcome)
			statuses := drawElement(a.random,
				[]gatewaystub.Outcome{applied}, []gatewaystub.Outcome{applied, returned}, []gatewaystub.Outcome{returned}, []gatewaystub.Outcome{gatewaystub.OutcomeDeclined})
			transfer.staysPaid = statuses[len(statuses)-1] == applied
			a.scheduleChanges(&call, transfer, statuses)
		}
	}
}

func (a *achWorkload) scheduleChanges(call *gatewaystub.Call, transfer *achTransfer, statuses []gatewaystub.Outcome) {
	if len(statuses) == 0 {
		return
	}
	a.changeCount++
	if a.drawChance(0.3) { // The bank's look-ups lag behind this event.
		a.scheduleEvent(call.Key, transfer, statuses[0])
	}
	maxDelay := maxStatusDelay
	if a.hasLostPaymentHandler() && !a.hasShortPeriods() && a.drawChance(0.6) {
		maxDelay = maxLateStatusDelay
	}
	a.Schedule(a.drawDuration(maxDelay), func() {
		a.changeCount--
		err := a.gateway.Bank.ChangeStatus(call.KeySpace, call.Key, statuses[0], time.Unix(0, a.GetUnixNanos()))
		a.require(err == nil, "change the status of transfer %s: %v", transfer.id, err)
		transfer.status = statuses[0]
		for range drawElement(a.random, 1, 1, 2) {
			a.scheduleEvent(call.Key, transfer, transfer.status)
		}
		a.scheduleChanges(call, transfer, statuses[1:])
	})
}

// scheduleEvent loses the event, or repeats it until it is acknowledged or names no payment.
func (a *achWorkload) scheduleEvent(key string, transfer *achTransfer, status gatewaystub.Outcome) {
	if a.hasShortPeriods() && a.drawChance(0.3) {
		return
	}
	transfer.isReturnAnnounced = transfer.isReturnAnnounced || status == gatewaystub.OutcomeReturned && transfer.status == status
	a.repeatEvent(transfer, &wire.EffectOperation{
		Action: wire.EffectAction_EFFECT_ACTION_ANNOUNCE, Gateway: gatewayName, Key: key,
		AnnouncedOutcome: wire.EffectOutcome(wire.EffectOutcome_value["EFFECT_OUTCOME_"+strings.ToUpper(string(status))]),
	})
}

func (a *achWorkload) getPartition(transfer *achTransfer) group.ID {
	return a.cluster.Placement.GetPartition(a.createTransferCommand("send_transfer", transfer).Home)
}

// repeatEvent acts as the gateway and as the node's webhook, but asks only the transfer's partition.
func (a *achWorkload) repeatEvent(transfer *achTransfer, event *wire.EffectOperation) {
	a.Schedule(a.drawDuration(maxEventDelay), func() {
		operation := event.CloneVT()
		operation.OperationId = a.generateID(0)
		a.sendRequest(drawElement(a.random, a.machines...), wrapOperation(a.getPartition(transfer), operation), func(response *wire.Response) {
			if response.Code == wire.Code_CODE_TOO_OLD && !transfer.isOverruled {
				isLateAcceptance := transfer.isDeclinedByOperator && event.AnnouncedOutcome == wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED
				a.require(isLateAcceptance && event.Action == wire.EffectAction_EFFECT_ACTION_ANNOUNCE,
					"an event of transfer %s was refused: %s", transfer.id, response.Message)
				transfer.isAcceptanceRefused = true
			}
			a.require(response.Code != wire.Code_CODE_NOT_FOUND || a.mayHaveLostOutputs(), "the event of transfer %s has found no payment", transfer.id)
			switch {
			case response.Code == wire.Code_CODE_OK, response.Code == wire.Code_CODE_NOT_FOUND && !event.AnnouncedOutcome.IsFinished():
			case response.Code == wire.Code_CODE_TOO_OLD, response.Code == wire.Code_CODE_NOT_FOUND:
				escalated := event.CloneVT()
				escalated.Action = wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT
				a.repeatEvent(transfer, escalated)
			default:
				a.repeatEvent(transfer, event)
			}
		})
	})
}

// mayHaveLostOutputs reports whether a rollback may have discarded an intent that was sent, or an acknowledged decision.
func (a *achWorkload) mayHaveLostOutputs() bool {
	return slices.ContainsFunc(a.nemesis.rollbacks, func(r rollback) bool { return !r.keepsOutputs })
}

// selectResolution acts as the operator of docs/modules/later-payments.md. isDecided is false unless the bank has accepted intent.
func (a *achWorkload) selectResolution(intent *wire.Intent) (_ wire.EffectAction, isDecided bool) {
	transfer := a.transferByKey[intent.Key]
	a.logger.Debug("review", "key", intent.Key, "previous_outcome", intent.PreviousOutcome, "reasons", intent.ReviewReasons)
	switch {
	case intent.IsUnmatchedEvent():
		return wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, true
	case transfer == nil || transfer.status == gatewaystub.OutcomeDeclined && intent.PreviousOutcome == wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED:
		return 0, false
	case intent.PreviousOutcome == wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED || transfer.status == gatewaystub.OutcomeAccepted:
		return wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED, true
	case transfer.status == gatewaystub.OutcomeApplied:
		transfer.isOverruled = true
		return wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, true
	}
	return wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, true
}

// recordResolution takes the operator's action on intent, which may be that of another module.
func (a *achWorkload) recordResolution(intent *wire.Intent, action wire.EffectAction) {
	transfer := a.transferByKey[intent.Key]
	if transfer == nil {
		return
	}
	if action == wire.EffectAction_EFFECT_ACTION_RESEND {
		transfer.resendTime = a.GetElapsed()
	}
	transfer.isDeclinedByOperator = transfer.isDeclinedByOperator || action == wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED
	transfer.isEventReviewed = transfer.isEventReviewed || slices.Contains(intent.ReviewReasons, wire.ReviewReason_REVIEW_REASON_EVENT_AFTER_RESOLUTION)
}

// lacksEventReview reports whether the operator has yet to see a refused acceptance of transfer. After a resend,
// the decline that the operator has seen may be that of the first execution.
func (a *achWorkload) lacksEventReview(transfer *achTransfer) bool {
	return transfer.isAcceptanceRefused && !transfer.isEventReviewed && 0 < transfer.resendTime && transfer.resendTime < transfer.executionTime &&
		!a.nemesis.hasRollbackBetween(transfer.resendTime, a.GetElapsed())
}

// achHistory is the module's row of a transfer.
type achHistory struct {
	Statuses  []string
	IsEmitted bool `json:"is_emitted"`
	IsLost    bool `json:"is_lost"`
}

func (a *achWorkload) readHistory(transfer *achTransfer) (history achHistory) {
	response := a.waitForSuccess(wrapQuery(a.createTransferCommand("get_history", transfer), false))
	encoded, err := schema.DecodeToJSON(a.module.examples[achModule].schema.GetHandler("get_history").Result, response.Result)
	if err == nil {
		err = json.Unmarshal(encoded, &history)
	}
	a.require(err == nil, "decode the history of transfer %s: %v", transfer.id, err)
	return history
}

// isInAgreement reports whether a module's last status is the last that it can learn of transfer.
func (a *achWorkload) isInAgreement(transfer *achTransfer, last string) bool {
	switch {
	case transfer.isOverruled && last == "final" && !a.mustLearnOfReturn(transfer):
		return true
	case transfer.status != gatewaystub.OutcomeApplied:
		return last == "declined" || last == "returned"
	}
	return last == "final" || last == "applied" && !a.hasShortPeriods()
}

// mustLearnOfReturn takes an overruled transfer. The loss of its escalated event is reported only to the operator.
func (a *achWorkload) mustLearnOfReturn(transfer *achTransfer) bool {
	return transfer.isReturnAnnounced && !a.mayHaveLostOutputs() && version.EscalatedEvents.AppliesAt(a.upgradePlan.initialVersion)
}

// isAwaitingReview reports whether no look-up can find transfer, and the cluster shows that. With long periods, its review comes after days.
func (a *achWorkload) isAwaitingReview(transfer *achTransfer) bool {
	hasOtherCredential := func(m *machine) bool { return int(m.credentialIndex) != len(transfer.keySpace) }
	if a.hasShortPeriods() || transfer.key == "" || !slices.ContainsFunc(a.machines, hasOtherCredential) {
		return false
	}
	payments := a.waitForSuccess(&wire.Request{Group: uint32(a.getPartition(transfer)), Operation: &wire.Request_ListEffects{
		ListEffects: &wire.ListEffectsRequest{Gateway: gatewayName, FirstPaymentKey: &transfer.key, Limit: 1},
	}}).GetEffects().GetPayments()
	return len(payments) > 0 && payments[0].Intent.Key == transfer.key && payments[0].UnconfirmedUnixNanos != 0
}

// mayLackRow reports whether the history may lack the command of transfer.
func (a *achWorkload) mayLackRow(transfer *achTransfer) bool {
	return (transfer.receiptTime == 0 || a.nemesis.mayBeDiscarded(transfer.receiptTime, clientTimeout)) && (transfer.status == "" || a.mayHaveLostOutputs())
}

func (a *achWorkload) findLostPayment(transfer *achTransfer) *wire.LostPayment {
	payments := a.verifier.listLostPayments()
	if index := slices.IndexFunc(payments, func(lost *wire.LostPayment) bool { return lost.Key == transfer.key }); index >= 0 {
		return payments[index]
	}
	return nil
}

// verifyTransfers requires that every transfer that the history must have kept comes to the bank's status, by valid steps.
func (a *achWorkload) verifyTransfers() {
	a.waitUntil("the bank's changes", func() bool { return a.changeCount == 0 })
	for _, transfer := range a.transfers {
		var row achHistory
		isAwaitingReview := false
		a.waitUntil(fmt.Sprintf("transfer %s to become %q", transfer.id, transfer.status), func() bool {
			if row = a.readHistory(transfer); len(row.Statuses) == 0 || a.isInAgreement(transfer, row.Statuses[len(row.Statuses)-1]) {
				return true
			}
			a.logger.Debug("transfer", "id", transfer.id, "statuses", row.Statuses)
			a.operator.waitForRecovery()
			isAwaitingReview = a.isAwaitingReview(transfer)
			return isAwaitingReview
		})
		a.waitUntil(fmt.Sprintf("a review of the acceptance of transfer %s", transfer.id), func() bool {
			return !a.lacksEventReview(transfer) || a.operator.waitForRecovery()
		})
		history := strings.Join(row.Statuses, " ")
		if transfer.resendTime != 0 && row.IsLost {
			history = strings.Replace(history, "pending accepted declined pending", "pending", 1)
		}
		if transfer.isOverruled {
			history = strings.Replace(history, "final returned", "returned", 1)
		}
		a.require(history == "" && a.mayLackRow(transfer) || validHistory.MatchString(history) || history == "pending accepted" && isAwaitingReview,
			"P3: transfer %s has had the statuses %q", transfer.id, history)
		a.require(history != "" || !transfer.staysPaid || a.findLostPayment(transfer).GetState() == wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN,
			"P3: transfer %s was paid and lost, but neither its module nor an operator has booked it", transfer.id)
		if row.IsLost {
			if a.counts[counterLostTransferTracked]++; row.IsEmitted {
				a.counts[counterLostTransferRepeated]++
			}
		}
		if strings.HasSuffix(history, "applied returned") {
			a.counts[counterPaymentReturned]++
		} else if strings.HasSuffix(history, "final") {
			a.counts[counterPaymentFinal]++
		}
	}
}
