// Package testbinary supplies the quorate binary to tests on real processes. If the tests have the race
// detector, so has the binary, and a race in any of its processes fails them.
package testbinary

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
)

// executableVariable names a binary that replaces the build, so that many test processes can share one.
const executableVariable = "QUORATE_TEST_EXECUTABLE"

const wasmCompilerPath = "github.com/tetratelabs/wazero/internal/engine/wazevo"

// RaceFlags are the flags of go build for the race detector. They exempt the passes of wazero's compiler, which
// would otherwise take most of each test's time. An exempt package must instantiate no generic code of package
// sync: the linker may pick that copy for the whole program, and the detector then reports false races.
var RaceFlags = []string{
	"-race",
	"-gcflags=" + wasmCompilerPath + "/frontend=-race=false",
	"-gcflags=" + wasmCompilerPath + "/ssa=-race=false",
	"-gcflags=" + wasmCompilerPath + "/backend/...=-race=false",
}

// RunTests is for TestMain. It sets *executable, calls runTests, and returns the exit code.
func RunTests(runTests func() int, executable *string) (exitCode int) {
	directory, err := os.MkdirTemp("", "quorate-test-")
	defer os.RemoveAll(directory)
	if err == nil {
		*executable, err = buildExecutable(directory)
	}
	if err == nil {
		err = collectRaceReports(directory, func() { exitCode = runTests() })
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		return 1
	}
	return exitCode
}

func buildExecutable(directory string) (string, error) {
	if path := os.Getenv(executableVariable); path != "" {
		return path, nil
	}
	path := filepath.Join(directory, "quorate")
	arguments := []string{"build", "-o", path}
	if info, found := debug.ReadBuildInfo(); found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, RaceFlags...)
	}
	if output, err := exec.Command("go", append(arguments, "github.com/nivara-health/quorate/cmd/quorate")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build quorate: %w\n%s", err, output)
	}
	return path, nil
}

// collectRaceReports returns the reports of the processes that runTests starts. They go to files in directory,
// because tests kill those processes, and read neither the exit code nor the whole output of most.
func collectRaceReports(directory string, runTests func()) error {
	prefix := filepath.Join(directory, "race")
	// By default, each process sleeps for 1 s before it exits.
	if err := os.Setenv("GORACE", fmt.Sprintf("%s atexit_sleep_ms=0 log_path=%q", os.Getenv("GORACE"), prefix)); err != nil {
		return err
	}
	runTests()
	paths, err := filepath.Glob(prefix + ".*")
	for _, path := range paths {
		report, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, fmt.Errorf("a child process has reported a race:\n%s", report))
	}
	return err
}
