//go:build !linux

package daemon

import (
	"time"

	"golang.org/x/sys/unix"
)

// readUptime includes suspension on macOS.
func readUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // Fails only for an unknown clock.
	return time.Duration(uptime.Nano())
}

// readBootID returns "", so no baseline is saved: outside Linux the wall clock
// may drift against uptime while the node is stopped, which would look like a step.
func readBootID() string { return "" }
