package modulebuild

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/sdk/sdktest/recording"
)

const sdktestPath = sdkModulePath + "/sdk/sdktest"

var errOldSDK = errors.New("the module's SDK is too old to check its tests in the sandbox")

// BuildAndReplayTests is Build for an author's module. It also runs the module's sdktest tests, repeats each
// of their invocations in the sandbox, and fails if one behaves differently there. It returns their number.
func BuildAndReplayTests(ctx context.Context, directory string) (_ *wire.Artifact, replayedCount int, err error) {
	artifact, err := Build(ctx, directory)
	// A test that builds its own module must not run itself again.
	if err != nil || os.Getenv(recording.DirectoryVariable) != "" {
		return artifact, 0, err
	}
	loader := sandbox.NewLoader(sandbox.Options{})
	defer loader.Close()
	replayedCount, err = replayTests(ctx, directory, artifact, loader)
	if errors.Is(err, errOldSDK) {
		replayedCount, err = replayTestsWithCurrentSDK(ctx, directory, loader)
	}
	return artifact, replayedCount, err
}

// replayTestsWithCurrentSDK checks a temporary copy of a project whose own SDK cannot record its tests.
func replayTestsWithCurrentSDK(ctx context.Context, directory string, loader execution.Loader) (replayedCount int, err error) {
	copyDirectory, err := os.MkdirTemp("", "quorate-project-")
	if err != nil {
		return 0, fmt.Errorf("create a directory for the project's copy: %w", err)
	}
	defer os.RemoveAll(copyDirectory)
	var artifact *wire.Artifact
	if err = copyProject(directory, copyDirectory); err == nil {
		artifact, err = Build(ctx, copyDirectory)
	}
	if err != nil {
		return 0, fmt.Errorf("%w; run 'quorate module update-sdk %s' (a copy with today's SDK failed: %w)",
			errOldSDK, directory, err)
	}
	return replayTests(ctx, copyDirectory, artifact, loader)
}

// copyProject copies the regular files of source, outside hidden directories such as .git, and updates the copy's SDK.
func copyProject(source, destination string) error {
	if _, err := os.Stat(filepath.Join(source, SDKDirectory)); err != nil {
		return err
	}
	err := fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != "." && entry.Name()[0] == '.':
			return fs.SkipDir
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(destination, path), 0o700)
		case !entry.Type().IsRegular():
			return nil
		}
		content, err := os.ReadFile(filepath.Join(source, path))
		return errors.Join(err, os.WriteFile(filepath.Join(destination, path), content, 0o600))
	})
	if err != nil {
		return err
	}
	return UpdateSDK(destination)
}

func replayTests(ctx context.Context, directory string, artifact *wire.Artifact, loader execution.Loader) (replayedCount int, err error) {
	recordingDirectory, err := os.MkdirTemp("", "quorate-recording-")
	if err != nil {
		return 0, fmt.Errorf("create recording directory: %w", err)
	}
	defer os.RemoveAll(recordingDirectory)
	paths, err := recordTests(ctx, directory, recordingDirectory, artifact)
	if err != nil || len(paths) == 0 {
		return 0, err
	}
	replayedCount, err = replayRecordings(ctx, artifact, paths, loader)
	if errors.Is(err, errDivergence) {
		err = explainDivergence(ctx, directory, err)
	}
	return replayedCount, err
}

// listTestedPackages returns the packages of the author's Go module that are linked in and use sdktest.
func listTestedPackages(ctx context.Context, directory string) (importPaths []string, err error) {
	packages, err := listPackages(ctx, directory)
	if err != nil {
		return nil, err
	}
	canRecord := false
	for _, listed := range packages {
		if listed.ImportPath == sdkModulePath+"/sdk" {
			_, err := os.Stat(filepath.Join(listed.Dir, "sdktest", "recording"))
			canRecord = err == nil
		}
		usesSDKTest := slices.Contains(slices.Concat(listed.TestImports, listed.XTestImports), sdktestPath)
		if usesSDKTest && listed.Module.Main && !listed.isSDK() {
			importPaths = append(importPaths, listed.ImportPath)
		}
	}
	if len(importPaths) > 0 && !canRecord {
		return nil, errOldSDK
	}
	return importPaths, nil
}

