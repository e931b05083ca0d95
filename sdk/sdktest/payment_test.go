package sdktest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

type transferRequest struct {
	ID string `quorate:"1,id"`
}

var dailySettlement = sdk.Settlement{LookupAfter: 24 * time.Hour, ReturnPeriod: 120 * time.Hour}

// newTransferModule returns a module whose update handler appends to steps, and a version of it with a plain callback.
func newTransferModule(settlement sdk.Settlement, steps *[]string) (tracking, plain *sdk.Module) {
	payee := sdk.NewEntityType("payee")
	transfers := sdk.NewEffect[transferRequest](payee, "transfer", "bank")
	pay := sdk.Command("pay", func(ctx *sdk.Context, request transferRequest) (sdk.Empty, error) {
		transfers.Emit(ctx, "P1", request.ID, request)
		return sdk.Empty{}, nil
	}, payee.Declare("P1"))
	onUpdate := transfers.OnUpdate("book", settlement, func(_ *sdk.Context, update sdk.EffectUpdate[transferRequest]) error {
		if update.Detail == "reject" {
			return sdk.Reject("refused", "the test asks for it")
		}
		*steps = append(*steps, update.Payload.ID+" "+string(update.PreviousStatus)+">"+string(update.Status))
		return nil
	})
	build := func(handlers ...sdk.Handler) *sdk.Module {
		return &sdk.Module{Name: "transfers", EntityTypes: []*sdk.EntityType{payee}, Handlers: handlers}
	}
	return build(pay, onUpdate), build(pay)
}

func emitTransfer(t *testing.T, h *sdktest.Harness, id string) sdktest.Intent {
	_, err := sdktest.Call[sdk.Empty](h, "pay", transferRequest{id})
	require.NoError(t, err)
	intents := h.GetPendingIntents()
	return intents[len(intents)-1]
}

func TestUpdatesNameThePreviousStatus(t *testing.T) {
	var steps []string
	module, _ := newTransferModule(dailySettlement, &steps)
	h := sdktest.New(t, module)
	returned, final := emitTransfer(t, h, "a"), emitTransfer(t, h, "b")
	require.NoError(t, h.Accept(returned))
	require.NoError(t, h.Apply(returned))
	require.NoError(t, h.Apply(final))
	require.Error(t, h.Return(returned, "reject"))
	require.Empty(t, h.GetPendingIntents())
	require.Equal(t, []sdktest.Intent{returned, final}, h.GetTrackedIntents())
	require.NoError(t, h.Return(returned, ""))
	require.NoError(t, h.Finalize(final))
	require.Empty(t, h.GetTrackedIntents())
	require.NoError(t, h.Return(final, ""))
	require.Equal(t, []string{"a >accepted", "a accepted>applied", "b >applied", "a applied>returned", "b applied>final", "b final>returned"}, steps)
}

func TestUntrackedIntentIsFinalWithItsResult(t *testing.T) {
	var steps []string
	tracking, plain := newTransferModule(dailySettlement, &steps)
	h := sdktest.New(t, plain)
	applied, declined := emitTransfer(t, h, "a"), emitTransfer(t, h, "b")
	h.Deploy(tracking)
	require.NoError(t, h.Apply(applied))
	require.NoError(t, h.Decline(declined, ""))
	require.Empty(t, h.GetTrackedIntents())
	require.Equal(t, []string{"a >applied", "a applied>final", "b >declined"}, steps)
}

func TestInvalidSettlementIsRefused(t *testing.T) {
	module, _ := newTransferModule(sdk.Settlement{LookupAfter: time.Hour}, nil)
	_, err := module.Compile()
	require.ErrorContains(t, err, "Settlement.ReturnPeriod")

	module, _ = newTransferModule(dailySettlement, nil)
	module.Handlers[1] = module.Handlers[1].UpdateWhenApplied(sdk.RowUpdate{})
	_, err = module.Compile()
	require.ErrorContains(t, err, "not one from OnUpdate")
}
