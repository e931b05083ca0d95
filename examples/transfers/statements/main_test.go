package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestStatementOrdersEntriesBySequence(t *testing.T) {
	target := sdk.NewTarget[Entry]("statements", "record_entry")
	sender := sdktest.New(t, &sdk.Module{Name: "sender", EntityTypes: module.EntityTypes, Handlers: module.Handlers, Targets: []sdk.AnyTarget{target}})
	require.NoError(t, sender.Run(func(ctx *sdk.Context) error {
		target.Send(ctx, Entry{"a", 10, "T2", -30})
		target.Send(ctx, Entry{"a", 9, "T1", 100})
		target.Send(ctx, Entry{"b", 1, "T2", 30})
		return nil
	}))
	harness := sdktest.New(t, module)
	require.Len(t, sender.DeliverSends(harness), 3)

	result, err := sdktest.Call[Statement](harness, "get_statement", StatementRequest{AccountID: "a"})
	require.NoError(t, err)
	require.Equal(t, Statement{
		Totals: Totals{EntryCount: 2, BalanceCents: 70},
		Lines:  []Line{{Sequence: 9, Reference: "T1", AmountCents: 100}, {Sequence: 10, Reference: "T2", AmountCents: -30}},
	}, result)
	totals, err := sdktest.Call[Totals](harness, "get_totals", sdk.Empty{})
	require.NoError(t, err)
	require.Equal(t, Totals{EntryCount: 3, BalanceCents: 100}, totals)
}
