package sdk_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

type rateRow struct {
	sdk.UnknownFields
	Data []byte `quorate:"1,data"`
}

var (
	rates      = sdk.NewReferenceTable[rateRow]("rates")
	loanEntity = sdk.NewEntityType("loan")
	loans      = sdk.NewRecord[rateRow](loanEntity, "loan")
)

// newRateModule returns a module whose handlers all call *body.
func newRateModule(body *func(*sdk.Context)) *sdk.Module {
	runBody := func(ctx *sdk.Context, _ sdk.Empty) (sdk.Empty, error) {
		(*body)(ctx)
		return sdk.Empty{}, nil
	}
	return &sdk.Module{
		Name: "rates", EntityTypes: []*sdk.EntityType{loanEntity}, ReferenceTables: []sdk.AnyReferenceTable{rates},
		Handlers: []sdk.Handler{
			sdk.Command("writer", runBody, rates.Declare()), sdk.Query("query", runBody, rates.Declare()).Export(),
			sdk.Command("reader", runBody, loanEntity.Declare("home"), loanEntity.Declare("last")),
		},
	}
}

func TestReferenceTableRules(t *testing.T) {
	var body func(*sdk.Context)
	harness := sdktest.New(t, newRateModule(&body))
	callHandler := func(name string, function func(*sdk.Context)) error {
		body = function
		_, err := sdktest.Call[sdk.Empty](harness, name, sdk.Empty{})
		return err
	}
	putRate := func(ctx *sdk.Context) { rates.Put(ctx, "a", rateRow{Data: []byte{1}}) }
	require.ErrorContains(t, callHandler("reader", putRate), "only a command whose home is a reference table")
	require.ErrorContains(t, callHandler("query", putRate), "a query cannot write")
	require.ErrorContains(t, callHandler("writer", func(ctx *sdk.Context) { loans.Get(ctx, "home") }), "no entity")
	require.NoError(t, callHandler("writer", putRate))
	require.NoError(t, callHandler("reader", func(ctx *sdk.Context) {
		for index := range limits.MaxEntityCount {
			loans.Put(ctx, strconv.Itoa(index), rateRow{})
		}
		row, _ := rates.Get(ctx, "a")
		require.Equal(t, []sdk.Entry[rateRow]{{Key: "a", Row: row}}, rates.Scan(ctx, sdk.Range{}).Entries)
	}))
	require.Empty(t, harness.GetUndeclaredReads())

	var err error
	rowCount := 0
	for ; err == nil; rowCount++ {
		err = callHandler("writer", func(ctx *sdk.Context) {
			rates.Put(ctx, strconv.Itoa(rowCount), rateRow{Data: make([]byte, limits.MaxValueBytes-100)})
		})
	}
	require.ErrorContains(t, err, "reference table rates would have")
	require.Equal(t, limits.MaxReferenceTableBytes/limits.MaxValueBytes+1, rowCount)
}

func TestCalleeReadsItsReferenceTable(t *testing.T) {
	var found bool
	body := func(ctx *sdk.Context) { _, found = rates.Get(ctx, "a") }
	query, bankEntity := sdk.NewImport[sdk.Empty, sdk.Empty]("rates", "query"), sdk.NewEntityType("bank")
	callee, caller := sdktest.New(t, newRateModule(&body)), sdktest.New(t, &sdk.Module{
		Name: "bank", EntityTypes: []*sdk.EntityType{bankEntity}, Imports: []sdk.AnyImport{query},
		Handlers: []sdk.Handler{sdk.Command("lend", query.Call, bankEntity.Declare("home"))},
	})
	sdktest.Link(caller, callee)
	require.NoError(t, callee.Run(func(ctx *sdk.Context) error {
		rates.Put(ctx, "a", rateRow{})
		return nil
	}))
	_, err := sdktest.Call[sdk.Empty](caller, "lend", sdk.Empty{})
	require.NoError(t, err)
	require.True(t, found)
	require.Empty(t, caller.GetUndeclaredReads())
}

func TestInvalidReferenceDeclarationsAreReported(t *testing.T) {
	var runNothing func(*sdk.Context, sdk.Empty) (sdk.Empty, error)
	for expected, change := range map[string]func(*sdk.Module){
		"missing from Module.ReferenceTables": func(m *sdk.Module) { m.ReferenceTables = nil },
		"the name is used twice":              func(m *sdk.Module) { m.EntityTypes[0] = sdk.NewEntityType("rates") },
		"must be the only declaration": func(m *sdk.Module) {
			m.Handlers[0] = sdk.Command("both", runNothing, loanEntity.Declare("home"), rates.Declare())
		},
	} {
		module := newRateModule(nil)
		change(module)
		_, err := module.Compile()
		require.ErrorContains(t, err, expected)
	}
}
