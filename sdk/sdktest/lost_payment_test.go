package sdktest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
)

func TestLostPaymentHandlerCannotSendToAHandlerThatRequiresARole(t *testing.T) {
	account := sdk.NewEntityType("account")
	refunds := sdk.NewEffect[creditRequest](account, "refund", "bank")
	h := New(t, &sdk.Module{
		Name: "wallets", EntityTypes: []*sdk.EntityType{account}, Targets: []sdk.AnyTarget{creditTarget},
		Handlers: []sdk.Handler{
			sdk.Command("credit", func(*sdk.Context, creditRequest) (sdk.Empty, error) {
				return sdk.Empty{}, nil
			}, account.Declare("{id}")).RequireRole("wallets:finance"),
			refunds.Callback("record_refund", func(*sdk.Context, sdk.EffectResult[creditRequest]) error { return nil }),
			refunds.LostPaymentHandler("book_refund", func(ctx *sdk.Context, lost sdk.LostPayment[creditRequest]) (sdk.LostPaymentResult, error) {
				require.Equal(t, "quorate:lost-payment", ctx.GetCaller().Subject)
				creditTarget.Send(ctx, lost.Payload)
				return sdk.LostPaymentResult{}, nil
			}, account.Declare("{payload.id}")),
		},
	})
	err := ReportLostPayment(h, "refund", sdk.LostPayment[creditRequest]{Key: "K", Payload: creditRequest{"w1"}})
	require.ErrorContains(t, err, "requires the role wallets:finance")
}

func TestSendOfALostPaymentStaysPendingIfItsCalleeRequiresARole(t *testing.T) {
	account, book := sdk.NewEntityType("account"), sdk.NewEntityType("book")
	refunds, post := sdk.NewEffect[creditRequest](account, "refund", "bank"), sdk.NewImport[creditRequest, sdk.Empty]("books", "post")
	h := New(t, &sdk.Module{
		Name: "wallets", EntityTypes: []*sdk.EntityType{account}, Targets: []sdk.AnyTarget{creditTarget}, Imports: []sdk.AnyImport{post},
		Handlers: []sdk.Handler{
			sdk.Command("credit", post.Call, account.Declare("{id}")),
			refunds.LostPaymentHandler("book_refund", func(ctx *sdk.Context, lost sdk.LostPayment[creditRequest]) (sdk.LostPaymentResult, error) {
				creditTarget.Send(ctx, lost.Payload)
				return sdk.LostPaymentResult{}, nil
			}, account.Declare("{payload.id}")),
		},
	})
	Link(h, New(t, &sdk.Module{Name: "books", EntityTypes: []*sdk.EntityType{book}, Handlers: []sdk.Handler{
		sdk.Command("post", func(*sdk.Context, creditRequest) (sdk.Empty, error) {
			return sdk.Empty{}, nil
		}, book.Declare("{id}")).Export().RequireRole("books:writer"),
	}}))
	require.NoError(t, ReportLostPayment(h, "refund", sdk.LostPayment[creditRequest]{Key: "K", Payload: creditRequest{"w1"}}))
	require.ErrorContains(t, h.DeliverSends()[0].Err, "requires the role books:writer")
	require.Len(t, h.GetPendingSends(), 1)
}
