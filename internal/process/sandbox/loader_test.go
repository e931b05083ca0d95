package sandbox_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/handlerlog"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

var errTestHost = errors.New("host failure")

// buildVariant returns a builder of the nondeterministic module with a modified artifact.
func buildVariant(t *testing.T, modify func(*wire.Artifact)) func() (*wire.Artifact, error) {
	original, err := buildNondeterministic()
	require.NoError(t, err)
	artifact := original.CloneVT()
	modify(artifact)
	return func() (*wire.Artifact, error) { return artifact, nil }
}

func requireWorkingModule(t *testing.T, module testModule) {
	t.Helper()
	require.Equal(t, "1 1 1", module.invokeForOutput(t, module.newInvocation(t, "use_globals", formatRequest(0)), newMemoryHost()))
}

func TestHostCallsCarrySmallAndLargeRows(t *testing.T) {
	var logOutput bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&logOutput, &slog.HandlerOptions{Level: slog.LevelDebug}))
	var messages []string
	options := sandbox.Options{Logger: logger, WriteHandlerLog: func(record handlerlog.Record) { messages = append(messages, record.Message) }}
	module := loadModule(t, newLoader(t, options), buildNondeterministic)
	host := newMemoryHost()
	for _, length := range []int{0, 10, 200_000} {
		invoke := func(handler string) string {
			return module.invokeForOutput(t, module.newInvocation(t, handler, formatRequest(length)), host)
		}
		output := invoke("repeat_output")
		require.Len(t, output, length)
		require.Equal(t, output, invoke("get_output"))
		require.Equal(t, "last="+output, invoke("clear_outputs"))
		require.Empty(t, host.rows)
		require.Empty(t, invoke("get_output"))
	}
	require.Contains(t, messages, "outputs cleared")
	require.NotContains(t, logOutput.String(), "outputs cleared")
}

type panickingHost struct{ execution.Host }

func (panickingHost) Put(_, _, _, _ []byte) error { panic("host bug") }

func TestHostFailureIsAnError(t *testing.T) {
	module := loadModule(t, sharedLoader, buildNondeterministic)
	for _, handler := range []string{"use_globals", "get_output", "clear_outputs"} {
		host := newMemoryHost()
		host.err = errTestHost
		outcome, err := module.Invoke(module.newInvocation(t, handler, formatRequest(0)), host)
		require.Same(t, errTestHost, err)
		require.Equal(t, execution.Outcome{ConsumedFuel: outcome.ConsumedFuel, ExcessInstructionCount: outcome.ExcessInstructionCount}, outcome)
		require.Positive(t, outcome.ConsumedFuel)
		requireWorkingModule(t, module)
	}
	_, err := module.Invoke(module.newInvocation(t, "use_globals", formatRequest(0)), panickingHost{})
	require.ErrorContains(t, err, "host bug")
	requireWorkingModule(t, module)
}

