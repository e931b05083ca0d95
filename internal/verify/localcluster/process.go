package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout  = 10 * time.Second
	logTailBytes = 2048
)

// Process is a child process that can be stopped and started again. It is safe for concurrent use.
type Process struct {
	Name    string
	Command []string
	// LogPath receives the standard output and error of every start.
	LogPath string
	// cpus, if not empty, are the only CPUs on which the process runs.
	cpus []int
	// onUnexpectedExit is called when the process ends other than by Kill or Stop.
	onUnexpectedExit func(error)

	mutex sync.Mutex
	// instance is the latest start; nil before the first.
	instance *processInstance
	// earlierCPUTime is the CPU time of the instances that have ended.
	earlierCPUTime time.Duration
}

type processInstance struct {
	process *os.Process
	// exited is closed after state is set.
	exited chan struct{}
	state  *os.ProcessState
	// stopRequested is guarded by Process.mutex.
	stopRequested bool
}

func (i *processInstance) isRunning() bool {
	if i == nil {
		return false
	}
	select {
	case <-i.exited:
		return false
	default:
		return true
	}
}

// Start starts the process. It does not wait until the process serves.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.instance.isRunning() {
		return fmt.Errorf("start %s: it is already running with PID %d", p.Name, p.instance.process.Pid)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	defer logFile.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, getChildAttributes()
	instance, started := &processInstance{exited: make(chan struct{})}, make(chan error)
	go p.runInstance(command, instance, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.instance = instance
	return nil
}

// runInstance owns an OS thread for the child's lifetime, because the child
// inherits the thread's CPU affinity and is killed when the thread ends.
func (p *Process) runInstance(command *exec.Cmd, instance *processInstance, started chan<- error) {
	runtime.LockOSThread() // Never unlocked: the thread ends with this goroutine.
	err := pinCurrentThread(p.cpus)
	if err == nil {
		err = command.Start()
	}
	instance.process = command.Process
	started <- err
	if err != nil {
		return
	}
	_ = command.Wait() // ProcessState holds the outcome.
	instance.state = command.ProcessState

	p.mutex.Lock()
	p.earlierCPUTime += instance.state.UserTime() + instance.state.SystemTime()
	isExpected := instance.stopRequested
	close(instance.exited)
	p.mutex.Unlock()
	if !isExpected && p.onUnexpectedExit != nil {
		p.onUnexpectedExit(fmt.Errorf("%s exited (%s); its log is %s", p.Name, instance.state, p.LogPath))
	}
}

func (p *Process) getInstance() *processInstance {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.instance
}

// IsRunning reports whether the process exists, even if it is paused.
func (p *Process) IsRunning() bool { return p.getInstance().isRunning() }

// GetPID returns the process ID of the latest start; 0 before the first.
func (p *Process) GetPID() int {
	if instance := p.getInstance(); instance != nil {
		return instance.process.Pid
	}
	return 0
}

// Kill sends SIGKILL and waits until the process has ended. It does nothing if the process is not running.
func (p *Process) Kill() { p.endInstance(syscall.SIGKILL) }

// Stop sends SIGTERM, then SIGKILL after stopTimeout, and waits until the process has ended.
func (p *Process) Stop() { p.endInstance(syscall.SIGTERM) }

func (p *Process) endInstance(signal syscall.Signal) {
	p.mutex.Lock()
	instance := p.instance
	if instance == nil {
		p.mutex.Unlock()
		return
	}
	instance.stopRequested = true
	p.mutex.Unlock()
	// Signals fail only if the process has already ended.
	_ = instance.process.Signal(signal)
	_ = instance.process.Signal(syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { _ = instance.process.Kill() })
	defer timer.Stop()
	<-instance.exited
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.sendSignal(syscall.SIGCONT) }

func (p *Process) sendSignal(signal syscall.Signal) error {
	instance := p.getInstance()
	if !instance.isRunning() {
		return fmt.Errorf("send signal %q to %s: it is not running", signal, p.Name)
	}
	return instance.process.Signal(signal)
}

// Usage is the resource use of a process.
type Usage struct {
	CPUTime       time.Duration
	ResidentBytes int64
}

// GetUsage returns the CPU time of all starts together, and the current resident memory.
func (p *Process) GetUsage() (Usage, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.instance.isRunning() {
		return Usage{CPUTime: p.earlierCPUTime}, nil
	}
	usage, err := ReadUsage(p.instance.process.Pid)
	usage.CPUTime += p.earlierCPUTime
	return usage, err
}

// checkRunning returns an error with the end of the log if the process has ended other than by Kill or Stop.
func (p *Process) checkRunning() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.instance == nil || p.instance.isRunning() || p.instance.stopRequested {
		return nil
	}
	return fmt.Errorf("%s exited (%s); the end of %s:\n%s", p.Name, p.instance.state, p.LogPath, p.ReadLogTail())
}

// ReadLogTail returns the last lines of the log, or the error that prevents reading it.
func (p *Process) ReadLogTail() string {
	file, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, seekErr := file.Seek(0, io.SeekEnd)
	tail, err := io.ReadAll(io.NewSectionReader(file, max(0, size-logTailBytes), logTailBytes))
	if err := errors.Join(seekErr, err); err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(tail))
}
