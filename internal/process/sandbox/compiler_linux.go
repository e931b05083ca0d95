package sandbox

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// runningExecutable names this build even after an upgrade has replaced its file.
const runningExecutable = "/proc/self/exe"

// getExecutableID returns a text that any change to the running executable's file changes, or "" if it has none.
func getExecutableID() string {
	var status unix.Stat_t
	if unix.Stat(runningExecutable, &status) != nil {
		return ""
	}
	// Some read-only file systems have constant times, so the build's revision counts too.
	build, _ := debug.ReadBuildInfo()
	return fmt.Sprint(status.Dev, status.Ino, status.Size, status.Mtim, status.Ctim, build)
}

// getChildAttributes ends the child with the node, even while it is stopped.
func getChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// setIdlePriority applies SCHED_IDLE to every thread. Threads that start later inherit it.
func setIdlePriority() error {
	for previousCount := 0; ; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil || len(threads) == previousCount {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // The kernel writes numbers.
			if err := unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set SCHED_IDLE: %w", err)
			}
		}
		previousCount = len(threads)
	}
}

func getCPUTime(processID int) (_ time.Duration, isRunning bool) {
	var elapsed unix.Timespec
	// This is the clock ID that clock_getcpuclockid(3) returns.
	err := unix.ClockGettime(int32(^processID<<3|2), &elapsed)
	return time.Duration(elapsed.Nano()), err == nil
}
