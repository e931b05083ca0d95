// Package calls has what three test modules share: orders calls wallets, which calls books.
// An order adds its amount to one wallet and to one book, unless a Fault discards that.
package calls

import "github.com/nivara-health/quorate/sdk"

// Fault is where an order's first charge fails, after its writes.
type Fault int

// After a fault of a callee, orders charges the second wallet.
const (
	FaultNone Fault = iota
	FaultBookPanic
	FaultWalletRejection
	FaultOrderRejection
	FaultCount
)

// The IDs of all wallets and of all books.
var (
	WalletIDs = []string{"w0", "w1", "w2", "w3", "w4"}
	BookIDs   = []string{"b0", "b1", "b2"}
)

// Order is the request of place_order.
type Order struct {
	Charge
	OrderID        string `quorate:"5,order_id"`
	SecondWalletID string `quorate:"6,second_wallet_id"`
}

// Charge is the request of wallets/charge and books/post.
type Charge struct {
	WalletID    string `quorate:"1,wallet_id"`
	BookID      string `quorate:"2,book_id"`
	AmountCents int64  `quorate:"3,amount_cents"`
	Fault       Fault  `quorate:"4,fault"`
}

// TotalRequest is the request of each module's get_total.
type TotalRequest struct {
	ID string `quorate:"1,id"`
}

// Total is the row of an order, a wallet or a book.
type Total struct {
	sdk.UnknownFields
	Cents int64 `quorate:"1,cents"`
}

// Totals is the one entity type of a module.
type Totals struct {
	EntityType *sdk.EntityType
	record     *sdk.Record[Total]
}

// NewTotals declares entityType.
func NewTotals(entityType string) *Totals {
	declared := sdk.NewEntityType(entityType)
	return &Totals{declared, sdk.NewRecord[Total](declared, "total")}
}

// Declare names an entity and its row.
func (t *Totals) Declare(idTemplate string) sdk.EntityDeclaration {
	return t.EntityType.Declare(idTemplate, t.record.Declare())
}

// AddCents adds to the total of the entity with id.
func (t *Totals) AddCents(ctx *sdk.Context, id string, cents int64) {
	total, _ := t.record.Get(ctx, id)
	total.Cents += cents
	t.record.Put(ctx, id, total)
}

// NewQuery returns the exported query get_total.
func (t *Totals) NewQuery() sdk.Handler {
	return sdk.Query("get_total", func(ctx *sdk.Context, request TotalRequest) (Total, error) {
		total, _ := t.record.Get(ctx, request.ID)
		return total, nil
	}, t.Declare("{id}")).Export()
}
