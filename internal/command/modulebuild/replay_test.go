package modulebuild

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk/sdktest/recording"
)

// keyedSource is a module whose command stores a row under the result of makeKey.
const keyedSource = `package main

import "github.com/nivara-health/quorate/sdk"

type Row struct {
	sdk.UnknownFields
	Key string "quorate:\"1,key\""
}

var (
	owner  = sdk.NewEntityType("owner")
	rows   = sdk.NewTable[Row](owner, "rows")
	module = &sdk.Module{Name: "keyed", EntityTypes: []*sdk.EntityType{owner}, Handlers: []sdk.Handler{
		sdk.Command("insert", func(ctx *sdk.Context, request Row) (Row, error) {
			row := Row{Key: makeKey(ctx)}
			rows.Get(ctx, request.Key, row.Key)
			rows.Put(ctx, request.Key, row.Key, row)
			return rows.Scan(ctx, request.Key, sdk.Range{}).Entries[0].Row, nil
		}, owner.Declare("{key}")),
	}}
)

func init() { sdk.Register(module) }

func main() {}
`

const keyedTestSource = `package main

import (
	"testing"

	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestInsert(t *testing.T) {
	harness := sdktest.New(t, module)
	for range 3 {
		if _, err := sdktest.Call[Row](harness, "insert", Row{Key: "a"}); err != nil {
			t.Fatal(err)
		}
	}
}
`

func writeKeyedModule(t *testing.T, importPath, declarations, body string) string {
	directory := writeExternalModule(t, keyedSource)
	writeSource(t, directory, "main_test.go", keyedTestSource)
	writeSource(t, directory, "key.go", fmt.Sprintf("package main\nimport %q\nimport \"%s/sdk\"\n%s\n"+
		"func makeKey(ctx *sdk.Context) string { %s }\n", importPath, sdkModulePath, declarations, body))
	return directory
}

func TestBuildRefusesWhatPassesOnlyOutsideTheSandbox(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ importPath, declarations, body, expected string }{
		"counter": {"strconv", allowResetDirective + "main\nvar count int", "count++; return strconv.Itoa(count)",
			"package example.com/external changes the package-level state example.com/external.count"},
		"file": {"os", "", `text, _ := os.ReadFile("go.mod"); return string(text[:min(6, len(text))])`,
			"package example.com/external uses os.ReadFile"},
		"memory": {"strings", "", `return strings.Repeat("x", 100<<20)[:1]`, "it ends with memory_exhausted"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, _, err := BuildAndReplayTests(t.Context(), writeKeyedModule(t, test.importPath, test.declarations, test.body))
			require.ErrorContains(t, err, "TestInsert: handler insert behaves differently in the sandbox")
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestBuildGivesAnExpiryHandlerItsFuelLimit(t *testing.T) {
	t.Parallel()
	directory := writeKeyedModule(t, "crypto/sha256", `var _ = func() bool {
		module.Handlers = append(module.Handlers, notes.ExpiryHandler("expire", "time", func(*sdk.Context, sdk.ExpiringRow[Note]) (sdk.ExpiryDecision, error) {
			return sdk.ExpiryDecision{Keep: sha256.Sum256(make([]byte, 1<<17))[0] == 0}, nil
		}))
		return true
	}()
	type Note struct {
		sdk.UnknownFields
		Time int64 "quorate:\"1,time\""
	}
	var notes = sdk.NewTable[Note](owner, "notes")`, `notes.Put(ctx, "a", "n", Note{Time: 1}); return "k"`)
	writeSource(t, directory, "main_test.go", strings.NewReplacer(
		`"testing"`, `"testing"; "time"`, "\n}\n", "\nharness.RaiseExpiryFloor(time.Unix(2, 0)); harness.ExpireRows()\n}\n").Replace(keyedTestSource))
	_, _, err := BuildAndReplayTests(t.Context(), directory)
	require.ErrorContains(t, err, "handler expire")
	require.ErrorContains(t, err, "fuel_exhausted")
}

func TestTimeZonesAndContextValuesAreEqualInTheSandbox(t *testing.T) {
	t.Parallel()
	directory := writeKeyedModule(t, "time", "", `zone, err := time.LoadLocation("America/Chicago")
		if err != nil { panic(err) }
		return ctx.Now().In(zone).String() + ctx.NewID() + ctx.GetCommandID()`)
	_, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, 3, replayedCount)
}

func TestBuildRefusesImportedStateUnlessItIsAllowed(t *testing.T) {
	t.Parallel()
	const importPath = "example.com/external/xid"
	directory := writeKeyedModule(t, importPath, "", "return xid.New()")
	writeSource(t, directory, "xid/xid.go", `package xid
import "sync/atomic"
var counter uint32
func New() string { return string(rune('a' + atomic.AddUint32(&counter, 1))) }`)
	_, err := Build(t.Context(), directory)
	require.ErrorContains(t, err, "xid.go:4:63: package "+importPath+" changes the package-level state")

	writeSource(t, directory, "allow.go", "package main\n\n"+allowResetDirective+importPath+"\n")
	_, err = CompileWasm(t.Context(), directory)
	require.NoError(t, err)
}

func TestProjectWithAnOldSDKIsCheckedInACopy(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "project")
	require.NoError(t, CreateProject(directory, "project"))
	// An SDK of the first release has no package recording.
	sdkDirectory := filepath.Join(directory, SDKDirectory, "sdk", "sdktest")
	require.NoError(t, os.RemoveAll(sdkDirectory))
	require.NoError(t, os.Mkdir(sdkDirectory, 0o700))
	writeSource(t, sdkDirectory, "sdktest.go", "package sdktest")
	_, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
	require.NoError(t, err)
	require.Positive(t, replayedCount)
	require.NoDirExists(t, filepath.Join(sdkDirectory, "recording"), "the project is unchanged")
}

func TestBuildInsideARecordedTestRunsNoTests(t *testing.T) {
	t.Setenv(recording.DirectoryVariable, t.TempDir())
	_, replayedCount, err := BuildAndReplayTests(t.Context(), writeKeyedModule(t, "strconv", "", "return strconv.Itoa(1)"))
	require.NoError(t, err)
	require.Zero(t, replayedCount)
}
