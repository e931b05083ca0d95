package sandbox_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

// The shared cache and loader let the tests compile each module once.
var (
	sharedCacheDirectory string
	sharedLoader         *sandbox.Loader
)

// runCompilerMode is a Loader's child process. directory exists until the first child of the mode "stall-once" runs.
func runCompilerMode(mode, directory string) error {
	if mode == "stall" || mode == "stall-once" && os.Remove(directory) == nil {
		_, _ = io.Copy(io.Discard, os.Stdin)
	}
	if mode == "fail" {
		return errTestHost
	}
	return sandbox.ServeCompiler(context.Background(), os.Stdin, os.Stdout)
}

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && !strings.HasPrefix(os.Args[1], "-") {
		if err := runCompilerMode(os.Args[1], os.Args[2]); err != nil {
			panic(err)
		}
		return
	}
	var err error
	if sharedCacheDirectory, err = os.MkdirTemp("", "sandbox-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(sharedCacheDirectory)
	sharedLoader = sandbox.NewLoader(sandbox.Options{CacheDirectory: sharedCacheDirectory})
	defer sharedLoader.Close()
	m.Run()
}

// testLimits are low, so that exhausting them is quick in the interpreter.
var testLimits = sandbox.Limits{FuelLimit: 100_000_000, MemoryLimitPages: 256}

var (
	buildNondeterministic = buildOnce("testdata/nondeterministic", testLimits)
	buildClaims           = buildOnce("../../../examples/claims", sandbox.Limits{})
)

func buildOnce(directory string, limits sandbox.Limits) func() (*wire.Artifact, error) {
	return sync.OnceValues(func() (*wire.Artifact, error) {
		wasm, err := modulebuild.CompileWasm(context.Background(), directory)
		if err != nil {
			return nil, err
		}
		return sandbox.BuildArtifact(context.Background(), wasm, limits)
	})
}

// testModule is a loaded module with its schema.
type testModule struct {
	execution.Program
	schema *schema.Module
}

func newLoader(t testing.TB, options sandbox.Options) *sandbox.Loader {
	if options.CacheDirectory == "" {
		options.CacheDirectory = sharedCacheDirectory
	}
	loader := sandbox.NewLoader(options)
	t.Cleanup(loader.Close)
	return loader
}

func loadModule(t testing.TB, loader *sandbox.Loader, build func() (*wire.Artifact, error)) testModule {
	t.Helper()
	artifact, err := build()
	require.NoError(t, err)
	program, err := loader.Load(execution.ComputeCodeHash(artifact), build)
	require.NoError(t, err)
	manifest := &wire.Manifest{}
	require.NoError(t, manifest.UnmarshalVT(artifact.Manifest))
	compiled, err := schema.Compile(manifest)
	require.NoError(t, err)
	return testModule{program, compiled}
}

func (m testModule) newInstance(t testing.TB) sandbox.Instance {
	in, err := sandbox.NewInstance(m.Program)
	require.NoError(t, err)
	return in
}

func (m testModule) newInvocation(t testing.TB, handlerName, requestJSON string) *execution.Invocation {
	t.Helper()
	handler := m.schema.GetHandler(handlerName)
	require.NotNil(t, handler, handlerName)
	request, err := schema.EncodeJSON(handler.Request, []byte(requestJSON))
	require.NoError(t, err)
	return &execution.Invocation{
		HandlerIndex: handler.Index, Request: request, UnixNanos: testUnixNanos, ChecksPackageState: true, LimitsInstructions: true,
	}
}

const testUnixNanos = 1_800_000_000_000_000_000

func formatRequest(count int) string {
	return fmt.Sprintf(`{"id": "s1", "count": %d}`, count)
}

// invokeForOutput runs a handler of the nondeterministic module that must succeed.
func (m testModule) invokeForOutput(t testing.TB, invocation *execution.Invocation, host execution.Host) string {
	t.Helper()
	outcome, err := m.Invoke(invocation, host)
	require.NoError(t, err)
	require.Nil(t, outcome.Rejection)
	resultJSON, err := schema.DecodeToJSON(m.schema.Manifest.Handlers[invocation.HandlerIndex].Result, outcome.Result)
	require.NoError(t, err)
	var result struct{ Output string }
	require.NoError(t, json.Unmarshal(resultJSON, &result))
	return result.Output
}

// memoryHost is a Host over a map. If err is set, every call returns it.
type memoryHost struct {
	rows        map[string][]byte
	isReadOnly  bool
	intentCount int
	err         error
	keyBuffer   []byte
}

func newMemoryHost() *memoryHost {
	return &memoryHost{rows: map[string][]byte{}}
}

func (h *memoryHost) formatKey(entity, table, key []byte) []byte {
	h.keyBuffer = append(append(append(append(append(h.keyBuffer[:0], entity...), 0), table...), 0), key...)
	return h.keyBuffer
}

func (h *memoryHost) Get(entity, table, key []byte) ([]byte, bool, error) {
	value, found := h.rows[string(h.formatKey(entity, table, key))]
	return value, found, h.err
}

func (h *memoryHost) Scan(entity, table, start, end []byte, limit int) (rows []execution.Row, err error) {
	prefix := string(h.formatKey(entity, table, nil))
	for _, fullKey := range slices.Sorted(maps.Keys(h.rows)) {
		key, hasPrefix := strings.CutPrefix(fullKey, prefix)
		if hasPrefix && key >= string(start) && (len(end) == 0 || key < string(end)) && len(rows) < limit {
			rows = append(rows, execution.Row{Key: key, Value: h.rows[fullKey]})
		}
	}
	return rows, h.err
}

func (h *memoryHost) Put(entity, table, key, value []byte) error {
	if !h.isReadOnly {
		h.rows[string(h.formatKey(entity, table, key))] = bytes.Clone(value)
	}
	return h.err
}

func (h *memoryHost) Delete(entity, table, key []byte) error {
	delete(h.rows, string(h.formatKey(entity, table, key)))
	return h.err
}

func (h *memoryHost) Emit(_, _, _, _ []byte) error {
	h.intentCount++
	return h.err
}
