package modulebuild

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

const externalModuleSource = `package main

import "github.com/nivara-health/quorate/sdk"

type request struct {
	ID string %q
}

var counter = sdk.NewEntityType("counter")

func init() {
	sdk.Register(&sdk.Module{Name: "external", EntityTypes: []*sdk.EntityType{counter}, Handlers: []sdk.Handler{
		sdk.Query("echo", func(_ *sdk.Context, value request) (request, error) { return value, nil }, counter.Declare("{id}")),
	}})
}

func main() {}
`

// writeExternalModule creates a Go module outside the repository.
func writeExternalModule(t *testing.T, source string) string {
	repositoryDirectory, err := filepath.Abs("../../..")
	require.NoError(t, err)
	directory := t.TempDir()
	goMod := fmt.Sprintf("module example.com/external\n\ngo 1.26.0\n\nrequire github.com/nivara-health/quorate v0.0.0\n\n"+
		"replace github.com/nivara-health/quorate => %q\n", repositoryDirectory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "go.mod"), []byte(goMod), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(source), 0o600))
	return directory
}

// setCacheDirectory redirects os.UserCacheDir, and keeps the go command's own directories.
func setCacheDirectory(t *testing.T, directory string) {
	for _, name := range []string{"GOCACHE", "GOPATH"} {
		value, err := runGo(t.Context(), ".", "env", name)
		require.NoError(t, err)
		t.Setenv(name, value)
	}
	t.Setenv("XDG_CACHE_HOME", directory)
	t.Setenv("HOME", "")
}

func TestBuildClaimsIsReproducibleAndCached(t *testing.T) {
	expected, err := Build(t.Context(), "../../../examples/claims")
	require.NoError(t, err)
	requireExpectedArtifact := func(t *testing.T) {
		actual, err := BuildClaims(t.Context())
		require.NoError(t, err)
		require.Equal(t, execution.ComputeCodeHash(expected), execution.ComputeCodeHash(actual))
	}

	t.Run("without a cache directory, with other Go settings", func(t *testing.T) {
		setCacheDirectory(t, "")
		t.Chdir(t.TempDir())
		t.Setenv("GOFLAGS", "-tags=other -gcflags=-N")
		t.Setenv("GOEXPERIMENT", "nogreenteagc")
		requireExpectedArtifact(t)
	})

	t.Run("with a cache directory", func(t *testing.T) {
		setCacheDirectory(t, t.TempDir())
		cacheKey, err := extractSources(t.Context(), t.TempDir())
		require.NoError(t, err)
		cachePath := getCachePath(cacheKey)
		if cachePath == "" {
			t.Skip("os.UserCacheDir ignores XDG_CACHE_HOME on this system")
		}
		require.NoError(t, writeCachedArtifact(cachePath, &wire.Artifact{Wasm: []byte("cached")}))
		cached, err := BuildClaims(t.Context())
		require.NoError(t, err)
		require.Equal(t, "cached", string(cached.Wasm))

		require.NoError(t, os.Truncate(cachePath, 10))
		requireExpectedArtifact(t)
		repaired, err := readCachedArtifact(cachePath)
		require.NoError(t, err)
		require.Equal(t, execution.ComputeCodeHash(expected), execution.ComputeCodeHash(repaired))
	})
}

func TestBuildExternalModule(t *testing.T) {
	artifact, err := Build(t.Context(), writeExternalModule(t, fmt.Sprintf(externalModuleSource, `quorate:"1,id"`)))
	require.NoError(t, err)
	manifest := &wire.Manifest{}
	require.NoError(t, manifest.UnmarshalVT(artifact.Manifest))
	require.Equal(t, "external", manifest.Module)
}

func TestBuildReportsInvalidModules(t *testing.T) {
	for name, test := range map[string]struct{ source, expectedError string }{
		"syntax error": {"package main\n\nfunc main() { undefinedFunction() }\n", "main.go:3:15: undefined: undefinedFunction"},
		"library":      {"package library\n", "contains package library, expected package main"},
		"no SDK":       {"package main\n\nfunc main() {}\n", "quorate_"},
		"no Register":  {"package main\n\nimport _ \"github.com/nivara-health/quorate/sdk\"\n\nfunc main() {}\n", "does not call sdk.Register"},
		"bad tag":      {fmt.Sprintf(externalModuleSource, `json:"id"`), `handler "echo": request: field main.request.ID: tag`},
		"bad template": {fmt.Sprintf(externalModuleSource, `quorate:"1,name"`), `"id" is not a required string field`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := Build(t.Context(), writeExternalModule(t, test.source))
			require.ErrorContains(t, err, test.expectedError)
		})
	}
}

func TestBuildReportsEnvironmentErrors(t *testing.T) {
	_, err := Build(t.Context(), filepath.Join(t.TempDir(), "missing"))
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = Build(t.Context(), "build.go")
	require.ErrorContains(t, err, "is not a directory")

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Build(canceled, ".")
	require.ErrorIs(t, err, context.Canceled)

	t.Setenv("PATH", t.TempDir())
	_, err = BuildClaims(t.Context())
	require.ErrorContains(t, err, "requires the Go toolchain")
}
