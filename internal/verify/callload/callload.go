// Package callload generates requests for the modules of internal/testmodules/calls, and checks that each call
// took effect with its transaction or not at all. It does no I/O, so the simulator and the checker share it.
package callload

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/nivara-health/quorate/internal/testmodules/calls"
)

// Directory is the parent of each module's directory, from the repository's root.
const Directory = "internal/testmodules/calls"

// ModuleNames lists each module before its callers.
var ModuleNames = []string{"books", "wallets", "orders"}

const (
	maxAmountCents   = 10_000
	requestsPerQuery = 8
)

// Request is a command or a strong query.
type Request struct {
	Module, Handler, JSON string
	// order is nil for a query.
	order *order
}

// IsQuery reports whether r is no command.
func (r Request) IsQuery() bool { return r.order == nil }

// Answer is the result of a Request as JSON, or its rejection.
type Answer struct {
	JSON          []byte
	RejectionCode string
}

type order struct {
	calls.Order
	isAcknowledged bool
}

// Load is one run. Its zero value is valid. It is not safe for concurrent use.
type Load struct{ orders []*order }

// DrawRequest returns a new order, or a query over all wallets and books.
func (l *Load) DrawRequest(random *rand.Rand) Request {
	orderID := fmt.Sprintf("o%d", len(l.orders))
	if random.IntN(requestsPerQuery) == 0 {
		return newQuery("orders", "get_imbalance", orderID)
	}
	drawID := func(ids []string) string { return ids[random.IntN(len(ids))] }
	o := &order{Order: calls.Order{OrderID: orderID, SecondWalletID: drawID(calls.WalletIDs), Charge: calls.Charge{
		WalletID: drawID(calls.WalletIDs), BookID: drawID(calls.BookIDs),
		AmountCents: 2 + random.Int64N(maxAmountCents), Fault: calls.Fault(random.IntN(int(calls.FaultCount))),
	}}}
	l.orders = append(l.orders, o)
	return Request{"orders", "place_order", fmt.Sprintf(
		`{"order_id":%q,"wallet_id":%q,"second_wallet_id":%q,"book_id":%q,"amount_cents":%d,"fault":%d}`,
		o.OrderID, o.WalletID, o.SecondWalletID, o.BookID, o.AmountCents, o.Fault), o}
}

func newQuery(module, handler, id string) Request {
	return Request{Module: module, Handler: handler, JSON: fmt.Sprintf(`{"id":%q}`, id)}
}

func (a Answer) decodeCents() (int64, error) {
	if a.RejectionCode != "" {
		return 0, fmt.Errorf("a query was rejected with %s", a.RejectionCode)
	}
	var total struct {
		Cents int64 `json:"cents"`
	}
	err := json.Unmarshal(a.JSON, &total)
	return total.Cents, err
}

// RecordAnswer checks the answer to a result of DrawRequest. Verify then requires that an order has lasted.
func (l *Load) RecordAnswer(request Request, answer Answer) error {
	if request.IsQuery() {
		cents, err := answer.decodeCents()
		if cents != 0 {
			return fmt.Errorf("a query saw part of an order: the wallets exceed the books by %d cents", cents)
		}
		return err
	}
	expectedCode := ""
	if request.order.Fault == calls.FaultOrderRejection {
		expectedCode = "cancelled"
	}
	if answer.RejectionCode != expectedCode {
		return fmt.Errorf("order %s has the rejection code %q, expected %q", request.JSON, answer.RejectionCode, expectedCode)
	}
	request.order.isAcknowledged = expectedCode == ""
	return nil
}

// ForgetReceipts tells Verify that acknowledged history may have been lost.
func (l *Load) ForgetReceipts() {
	for _, o := range l.orders {
		o.isAcknowledged = false
	}
}

// CheckCallees takes the modules that the verified proof of an order names as callees.
func CheckCallees(modules []string) error {
	if expected := []string{"wallets", "books"}; !slices.Equal(modules, expected) {
		return fmt.Errorf("the proof of an order names the callees %v, expected %v", modules, expected)
	}
	return nil
}

// QueryFunc runs a strong read.
type QueryFunc func(Request) (Answer, error)

func (query QueryFunc) readTotal(module, id string) (cents int64, err error) {
	answer, err := query(newQuery(module, "get_total", id))
	if err != nil {
		return 0, err
	}
	return answer.decodeCents()
}

// Verify compares every wallet and book with the orders that have committed. It requires that none is pending.
func (l *Load) Verify(query QueryFunc) error {
	expectedCents, err := l.sumCommittedOrders(query)
	if err != nil {
		return err
	}
	for index, id := range slices.Concat(calls.WalletIDs, calls.BookIDs) {
		module := "wallets"
		if index >= len(calls.WalletIDs) {
			module = "books"
		}
		if cents, err := query.readTotal(module, id); err != nil {
			return err
		} else if cents != expectedCents[id] {
			return fmt.Errorf("%s has %d cents, expected %d from the committed orders", id, cents, expectedCents[id])
		}
	}
	return nil
}

func (l *Load) sumCommittedOrders(query QueryFunc) (centsByID map[string]int64, err error) {
	centsByID = map[string]int64{}
	for _, o := range l.orders {
		cents, err := query.readTotal("orders", o.OrderID)
		switch {
		case err != nil:
			return nil, err
		case cents == 0 && !o.isAcknowledged:
			continue
		case cents != o.AmountCents || o.Fault == calls.FaultOrderRejection:
			return nil, fmt.Errorf("order %+v has %d cents", *o, cents)
		}
		chargedWalletID := o.WalletID
		if o.Fault != calls.FaultNone {
			chargedWalletID = o.SecondWalletID
		}
		centsByID[o.BookID] += cents
		centsByID[o.WalletID]++
		centsByID[chargedWalletID] += cents - 1
	}
	return centsByID, nil
}
