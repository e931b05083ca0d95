package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/nivara-health/quorate/internal/verify/testbinary"
)

// jobTimeout ends a job that would otherwise hang, even on a small machine; it is not a target.
const jobTimeout = 90 * time.Minute

type jobRunner struct {
	// outputDirectory is absolute. It receives the logs and the binaries.
	outputDirectory string
}

func (r jobRunner) runJob(ctx context.Context, j job, cpus []uint64) result {
	logPath := filepath.Join(r.outputDirectory, j.name+".log")
	cpuTime, err := r.runScript(ctx, j.script, cpus, logPath)
	if err == nil && j.testName != "" {
		err = checkTestPassed(logPath, j.testName)
	}
	return result{err: err, logPath: logPath, cpuTime: cpuTime}
}

func (r jobRunner) runScript(ctx context.Context, script string, cpus []uint64, logPath string) (cpuTime time.Duration, err error) {
	directoryErr := os.MkdirAll(filepath.Dir(logPath), 0o755)
	logFile, err := os.Create(logPath)
	if err != nil {
		return 0, errors.Join(directoryErr, err)
	}
	defer logFile.Close()
	// Killed processes leave temporary files, and nodes leave their restart markers on a tmpfs.
	temporaryDirectory, temporaryErr := os.MkdirTemp("", "ci-")
	defer os.RemoveAll(temporaryDirectory)
	runtimeDirectory, runtimeErr := os.MkdirTemp("/dev/shm", "quorate-ci-")
	defer os.RemoveAll(runtimeDirectory)
	if err := errors.Join(temporaryErr, runtimeErr); err != nil {
		return 0, err
	}

	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "taskset", "--cpu-list", formatCPUs(cpus), "bash", "-euo", "pipefail", "-c", script)
	command.Env = append(os.Environ(), "OUTPUT="+r.outputDirectory, "RACE_FLAGS="+strings.Join(testbinary.RaceFlags, " "),
		"TMPDIR="+temporaryDirectory, "RUNTIME_DIRECTORY="+runtimeDirectory)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return 0, err
	}
	err = command.Wait()
	// The next job gets these CPUs. The call fails if no process of the group is left.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
	return command.ProcessState.UserTime() + command.ProcessState.SystemTime(), errors.Join(err, ctx.Err())
}

// checkTestPassed exists because a test binary also succeeds if the test is skipped or absent.
func checkTestPassed(logPath, testName string) error {
	output, err := os.ReadFile(logPath)
	if err == nil && !bytes.Contains(output, []byte("--- PASS: "+testName+" (")) {
		return fmt.Errorf("%s did not run", testName)
	}
	return err
}

func formatCPUs(cpus []uint64) string {
	var numbers []string
	for _, cpu := range cpus {
		numbers = append(numbers, strconv.FormatUint(cpu, 10))
	}
	return strings.Join(numbers, ",")
}
