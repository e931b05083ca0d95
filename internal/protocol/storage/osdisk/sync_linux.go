package osdisk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Sync skips the modification time, for which fsync would commit the file system's journal.
func (f file) Sync() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
