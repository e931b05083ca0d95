// Package referenceload draws requests for the test module prices, and checks the generation of the
// reference tables in each answer. The simulator and the checker share it. It is not safe for concurrent use.
package referenceload

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
)

// The module's name, and its directory in the repository.
const (
	ModuleName      = "prices"
	ModuleDirectory = "internal/testmodules/prices"
)

// The module's handlers.
const (
	HandlerRaise = "raise_prices"
	HandlerStamp = "stamp_orders"
	HandlerRead  = "read_orders"
)

// Request is one command or query. A retry of a command uses the same Request.
type Request struct {
	Handler, JSON string
	IsSessionRead bool
	// Generation is that of the first answer, or -1.
	Generation int64

	// minGeneration follows from the answers that preceded the request's creation.
	minGeneration int64
}

// Session is what one client has seen.
type Session struct{ generation int64 }

// Load holds the bounds that the answers so far set on later ones.
type Load struct {
	orderIDs []string
	// raiseCount counts the created raises, each of which may run once.
	raiseCount int64
	// acknowledgedGeneration is the greatest in a receipt of a raise, and observedGeneration in any answer.
	acknowledgedGeneration, observedGeneration int64
	raisesByGeneration                         map[int64]*Request
}

// New returns a Load for a module whose tables are empty.
func New(orderIDs []string) *Load {
	return &Load{orderIDs: orderIDs, raisesByGeneration: map[int64]*Request{}}
}

// ForgetAnswers follows a loss of acknowledged history. No earlier Request or Session may be used afterwards.
func (l *Load) ForgetAnswers() {
	l.acknowledgedGeneration, l.observedGeneration = 0, 0
	clear(l.raisesByGeneration)
}

// CreateRaise returns a command that changes the tables, and writes extraRowCount further rows.
func (l *Load) CreateRaise(extraRowCount int) *Request {
	l.raiseCount++
	orderID := l.orderIDs[l.raiseCount%int64(len(l.orderIDs))]
	return &Request{
		Handler: HandlerRaise, JSON: fmt.Sprintf(`{"extra_row_count":%d,"order_id":%q}`, extraRowCount, orderID),
		Generation: -1, minGeneration: l.observedGeneration + 1,
	}
}

func createOrderRequest(handler, firstID, secondID string, minGeneration int64) *Request {
	return &Request{
		Handler: handler, JSON: fmt.Sprintf(`{"first_id":%q,"second_id":%q}`, firstID, secondID),
		Generation: -1, minGeneration: minGeneration,
	}
}

// DrawReader returns a command or a query that reads the tables, over one or two orders.
func (l *Load) DrawReader(random *rand.Rand, session *Session) *Request {
	firstID := l.orderIDs[random.IntN(len(l.orderIDs))]
	secondID := firstID
	if random.IntN(2) == 0 {
		secondID = l.orderIDs[random.IntN(len(l.orderIDs))]
	}
	switch random.IntN(4) {
	case 0:
		return createOrderRequest(HandlerRead, firstID, secondID, l.observedGeneration)
	case 1:
		request := createOrderRequest(HandlerRead, firstID, secondID, session.generation)
		request.IsSessionRead = true
		return request
	}
	return createOrderRequest(HandlerStamp, firstID, secondID, l.acknowledgedGeneration)
}

// ListFinalReads returns a strong query of each order.
func (l *Load) ListFinalReads() (requests []*Request) {
	for _, orderID := range l.orderIDs {
		requests = append(requests, createOrderRequest(HandlerRead, orderID, orderID, l.observedGeneration))
	}
	return requests
}

// CountSends returns the number of commands that the module has sent, one for each generation.
// It requires an answer to a raise that has followed all others.
func (l *Load) CountSends() uint64 { return uint64(l.acknowledgedGeneration) }

// RecordAnswer returns an error if the result or the rejection code of request is impossible.
func (l *Load) RecordAnswer(request *Request, session *Session, resultJSON []byte, rejectionCode string) error {
	if rejectionCode != "" {
		return fmt.Errorf("%s %s was rejected with %s, expected a result", request.Handler, request.JSON, rejectionCode)
	}
	var result struct {
		Generation int64 `json:"generation"`
	}
	if err := json.Unmarshal(resultJSON, &result); err != nil {
		return fmt.Errorf("decode the result of %s: %w", request.Handler, err)
	}
	generation, minGeneration, maxGeneration := result.Generation, request.minGeneration, l.raiseCount
	if request.Generation >= 0 {
		minGeneration, maxGeneration = request.Generation, request.Generation
	}
	if generation < minGeneration || generation > maxGeneration {
		return fmt.Errorf("%s %s (session read: %t) has generation %d, expected %d to %d",
			request.Handler, request.JSON, request.IsSessionRead, generation, minGeneration, maxGeneration)
	}
	if request.Handler == HandlerRaise {
		if other := l.raisesByGeneration[generation]; other != nil && other != request {
			return fmt.Errorf("two commands have created generation %d", generation)
		}
		l.raisesByGeneration[generation], l.acknowledgedGeneration = request, max(l.acknowledgedGeneration, generation)
	}
	request.Generation = generation
	l.observedGeneration, session.generation = max(l.observedGeneration, generation), max(session.generation, generation)
	return nil
}
