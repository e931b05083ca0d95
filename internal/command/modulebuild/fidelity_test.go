package modulebuild

import (
	"fmt"
	"strings"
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

func TestBuildAcceptsWritesThatValuesKeepLocal(t *testing.T) {
	t.Parallel()
	directory := writeKeyedModule(t, "strconv", `var shared = []int{1}
		var template struct{ counts map[int]int }
		var original = &Row{}
		func cloneRow(row *Row) *Row { if row == nil { return row }; copied := *row; return &copied }`,
		`lists := [][]int{shared, {1}}
		lists[len(lists)-1][0]++
		copied := template
		if copied.counts == nil { copied.counts = map[int]int{} }
		copied.counts[1]++
		cloneRow(original).Key = "a"
		return strconv.Itoa(lists[1][0])`)
	_, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, 3, replayedCount)
}

func TestBuildAcceptsAWriteToAnotherElementBesideAOnce(t *testing.T) {
	t.Parallel()
	directory := writeKeyedModule(t, "sync", "var shared = []int{1}; var _ = sync.OnceFunc(func() {})",
		`lists := [][]int{shared, {1}}; lists[len(lists)-1][0]++; return ""`)
	_, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, 3, replayedCount)
}

func TestBuildRefusesAnIndirectWriteThatNoResultOfATestShows(t *testing.T) {
	t.Parallel()
	directory := writeKeyedModule(t, "reflect", "var count int", `reflect.ValueOf(&count).Elem().SetInt(1); return "a"`)
	_, _, err := BuildAndReplayTests(t.Context(), directory)
	require.ErrorContains(t, err, "handler changed the package-level state example.com/external.count")
}

func TestBuildRefusesStateThatTheSandboxCannotCheck(t *testing.T) {
	t.Parallel()
	for expected, declarations := range map[string]string{
		"example.com/external.state holds an unsafe.Pointer": "var state = any(reflect.ValueOf(new(int)))",
		"example.com/external.state holds a sync.Map":        "var state sync.Map; func init() { state.Store(1, 1) }",
		"main.init.0 holds a running goroutine":              "var state = make(chan int); func init() { go func() { for next := 0; ; next++ { state <- next } }() }",
	} {
		directory := writeKeyedModule(t, "sync", `import "reflect"; var _, _ = reflect.Int, sync.OnceFunc; `+declarations, `return ""`)
		_, err := Build(t.Context(), directory)
		require.ErrorContains(t, err, expected)

		writeSource(t, directory, "allow.go", "package main\n\n"+allowResetDirective+"main\n")
		_, err = Build(t.Context(), directory)
		require.NoError(t, err)
	}
}

// The sandbox checks no variable of an exempt package.
func TestOneCallInATestShowsAWriteToExemptState(t *testing.T) {
	t.Parallel()
	const declarations = `import "sync"
		//quorate:allow-reset main
		type sequence struct { once sync.Once; last *int64 }
		var state sequence
		func (s *sequence) getLast() reflect.Value { s.once.Do(func() { s.last = new(int64) }); return reflect.ValueOf(&s.last).Elem().Elem() }
		var steps = []func(reflect.Value){func(last reflect.Value) { last.SetInt(last.Int() + 1) }, func(last reflect.Value) { last.SetInt(1) }}`
	for stepIndex, isCounter := range []bool{true, false} {
		directory := writeKeyedModule(t, "reflect", declarations,
			fmt.Sprintf(`last := state.getLast(); steps[%d](last); return string(rune('a' + last.Int()))`, stepIndex))
		writeSource(t, directory, "main_test.go", strings.Replace(keyedTestSource, "range 3", "range 1", 1))
		_, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
		if isCounter {
			require.ErrorContains(t, err, "TestInsert: handler insert behaves differently in the sandbox")
		} else {
			require.NoError(t, err)
			require.Equal(t, 1, replayedCount)
		}
	}
}

