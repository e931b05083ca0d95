package sdktest

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
)

type tally struct {
	sdk.UnknownFields
	Count int64  `quorate:"1,count"`
	Label string `quorate:"2,label"`
}

var (
	tallyEntity = sdk.NewEntityType("tally")
	tallies     = sdk.NewTable[tally](tallyEntity, "tallies")
	notices     = sdk.NewEffect[document](tallyEntity, "notice", "post")
	countNotice = sdk.RowUpdate{
		Rows:       []sdk.RowDeclaration{tallies.Declare("{text}")},
		Conditions: []string{"tallies.count != 13"}, Assignments: []string{"tallies.count += 1"},
	}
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

func TestFunctionReceivesOnlyTheResultsThatItsUpdateDeclines(t *testing.T) {
	const functionCount = -1
	for name, test := range map[string]struct {
		rowKey                     string
		isApplied                  bool
		storedCount, expectedCount int64
	}{
		"accepted":        {"stored", true, 7, 8},
		"declined intent": {"stored", false, 7, functionCount},
		"missing row":     {"missing", true, 7, functionCount},
		"overlong key":    {strings.Repeat("k", sdk.MaxKeyBytes+1), true, 7, functionCount},
		"false condition": {"stored", true, 13, functionCount},
		"overflow":        {"stored", true, math.MaxInt64, functionCount},
	} {
		harness := New(t, newTallyModule(notices.Callback("count", func(ctx *sdk.Context, _ sdk.EffectResult[document]) error {
			row, _ := tallies.Get(ctx, "a", "stored")
			require.Equal(t, test.storedCount, row.Count, name)
			tallies.Put(ctx, "a", "stored", tally{Count: functionCount, Label: row.Label})
			return nil
		}).UpdateWhenApplied(countNotice)))
		require.NoError(t, harness.Run(func(ctx *sdk.Context) error {
			tallies.Put(ctx, "a", "stored", tally{Count: test.storedCount, Label: "kept"})
			notices.Emit(ctx, "a", "first", document{Text: test.rowKey})
			return nil
		}))
		require.NoError(t, harness.DeliverAnswer(harness.GetPendingIntents()[0], Answer{Applied: test.isApplied}), name)
		require.NoError(t, harness.Run(func(ctx *sdk.Context) error {
			row, _ := tallies.Get(ctx, "a", "stored")
			require.Equal(t, tally{Count: test.expectedCount, Label: "kept"}, row, name)
			return nil
		}))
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
