package config

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// LockDirectoryOf waits for an exclusive lock, which lasts until the result is closed.
// It locks the directory, because the file at path may not exist and each write replaces it.
func LockDirectoryOf(path string) (*os.File, error) {
	target, err := ResolveLinkTarget(path)
	if err != nil {
		return nil, err
	}
	directory, err := os.Open(filepath.Dir(target))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}
