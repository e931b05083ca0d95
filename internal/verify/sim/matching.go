package sim

// The nightly module runs beside the claims. It never emits a lost transfer's key again, so only matching keeps it from
// paying twice.

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/matching"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	nightlyDirectory     = "internal/testmodules/nightly"
	nightlyModule        = "nightly"
	nightlyProviderCount = 2
	nightlyClaimCents    = 8000
	maxNightlyInterval   = 600 * time.Millisecond

	counterStatementSupplied = "outcome.statement_supplied"
	counterLostTransfer      = "outcome.lost_transfer_booked"
	counterLostOverridden    = "outcome.lost_payment_overridden"
)

type nightlyTransfer struct {
	ProviderID  string   `json:"provider_id"`
	ClaimIDs    []string `json:"claim_ids"`
	AmountCents int64    `json:"amount_cents"`
}

// parseNightlyTransfer returns nil for the body of another effect.
func parseNightlyTransfer(body []byte) *nightlyTransfer {
	transfer := &nightlyTransfer{}
	if json.Unmarshal(body, transfer) != nil || len(transfer.ClaimIDs) == 0 {
		return nil
	}
	return transfer
}

func (o *operator) startNightlyTransfers() {
	o.waitForSuccess(o.createDeploymentOf(o.module.examples[nightlyModule]))
	o.scheduleNightlyCommand(0)
}

// scheduleNightlyCommand repeats earlier claims, as clients do after a loss. No two runs have the same date.
func (o *operator) scheduleNightlyCommand(number int) {
	o.Schedule(o.drawDuration(maxNightlyInterval), func() {
		if o.workload.isStopped {
			return
		}
		o.scheduleNightlyCommand(number + 1)
		provider := o.random.IntN(nightlyProviderCount)
		handler, request := "run_transfer", fmt.Sprintf(`{"provider_id":"p%d","date":"%d"}`, provider, number)
		if o.drawChance(0.6) {
			handler, request = "add_claim", fmt.Sprintf(
				`{"provider_id":"p%d","claim_id":"p%[1]d/%d","amount_cents":%d}`,
				provider,
				o.random.IntN(number+1),
				nightlyClaimCents,
			)
		}
		command := o.encodeCommand(o.module.examples[nightlyModule], handler, request)
		command.Id = o.generateID(0)
		o.sendRequest(drawElement(o.random, o.machines...), wrapCommand(command), func(*wire.Response) {})
	})
}

// operateHold acts as the operator of docs/operating/matching.md, who repeats each request while the hold needs it.
func (o *operator) operateHold(hold *wire.PaymentHold) {
	o.hasSeenManualHold = o.hasSeenManualHold || len(hold.Causes) > 0
	o.require(o.mode != ModeMinority || len(hold.Causes) == 0 || !version.OutputCommit.AppliesAt(o.upgradePlan.initialVersion),
		"the hold is manual for %v, but no history was lost", hold.Causes)
	hasNewCredential := slices.ContainsFunc(o.machines, func(m *machine) bool { return m.credentialIndex > 0 })
	switch target := drawElement(o.random, o.machines...).node; {
	case target == nil:
	case hold.Stage > wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING:
		o.outputs.forgetOutputs()
		target.GetMatcher().ReleaseManualHold(gatewayName, func(error) {})
		o.acknowledgeUnhandledPayments()
	case hold.RefusesCommands && o.acknowledgeLostDeployments():
	case (hold.NeedsStatement || hasNewCredential) && !o.gateway.Bank.Settings.Down: // A bank that is down lists nothing.
		query := url.Values{"since": {o.expiry.statementStart.Format(time.RFC3339Nano)}}
		now := time.Unix(0, o.GetUnixNanos())
		query.Set("until", now.Add(-1).Format(time.RFC3339Nano))
		response, err := o.gateway.Bank.ListPayments(query, now)
		o.require(err == nil, "list the payments: %v", err)
		statement, err := matching.ParseStatement(response.Body)
		o.require(err == nil, "parse the statement: %v", err)
		o.counts[counterStatementSupplied]++
		target.GetMatcher().SupplyStatement(gatewayName, statement, func(error) {})
		o.runFor(2 * time.Second)
	}
}

