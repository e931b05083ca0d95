// Command books is the innermost of the test modules of package calls.
package main

import (
	"github.com/nivara-health/quorate/internal/testmodules/calls"
	"github.com/nivara-health/quorate/sdk"
)

var (
	books   = calls.NewTotals("book")
	refunds = sdk.NewEffect[calls.Charge](books.EntityType, "book_refund", "bank")
)

// emitRefund has one business key for each book, so it succeeds only if an earlier intent has been discarded.
func emitRefund(ctx *sdk.Context, refund calls.Charge) (sdk.Empty, error) {
	if refunds.Emit(ctx, refund.BookID, "refund", refund); refund.Fault == calls.FaultBookPanic {
		panic("the refund asks for a panic")
	}
	return sdk.Empty{}, nil
}

func recordRefund(ctx *sdk.Context, result sdk.EffectResult[calls.Charge]) error {
	books.AddCents(ctx, result.EntityID, result.Payload.AmountCents)
	return nil
}

func postCharge(ctx *sdk.Context, charge calls.Charge) (sdk.Empty, error) {
	if books.AddCents(ctx, charge.BookID, charge.AmountCents); charge.Fault == calls.FaultBookPanic {
		panic("the order asks for a panic")
	}
	return sdk.Empty{}, nil
}

func init() {
	sdk.Register(&sdk.Module{
		Name: "books", EntityTypes: []*sdk.EntityType{books.EntityType},
		Handlers: []sdk.Handler{
			books.NewQuery(),
			sdk.Command("post", postCharge, books.Declare("{book_id}")).Export(),
			sdk.Command("refund", emitRefund, books.Declare("{book_id}")).Export(),
			refunds.Callback("record_refund", recordRefund),
		},
	})
}

func main() {}
