package sdktest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nivara-health/quorate/sdk"
)

func TestKeysAndSendsFollowTheRulesOfACluster(t *testing.T) {
	type row struct{ sdk.UnknownFields }
	entityType := sdk.NewEntityType("wallet")
	rows, payouts := sdk.NewTable[row](entityType, "rows"), sdk.NewEffect[creditRequest](entityType, "payout", "bank")
	credit := func(*sdk.Context, creditRequest) (sdk.Empty, error) { return sdk.Empty{}, nil }
	h := New(t, &sdk.Module{
		Name: "wallets", EntityTypes: []*sdk.EntityType{entityType}, Targets: []sdk.AnyTarget{creditTarget},
		Handlers: []sdk.Handler{sdk.Command("credit", credit, entityType.Declare("{id}", rows.Declare("{id}{id}{id}")))},
	})
	runStep := func(step func(*sdk.Context)) error {
		return h.Run(func(ctx *sdk.Context) error { step(ctx); return nil })
	}
	longKey := strings.Repeat("k", sdk.MaxKeyBytes+1)

	assert.ErrorContains(t, runStep(func(ctx *sdk.Context) { creditTarget.Send(ctx, creditRequest{}) }), "request for wallets/credit")
	assert.NoError(t, runStep(func(ctx *sdk.Context) { payouts.Emit(ctx, "w1", longKey, creditRequest{}) }))
	assert.NoError(t, runStep(func(ctx *sdk.Context) { rows.Scan(ctx, "w1", sdk.Range{Start: longKey}) }))
	assert.Error(t, runStep(func(ctx *sdk.Context) { rows.Scan(ctx, "w1", sdk.Range{End: longKey + "k"}) }))
	_, err := Call[sdk.Empty](h, "credit", creditRequest{longKey[:200]})
	assert.NoError(t, err, "a declared key is only a hint")
}
