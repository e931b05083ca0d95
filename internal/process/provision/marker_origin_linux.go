package provision

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// describeCreation distinguishes a later file with the same inode, and a disk image's copy of it. What cannot be read is zero.
func describeCreation(path string) string {
	var status unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status)
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("boot %s created %d.%09d", strings.TrimSpace(string(bootID)), status.Btime.Sec, status.Btime.Nsec)
}
