package sdktest

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/limits"
)

type document struct {
	sdk.UnknownFields
	Text string `quorate:"1,text"`
}

type request struct {
	Home  string   `quorate:"1,home"`
	Inner document `quorate:"2,inner"`
}

var (
	ownerEntity = sdk.NewEntityType("owner")
	documents   = sdk.NewTable[document](ownerEntity, "documents")
	mail        = sdk.NewEffect[document](ownerEntity, "mail", "post")
)

// newHarness returns a module whose command, query and callback all run function.
func newHarness(t *testing.T, function func(*sdk.Context) error) *Harness {
	handler := func(ctx *sdk.Context, _ request) (sdk.Empty, error) { return sdk.Empty{}, function(ctx) }
	home := ownerEntity.Declare("{home}", documents.Declare("year-{inner.text:4}"))
	return New(t, &sdk.Module{Name: "test", EntityTypes: []*sdk.EntityType{ownerEntity}, Handlers: []sdk.Handler{
		sdk.Command("command", handler, home, ownerEntity.Declare("last")),
		sdk.Query("query", handler, home),
		mail.Callback("callback", func(ctx *sdk.Context, result sdk.EffectResult[document]) error {
			documents.Put(ctx, result.EntityID, "result", document{Text: fmt.Sprintln(result.Payload.Text, result.Applied, result.Detail)})
			documents.Put(ctx, result.EntityID, "body", document{Text: string(result.Body)})
			return function(ctx)
		}),
	}})
}

func callHandler(harness *Harness, name string) error {
	_, err := Call[sdk.Empty](harness, name, request{Home: "home", Inner: document{Text: "2027-01-01"}})
	return err
}

func TestLimitsAreExact(t *testing.T) {
	largeDocument := document{Text: strings.Repeat("x", limits.MaxValueBytes-100)}
	for expectedError, test := range map[string]struct {
		allowedCount int
		runStep      func(ctx *sdk.Context, key string)
	}{
		"more than 16 entities":     {16, func(ctx *sdk.Context, key string) { documents.Delete(ctx, key, "") }},
		"more than 64 reads":        {64, func(ctx *sdk.Context, key string) { documents.Get(ctx, "home", key) }},
		"that are neither declared": {64, func(ctx *sdk.Context, _ string) { documents.Get(ctx, "home", "repeated") }},
		"more than 64 intents":      {64, func(ctx *sdk.Context, key string) { mail.Emit(ctx, "home", key, document{}) }},
		"already emitted":           {1, func(ctx *sdk.Context, _ string) { mail.Emit(ctx, "home", "key", document{}) }},
		"writes more than":          {16, func(ctx *sdk.Context, key string) { documents.Put(ctx, "home", key, largeDocument) }},
	} {
		stepCount := test.allowedCount + 1
		harness := newHarness(t, func(ctx *sdk.Context) error {
			defer func() { _ = recover() }() // Recovery does not hide a broken rule.
			for index := range stepCount {
				test.runStep(ctx, strconv.Itoa(index))
			}
			return nil
		})
		err := callHandler(harness, "command")
		require.ErrorContains(t, err, expectedError)
		require.Equal(t, "handler_error", GetRejectionCode(err))
		require.Empty(t, harness.DumpRows())
		require.Empty(t, harness.GetPendingIntents())
		stepCount--
		require.NoError(t, callHandler(harness, "command"), expectedError)
	}
}

func TestInvalidAccessIsAHandlerError(t *testing.T) {
	foreignTable := sdk.NewTable[document](sdk.NewEntityType("foreign"), "documents")
	for expectedError, function := range map[string]func(*sdk.Context){
		"a query cannot write":      func(ctx *sdk.Context) { documents.Put(ctx, "home", "", document{}) },
		"a key has 513 bytes":       func(ctx *sdk.Context) { documents.Get(ctx, "home", strings.Repeat("k", 513)) },
		"an ID of entity type":      func(ctx *sdk.Context) { documents.Get(ctx, "", "") },
		"is not part of the module": func(ctx *sdk.Context) { foreignTable.Get(ctx, "home", "") },
	} {
		require.ErrorContains(t, callHandler(newHarness(t, func(ctx *sdk.Context) error {
			function(ctx)
			return nil
		}), "query"), expectedError)
	}
	_, err := Call[sdk.Empty](newHarness(t, nil), "query", request{})
	require.Equal(t, "invalid_request", GetRejectionCode(err))
}

func TestUndeclaredReads(t *testing.T) {
	harness := newHarness(t, func(ctx *sdk.Context) error {
		documents.Get(ctx, "home", "year-2027")
		documents.Get(ctx, "last", "any")
		documents.Put(ctx, "home", "written", document{})
		documents.Get(ctx, "home", "written")
		documents.Get(ctx, "home", "year-2028")
		documents.Scan(ctx, "other", sdk.Range{Prefix: "a"})
		mail.Emit(ctx, "last", "key", document{})
		mail.Emit(ctx, "home", "key", document{})
		return nil
	})
	require.NoError(t, callHandler(harness, "command"))
	require.Equal(t, []string{
		`owner:home documents "year-2028"`, `owner:other documents "a" to "b"`, "owner:home key of effect mail",
	}, harness.GetUndeclaredReads())
}

func TestCallbackDelivery(t *testing.T) {
	var callbackError error
	callbackEntityID := "other"
	harness := newHarness(t, func(ctx *sdk.Context) error {
		documents.Get(ctx, callbackEntityID, "")
		return callbackError
	})
	emitIntent := func(ctx *sdk.Context) error {
		mail.Emit(ctx, "home", "key", document{Text: "payload"})
		return nil
	}
	require.NoError(t, harness.Run(emitIntent))
	intent := harness.GetPendingIntents()[0]
	require.Equal(t, document{Text: "payload"}, GetPayload[document](harness, intent))

	require.ErrorContains(t, harness.Apply(intent), "only the entity of its intent")
	callbackEntityID, callbackError = "home", errors.New("failure")
	require.ErrorContains(t, harness.Apply(intent), "failure")
	require.Empty(t, harness.DumpRows())
	callbackError = nil
	require.NoError(t, harness.Decline(intent, "closed"))
	require.Contains(t, harness.DumpRows()[`owner:home documents "result"`], "payload false closed")
	require.Contains(t, harness.DumpRows()[`owner:home documents "body"`], "declined")
	require.Empty(t, harness.GetPendingIntents())
	require.ErrorContains(t, harness.Run(emitIntent), "already emitted")
}

func TestInvalidTemplates(t *testing.T) {
	plan := newHarness(t, nil).getHandler("command").Request
	for _, template := range []string{"{absent}", "{inner}", "{home.text}", "{home", "home}", "{home:0}", "{}"} {
		_, err := expandTemplate(template, newFieldReader(plan, unsafe.Pointer(&request{})))
		require.ErrorContains(t, err, template)
	}
}
