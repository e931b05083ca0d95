package checker

import (
	"bytes"
	"net/http"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// checkPayouts checks the gateway's call log. The workload's verifier also checks the amounts.
func (x *index) checkPayouts(result *CheckResult) {
	firstCalls, isDecided := map[*command]*gatewaystub.Call{}, map[*command]bool{}
	for _, call := range x.Calls {
		if call.Method != http.MethodPost || isChargePayment(call.Body) || isPurchasePayment(call.Body) {
			continue
		}
		result.SubjectCount++
		claim := x.claims[parseClaimKey(call.Body)]
		// Only the final reads show every claim that committed without a receipt.
		if claim == nil || (x.Header.IsComplete && !claim.isCommitted()) {
			result.addViolation("the payout with key %s has no committed claim", call.Key)
			continue
		}
		if firstCalls[claim] == nil {
			firstCalls[claim] = call
		}
		if first := firstCalls[claim]; first.Key != call.Key || !bytes.Equal(first.Body, call.Body) {
			result.addViolation("the payout of command %s changed its key or body: %s, then %s", claim.getID(), first.Key, call.Key)
		}
		if call.Outcome != gatewaystub.OutcomeApplied && call.Outcome != gatewaystub.OutcomeDeclined {
			continue
		}
		if isDecided[claim] {
			result.addViolation("the payout of command %s was applied or declined twice", claim.getID())
		}
		isDecided[claim] = true
	}
	for _, register := range x.registers {
		for _, write := range register.writes {
			if x.Header.IsComplete && write.isCommitted() && !isDecided[write] {
				result.addViolation("command %s is committed, but its payout was neither applied nor declined", write.getID())
			}
		}
	}
}

// checkSinglePayments requires that the gateway has applied each body that isSelected accepts at most once, under whatever key.
func (x *index) checkSinglePayments(result *CheckResult, isSelected func(body []byte) bool) {
	isPaid := map[string]bool{}
	for _, call := range x.Calls {
		if call.Method != http.MethodPost || call.Outcome != gatewaystub.OutcomeApplied || !isSelected(call.Body) {
			continue
		}
		if isPaid[string(call.Body)] {
			result.addViolation("the gateway has applied %s twice", call.Body)
		}
		isPaid[string(call.Body)] = true
	}
}
