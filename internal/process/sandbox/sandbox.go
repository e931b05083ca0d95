// Package sandbox runs module handlers as WebAssembly, deterministically.
//
// Every invocation starts from one memory image, and sees only its
// execution.Invocation and the answers of its execution.Host. docs/internals/sandbox.md
// gives the semantics, the limits and the guest ABI.
package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Version identifies the sandbox's semantics: metering, limits, host calls,
// WASI and the messages of its rejections. It is part of every code hash.
const Version uint32 = 1

// Limits of one invocation.
const (
	DefaultFuelLimit uint64 = 2_000_000_000
	MaxFuelLimit     uint64 = 100_000_000_000
	// DefaultMemoryLimitPages is 64 MiB.
	DefaultMemoryLimitPages uint32 = 1024
)

// ErrInvalidModule marks an error that the module causes on every machine.
var ErrInvalidModule = errors.New("invalid module")

// Limits bounds each invocation of a module. A zero field selects its default.
type Limits struct {
	FuelLimit        uint64
	MemoryLimitPages uint32
}

// BuildArtifact validates wasm, runs its initialization and returns the
// artifact with the manifest that the module describes.
func BuildArtifact(ctx context.Context, wasm []byte, limits Limits) (*wire.Artifact, error) {
	artifact := &wire.Artifact{
		Wasm:             wasm,
		FuelLimit:        cmp.Or(limits.FuelLimit, DefaultFuelLimit),
		MemoryLimitPages: cmp.Or(limits.MemoryLimitPages, DefaultMemoryLimitPages),
		SandboxVersion:   Version,
	}
	// For a single run, interpreting is faster than compiling.
	module, err := compileModule(ctx, artifact, nil, Options{useInterpreter: true}.applyDefaults())
	if err != nil {
		return nil, err
	}
	defer module.close()
	if module.listingFailure != nil {
		return nil, newModuleError("the package state cannot be checked for writes (%s): if no result depends on a change to it, exempt its package with //quorate:allow-reset",
			module.listingFailure.Message)
	}
	artifact.Manifest = module.manifest
	return artifact, nil
}

func validateArtifact(artifact *wire.Artifact) error {
	switch {
	case artifact.SandboxVersion != Version:
		return newModuleError("sandbox_version is %d, and this build supports %d", artifact.SandboxVersion, Version)
	case artifact.FuelLimit == 0 || artifact.FuelLimit > MaxFuelLimit:
		return newModuleError("fuel_limit %d is out of range [1, %d]", artifact.FuelLimit, MaxFuelLimit)
	case artifact.SizeVT() > execution.MaxArtifactBytes:
		return newModuleError("artifact has %d bytes, above the limit of %d", artifact.SizeVT(), execution.MaxArtifactBytes)
	}
	return nil
}

func newModuleError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidModule, fmt.Errorf(format, arguments...))
}
