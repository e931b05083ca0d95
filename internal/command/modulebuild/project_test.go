package modulebuild

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createTestProject(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "My-Wallet")
	require.NoError(t, CreateProject(directory, GetDefaultName(directory)))
	return directory
}

func writeSource(t *testing.T, directory, name, content string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
}

func TestNewProjectPassesItsTestsOffline(t *testing.T) {
	t.Parallel()
	directory := createTestProject(t)
	writeSource(t, directory, SDKDirectory+"/sdk/obsolete.go", "not Go")
	require.NoError(t, UpdateSDK(directory))
	for _, arguments := range [][]string{{"test", "./..."}, {"mod", "tidy", "-diff"}} {
		command := exec.CommandContext(t.Context(), "go", arguments...)
		command.Dir = directory
		command.Env = append(command.Environ(), "GOPROXY=off", "GOMODCACHE="+t.TempDir())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

func TestProjectCommandsOverwriteNothing(t *testing.T) {
	t.Parallel()
	directory := createTestProject(t)
	require.ErrorContains(t, CreateProject(directory, "other"), "expected an empty or absent directory")
	require.ErrorContains(t, CreateProject(t.TempDir(), "9lives"), `module name "9lives"`)
	require.ErrorContains(t, UpdateSDK(t.TempDir()), "is not a project")
	writeSource(t, directory, SDKDirectory+"/README.md", "a full checkout")
	require.ErrorContains(t, UpdateSDK(directory), "is not a copy of the SDK")
}

func TestForbiddenImportsAreReportedWithTheirPositions(t *testing.T) {
	t.Parallel()
	directory := createTestProject(t)
	writeSource(t, directory, "extra.go", "package main\n\nimport _ \"net\"\nimport _ \"net/url\"\nimport _ \"modules/my_wallet/shell\"\n")
	writeSource(t, directory, "shell/shell.go", "package shell\n\n\nimport _ \"os/exec\"\n")
	_, err := CompileWasm(t.Context(), directory)
	require.ErrorContains(t, err, `extra.go:3:8: package modules/my_wallet imports "net"`)
	require.ErrorContains(t, err, `shell.go:4:8: package modules/my_wallet/shell imports "os/exec"`)
	require.NotContains(t, err.Error(), "net/url")
}

func TestWatcherReportsOnlyChangesOfInputs(t *testing.T) {
	t.Parallel()
	directory := createTestProject(t)
	writeSource(t, directory, "fees/fees.go", "package fees\n\nimport _ \"embed\"\n\n//go:embed fees.csv\nvar Table string\n")
	writeSource(t, directory, "fees/fees.csv", "A,1")
	watcher := NewWatcher(t.Context(), directory)
	waitForChange := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return watcher.WaitForChange(ctx)
	}
	for _, name := range []string{"main_test.go", "results.jsonl", ".quorate/state.go"} {
		writeSource(t, directory, name, "package main")
	}
	require.ErrorIs(t, waitForChange(4*watchInterval), context.DeadlineExceeded)
	for _, change := range [][2]string{
		{"extra.go", "package main\nimport _ \"modules/my_wallet/fees\""},
		{"fees/fees.csv", "A,20"},
		{"fees/fees.go", "not Go"},
		{"fees/fees.go", "package fees"},
	} {
		writeSource(t, directory, change[0], change[1])
		require.NoError(t, waitForChange(time.Minute), change[0])
	}
}
