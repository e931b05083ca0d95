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
	module := &sdk.Module{Name: "visits", EntityTypes: []*sdk.EntityType{site}, Handlers: []sdk.Handler{
		visits.ExpiryHandler("expire", "unix_seconds", expireVisit), copies.ExpiryHandler("expire_copy", "", expireVisit),
	}}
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

	module.Handlers[1] = copies.ExpiryHandler("expire_copy", "note", expireVisit)
	_, err := module.Compile()
	require.ErrorContains(t, err, `time field "note" is not a top-level int64 field`)
}

func TestHarnessKeepsAnOwnerWhileItsDependentIsKept(t *testing.T) {
	site := sdk.NewEntityType("site")
	visits, copies := sdk.NewTable[visit](site, "visits"), sdk.NewTable[visit](site, "copies")
	expireVisit := func(_ *sdk.Context, expiring sdk.ExpiringRow[visit]) (sdk.ExpiryDecision, error) {
		dependent := copies.NameDependent("other", expiring.Key)
		dependent.NeedsCheck = true
		return sdk.ExpiryDecision{Dependents: []sdk.DependentRow{dependent}}, nil
	}
	expireCopy := func(_ *sdk.Context, expiring sdk.ExpiringRow[visit]) (sdk.ExpiryDecision, error) {
		return sdk.ExpiryDecision{Keep: expiring.Row.Note == "keep"}, nil
	}
	harness := sdktest.New(t, &sdk.Module{Name: "visits", EntityTypes: []*sdk.EntityType{site}, Handlers: []sdk.Handler{
		visits.ExpiryHandler("expire", "unix_seconds", expireVisit), copies.ExpiryHandler("expire_copy", "", expireCopy),
	}})
	putVisit := func(unixSeconds int64, note string) {
		require.NoError(t, harness.Run(func(ctx *sdk.Context) error {
			visits.Put(ctx, "first", "id", visit{UnixSeconds: unixSeconds})
			copies.Put(ctx, "other", "id", visit{Note: note})
			return nil
		}))
	}
	putVisit(100, "keep")
	harness.RaiseExpiryFloor(time.Unix(150, 0))
	require.Zero(t, harness.ExpireRows())
	putVisit(200, "")
	require.Zero(t, harness.ExpireRows())
	harness.RaiseExpiryFloor(time.Unix(250, 0))
	require.Equal(t, 2, harness.ExpireRows())
}

func TestHarnessRefusesAKeyWhoseDateIsBelowTheFloor(t *testing.T) {
	site := sdk.NewEntityType("site")
	visits, fees := sdk.NewTable[visit](site, "visits"), sdk.NewEffect[sdk.Empty](site, "fee", "bank")
	expire := func(*sdk.Context, sdk.ExpiringRow[visit]) (sdk.ExpiryDecision, error) {
		return sdk.ExpiryDecision{}, nil
	}
	harness := sdktest.New(t, &sdk.Module{
		Name: "visits", EntityTypes: []*sdk.EntityType{site}, ExpiringEffectKeys: []*sdk.EntityType{site},
		Handlers: []sdk.Handler{visits.ExpiryHandler("expire", "unix_seconds", expire)},
	})
	harness.RaiseExpiryFloor(time.Date(2027, time.March, 2, 0, 0, 0, 0, time.UTC))
	for key, isRefused := range map[string]bool{"a/2027-03-01": true, "2027-03-01": true, "a/2027-03-02": false, "2027-03-01/a": false, "a/2027-02-30": false, "": false} {
		err := harness.Run(func(ctx *sdk.Context) error {
			fees.Emit(ctx, "first", key, sdk.Empty{})
			return nil
		})
		require.Equal(t, isRefused, err != nil, "key %q: %v", key, err)
	}
}