// recordTests returns the files that the tests have written to recordingDirectory.
func recordTests(ctx context.Context, directory, recordingDirectory string, artifact *wire.Artifact) (paths []string, err error) {
	importPaths, err := listTestedPackages(ctx, directory)
	if err != nil || len(importPaths) == 0 {
		return nil, err
	}
	command := exec.CommandContext(ctx, "go", append([]string{"test", "-count=1", "-vet=off"}, importPaths...)...)
	command.Dir = directory
	command.Env = append(command.Environ(), "GOOS="+runtime.GOOS, "GOARCH="+runtime.GOARCH, "GOWORK=off",
		"GOFLAGS=-buildvcs=false", recording.DirectoryVariable+"="+recordingDirectory,
		fmt.Sprintf("%s=%x", recording.ManifestHashVariable, sha256.Sum256(artifact.Manifest)))
	// A failing test is the author's to see. Its invocations are compared like any others.
	if err := command.Run(); ctx.Err() != nil || err != nil && command.ProcessState == nil {
		return nil, fmt.Errorf("go test in %s: %w", directory, errors.Join(ctx.Err(), err))
	}
	entries, err := os.ReadDir(recordingDirectory)
	for _, entry := range entries {
		paths = append(paths, filepath.Join(recordingDirectory, entry.Name()))
	}
	return paths, err
}

// replayer repeats the invocations of one module.
type replayer struct {
	program       execution.Program
	manifest      wire.Manifest
	manifestHash  [sha256.Size]byte
	replayedCount int
}

func replayRecordings(ctx context.Context, artifact *wire.Artifact, paths []string, loader execution.Loader) (replayedCount int, err error) {
	r := &replayer{manifestHash: sha256.Sum256(artifact.Manifest)}
	r.program, err = loader.Load(execution.ComputeCodeHash(artifact), func() (*wire.Artifact, error) { return artifact, nil })
	if err = errors.Join(err, r.manifest.UnmarshalVT(artifact.Manifest)); err != nil {
		return 0, err
	}
	for _, path := range paths {
		if err := r.replayFile(ctx, path); err != nil {
			return 0, err
		}
	}
	return r.replayedCount, nil
}

func (r *replayer) replayFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ctx.Err() == nil; {
		var recorded recording.Invocation
		// A test process that crashes may leave an incomplete last line.
		if err := decoder.Decode(&recorded); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode a test's recording: %w", err)
		}
		if !bytes.Equal(recorded.ManifestHash, r.manifestHash[:]) {
			continue
		}
		if err := r.replayInvocation(&recorded); err != nil {
			return fmt.Errorf("%s: handler %s %w", recorded.TestName, recorded.HandlerName, err)
		}
		r.replayedCount++
	}
	return ctx.Err()
}

func (r *replayer) replayInvocation(recorded *recording.Invocation) error {
	invocation := &execution.Invocation{
		Request: recorded.Request, UnixNanos: recorded.UnixNanos, ReferenceAccess: execution.ReferenceAccessFull,
		Caller: recorded.Caller, ChecksPackageState: true, LimitsInstructions: true, LimitsCacheMisses: true,
		ExpiryFloorUnixSeconds: recorded.ExpiryFloorUnixSeconds,
	}
	invocation.HandlerIndex = slices.IndexFunc(r.manifest.Handlers, func(handler *wire.Handler) bool {
		return handler.Name == recorded.HandlerName
	})
	if slices.ContainsFunc(r.manifest.Expiries, func(expiry *wire.TableExpiry) bool { return expiry.Handler == recorded.HandlerName }) {
		invocation.FuelLimit = runner.ShortRunFuel
	}
	copy(invocation.Seed[:], recorded.Seed)
	copy(invocation.CommandID[:], recorded.CommandID)
	host := &replayHost{remaining: recorded.Calls}
	outcome, err := r.program.Invoke(invocation, host)
	code, message := outcome.Rejection.GetCode(), outcome.Rejection.GetMessage()
	switch {
	case err != nil:
		return err
	case len(recorded.Result) > execution.MaxResultBytes && code == execution.RejectionHandlerError:
		return nil
	// The message of a panic has file paths, which the build trims.
	case code != recorded.RejectionCode || code != execution.RejectionPanic && message != recorded.RejectionMessage:
		return fmt.Errorf("%w: it ends with %s, but in the test with %s", errDivergence,
			formatEnding(code, message), formatEnding(recorded.RejectionCode, recorded.RejectionMessage))
	case !bytes.Equal(outcome.Result, recorded.Result):
		return fmt.Errorf("%w: it returns another result", errDivergence)
	case len(host.remaining) > 0 && code == "":
		return fmt.Errorf("%w: it omits the test's call of %s", errDivergence, host.remaining[0].Operation)
	}
	return nil
}

func formatEnding(code, message string) string {
	if code == "" {
		return "a result"
	}
	return fmt.Sprintf("%s (%s)", code, message)
}

func explainDivergence(ctx context.Context, directory string, divergence error) error {
	report, err := analyzeHazards(ctx, directory)
	if err == nil && len(report.findings) > 0 {
		divergence = fmt.Errorf("%w\nPossible causes:\n%s", divergence, formatFindings(report.findings))
	}
	return fmt.Errorf("the module in %s fails its check: %w\nOn the cluster, package state is reset after each command, "+
		"there are no files or environment variables, and maps and goroutines run in another order. "+
		"Use tables, //go:embed, ctx.Now, ctx.NewID and ctx.GetRandom", directory, errors.Join(divergence, err))
}