// acknowledgeLostDeployments reports whether one was open.
func (o *operator) acknowledgeLostDeployments() bool {
	isOpenDecision := func(record *wire.LostPayment) bool {
		return record.State == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN && record.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_DECISION &&
			(strings.HasPrefix(record.Key, "deploy:") || strings.HasPrefix(record.Key, "unreadable:"))
	}
	if !slices.ContainsFunc(o.verifier.listLostPayments(), isOpenDecision) {
		return false
	}
	o.acknowledgeUnhandledPayments()
	return true
}

// acknowledgeUnhandledPayments closes the lost decisions, and the lost payments of the effects without a handler.
func (o *operator) acknowledgeUnhandledPayments() {
	step := &wire.LostPaymentAcknowledgement{Overrides: true}
	for _, payment := range o.verifier.listLostPayments() {
		switch {
		case payment.State != wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN:
		case payment.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_DECISION:
			step.Keys = append(step.Keys, payment.Key)
		case strings.HasSuffix(payment.Detail, "has no lost-payment handler"):
			o.counts[counterLostOverridden]++
			step.Keys = append(step.Keys, payment.Key)
		default:
			o.logger.Info("open lost payment", "body", string(payment.Body), "detail", payment.Detail)
		}
	}
	if len(step.Keys) > 0 {
		o.waitForResponse(
			drawElement(o.random, o.machines...),
			&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: &wire.EffectOperation{
				OperationId: o.generateID(0), Action: wire.EffectAction_EFFECT_ACTION_MATCH, Gateway: gatewayName,
				Matching: &wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: step}},
			}}},
		)
	}
}

// listLostPayments returns nil if partition 0 does not answer. No execution fills a page.
func (v *verifier) listLostPayments() []*wire.LostPayment {
	scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS}
	request := &wire.Request{
		Operation: &wire.Request_ListEffects{ListEffects: &wire.ListEffectsRequest{Gateway: gatewayName, Scan: scan}},
	}
	return v.waitForResponse(drawElement(v.random, v.machines...), request).GetEffects().GetPage().GetLostPayments()
}

// verifyMatching requires that verifyGatewayLog has run.
func (v *verifier) verifyMatching(isHalted bool) {
	paidCents, isPaid := map[string]int64{}, map[string]bool{}
	for _, call := range v.gateway.Log.Calls {
		if transfer := parseNightlyTransfer(call.Body); transfer != nil && call.Outcome == gatewaystub.OutcomeApplied {
			for _, claimID := range transfer.ClaimIDs {
				v.require(!isPaid[claimID], "P3: nightly claim %s was paid twice", claimID)
				isPaid[claimID] = true
			}
			paidCents[transfer.ProviderID] += transfer.AmountCents
		}
	}
	if isHalted {
		return
	}
	isRecorded := map[string]bool{}
	for _, payment := range v.listLostPayments() {
		if isRecorded[payment.Key] = true; parseNightlyTransfer(payment.Body) != nil {
			v.counts[counterLostTransfer]++
		}
	}
	v.require(
		v.mode != ModeMinority || len(isRecorded) == 0,
		"%d payments are recorded as lost, but no history was",
		len(isRecorded),
	)
	for _, c := range v.workload.claims {
		v.require(
			!c.isPaid || c.isExecuted || isRecorded[c.effectKey],
			"P3: claim %d was paid and lost, but no operator is told",
			c.index,
		)
	}
	for provider := range nightlyProviderCount {
		id := fmt.Sprintf("p%d", provider)
		bookedCents := v.readNightlyPaidCents(id)
		v.require(
			bookedCents == paidCents[id],
			"P3: provider %s has booked %d cents, but the gateway paid %d",
			id,
			bookedCents,
			paidCents[id],
		)
	}
}

func (v *verifier) readNightlyPaidCents(providerID string) int64 {
	module := v.module.examples[nightlyModule]
	response := v.waitForSuccess(
		wrapQuery(v.encodeCommand(module, "get_totals", fmt.Sprintf(`{"provider_id":%q}`, providerID)), false),
	)
	var totals struct {
		PaidCents int64 `json:"paid_cents"`
	}
	encoded, err := schema.DecodeToJSON(module.schema.GetHandler("get_totals").Result, response.Result)
	if err == nil {
		err = json.Unmarshal(encoded, &totals)
	}
	v.require(err == nil, "decode the result of get_totals: %v", err)
	return totals.PaidCents
}
