package sdktest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

type visit struct {
	sdk.UnknownFields
	Note        string `quorate:"1,note"`
	UnixSeconds int64  `quorate:"2,unix_seconds"`
}

func TestHarnessExpiresRowsAndTheirDependents(t *testing.T) {
	site := sdk.NewEntityType("site")
	visits, copies := sdk.NewTable[visit](site, "visits"), sdk.NewTable[visit](site, "copies")
	expireVisit := func(_ *sdk.Context, expiring sdk.ExpiringRow[visit]) (sdk.ExpiryDecision, error) {
		return sdk.ExpiryDecision{Keep: expiring.Row.Note == "keep", Dependents: []sdk.DependentRow{copies.NameDependent("other", expiring.Key)}}, nil
	}
	module := &sdk.Module{Name: "visits", EntityTypes: []*sdk.EntityType{site}, Handlers: []sdk.Handler{visits.ExpiryHandler("expire", "unix_seconds", expireVisit)}}
	harness := sdktest.New(t, module)
	harness.SetTime(time.Unix(300, 0))
	require.NoError(t, harness.Run(func(ctx *sdk.Context) error {
		visits.Put(ctx, "first", "\xff", visit{UnixSeconds: 100})
		copies.Put(ctx, "other", "\xff", visit{})
		visits.Put(ctx, "first", "kept", visit{Note: "keep", UnixSeconds: 100})
		visits.Put(ctx, "first", "undated", visit{})
		return nil
	}))
	require.Zero(t, harness.ExpireRows())
	for _, step := range [][2]int{{100, 0}, {101, 2}, {301, 0}, {302, 1}, {5, 0}} {
		harness.RaiseExpiryFloor(time.Unix(int64(step[0]), 0))
		require.Equal(t, step[1], harness.ExpireRows(), "floor %d", step[0])
	}
	require.NoError(t, harness.Run(func(ctx *sdk.Context) error {
		require.EqualValues(t, 302, ctx.GetExpiryFloor())
		return nil
	}))

	module.Handlers = append(module.Handlers, copies.ExpiryHandler("expire_copy", "note", expireVisit))
	_, err := module.Compile()
	require.ErrorContains(t, err, `time field "note" is not a top-level int64 field`)
}
