package daemon

// This file sets what glibc and the Go runtime read from the environment only when a process starts.

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

const (
	// Where Pebble's block cache uses malloc, each thread's arena keeps
	// its own peak, so memory would grow with the thread count.
	arenaSetting = "MALLOC_ARENA_MAX=1"

	// After each idle period, Go's monitor thread polls every 20 µs again, and takes the processors of threads
	// that are in short system calls. With a scheduler trace it never counts as idle, and backs off to 10 ms. That
	// halves a lightly loaded node's wake-ups (journal/wake-ups.md). This is the longest period: a line in 25 days.
	monitorSetting = "schedtrace=2147483647"
	// With fewer than minMonitorProcessors, a node cannot spare the processor that a log sync then keeps.
	minMonitorProcessors = 4
)

// ApplyStartEnvironment replaces the process with one whose environment has
// arenaSetting and monitorSetting, unless they are configured. Call it before handling signals.
func ApplyStartEnvironment() {
	current := os.Environ()
	completed := completeEnvironment(current, runtime.GOMAXPROCS(0))
	if executable, err := os.Executable(); err == nil && runtime.GOOS == "linux" && !slices.Equal(current, completed) {
		// After a failure the process continues, and only uses more memory and CPU time.
		_ = syscall.Exec(executable, os.Args, completed)
	}
}

// completeEnvironment is idempotent, or the process would replace itself forever.
func completeEnvironment(current []string, processorCount int) []string {
	completed := slices.Clone(current)
	findVariable := func(prefix string) int {
		return slices.IndexFunc(completed, func(variable string) bool { return strings.HasPrefix(variable, prefix) })
	}
	if findVariable("MALLOC_ARENA_MAX=") < 0 {
		completed = append(completed, arenaSetting)
	}
	switch index := findVariable("GODEBUG="); {
	case processorCount < minMonitorProcessors:
	case index < 0:
		completed = append(completed, "GODEBUG="+monitorSetting)
	case !strings.Contains(completed[index], "schedtrace="):
		completed[index] += "," + monitorSetting
	}
	return completed
}
