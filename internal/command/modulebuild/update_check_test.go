package modulebuild

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// updatingSource is a module without tests. Its callback ends with the statements of the format argument.
const updatingSource = `package main

import "github.com/nivara-health/quorate/sdk"

type Invoice struct {
	sdk.UnknownFields
	ID        string "quorate:\"1,id\""
	Status    string "quorate:\"2,status\""
	PaidCents int64  "quorate:\"3,paid_cents\""
	Stage     uint8  "quorate:\"4,stage\""
}

type Payment struct {
	InvoiceID   string "quorate:\"1,invoice_id\""
	AmountCents int64  "quorate:\"2,amount_cents\""
	Stage       uint8  "quorate:\"3,stage\""
}

var (
	account  = sdk.NewEntityType("account")
	invoices = sdk.NewTable[Invoice](account, "invoices")
	credits  = sdk.NewTable[Invoice](account, "credits")
	fees     = sdk.NewReferenceTable[Invoice]("fees")
	payments = sdk.NewEffect[Payment](account, "payment", "bank")
	module   = &sdk.Module{Name: "billing", EntityTypes: []*sdk.EntityType{account}, ReferenceTables: []sdk.AnyReferenceTable{fees}, Handlers: []sdk.Handler{
		payments.Callback("record_payment", recordPayment).UpdateWhenApplied(sdk.RowUpdate{
			Rows:        []sdk.RowDeclaration{invoices.Declare("{invoice_id}")},
			Conditions:  []string{"invoices.stage == payload.stage", "payload.stage == 77"},
			Assignments: []string{"invoices.paid_cents += payload.amount_cents"},
		}),
	}}
)

func recordPayment(ctx *sdk.Context, result sdk.EffectResult[Payment]) error {
	key := result.Payload.InvoiceID
	invoice, _ := invoices.Get(ctx, result.EntityID, key)
	invoice.PaidCents += result.Payload.AmountCents
	%s
	invoices.Put(ctx, result.EntityID, key, invoice)
	return nil
}

func init() { sdk.Register(module) }

func main() {}
`

func TestBuildComparesACallbackWithItsDeclaredUpdate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ statements, expectedDifference string }{
		"equal where the update applies": {"if invoice.Stage != 77 { invoice.PaidCents = 0 }; key = invoice.ID", ""},
		"one amount":                     {"if result.Payload.AmountCents == 123_456 { invoice.PaidCents -= 25 }", `"amount_cents":123456`},
		"one status":                     {`if invoice.Status == "void" { return sdk.Reject("is_void", "") }`, "ends with is_void"},
		"another row":                    {`invoices.Delete(ctx, result.EntityID, key+"/draft")`, "/draft"},
		"a reference row":                {`fee, _ := fees.Get(ctx, "wire"); invoice.PaidCents -= fee.PaidCents`, "leaves row"},
		"scanned rows":                   {`invoice.PaidCents -= int64(len(credits.Scan(ctx, result.EntityID, sdk.Range{Prefix: key + "/", Limit: 9}).Entries))`, "leaves row"},
		"unused rows":                    {`fees.Get(ctx, "wire"); fees.Scan(ctx, sdk.Range{Limit: 9}); invoices.Scan(ctx, result.EntityID, sdk.Range{Limit: 9})`, ""},
		"an intent":                      {"payments.Emit(ctx, result.EntityID, key, result.Payload)", "emits an intent"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, _, err := BuildAndReplayTests(t.Context(), writeExternalModule(t, fmt.Sprintf(updatingSource, test.statements)))
			if test.expectedDifference == "" {
				require.NoError(t, err)
				return
			}
			require.ErrorContains(t, err, "callback record_payment differs from its UpdateWhenApplied")
			require.ErrorContains(t, err, test.expectedDifference)
		})
	}
}
