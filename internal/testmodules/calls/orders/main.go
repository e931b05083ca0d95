// Command orders is the outermost of the test modules of package calls.
package main

import (
	"github.com/nivara-health/quorate/internal/testmodules/calls"
	"github.com/nivara-health/quorate/sdk"
)

var (
	orders         = calls.NewTotals("purchase")
	chargeWallet   = sdk.NewImport[calls.Charge, sdk.Empty]("wallets", "charge")
	emitRefund     = sdk.NewImport[calls.Charge, sdk.Empty]("books", "refund")
	getWalletTotal = sdk.NewImport[calls.TotalRequest, calls.Total]("wallets", "get_total")
	getBookTotal   = sdk.NewImport[calls.TotalRequest, calls.Total]("books", "get_total")
)

// placeOrder charges one cent first, so that a failed charge overwrites rows that the transaction keeps.
// It does not declare the second wallet, which the runtime must discover.
func placeOrder(ctx *sdk.Context, order calls.Order) (result sdk.Empty, err error) {
	orders.AddCents(ctx, order.OrderID, order.AmountCents)
	charge := calls.Charge{WalletID: order.WalletID, BookID: order.BookID, AmountCents: 1}
	if _, err := chargeWallet.Call(ctx, charge); err != nil {
		return result, err
	}
	charge.AmountCents, charge.Fault = order.AmountCents-1, order.Fault
	if _, err = chargeWallet.Call(ctx, charge); err != nil {
		charge.WalletID, charge.Fault = order.SecondWalletID, calls.FaultNone
		_, err = chargeWallet.Call(ctx, charge)
	}
	if err == nil && order.Fault == calls.FaultOrderRejection {
		err = sdk.Reject("cancelled", "the order asks for a rejection")
	}
	return result, err
}

// refundOrder makes books emit two intents, of which a panic discards the first. It does not declare
// the call, so the intent travels from the decider to the book's partition.
func refundOrder(ctx *sdk.Context, order calls.Order) (sdk.Empty, error) {
	orders.AddCents(ctx, order.OrderID, order.AmountCents)
	_, _ = emitRefund.Call(ctx, calls.Charge{BookID: order.BookID, AmountCents: 1, Fault: calls.FaultBookPanic})
	return emitRefund.Call(ctx, order.Charge)
}

// getImbalance returns the wallets' totals less those of the books, which is 0 unless a transaction is partly visible.
func getImbalance(ctx *sdk.Context, _ calls.TotalRequest) (calls.Total, error) {
	walletCents, err := sumTotals(ctx, getWalletTotal, calls.WalletIDs)
	if err != nil {
		return calls.Total{}, err
	}
	bookCents, err := sumTotals(ctx, getBookTotal, calls.BookIDs)
	return calls.Total{Cents: walletCents - bookCents}, err
}

func sumTotals(ctx *sdk.Context, query *sdk.Import[calls.TotalRequest, calls.Total], ids []string) (int64, error) {
	var cents int64
	for _, id := range ids {
		total, err := query.Call(ctx, calls.TotalRequest{ID: id})
		if err != nil {
			return 0, err
		}
		cents += total.Cents
	}
	return cents, nil
}

func init() {
	var allTotals []sdk.EntityDeclaration
	for _, id := range calls.WalletIDs {
		allTotals = append(allTotals, getWalletTotal.Declare("id="+id))
	}
	for _, id := range calls.BookIDs {
		allTotals = append(allTotals, getBookTotal.Declare("id="+id))
	}
	sdk.Register(&sdk.Module{
		Name: "orders", EntityTypes: []*sdk.EntityType{orders.EntityType},
		Imports: []sdk.AnyImport{chargeWallet, emitRefund, getWalletTotal, getBookTotal},
		Handlers: []sdk.Handler{
			orders.NewQuery(),
			sdk.Command("place_order", placeOrder, orders.Declare("{order_id}"), chargeWallet.Declare("wallet_id", "book_id")),
			sdk.Command("refund_order", refundOrder, orders.Declare("{order_id}")),
			sdk.Query("get_imbalance", getImbalance, orders.Declare("{id}"), allTotals...),
		},
	})
}

func main() {}
