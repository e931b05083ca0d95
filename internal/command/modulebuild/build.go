package modulebuild

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

// ClaimsDirectory is the path of the claims module in the repository.
const ClaimsDirectory = "examples/claims"

// revisionSource makes a module's code differ without changing what it does.
const revisionSource = `package main

import "runtime"

//go:noinline
func getBuildRevision() int { return %d }

func init() { runtime.KeepAlive(getBuildRevision()) }
`

// Build compiles the module in directory, and reads its manifest by running it in the sandbox.
func Build(ctx context.Context, directory string) (*wire.Artifact, error) {
	wasm, err := CompileWasm(ctx, directory)
	if err != nil {
		return nil, err
	}
	artifact, err := sandbox.BuildArtifact(ctx, wasm, sandbox.Limits{})
	if err != nil {
		return nil, fmt.Errorf("load the module in %s: %w", directory, err)
	}
	manifest := &wire.Manifest{}
	if err = manifest.UnmarshalVT(artifact.Manifest); err == nil {
		err = schema.CheckCompatibility(nil, manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("the module in %s is invalid: %w", directory, err)
	}
	return artifact, nil
}

// BuildClaims builds the claims module from the sources embedded in this
// binary. The result equals that of Build on examples/claims, and is cached in
// os.UserCacheDir if that is writable.
func BuildClaims(ctx context.Context) (*wire.Artifact, error) {
	return BuildExample(ctx, ClaimsDirectory, 0)
}

// BuildExample is BuildClaims for any embedded example. Each revision above 0
// behaves like revision 0, but has other Wasm bytes, so that nodes must compile it.
func BuildExample(ctx context.Context, directory string, revision int) (*wire.Artifact, error) {
	sourceDirectory, err := os.MkdirTemp("", "quorate-claims-")
	if err != nil {
		return nil, fmt.Errorf("create source directory: %w", err)
	}
	defer os.RemoveAll(sourceDirectory)
	cacheKey, err := extractSources(ctx, sourceDirectory)
	if err != nil {
		return nil, err
	}
	if directory != ClaimsDirectory || revision != 0 {
		variantKey := sha256.Sum256(fmt.Appendf(cacheKey, "%s "+revisionSource, directory, revision))
		cacheKey = variantKey[:]
	}
	cachePath := getCachePath(cacheKey)
	if artifact, err := readCachedArtifact(cachePath); err == nil {
		return artifact, nil
	}
	moduleDirectory := filepath.Join(sourceDirectory, directory)
	if revision != 0 {
		if err := os.WriteFile(filepath.Join(moduleDirectory, "revision.go"), fmt.Appendf(nil, revisionSource, revision), 0o600); err != nil {
			return nil, fmt.Errorf("write revision %d: %w", revision, err)
		}
	}
	artifact, err := Build(ctx, moduleDirectory)
	if err != nil {
		return nil, err
	}
	if cachePath != "" {
		// A failed write costs only a rebuild.
		_ = writeCachedArtifact(cachePath, artifact)
	}
	return artifact, nil
}

// extractSources writes the embedded sources, without tests, to directory. It
// returns a hash of everything that determines the artifact built from them.
func extractSources(ctx context.Context, directory string) (cacheKey []byte, err error) {
	hash := sha256.New()
	err = extractTree(directory, ".", func(path string, content []byte) { fmt.Fprintf(hash, "%q %d %s", path, len(content), content) })
	if err != nil {
		return nil, fmt.Errorf("extract the claims sources: %w", err)
	}
	toolchain, err := runGo(ctx, directory, "env", "GOVERSION")
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(hash, toolchain, buildEnvironment, buildFlags, readStateWalkSources(), registrationSource,
		sandbox.Version, sandbox.DefaultFuelLimit, sandbox.DefaultInstructionLimit, sandbox.DefaultMemoryLimitPages)
	return hash.Sum(nil), nil
}

// removeRequirements keeps the directives of go.mod that affect a build with
// no dependencies, so that it needs neither go.sum nor a network.
func removeRequirements(goMod []byte) []byte {
	var kept []byte
	for line := range strings.Lines(string(goMod)) {
		if directive, _, _ := strings.Cut(line, " "); directive == "module" || directive == "go" || directive == "toolchain" {
			kept = append(kept, line...)
		}
	}
	return kept
}

// getCachePath returns "" if the user has no cache directory.
func getCachePath(cacheKey []byte) string {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cacheDirectory, "quorate", "modules", fmt.Sprintf("claims-%x.zst", cacheKey))
}

// readCachedArtifact relies on the zstd checksum to detect a truncated or corrupt file.
func readCachedArtifact(path string) (*wire.Artifact, error) {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	artifact, err := execution.DecompressArtifact(compressed)
	if err == nil && len(artifact.Wasm) == 0 {
		return nil, fmt.Errorf("cached artifact %s is empty", path)
	}
	return artifact, err
}

// writeCachedArtifact renames the file into position, so concurrent processes never read a partial one.
func writeCachedArtifact(path string, artifact *wire.Artifact) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return config.WriteFileAtomically(path, execution.CompressArtifact(artifact))
}
