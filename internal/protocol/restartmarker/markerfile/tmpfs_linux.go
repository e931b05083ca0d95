package markerfile

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// checkMemoryFileSystem refuses a disk, whose rollback could restore the marker together with the data.
func checkMemoryFileSystem(path string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return fmt.Errorf("inspect the file system of %s: %w", path, err)
	}
	if status.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is on a file system of type %#x, expected tmpfs", path, status.Type)
	}
	return nil
}

func allocateFile(descriptor, size int) error { return unix.Fallocate(descriptor, 0, 0, int64(size)) }
