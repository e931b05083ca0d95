package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	nodeCount    = 5
	portsPerNode = 3
	startTimeout = time.Minute
	pollInterval = 100 * time.Millisecond
)

// deployment holds the processes, files and loopback ports of one run of a peer.
type deployment struct {
	directory string
	// nodeCPUs is a CPU list of taskset; empty if the processes are not pinned.
	nodeCPUs  string
	ports     *localcluster.PortReservation
	processes []*localcluster.Process
	// gatewayURL is empty if payouts are not delivered.
	gatewayURL    string
	usesBulkCalls bool
	stopGateway   func() error
	// dedupRetention is 0 if command IDs are kept for ever.
	dedupRetention time.Duration
	// postgresSettings have the form NAME=VALUE.
	postgresSettings []string
}

func newDeployment(ctx context.Context, nodeCPUs string, deliversPayouts bool) (_ *deployment, err error) {
	d := &deployment{nodeCPUs: nodeCPUs}
	if d.ports, err = localcluster.ReservePorts((nodeCount + 1) * portsPerNode); err != nil {
		return nil, err
	}
	if d.directory, err = os.MkdirTemp("", "quorate-peer-"); err != nil {
		d.ports.Release()
		return nil, err
	}
	gatewayContext, cancel := context.WithCancel(ctx)
	urls, exitErrors := make(chan string, 1), make(chan error, 1)
	go func() {
		defer close(urls)
		exitErrors <- gatewaystub.Run(gatewayContext, gatewaystub.Options{
			Address: "127.0.0.1:0", DataDirectory: d.directory, Logger: slog.New(slog.DiscardHandler),
			OnListen: func(url string) { urls <- url },
		})
	}()
	d.stopGateway = func() error {
		cancel()
		return <-exitErrors
	}
	url, isListening := <-urls
	if !isListening {
		return nil, errors.Join(errors.New("the gateway stub did not start"), d.removeDeployment())
	}
	if deliversPayouts {
		d.gatewayURL = url
	}
	return d, nil
}

func (d *deployment) removeDeployment() error {
	for _, process := range slices.Backward(d.processes) {
		process.Stop()
	}
	d.ports.Release()
	return errors.Join(d.stopGateway(), os.RemoveAll(d.directory))
}

func (d *deployment) GetCallLogPath() string {
	return filepath.Join(d.directory, gatewaystub.CallLogName)
}

func (d *deployment) getPort(nodeIndex, portIndex int) int {
	return d.ports.BasePort + nodeIndex*portsPerNode + portIndex
}

func (d *deployment) getAddress(nodeIndex, portIndex int) string {
	return "127.0.0.1:" + strconv.Itoa(d.getPort(nodeIndex, portIndex))
}

func (d *deployment) getNodeDirectory(nodeIndex int) string {
	return filepath.Join(d.directory, formatNodeName(nodeIndex))
}

func formatNodeName(nodeIndex int) string { return "n" + strconv.Itoa(nodeIndex+1) }

// startProcess runs command on the nodes' CPUs, and counts its CPU time as the peer's.
func (d *deployment) startProcess(name string, command ...string) (*localcluster.Process, error) {
	if d.nodeCPUs != "" {
		command = slices.Concat([]string{"taskset", "-c", d.nodeCPUs}, command)
	}
	process := &localcluster.Process{Name: name, Command: command, LogPath: filepath.Join(d.directory, name+".log")}
	d.processes = append(d.processes, process)
	return process, process.Start()
}

// startSubcommand runs a subcommand of this program as startProcess does.
func (d *deployment) startSubcommand(name string, arguments ...string) error {
	executable, err := os.Executable()
	if err == nil {
		_, err = d.startProcess(name, slices.Concat([]string{executable, name}, arguments)...)
	}
	return err
}

// waitUntil repeats check until it succeeds. Its error has the end of each log.
func (d *deployment) waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; ; time.Sleep(pollInterval) {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			for _, process := range d.processes {
				err = fmt.Errorf("%w\n%s: %s", err, process.Name, process.ReadLogTail())
			}
			return fmt.Errorf("the peer was not ready within %s: %w", startTimeout, err)
		}
	}
}

// ReadCPUTime includes the processes' children, since PostgreSQL has one for each connection.
func (d *deployment) ReadCPUTime() time.Duration {
	isStarted := map[int]bool{}
	for _, process := range d.processes {
		isStarted[process.GetPID()] = true
	}
	const ticksPerSecond = 100
	var seconds float64
	processes, _ := procfs.AllProcs() // Without /proc the CPU time is reported as 0.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && (isStarted[stat.PID] || isStarted[stat.PPID]) {
			seconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		}
	}
	return time.Duration(seconds * float64(time.Second))
}
