// Package modulebuild turns a module's Go sources into a deployable artifact.
//
// Builds are reproducible: the Wasm bytes depend on the sources and the Go
// version, and not on the directory, the VCS state or the caller's Go settings.
package modulebuild

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/process/sandbox"
)

// buildEnvironment overrides every setting that changes the output. The go
// command replaces an empty value with the one from `go env -w`, so "," stands for an empty list.
var buildEnvironment = []string{
	"GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GO111MODULE=on", "GOWORK=off",
	"GOFLAGS=-buildvcs=false", "GOEXPERIMENT=,", "GOWASM=,", "GOFIPS140=off",
}

// buildFlags omits -s: the sandbox needs the name section.
var buildFlags = []string{"-buildmode=c-shared", "-trimpath", "-pgo=off", "-ldflags=-w -buildid="}

// CompileWasm compiles the main package in directory, which must be inside a Go module.
func CompileWasm(ctx context.Context, directory string) ([]byte, error) {
	info, err := os.Stat(directory)
	if err != nil {
		return nil, fmt.Errorf("module directory: %w", err)
	}
	if !info.IsDir() {
		return nil, fmt.Errorf("module directory %s is not a directory", directory)
	}
	if err := checkPackages(ctx, directory); err != nil {
		return nil, err
	}
	hazards, err := analyzeHazards(ctx, directory)
	if err == nil {
		err = hazards.checkPackageState()
	}
	if err != nil {
		return nil, err
	}
	outputDirectory, err := os.MkdirTemp("", "quorate-build-")
	if err != nil {
		return nil, fmt.Errorf("create output directory: %w", err)
	}
	defer os.RemoveAll(outputDirectory)
	outputPath, err := filepath.Abs(filepath.Join(outputDirectory, "module.wasm"))
	if err != nil {
		return nil, fmt.Errorf("resolve output path: %w", err)
	}
	generated, err := hazards.generateOverlay()
	if err != nil {
		return nil, fmt.Errorf("generate the sources that list the package state: %w", err)
	}
	overlayPath, err := generated.writeFiles(filepath.Dir(outputPath))
	if err != nil {
		return nil, fmt.Errorf("write the generated sources: %w", err)
	}
	arguments := slices.Concat([]string{"build", "-o", outputPath, "-overlay", overlayPath, "-tags=" + hazards.getBuildTags()}, buildFlags, generated.listBuildFlags())
	if _, err := runGo(ctx, directory, append(arguments, ".")...); err != nil {
		return nil, err
	}
	wasm, err := os.ReadFile(outputPath)
	if err != nil {
		return nil, err
	}
	return sandbox.AppendInstructionLimit(wasm, hazards.instructionLimit), nil
}

// runGo runs the go command in directory and returns its trimmed standard output.
func runGo(ctx context.Context, directory string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir = directory
	command.Env = append(command.Environ(), buildEnvironment...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	switch {
	case err == nil:
		return strings.TrimSpace(string(output)), nil
	case errors.Is(err, exec.ErrNotFound):
		return "", fmt.Errorf("building a module requires the Go toolchain (https://go.dev/dl): %w", err)
	case ctx.Err() != nil:
		return "", fmt.Errorf("go %s in %s: %w", arguments[0], directory, ctx.Err())
	}
	return "", fmt.Errorf("go %s in %s: %w\n%s", arguments[0], directory, err, bytes.TrimSpace(diagnostics.Bytes()))
}
