package daemon

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// readUptime includes suspension, so a machine that wakes has not stepped its clock.
func readUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // Fails only for an unknown clock.
	return time.Duration(uptime.Nano())
}

// readBootID returns "" if the boot cannot be identified.
func readBootID() string {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content))
}
