package sdktest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
)

type tally struct {
	sdk.UnknownFields
	Count int64 `quorate:"1,count"`
}

var (
	tallyEntity = sdk.NewEntityType("tally")
	tallies     = sdk.NewTable[tally](tallyEntity, "tallies")
	notices     = sdk.NewEffect[document](tallyEntity, "notice", "post")
	countNotice = sdk.RowUpdate{Rows: []sdk.RowDeclaration{tallies.Declare("{text}")}, Assignments: []string{"tallies.count += 1"}}
)

// fatalRecorder turns Fatalf into a panic with its message.
type fatalRecorder struct{ testing.TB }

func (fatalRecorder) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}

// runForFatal returns the message with which function fails the test, or "".
func runForFatal(t *testing.T, function func(testing.TB)) (message string) {
	defer func() { message, _ = recover().(string) }()
	function(fatalRecorder{t})
	return ""
}

func newTallyModule(handler sdk.Handler) *sdk.Module {
	return &sdk.Module{Name: "test", EntityTypes: []*sdk.EntityType{tallyEntity}, Handlers: []sdk.Handler{handler}}
}

func TestCallbackMustEqualItsUpdateWhereverThatApplies(t *testing.T) {
	addOne := func(ctx *sdk.Context) { tallies.Put(ctx, "a", "stored", tally{Count: 8}) }
	for name, test := range map[string]struct {
		rowKey    string
		isApplied bool
		callback  func(*sdk.Context)
		expected  string
	}{
		"equal":       {"stored", true, addOne, ""},
		"declined":    {"stored", false, func(*sdk.Context) {}, ""},
		"missing row": {"missing", true, func(*sdk.Context) {}, ""},
		"no write":    {"stored", true, func(*sdk.Context) {}, `leaves row tally:a tallies "stored" as 080e, and the update as 0810`},
		"other row":   {"stored", true, func(ctx *sdk.Context) { addOne(ctx); tallies.Put(ctx, "a", "other", tally{}) }, `"other"`},
		"intent":      {"stored", true, func(ctx *sdk.Context) { addOne(ctx); notices.Emit(ctx, "a", "next", document{}) }, "emits an intent"},
		"failure":     {"stored", true, func(*sdk.Context) { panic("broken") }, "the callback fails"},
	} {
		message := runForFatal(t, func(t testing.TB) {
			harness := New(t, newTallyModule(notices.Callback("count", func(ctx *sdk.Context, _ sdk.EffectResult[document]) error {
				test.callback(ctx)
				return nil
			}).UpdateWhenApplied(countNotice)))
			require.NoError(t, harness.Run(func(ctx *sdk.Context) error {
				tallies.Put(ctx, "a", "stored", tally{Count: 7})
				notices.Emit(ctx, "a", "first", document{Text: test.rowKey})
				return nil
			}))
			require.NoError(t, harness.DeliverAnswer(harness.GetPendingIntents()[0], Answer{Applied: test.isApplied}))
		})
		require.Equal(t, test.expected == "", message == "", "%s: %s", name, message)
		require.Contains(t, message, test.expected, name)
	}
}

func TestInvalidUpdateFailsTheTest(t *testing.T) {
	callback := notices.Callback("count", func(*sdk.Context, sdk.EffectResult[document]) error { return nil })
	command := sdk.Command("command", func(*sdk.Context, sdk.Empty) (sdk.Empty, error) { return sdk.Empty{}, nil }, tallyEntity.Declare("a"))
	for expected, handler := range map[string]sdk.Handler{
		"only a callback":                  command.UpdateWhenApplied(countNotice),
		`belongs to entity type "owner"`:   callback.UpdateWhenApplied(sdk.RowUpdate{Rows: []sdk.RowDeclaration{documents.Declare("a")}}),
		`"tallies.sum" is not a top-level`: callback.UpdateWhenApplied(sdk.RowUpdate{Rows: countNotice.Rows, Assignments: []string{"tallies.sum = 1"}}),
	} {
		require.Contains(t, runForFatal(t, func(t testing.TB) { New(t, newTallyModule(handler)) }), expected)
	}
}
