package e2e

import (
	"encoding/json"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/bench"
)

// startWithTemporaryDirectory starts quorate outside the repository, and returns the directory of its temporary files.
func startWithTemporaryDirectory(t *testing.T, arguments ...string) (*backgroundProcess, string) {
	directory, command := t.TempDir(), newCommand(t, arguments...)
	command.Dir, command.Env = directory, append(os.Environ(), "TMPDIR="+directory)
	return startInBackground(t, command), directory
}

func requireNothingLeft(t *testing.T, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.NoError(t, checkNoProcessUses(directory))
}

//ci:cpus 6
func TestDemoPassesAndCleansUp(t *testing.T) {
	t.Parallel()
	demo, directory := startWithTemporaryDirectory(t, "demo")
	<-demo.exited
	output := demo.readOutput()
	require.Zero(t, demo.command.ProcessState.ExitCode(), output)
	for _, expected := range []string{"killed n", "receipts: 10000 of 10000", "all 40 replicas agree", "All checks passed"} {
		require.Contains(t, output, expected)
	}
	require.NotContains(t, output, "\r")
	requireNothingLeft(t, directory)
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	t.Parallel()
	demo, directory := startWithTemporaryDirectory(t, "demo", "--commands", "1000000")
	demo.waitForOutput(t, "Settling claims")
	require.Equal(t, 130, demo.stopWithSignal(syscall.SIGINT), demo.readOutput())
	requireNothingLeft(t, directory)
}

//ci:cpus 4
func TestBenchChecksItsAnswers(t *testing.T) {
	t.Parallel()
	output := runCommand(t, 0, "bench", "--json", "--nodes", "3", "--partitions", "3", "--payouts", "pause", "--rate", "300",
		"--duration", "2s", "--warmup", "0s", "--providers", "50", "--members", "200", "--reads", "0.2", "--cross-partition", "0.3")
	var result bench.Result
	require.NoError(t, json.Unmarshal([]byte(output.stdout), &result))
	require.True(t, result.ChecksPassed)
	checks, trial := result.Checks, result.Best
	require.EqualValues(t, checks.ClaimCount+checks.ReversalCount+checks.RejectionCount+checks.IdenticalRetryCount, trial.Commands.Count)
	require.EqualValues(t, checks.ReadCount, trial.Reads.Count)
	require.Positive(t, trial.CrossPartition.Count)
	require.Len(t, trial.LongestGaps, 3)
	require.Positive(t, result.Environment.Fsync.Count)
	require.Zero(t, checks.AppliedPayoutCount)
}

func TestBenchLoadsItsStateBeforeTheSteadyTrial(t *testing.T) {
	t.Parallel()
	output := runCommand(t, 0, "bench", "--json", "--scenario", "steady", "--nodes", "3", "--partitions", "2", "--rate", "200",
		"--preload", "1001", "--steady-duration", "1s", "--warmup", "0s", "--providers", "50", "--members", "200", "--payouts", "pause")
	var result bench.Result
	require.NoError(t, json.Unmarshal([]byte(output.stdout), &result))
	checks, trial := result.Checks, result.Best
	require.True(t, result.ChecksPassed)
	require.Equal(t, 1001, result.PreloadedCount)
	commandCount := checks.ClaimCount + checks.ReversalCount + checks.RejectionCount + checks.IdenticalRetryCount
	require.EqualValues(t, commandCount, 1001+trial.WorstMinute.Count)
	require.Regexp(t, "with(out)? cgo$", result.Environment.Build)
}