func TestConcurrentInvocationsAreIsolated(t *testing.T) {
	module := loadModule(t, sharedLoader, buildNondeterministic)
	invocation := module.newInvocation(t, "iterate_map", formatRequest(0))
	expected, err := module.Invoke(invocation, newMemoryHost())
	require.NoError(t, err)
	var group errgroup.Group
	for range 64 {
		group.Go(func() error {
			for range 20 {
				if actual, err := module.Invoke(invocation, yieldingHost{}); err != nil || !bytes.Equal(actual.Result, expected.Result) {
					return errors.Join(errors.New("result differs"), err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

// yieldingHost keeps its instance busy while other goroutines run.
type yieldingHost struct{ execution.Host }

func (yieldingHost) Put(_, _, _, _ []byte) error {
	runtime.Gosched()
	return nil
}

func TestGuestLoopDoesNotBlockGarbageCollector(t *testing.T) {
	build := buildVariant(t, func(artifact *wire.Artifact) { artifact.FuelLimit = 10_000_000_000 })
	module := loadModule(t, sharedLoader, build)
	requireWorkingModule(t, module)
	invocation := module.newInvocation(t, "loop_forever", formatRequest(0))
	invocation.LimitsInstructions = false
	var isFinished atomic.Bool
	go func() {
		defer isFinished.Store(true)
		_, _ = module.Invoke(invocation, newMemoryHost())
	}()
	// A collection that the loop blocked would end only with the invocation.
	var collectionEnds []time.Time
	start := time.Now()
	for !isFinished.Load() {
		runtime.GC()
		collectionEnds = append(collectionEnds, time.Now())
	}
	quarter := time.Since(start) / 4
	for _, end := range collectionEnds {
		if elapsed := end.Sub(start); elapsed > quarter && elapsed < 3*quarter {
			return
		}
	}
	t.Fatal("no garbage collection ended during the middle half of the guest loop")
}

func TestVerifyRefusesInvalidArtifacts(t *testing.T) {
	replaceText := func(original, replacement string) func(*wire.Artifact) {
		return func(a *wire.Artifact) { a.Wasm = bytes.ReplaceAll(a.Wasm, []byte(original), []byte(replacement)) }
	}
	for expectedMessage, modify := range map[string]func(*wire.Artifact){
		"manifest differs":            func(a *wire.Artifact) { a.Manifest = a.Manifest[1:] },
		"sandbox_version is 2":        func(a *wire.Artifact) { a.SandboxVersion = 2 },
		"fuel_limit 0":                func(a *wire.Artifact) { a.FuelLimit = 0 },
		"memory limit of 1 pages":     func(a *wire.Artifact) { a.MemoryLimitPages = 1 },
		"memory limit of 20000 pages": func(a *wire.Artifact) { a.MemoryLimitPages = 20000 },
		"not a WebAssembly":           func(a *wire.Artifact) { a.Wasm = nil },
		"truncated module":            func(a *wire.Artifact) { a.Wasm = a.Wasm[:len(a.Wasm)/2] },
		`unknown import "read_other"`: replaceText("read_input", "read_other"),
		"without -ldflags=-s":         replaceText("runtime.rand", "runtime.none"),
	} {
		artifact, _ := buildVariant(t, modify)()
		err := sharedLoader.Verify(artifact)
		require.ErrorIs(t, err, sandbox.ErrInvalidModule)
		require.ErrorContains(t, err, expectedMessage)
		require.False(t, sharedLoader.IsLoaded(execution.ComputeCodeHash(artifact)))
	}
	for expectedMessage, modify := range map[string]func(*wire.Artifact){
		"export quorate_warm is missing":                             replaceText("quorate_warm", "quorate_cold"),
		`import "get_struct" of module "quorate" has the wrong type`: replaceText("\x07quorate\x0aput_struct", "\x07quorate\x0aget_struct"),
		"quorate_describe failed":                                    replaceText("use_globals", "use globals"),
	} {
		artifact, _ := buildVariant(t, modify)()
		_, err := sandbox.BuildArtifact(context.Background(), artifact.Wasm, sandbox.Limits{})
		require.ErrorIs(t, err, sandbox.ErrInvalidModule)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestLoaderCachesAndEvictsPrograms(t *testing.T) {
	loader := newLoader(t, sandbox.Options{MaxPrograms: 1})
	artifact, err := buildNondeterministic()
	require.NoError(t, err)
	codeHash := execution.ComputeCodeHash(artifact)
	failToRead := func() (*wire.Artifact, error) { return nil, errTestHost }

	_, err = loader.Load(codeHash, failToRead)
	require.ErrorIs(t, err, errTestHost)
	_, err = loader.Load(execution.CodeHash{}, buildNondeterministic)
	require.ErrorContains(t, err, "code hash")
	loader.Preload(codeHash, artifact)
	_, err = loader.Load(codeHash, failToRead)
	require.NoError(t, err)
	require.True(t, loader.IsLoaded(codeHash))

	evicted := loadModule(t, loader, buildNondeterministic)
	cached := loadModule(t, loader, buildVariant(t, func(a *wire.Artifact) { a.FuelLimit++ }))
	require.False(t, loader.IsLoaded(codeHash))
	runtime.GC()
	requireWorkingModule(t, evicted)

	loader.Close()
	_, err = cached.Invoke(cached.newInvocation(t, "use_globals", formatRequest(0)), newMemoryHost())
	require.ErrorContains(t, err, "closed")
	_, err = loader.Load(codeHash, buildNondeterministic)
	require.ErrorContains(t, err, "closed")
}

func TestCorruptCacheIsRebuilt(t *testing.T) {
	directory := t.TempDir()
	load := func() (path string, info os.FileInfo) {
		setUpClaims(t, loadModule(t, newLoader(t, sandbox.Options{CacheDirectory: directory}), buildClaims))
		paths, err := filepath.Glob(filepath.Join(directory, "*", "code", "*", "*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		info, err = os.Stat(paths[0])
		require.NoError(t, err)
		return paths[0], info
	}
	path, compiled := load()
	_, reused := load()
	require.Equal(t, compiled.ModTime(), reused.ModTime())

	// wazero has no checksum over the function offsets, which follow its header.
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	copy(content[64:], strings.Repeat("\x01", 4096))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	path, _ = load()
	rebuilt, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotEqual(t, content[:4096], rebuilt[:4096])
}

func TestUnusableCacheDirectoryIsIgnored(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	setUpClaims(t, loadModule(t, newLoader(t, sandbox.Options{CacheDirectory: path}.WithInterpreter()), buildClaims))
}

func TestCacheIsPruned(t *testing.T) {
	directory := t.TempDir()
	for index := range 100 {
		require.NoError(t, os.Mkdir(filepath.Join(directory, fmt.Sprint("module-", index)), 0o700))
	}
	loadModule(t, newLoader(t, sandbox.Options{CacheDirectory: directory}.WithInterpreter()), buildClaims)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 2*sandbox.DefaultMaxPrograms)
	retained, err := filepath.Glob(filepath.Join(directory, "*", "checksum"))
	require.NoError(t, err)
	require.Len(t, retained, 1)
}
