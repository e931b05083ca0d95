//go:build long

package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runTool returns the trimmed standard output of a program that must succeed.
func runTool(t *testing.T, directory string, environment []string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	var diagnostics strings.Builder
	command.Dir, command.Stderr = directory, &diagnostics
	command.Env = append(command.Environ(), environment...)
	output, err := command.Output()
	require.NoError(t, err, "%v\n%s%s", arguments, output, &diagnostics)
	return strings.TrimSpace(string(output))
}

func TestQuickStartRunsWithThePackagedBinary(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runTool(t, directory, nil, "tar", "-xzf", runTool(t, "..", nil, "scripts/build-package", directory))
	followPage(t, "quick-start.md", filepath.Join(directory, "quorate", "bin", "quorate"))
}

// The go command builds from a module archive, which omits more files than a clone does.
func TestBinaryInstalledFromAGitURLCreatesAndBuildsModules(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	gitDirectory := filepath.Join(directory, "quorate.git")
	runTool(t, directory, nil, "git", "init", "--bare", "--initial-branch=main", gitDirectory)
	gitEnvironment := []string{"GIT_DIR=" + gitDirectory, "GIT_WORK_TREE=."}
	runTool(t, "..", gitEnvironment, "git", "add", "--all")
	runTool(t, "..", gitEnvironment, "git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "--no-gpg-sign", "-m", "Test")

	// Dependencies come from the local module cache, which go.sum has verified.
	runTool(t, "..", nil, "go", "mod", "download")
	runTool(t, directory, []string{
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://" + gitDirectory + ".insteadOf", "GIT_CONFIG_VALUE_0=https://github.com/nivara-health/quorate",
		"GIT_ALLOW_PROTOCOL=file", "GONOPROXY=github.com/nivara-health", "GONOSUMDB=*", "GOFLAGS=-modcacherw",
		"GOPROXY=file://" + runTool(t, "..", nil, "go", "env", "GOMODCACHE") + "/cache/download",
		"GOMODCACHE=" + filepath.Join(directory, "modules"), "GOBIN=" + filepath.Join(directory, "bin"),
	}, "go", "install", "-trimpath", "github.com/nivara-health/quorate/cmd/quorate@main")
	installed := filepath.Join(directory, "bin", "quorate")
	followPage(t, "modules/writing.md", installed)
	require.Contains(t, runTool(t, directory, nil, installed, "demo", "--commands", "500"), "All checks passed")
}
