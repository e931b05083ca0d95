package sim

// A refund is an intent that a callee emits. Each has an order and a book of its own, to which its callback adds.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/callload"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	firstRefundSeed   = 30_006
	maxRefundInterval = time.Second
	refundCents       = 700

	counterRefundPaid = "outcome.callee_intent_paid"
)

// hasRefunds omits the modes that lose history, for which the modules have no lost-payment handler.
func hasRefunds(seed uint64) bool { return seed >= firstRefundSeed && GetMode(seed) == ModeMinority }

type refund struct {
	orderID, bookID string
	hasReceipt      bool
}

type refundBody struct {
	BookID      string `json:"book_id"`
	AmountCents int64  `json:"amount_cents"`
}

// parseRefund returns nil for the body of another effect.
func parseRefund(body []byte) *refundBody {
	parsed := &refundBody{}
	if json.Unmarshal(body, parsed) != nil || parsed.BookID == "" {
		return nil
	}
	return parsed
}

func (c *callWorkload) scheduleRefund() {
	c.Schedule(c.nemesis.drawLoadInterval(maxRefundInterval), func() {
		if !c.workload.isStopped {
			c.scheduleRefund()
			c.sendRefund()
		}
	})
}

func (c *callWorkload) sendRefund() {
	sent := &refund{orderID: fmt.Sprint("refunded", len(c.refunds)), bookID: fmt.Sprint("refunds", len(c.refunds))}
	c.refunds = append(c.refunds, sent)
	command := c.encodeCommand(c.module.examples["orders"], "refund_order", fmt.Sprintf(
		`{"order_id":%q,"book_id":%q,"amount_cents":%d,"wallet_id":"","second_wallet_id":"","fault":0}`,
		sent.orderID, sent.bookID, refundCents))
	command.Id = c.generateID(0)
	c.sendRequest(drawElement(c.random, c.machines...), wrapCommand(command), func(response *wire.Response) {
		c.require(response.Rejection == nil && response.Code != wire.Code_CODE_INVALID_REQUEST,
			"calls: refund_order has failed: %s%s", response.Message, response.Rejection.GetMessage())
		sent.hasReceipt = response.Code == wire.Code_CODE_OK
	})
}

func (c *callWorkload) readTotalCents(module, id string) int64 {
	request := callload.Request{Module: module, Handler: "get_total", JSON: fmt.Sprintf(`{"id":%q}`, id)}
	var total struct{ Cents int64 }
	err := json.Unmarshal(c.decodeAnswer(request, c.waitForSuccess(c.encodeRequest(request))).JSON, &total)
	c.require(err == nil, "calls: decode the total of %s: %v", id, err)
	return total.Cents
}

// verifyRefunds requires that every intent has its result.
func (c *callWorkload) verifyRefunds() {
	committedCents, isPaid := map[string]int64{}, map[string]bool{}
	for _, sent := range c.refunds {
		orderCents, bookCents := c.readTotalCents("orders", sent.orderID), c.readTotalCents("books", sent.bookID)
		c.require(orderCents == refundCents || orderCents == 0 && !sent.hasReceipt,
			"P1: order %s has %d cents, expected %d", sent.orderID, orderCents, refundCents)
		c.require(bookCents == orderCents,
			"P3: the callbacks of book %s have added %d cents, expected %d", sent.bookID, bookCents, orderCents)
		committedCents[sent.bookID] = orderCents
	}
	for _, call := range c.gateway.Log.Calls {
		body := parseRefund(call.Body)
		if call.Method != http.MethodPost || body == nil {
			continue
		}
		c.require(body.AmountCents == committedCents[body.BookID], "P3: the gateway got %s, which is not committed", call.Body)
		if call.Outcome == gatewaystub.OutcomeApplied {
			c.require(!isPaid[body.BookID], "P3: the refund of book %s was paid twice", body.BookID)
			isPaid[body.BookID] = true
			c.counts[counterRefundPaid]++
		}
	}
}
