// Command invoices is a module with large rows, for the benchmark of the change feed.
package main

import "github.com/nivara-health/quorate/sdk"

var (
	invoiceEntity = sdk.NewEntityType("invoice")
	invoices      = sdk.NewRecord[invoice](invoiceEntity, "invoice")
)

type line struct {
	sdk.UnknownFields
	Text  string `quorate:"1,text"`
	Cents int64  `quorate:"2,cents"`
}

type invoice struct {
	sdk.UnknownFields
	ID    string `quorate:"1,id"`
	Lines []line `quorate:"2,lines"`
}

func putInvoice(ctx *sdk.Context, request invoice) (struct{}, error) {
	invoices.Put(ctx, request.ID, request)
	return struct{}{}, nil
}

func init() {
	sdk.Register(&sdk.Module{
		Name: "invoices", EntityTypes: []*sdk.EntityType{invoiceEntity},
		Handlers: []sdk.Handler{sdk.Command("put_invoice", putInvoice, invoiceEntity.Declare("{id}"))},
	})
}

func main() {}
