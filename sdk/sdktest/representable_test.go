package sdktest_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

type cursorPage struct {
	sdk.UnknownFields
	ID      string   `quorate:"1,id"`
	Cursors []string `quorate:"2,cursors,optional"`
	Binary  []byte   `quorate:"3,binary,optional"`
	Ratio   float32  `quorate:"4,ratio,optional"`
}

func TestValuesAreNeverChangedSilently(t *testing.T) {
	entity := sdk.NewEntityType("reader")
	pages, notices := sdk.NewRecord[cursorPage](entity, "page"), sdk.NewEffect[cursorPage](entity, "notice", "bank")
	call := func(request, result, payload cursorPage, rejection error) (cursorPage, error) {
		handler := sdk.Command("run", func(ctx *sdk.Context, _ cursorPage) (cursorPage, error) {
			pages.Put(ctx, "r", result)
			notices.Emit(ctx, "r", "key", payload)
			return result, rejection
		}, entity.Declare("{id}"))
		harness := sdktest.New(t, &sdk.Module{Name: "m", EntityTypes: []*sdk.EntityType{entity}, Handlers: []sdk.Handler{handler}})
		actual, err := sdktest.Call[cursorPage](harness, "run", request)
		require.Equal(t, err == nil, len(harness.DumpRows()) == 1)
		return actual, err
	}
	valid, invalid := cursorPage{ID: "r", Binary: []byte{0xff}}, cursorPage{ID: "r", Cursors: []string{"a", "\xff"}}
	actual, err := call(valid, valid, valid, nil)
	require.NoError(t, err)
	require.Equal(t, valid, actual)

	_, err = call(invalid, valid, valid, nil)
	require.ErrorContains(t, err, "invalid_request: field cursors: string is not valid UTF-8")
	_, err = call(valid, invalid, valid, nil)
	require.ErrorContains(t, err, "handler_error: result: field cursors: string is not valid UTF-8")
	_, err = call(valid, valid, cursorPage{Ratio: float32(math.NaN())}, nil)
	require.ErrorContains(t, err, "handler_error: payload of effect notice: field ratio: number is NaN")

	_, err = call(valid, valid, valid, sdk.Reject("bad_key", "key \xff"))
	require.EqualError(t, err, `bad_key: key \xff`)
	_, err = call(valid, valid, valid, sdk.Reject("long", strings.Repeat("é", 3000)))
	require.EqualError(t, err, "long: "+strings.Repeat("é", 2046)+"...")
	_, err = call(valid, valid, valid, sdk.Reject("\xff", ""))
	require.ErrorContains(t, err, "handler_error: the rejection's code is invalid")
}
