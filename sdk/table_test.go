package sdk_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

type note struct {
	sdk.UnknownFields
	Text string `quorate:"1,text"`
}

var notes = sdk.NewTable[note](accountEntity, "notes")

func runCommand(t require.TestingT, harness *sdktest.Harness, function func(ctx *sdk.Context)) {
	require.NoError(t, harness.Run(func(ctx *sdk.Context) error {
		function(ctx)
		return nil
	}))
}

// scanAllPages requires that only the last page is short, and that no page after the first is empty.
func scanAllPages(t require.TestingT, ctx *sdk.Context, keys sdk.Range) (entries []sdk.Entry[note]) {
	for {
		page := notes.Scan(ctx, "A", keys)
		require.True(t, len(page.Entries) > 0 || len(entries) == 0)
		entries = append(entries, page.Entries...)
		if keys.Start = page.NextStart; keys.Start == "" {
			return entries
		}
		require.Len(t, page.Entries, keys.Limit)
	}
}

func TestScanMatchesSortedMap(t *testing.T) {
	keyGenerator := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0x7f, 0xff}), 0, 3), func(key []byte) string { return string(key) })
	rapid.Check(t, func(r *rapid.T) {
		harness, model := sdktest.New(t, module), map[string]string{}
		writeRandomRows := func(ctx *sdk.Context) {
			for _, key := range rapid.SliceOf(keyGenerator).Draw(r, "written") {
				model[key] = strings.Repeat("x", rapid.IntRange(0, 600).Draw(r, "length"))
				notes.Put(ctx, "A", key, note{Text: model[key]})
				notes.Put(ctx, "B", key, note{Text: "another entity"})
			}
			for _, key := range rapid.SliceOf(keyGenerator).Draw(r, "deleted") {
				delete(model, key)
				notes.Delete(ctx, "A", key)
			}
		}
		keys := sdk.Range{
			Prefix: keyGenerator.Draw(r, "prefix"), Start: keyGenerator.Draw(r, "start"), End: keyGenerator.Draw(r, "end"),
			Limit: rapid.IntRange(1, 4).Draw(r, "limit"),
		}
		runCommand(r, harness, writeRandomRows)
		runCommand(r, harness, func(ctx *sdk.Context) {
			writeRandomRows(ctx)
			var expected []sdk.Entry[note]
			for _, key := range slices.Sorted(maps.Keys(model)) {
				if strings.HasPrefix(key, keys.Prefix) && key >= keys.Start && (keys.End == "" || key < keys.End) {
					expected = append(expected, sdk.Entry[note]{Key: key, Row: note{Text: model[key]}})
				}
			}
			require.Equal(r, expected, scanAllPages(r, ctx, keys))
		})
	})
}

func TestScanLimits(t *testing.T) {
	harness := sdktest.New(t, module)
	runCommand(t, harness, func(ctx *sdk.Context) {
		for index := range 2 * sdk.MaxScanLimit {
			notes.Put(ctx, "A", fmt.Sprintf("%0512d", index), note{})
		}
		require.Len(t, notes.Scan(ctx, "A", sdk.Range{}).Entries, sdk.DefaultScanLimit)
		require.Len(t, scanAllPages(t, ctx, sdk.Range{Limit: sdk.MaxScanLimit}), 2*sdk.MaxScanLimit)
	})
	require.ErrorContains(t, harness.Run(func(ctx *sdk.Context) error {
		notes.Scan(ctx, "A", sdk.Range{Limit: sdk.MaxScanLimit + 1})
		return nil
	}), `handler_error: Range.Limit for table "notes" is out of range`)
}

func TestRowsReadEarlierSurviveLaterCalls(t *testing.T) {
	runCommand(t, sdktest.New(t, module), func(ctx *sdk.Context) {
		var rows []note
		for index := range 50 {
			notes.Put(ctx, "A", "key", note{Text: strings.Repeat(fmt.Sprint(index), index)})
			row, found := notes.Get(ctx, "A", "key")
			require.True(t, found)
			rows = append(rows, row)
		}
		for index, row := range rows {
			require.Equal(t, strings.Repeat(fmt.Sprint(index), index), row.Text)
		}
	})
}

func TestRecordDistinguishesEmptyFromAbsent(t *testing.T) {
	runCommand(t, sdktest.New(t, module), func(ctx *sdk.Context) {
		accounts.Put(ctx, "A", Account{})
		_, found := accounts.Get(ctx, "A")
		require.True(t, found)
		accounts.Delete(ctx, "A")
		_, found = accounts.Get(ctx, "A")
		require.False(t, found)
	})
}

func TestRollbackErasesNoField(t *testing.T) {
	type laterAccount struct {
		sdk.UnknownFields
		Account
		Owner string `quorate:"2,owner"`
	}
	laterEntity := sdk.NewEntityType("account")
	laterAccounts := sdk.NewRecord[laterAccount](laterEntity, "account")
	laterModule := &sdk.Module{Name: "accounts", EntityTypes: []*sdk.EntityType{laterEntity}, Handlers: module.Handlers}

	harness := sdktest.New(t, laterModule)
	runCommand(t, harness, func(ctx *sdk.Context) { laterAccounts.Put(ctx, "A", laterAccount{Owner: "owner"}) })
	harness.Deploy(module)
	_, err := sdktest.Call[Account](harness, "deposit", DepositRequest{AccountID: "A", AmountCents: 5})
	require.NoError(t, err)
	harness.Deploy(laterModule)
	runCommand(t, harness, func(ctx *sdk.Context) {
		account, _ := laterAccounts.Get(ctx, "A")
		require.Equal(t, laterAccount{Account: Account{BalanceCents: 5}, Owner: "owner"}, account)
	})
}
