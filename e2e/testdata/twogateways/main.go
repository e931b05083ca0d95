// Command twogateways is a test module whose command emits an intent to each of two gateways.
package main

import "github.com/nivara-health/quorate/sdk"

type order struct {
	ID          string `quorate:"1,id"`
	AmountCents int64  `quorate:"2,amount_cents"`
}

var (
	orderEntity = sdk.NewEntityType("order")
	charges     = sdk.NewEffect[order](orderEntity, "charge", "cards")
	transfers   = sdk.NewEffect[order](orderEntity, "transfer", "wires")
)

func placeOrder(ctx *sdk.Context, request order) (sdk.Empty, error) {
	charges.Emit(ctx, request.ID, "only", request)
	transfers.Emit(ctx, request.ID, "only", request)
	return sdk.Empty{}, nil
}

func ignoreResult(*sdk.Context, sdk.EffectResult[order]) error { return nil }

func init() {
	sdk.Register(&sdk.Module{Name: "orders", EntityTypes: []*sdk.EntityType{orderEntity}, Handlers: []sdk.Handler{
		sdk.Command("place_order", placeOrder, orderEntity.Declare("{id}")),
		charges.Callback("finish_charge", ignoreResult),
		transfers.Callback("finish_transfer", ignoreResult),
	}})
}

func main() {}
