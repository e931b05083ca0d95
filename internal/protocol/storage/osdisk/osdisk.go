// Package osdisk implements disk.Disk with the operating system's files and Pebble.
package osdisk

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

// Names inside the data directory.
const (
	lockName       = "LOCK"
	storeName      = "store"
	quarantineName = "damaged"
	engineName     = "state"

	directoryMode = 0o700
	fileMode      = 0o600
)

// Options is the argument of Open. A zero field takes its default.
type Options struct {
	Logger *slog.Logger
	// BlockCacheBytes is the memory for Pebble's blocks, which serve scans.
	BlockCacheBytes int64
	// MemTableBytes is the size of each of Pebble's memtables.
	MemTableBytes uint64
	// IsScratch encrypts the Engine's files with keys that are never stored, so it cannot be opened again. Log files stay unencrypted.
	IsScratch bool
}

// Disk implements disk.Disk.
type Disk struct {
	options        Options
	dataDirectory  string
	storeDirectory string
	lock           *os.File
}

var _ disk.Disk = (*Disk)(nil)

// Open creates dataDirectory if it is absent and locks it until Close.
func Open(dataDirectory string, options Options) (*Disk, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if err := os.MkdirAll(dataDirectory, directoryMode); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dataDirectory, lockName), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	d := &Disk{options: options, dataDirectory: dataDirectory, storeDirectory: filepath.Join(dataDirectory, storeName), lock: lock}
	switch err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		err = disk.ErrLocked
	case err == nil:
		err = errors.Join(d.createStoreDirectory(), config.SyncDirectory(filepath.Dir(filepath.Clean(dataDirectory))))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", dataDirectory, err), lock.Close())
	}
	return d, nil
}

// Close releases the lock.
func (d *Disk) Close() error { return d.lock.Close() }

func (d *Disk) createStoreDirectory() error {
	if err := os.MkdirAll(d.getPath(engineName), directoryMode); err != nil {
		return err
	}
	return config.SyncDirectory(d.dataDirectory)
}

func (d *Disk) getPath(name string) string { return filepath.Join(d.storeDirectory, name) }

// ListFiles implements disk.Disk.
func (d *Disk) ListFiles() ([]string, error) {
	entries, err := os.ReadDir(d.storeDirectory)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// OpenFile implements disk.Disk. Each retry of an older command opens a file, and
// os.OpenFile would add four system calls in a failed attempt to register it with the poller.
func (d *Disk) OpenFile(name string) (disk.File, error) {
	path := d.getPath(name)
	for {
		descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, fileMode)
		if err == nil {
			return file{os.NewFile(uintptr(descriptor), path)}, nil
		}
		if !errors.Is(err, unix.EINTR) {
			return nil, &os.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// RenameFile implements disk.Disk.
func (d *Disk) RenameFile(oldName, newName string) error {
	return os.Rename(d.getPath(oldName), d.getPath(newName))
}

// RemoveFile implements disk.Disk.
func (d *Disk) RemoveFile(name string) error { return os.Remove(d.getPath(name)) }

// SyncDirectory implements disk.Disk.
func (d *Disk) SyncDirectory() error { return config.SyncDirectory(d.storeDirectory) }

// GetFreeBytes implements disk.Disk.
func (d *Disk) GetFreeBytes() (uint64, error) {
	var statistics unix.Statfs_t
	err := unix.Statfs(d.storeDirectory, &statistics)
	return statistics.Bavail * uint64(statistics.Bsize), err
}

// RunSync implements disk.Disk.
func (*Disk) RunSync(_ loop.Loop, operation func()) { operation() }

// DeleteData leaves the Disk empty. Nothing may be open.
func (d *Disk) DeleteData() error {
	if err := d.Quarantine(); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(d.dataDirectory, quarantineName))
}

// Quarantine implements disk.Disk.
func (d *Disk) Quarantine() error {
	target := filepath.Join(d.dataDirectory, quarantineName)
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	if err := os.Rename(d.storeDirectory, target); err != nil {
		return err
	}
	return d.createStoreDirectory()
}

type file struct{ *os.File }

func (f file) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
