package sdk_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestCompileErrorsNameTheDeclaration(t *testing.T) {
	ignoreResult := func(*sdk.Context, sdk.EffectResult[note]) error { return nil }
	for expectedError, modifyModule := range map[string]func(*sdk.Module, *sdk.EntityType){
		`module "Shop": name "Shop" is invalid`:      func(m *sdk.Module, _ *sdk.EntityType) { m.Name = "Shop" },
		"Module.Handlers is empty":                   func(m *sdk.Module, _ *sdk.EntityType) { m.Handlers = nil },
		`handler "deposit": the name is used twice`:  func(m *sdk.Module, _ *sdk.EntityType) { m.Handlers = append(m.Handlers, m.Handlers...) },
		`"order" is missing from Module.EntityTypes`: func(m *sdk.Module, _ *sdk.EntityType) { m.EntityTypes = nil },
		`entity type "order": table "rows": type sdk_test.DepositRequest is stored in a row`: func(_ *sdk.Module, e *sdk.EntityType) {
			sdk.NewTable[DepositRequest](e, "rows")
		},
		`table "rows": the name is used twice`: func(_ *sdk.Module, e *sdk.EntityType) {
			sdk.NewTable[note](e, "rows")
			sdk.NewRecord[note](e, "rows")
		},
		`gateway of effect "ship": name "" is invalid`: func(_ *sdk.Module, e *sdk.EntityType) { sdk.NewEffect[note](e, "ship", "") },
		`table "notes" belongs to entity type "account"`: func(m *sdk.Module, e *sdk.EntityType) {
			m.Handlers[0] = sdk.Command("deposit", Deposit, e.Declare("{account_id}", notes.Declare("key")))
		},
		`handler "count": result: type int is not a struct`: func(m *sdk.Module, e *sdk.EntityType) {
			m.Handlers[0] = sdk.Query("count", func(*sdk.Context, sdk.Empty) (int, error) { return 0, nil }, e.Declare("all"))
		},
		`effect "ship" already has the callback "first"`: func(m *sdk.Module, e *sdk.EntityType) {
			effect := sdk.NewEffect[note](e, "ship", "carrier")
			m.Handlers = append(m.Handlers, effect.Callback("first", ignoreResult), effect.Callback("second", ignoreResult))
		},
	} {
		entityType := sdk.NewEntityType("order")
		candidate := &sdk.Module{Name: "shop", EntityTypes: []*sdk.EntityType{entityType},
			Handlers: []sdk.Handler{sdk.Command("deposit", Deposit, entityType.Declare("{account_id}"))}}
		modifyModule(candidate, entityType)
		_, err := candidate.Compile()
		require.ErrorContains(t, err, expectedError)
	}
}

func TestFailuresBecomeRejectionsAndDiscardWrites(t *testing.T) {
	harness := sdktest.New(t, module)
	for expectedError, failHandler := range map[string]func() error{
		"closed: account is closed":      func() error { return fmt.Errorf("wrapped: %w", sdk.Reject("closed", "account is closed")) },
		"handler_error: no code":         func() error { return errors.New("no code") },
		"handler_panic: text":            func() error { panic("text") },
		"handler_panic: runtime error":   func() error { return []error{}[len(t.Name())] },
		"handler_panic: the panic value": func() error { panic(42) },
	} {
		require.ErrorContains(t, harness.Run(func(ctx *sdk.Context) error {
			accounts.Put(ctx, "A", Account{BalanceCents: 1})
			return failHandler()
		}), expectedError)
		require.Empty(t, harness.DumpRows())
	}
}

func TestTimeAndIDsComeFromTheInvocation(t *testing.T) {
	now := time.Date(2031, time.March, 4, 5, 6, 7, 0, time.UTC)
	generateIDs := func() (ids []string) {
		harness := sdktest.New(t, module)
		harness.SetTime(now.Add(-time.Hour))
		harness.AdvanceTime(time.Hour)
		for range 2 {
			runCommand(t, harness, func(ctx *sdk.Context) {
				require.Equal(t, now, ctx.Now())
				ids = append(ids, ctx.GetCommandID(), ctx.NewID(), ctx.NewID())
			})
		}
		return ids
	}
	ids := generateIDs()
	require.Equal(t, ids, generateIDs())
	for index, text := range ids {
		require.NotContains(t, ids[:index], text)
		id := uuid.MustParse(text)
		require.Equal(t, uuid.Version(7), id.Version())
		require.Equal(t, uuid.RFC4122, id.Variant())
		require.True(t, now.Equal(time.Unix(id.Time().UnixTime())))
	}
}

func TestEffectKeyFormatIsPermanent(t *testing.T) {
	require.Equal(t, "7:r05/M172:C1", sdk.EffectKey("r05/M17", "C1"))
	require.Equal(t, "0:10:0123456789", sdk.EffectKey("", "0123456789"))
	for length := range 1100 {
		part := strings.Repeat("x", length)
		require.Equal(t, strconv.Itoa(length)+":"+part, sdk.EffectKey(part))
	}
}