// A test that failed only in the build would end early, and its later invocations would not be checked.
func TestBuildRepeatsOnlyTheHandlersOfItsOwnModule(t *testing.T) {
	t.Parallel()
	const declarations = `import "sync"
		//quorate:allow-reset main
		var fakeImport = sdk.NewImport[Row, Row]("fake", "get")
		var _ = func() bool {
			module.Imports, module.Handlers[0] = []sdk.AnyImport{fakeImport}, module.Handlers[0].Export()
			return true
		}()
		type sequence struct { once sync.Once; last *int64 }
		var state sequence
		func (s *sequence) getLast() reflect.Value { s.once.Do(func() { s.last = new(int64) }); return reflect.ValueOf(&s.last).Elem().Elem() }
		var steps = []func(reflect.Value){func(last reflect.Value) { last.SetInt(last.Int() + 1) }, func(last reflect.Value) { last.SetInt(1) }}`
	const testSource = `package main
		import ("errors"; "testing"; "` + sdkModulePath + `/sdk"; "` + sdkModulePath + `/sdk/sdktest")
		func TestFakes(t *testing.T) {
			runCount, insert := 0, sdk.NewImport[Row, Row](module.Name, "insert")
			newHarness := func(name string, run func(*sdk.Context, Row) (Row, error), imports ...sdk.AnyImport) *sdktest.Harness {
				entity := sdk.NewEntityType(name)
				return sdktest.New(t, &sdk.Module{Name: name, EntityTypes: []*sdk.EntityType{entity}, Imports: imports,
					Handlers: []sdk.Handler{sdk.Command("get", run, entity.Declare("a")).Export()}})
			}
			fake := newHarness("fake", func(_ *sdk.Context, row Row) (Row, error) {
				if runCount++; runCount == 3 { return row, errors.New("second call") }
				return Row{Key: row.Key + string(rune('0'+runCount))}, nil
			})
			caller := newHarness("caller", func(ctx *sdk.Context, row Row) (Row, error) { runCount++; return insert.Call(ctx, row) }, insert)
			harness := sdktest.New(t, module)
			sdktest.Link(caller, harness, fake)
			if _, err := sdktest.Call[Row](caller, "get", Row{Key: "a"}); err != nil || runCount != 3 { t.Fatal(err, runCount) }
			if _, err := sdktest.Call[Row](harness, "insert", Row{Key: "a"}); err != nil || runCount != 5 { t.Fatal(err, runCount) }
			_, _ = sdktest.Call[Row](harness, "insert", Row{Key: "a"})
		}`
	for stepIndex, isCounter := range []bool{true, false} {
		directory := writeKeyedModule(t, "reflect", declarations, fmt.Sprintf(`last := state.getLast(); steps[%d](last)
			first, _ := fakeImport.Call(ctx, Row{Key: string(rune('a' + last.Int()))})
			second, _ := fakeImport.Call(ctx, Row{Key: "b"})
			return first.Key + second.Key`, stepIndex))
		if isCounter { // The module then runs once, as a callee.
			writeSource(t, directory, "main_test.go", strings.Replace(testSource, "runCount != 3", "true", 1))
			_, _, err := BuildAndReplayTests(t.Context(), directory)
			require.ErrorContains(t, err, "TestFakes: handler insert behaves differently in the sandbox")
			continue
		}
		writeSource(t, directory, "main_test.go", testSource)
		_, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
		require.NoError(t, err)
		require.Equal(t, 3, replayedCount)
	}
}

func TestBuildReplaysOnlyItsOwnVersionOfATestThatDeploysAnother(t *testing.T) {
	t.Parallel()
	const declarations = `var _ = strings.Clone
		func newEarlierModule() *sdk.Module {
			insert := sdk.Command("insert", func(*sdk.Context, Row) (Row, error) { return Row{}, nil }, owner.Declare("earlier"))
			return &sdk.Module{Name: module.Name, EntityTypes: module.EntityTypes, Handlers: []sdk.Handler{insert}}
		}`
	directory := writeKeyedModule(t, "strings", declarations, `return "k"`)
	writeSource(t, directory, "main_test.go", `package main
		import ("testing"; "`+sdkModulePath+`/sdk"; "`+sdkModulePath+`/sdk/sdktest")
		func TestUpgradeAndRollback(t *testing.T) {
			for _, versions := range [][]*sdk.Module{{newEarlierModule(), module}, {module, newEarlierModule()}} {
				harness := sdktest.New(t, versions[0])
				for _, deployed := range versions {
					harness.Deploy(deployed)
					_, _ = sdktest.Call[Row](harness, "insert", Row{Key: "a"})
				}
			}
		}`)
	_, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, 2, replayedCount)
}
