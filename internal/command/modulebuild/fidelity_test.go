package modulebuild

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfTheContextSharesItsMemoryAndGenerator(t *testing.T) {
	t.Parallel()
	directory := writeKeyedModule(t, "strings", "", `copied := *ctx
		rows.Put(ctx, "a", "payee", Row{Key: "IBAN-1111"})
		rows.Put(ctx, "a", "payer", Row{Key: "IBAN-2222"})
		payee, _ := rows.Get(&copied, "a", "payee")
		payer, _ := rows.Get(ctx, "a", "payer")
		if copied.NewID() == ctx.NewID() || payee.Key != "IBAN-1111" { panic("the copy has its own state") }
		return strings.Join([]string{payee.Key, payer.Key}, " ")`)
	_, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, 3, replayedCount)
}

func TestTimeZonesAreLinkedForAMethodThatOnlyTheStandardLibraryCalls(t *testing.T) {
	t.Parallel()
	directory := writeKeyedModule(t, "time", `import "sort"
		type zones []string
		func (z zones) Len() int { zone, _ := time.LoadLocation("America/Chicago"); z[0] = zone.String(); return 1 }
		func (z zones) Less(int, int) bool { return false }
		func (z zones) Swap(int, int) {}`, `names := zones{""}; sort.Sort(names); return names[0]`)
	_, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, 3, replayedCount)
}

func TestBuildRefusesStateOfTheMainPackageWithoutATest(t *testing.T) {
	t.Parallel()
	for expected, declarations := range map[string]string{
		"external.count": `var count int
			func next(*sdk.Context, Row) (Row, error) { count++; return Row{}, nil }
			var _ = sdk.Command("next", next)`,
		"external.captured": `func init() {
				captured := 0
				sdk.Command("next", func(*sdk.Context, Row) (Row, error) { captured++; return Row{}, nil })
			}`,
		"external.service": `type service struct{ count int }
			func (s *service) next(*sdk.Context, Row) (Row, error) { s.count++; return Row{}, nil }
			var _ = sdk.Command("next", new(service).next)`,
		"external.formatCount": `var formatCount int
			type key struct{}
			func (key) String() string { formatCount++; return "" }
			var _ any = key{}`,
	} {
		directory := writeKeyedModule(t, "strconv", declarations, "return strconv.Itoa(1)")
		_, err := CompileWasm(t.Context(), directory)
		require.ErrorContains(t, err, "changes the package-level state example.com/"+expected)
	}
}
