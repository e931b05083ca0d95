// Package e2e tests the quorate binary as users run it: real processes, sockets and disks.
package e2e

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/testbinary"
)

const (
	// waitTimeout ends a test that would otherwise hang; it is not a target.
	waitTimeout  = 3 * time.Minute
	pollInterval = 50 * time.Millisecond
)

var executable string

func TestMain(m *testing.M) { os.Exit(testbinary.RunTests(m.Run, &executable)) }

// registerSources lists the binary's source directories, so that go test does not reuse a result after they change.
var registerSources = sync.OnceFunc(func() {
	for _, directory := range []string{"../cmd", "../internal"} {
		_ = filepath.WalkDir(directory, func(string, fs.DirEntry, error) error { return nil })
	}
})

func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	registerSources()
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = waitTimeout
	return command
}

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

// runCommand runs quorate and requires expectedExitCode.
func runCommand(t *testing.T, expectedExitCode int, arguments ...string) commandResult {
	t.Helper()
	command := newCommand(t, arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		require.ErrorAs(t, err, new(*exec.ExitError))
	}
	result := commandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
	require.Equal(t, expectedExitCode, result.exitCode, "quorate %v\n%s%s", arguments, result.stdout, result.stderr)
	return result
}

// waitUntil polls check on the test's goroutine until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		require.True(t, time.Now().Before(deadline), "still after %s: %v", waitTimeout, err)
	}
}

// backgroundProcess is a process that ends with its test.
type backgroundProcess struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

func startInBackground(t *testing.T, command *exec.Cmd) *backgroundProcess {
	process := &backgroundProcess{command, filepath.Join(t.TempDir(), "output.log"), make(chan struct{})}
	logFile, err := os.Create(process.logPath)
	require.NoError(t, err)
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(t, command.Start())
	go func() {
		_ = command.Wait()
		close(process.exited)
	}()
	t.Cleanup(func() {
		process.stopWithSignal(syscall.SIGTERM)
		if t.Failed() {
			t.Logf("the end of the output of %v:\n%s", command.Args[1:], (&localcluster.Process{LogPath: process.logPath}).ReadLogTail())
		}
	})
	return process
}

func (p *backgroundProcess) stopWithSignal(signal syscall.Signal) (exitCode int) {
	_ = p.command.Process.Signal(signal)
	<-p.exited
	return p.command.ProcessState.ExitCode()
}

func (p *backgroundProcess) readOutput() string {
	output, _ := os.ReadFile(p.logPath)
	return string(output)
}

func (p *backgroundProcess) waitForOutput(t *testing.T, text string) {
	t.Helper()
	waitUntil(t, func() error {
		select {
		case <-p.exited:
			require.Contains(t, p.readOutput(), text, "the process has exited")
		default:
		}
		if output := p.readOutput(); !strings.Contains(output, text) {
			return fmt.Errorf("the output lacks %q: %s", text, output)
		}
		return nil
	})
}

// checkNoProcessUses returns an error if the arguments of a process name a path in directory.
func checkNoProcessUses(directory string) error {
	output, err := exec.Command("ps", "-A", "-ww", "-o", "args=").Output()
	if err == nil && bytes.Contains(output, []byte(directory+"/")) {
		return errors.New("a process still uses " + directory)
	}
	return err
}

// devCluster is a run of "quorate dev".
type devCluster struct {
	*backgroundProcess
	*client.ClusterFile
	directory, clusterFilePath string
}

func reserveBasePort(t *testing.T) int {
	reservation, err := localcluster.ReservePorts(localcluster.DefaultNodeCount)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation.BasePort
}

// createDevCluster runs dev in a new directory, on free ports.
func createDevCluster(t *testing.T, flags ...string) *devCluster {
	return startDevCluster(t, t.TempDir(), append(flags, "--base-port", strconv.Itoa(reserveBasePort(t)))...)
}

func startDevCluster(t *testing.T, directory string, flags ...string) *devCluster {
	printLogsOnFailure(t, directory)
	cluster := &devCluster{directory: directory, clusterFilePath: filepath.Join(directory, "cluster.json")}
	cluster.backgroundProcess = startInBackground(t, newCommand(t, append([]string{"dev", "--data-dir", directory}, flags...)...))
	cluster.waitForOutput(t, "Press Ctrl-C")
	var err error
	cluster.ClusterFile, err = client.LoadClusterFile(cluster.clusterFilePath)
	require.NoError(t, err)
	return cluster
}

// runClientCommand runs a command that takes --cluster.
func (c *devCluster) runClientCommand(t *testing.T, expectedExitCode int, arguments ...string) commandResult {
	t.Helper()
	return runCommand(t, expectedExitCode, append(arguments, "--cluster", c.clusterFilePath)...)
}

// startLocalCluster starts a cluster whose processes the test controls.
func startLocalCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	registerSources()
	options.Executable, options.Directory = cmp.Or(options.Executable, executable), t.TempDir()
	printLogsOnFailure(t, options.Directory)
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		exitErr := cluster.CheckProcesses()
		cluster.KillAll()
		require.NoError(t, errors.Join(exitErr, cluster.Close()))
	})
	return cluster
}

func printLogsOnFailure(t *testing.T, directory string) {
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(directory, "logs", "*.log"))
		for _, path := range paths {
			if t.Failed() {
				t.Logf("the end of %s:\n%s", path, (&localcluster.Process{LogPath: path}).ReadLogTail())
			}
		}
	})
}
