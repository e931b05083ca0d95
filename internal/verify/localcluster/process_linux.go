package localcluster

import (
	"fmt"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// getChildAttributes gives a child its own process group, so that Ctrl-C
// reaches only the parent, and has the kernel kill the child if the parent dies.
func getChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func pinCurrentThread(cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var cpuSet unix.CPUSet
	for _, cpu := range cpus {
		cpuSet.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &cpuSet); err != nil {
		return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
	}
	return nil
}

// ReadUsage returns the resource use of a process on this machine.
func ReadUsage(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, fmt.Errorf("read usage of PID %d: %w", pid, err)
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, fmt.Errorf("read usage of PID %d: %w", pid, err)
	}
	return Usage{CPUTime: time.Duration(stat.CPUTime() * float64(time.Second)), ResidentBytes: int64(stat.ResidentMemory())}, nil
}
