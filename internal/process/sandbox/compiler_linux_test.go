package sandbox_test

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

// newServingLoader returns a Loader that has loaded the claims module. TestMain implements its child process.
func newServingLoader(t *testing.T, compilerArgument string) (*sandbox.Loader, *bytes.Buffer) {
	logOutput := &bytes.Buffer{}
	loader := sandbox.NewLoader(sandbox.Options{
		CacheDirectory: sharedCacheDirectory, CompilerArguments: []string{compilerArgument, t.TempDir()}, Logger: slog.New(slog.NewTextHandler(logOutput, nil)),
	})
	t.Cleanup(loader.Close)
	loadModule(t, loader, buildClaims)
	return loader, logOutput
}

func TestNextVersionIsCompiledInAChildProcess(t *testing.T) {
	artifact, err := buildNondeterministic()
	require.NoError(t, err)
	for argument, expected := range map[string]string{"compile": "in_child=true", "fail": "the compiler process failed"} {
		loader, logOutput := newServingLoader(t, argument)
		require.NoError(t, loader.Verify(artifact))
		require.Contains(t, logOutput.String(), expected)
		requireWorkingModule(t, loadModule(t, loader, buildNondeterministic))

		truncated, _ := buildVariant(t, func(variant *wire.Artifact) { variant.Wasm = variant.Wasm[:1000] })()
		require.ErrorIs(t, loader.Verify(truncated), sandbox.ErrInvalidModule)
	}
}

func TestStarvedCompilerIsReplaced(t *testing.T) {
	artifact, err := buildNondeterministic()
	require.NoError(t, err)
	loader, logOutput := newServingLoader(t, "stall-once")
	require.NoError(t, loader.Verify(artifact))
	require.Contains(t, logOutput.String(), "at normal priority")
	require.Contains(t, logOutput.String(), "in_child=true")
}

func TestLoadDoesNotWaitForTheChildProcess(t *testing.T) {
	artifact, err := buildNondeterministic()
	require.NoError(t, err)
	loader, logOutput := newServingLoader(t, "stall")
	loader.Preload(execution.ComputeCodeHash(artifact), artifact)
	requireWorkingModule(t, loadModule(t, loader, buildNondeterministic))
	require.NotContains(t, logOutput.String(), "failed")
}
