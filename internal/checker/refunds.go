package checker

// Beside the orders run refunds, whose intents a called module emits. Each first emits an intent of one cent, which
// the callee's panic discards, and some are rejected by the caller after the callee has returned.

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/callload"
	"github.com/nivara-health/quorate/internal/delay"
	"github.com/nivara-health/quorate/internal/gatewaystub"
	"github.com/nivara-health/quorate/internal/testmodules/calls"
)

const (
	minRefundCents      = 100
	refundsPerRejection = 4
)

// RefundRecord is one refund_order, with all its retries.
type RefundRecord struct {
	callload.Refund
	// MayHaveCommitted is false after a rejection or a definite refusal, and if the final read lacks the order.
	MayHaveCommitted bool `json:"may_have_committed"`
	// IsCommitted is set if a receipt or the final read shows the order.
	IsCommitted bool `json:"committed"`
}

func (r *RefundRecord) getOrderID() string { return "order-of-" + r.BookID }

func (r *runner) sendRefunds(ctx, loadContext context.Context, clientIndex int) {
	for index := 0; r.calls != nil && delay.SleepFor(loadContext, rand.N(maxOrderInterval)); index++ {
		record, fault := &RefundRecord{}, calls.FaultNone
		record.BookID, record.AmountCents = fmt.Sprintf("refunds-%d-%d", clientIndex, index), int64(minRefundCents+index)
		if index%refundsPerRejection == clientIndex%refundsPerRejection {
			fault = calls.FaultOrderRejection
		}
		if err := r.submitRefund(ctx, record, fault); err != nil {
			r.addFinding(CheckCalls, fmt.Sprintf("the refund of book %s: %v", record.BookID, err))
		}
		appendRecord(r.recorder, &r.recorder.history.Refunds, record)
	}
}

func (r *runner) submitRefund(ctx context.Context, record *RefundRecord, fault calls.Fault) error {
	request := record.FormatRequest(record.getOrderID(), fault)
	result, err := r.cluster.Client.Submit(ctx, client.Command{Module: "orders", Name: "refund_order", Request: request})
	switch code, shouldCommit := client.GetCode(err), fault == calls.FaultNone; {
	case code == client.CodeOutcomeUnknown || code == client.CodeTooOld:
		record.MayHaveCommitted = shouldCommit
	case code.IsRetryable():
	case err != nil:
		return err
	case shouldCommit && result.Rejection == nil:
		record.MayHaveCommitted, record.IsCommitted = true, true
	case shouldCommit || result.Rejection == nil || result.Rejection.Code != "cancelled":
		return fmt.Errorf("request %s has the rejection %+v", request, result.Rejection)
	}
	return nil
}

// verifyRefunds settles each record by a read of its order, and waits for the callback of each that has committed.
func (r *runner) verifyRefunds(ctx context.Context, query callload.QueryFunc) error {
	for _, record := range r.recorder.copyHistory().Refunds {
		orderCents, err := query.ReadTotal("orders", record.getOrderID())
		if err != nil {
			return err
		}
		isFound := orderCents != 0
		if isFound && (orderCents != record.AmountCents || !record.MayHaveCommitted) || !isFound && record.IsCommitted {
			return fmt.Errorf("the order of refund %+v has %d cents", *record, orderCents)
		}
		record.MayHaveCommitted, record.IsCommitted = isFound, isFound
		err = retryUntilRecovered(ctx, func() error {
			cents, err := query.ReadTotal("books", record.BookID)
			if err == nil && cents != orderCents {
				err = fmt.Errorf("the callbacks of book %s have added %d cents, expected %d", record.BookID, cents, orderCents)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRefundPayouts checks the calls that pay a recorded refund, and returns all others.
func (x *index) checkRefundPayouts(result *CheckResult) (otherCalls []*gatewaystub.Call) {
	callsByBook := map[string][]*gatewaystub.Call{}
	for _, record := range x.Refunds {
		callsByBook[record.BookID] = []*gatewaystub.Call{}
	}
	for _, call := range x.Calls {
		refund := callload.ParseRefund(call.Body)
		if call.Method == http.MethodPost && refund != nil && callsByBook[refund.BookID] != nil {
			callsByBook[refund.BookID] = append(callsByBook[refund.BookID], call)
		} else {
			otherCalls = append(otherCalls, call)
		}
	}
	for _, record := range x.Refunds {
		x.checkRefundCalls(result, record, callsByBook[record.BookID])
	}
	return otherCalls
}

func (x *index) checkRefundCalls(result *CheckResult, record *RefundRecord, gatewayCalls []*gatewaystub.Call) {
	result.SubjectCount += len(gatewayCalls)
	decisionCount := 0
	for _, call := range gatewayCalls {
		if !record.MayHaveCommitted || *callload.ParseRefund(call.Body) != record.Refund {
			result.addViolation("the refund %s with key %s has no committed intent", call.Body, call.Key)
		}
		if first := gatewayCalls[0]; first.Key != call.Key || !bytes.Equal(first.Body, call.Body) {
			result.addViolation("the refund of book %s changed its key or body: %s, then %s", record.BookID, first.Key, call.Key)
		}
		if call.Outcome == gatewaystub.OutcomeApplied || call.Outcome == gatewaystub.OutcomeDeclined {
			decisionCount++
		}
	}
	if decisionCount > 1 || decisionCount == 0 && record.IsCommitted && x.Header.IsComplete {
		result.addViolation("the refund of book %s was applied or declined %d times", record.BookID, decisionCount)
	}
}
