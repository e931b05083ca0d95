package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunPinsJobsAndReportsFailedAndSkippedTests(t *testing.T) {
	cpus, err := listUsableCPUs()
	require.NoError(t, err)
	jobs := []job{
		{name: "pinned", cpuCount: 1, script: `test "$(nproc)" = 1; touch "$TMPDIR/file"; echo "$TMPDIR $RUNTIME_DIRECTORY"`},
		{name: "long/TestA", cpuCount: 1, testName: "TestA", script: `echo "--- PASS: TestA (0.00s)"`},
		{name: "long/TestB", cpuCount: 1, testName: "TestB", script: `echo "--- SKIP: TestB (0.00s)"`},
		{name: "long/TestC", cpuCount: 1, testName: "TestC", script: `echo "--- PASS: TestC (0.00s)"; echo "WARNING: DATA RACE"; seq 1000; exit 3`},
	}
	runner := jobRunner{outputDirectory: t.TempDir()}
	var summary strings.Builder
	require.EqualError(t, printSummary(&summary, slices.Collect(scheduleJobs(t.Context(), jobs, cpus, runner.runJob))), "2 of 4 jobs did not pass")
	for _, expected := range []string{"TestB did not run", "FAIL long/TestC: exit status 3", ".ci/run '^long/TestC$'", "DATA RACE", "\n1000\n"} {
		require.Contains(t, summary.String(), expected)
	}
	require.NotContains(t, summary.String(), "\n500\n")

	output, err := os.ReadFile(filepath.Join(runner.outputDirectory, "pinned.log"))
	require.NoError(t, err)
	directories := strings.Fields(string(output))
	require.Len(t, directories, 2)
	for _, directory := range directories {
		require.NoDirExists(t, directory)
	}
}
