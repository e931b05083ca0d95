// Command wallets is the test module of package calls that is both a callee and a caller.
package main

import (
	"github.com/nivara-health/quorate/internal/testmodules/calls"
	"github.com/nivara-health/quorate/sdk"
)

var (
	wallets    = calls.NewTotals("wallet")
	postCharge = sdk.NewImport[calls.Charge, sdk.Empty]("books", "post")
	postTarget = sdk.NewTarget[calls.Charge]("books", "post")
)

func chargeWallet(ctx *sdk.Context, charge calls.Charge) (sdk.Empty, error) {
	wallets.AddCents(ctx, charge.WalletID, charge.AmountCents)
	result, err := postCharge.Call(ctx, charge)
	if charge.Fault == calls.FaultWalletRejection {
		// Unless the rejection discards it, this send makes the book's total wrong.
		postTarget.Send(ctx, charge)
		err = sdk.Reject("declined", "the order asks for a rejection by its wallet")
	}
	return result, err
}

func init() {
	sdk.Register(&sdk.Module{
		Name: "wallets", EntityTypes: []*sdk.EntityType{wallets.EntityType},
		Imports: []sdk.AnyImport{postCharge}, Targets: []sdk.AnyTarget{postTarget},
		Handlers: []sdk.Handler{
			wallets.NewQuery(),
			sdk.Command("charge", chargeWallet, wallets.Declare("{wallet_id}"), postCharge.Declare("book_id")).Export(),
		},
	})
}

func main() {}
