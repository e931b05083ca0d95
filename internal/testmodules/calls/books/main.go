// Command books is the innermost of the test modules of package calls.
package main

import (
	"github.com/nivara-health/quorate/internal/testmodules/calls"
	"github.com/nivara-health/quorate/sdk"
)

var books = calls.NewTotals("book")

func postCharge(ctx *sdk.Context, charge calls.Charge) (sdk.Empty, error) {
	if books.AddCents(ctx, charge.BookID, charge.AmountCents); charge.Fault == calls.FaultBookPanic {
		panic("the order asks for a panic")
	}
	return sdk.Empty{}, nil
}

func init() {
	sdk.Register(&sdk.Module{
		Name: "books", EntityTypes: []*sdk.EntityType{books.EntityType},
		Handlers: []sdk.Handler{books.NewQuery(), sdk.Command("post", postCharge, books.Declare("{book_id}")).Export()},
	})
}

func main() {}
