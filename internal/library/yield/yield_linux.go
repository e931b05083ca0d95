package yield

import "golang.org/x/sys/unix"

// yieldProcessor is no raw system call, so that a collection does not wait for it.
func yieldProcessor() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
