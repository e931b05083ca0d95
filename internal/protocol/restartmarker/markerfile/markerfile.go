// Package markerfile keeps a node's restart marker in a file that is mapped from tmpfs.
package markerfile

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
)

const (
	fileSuffix = ".marker"
	// An open file's modification time is renewed every touchInterval.
	// Open deletes the files that are older than maxFileAge.
	touchInterval = 30 * time.Second
	maxFileAge    = 10 * time.Minute
)

// ErrLocked means that another process has the node's marker open.
var ErrLocked = errors.New("another process on this machine runs the same node")

// GetDirectory returns RUNTIME_DIRECTORY, or /dev/shm without it. In one that users share, it returns this user's subdirectory.
func GetDirectory() string {
	runtimeDirectory, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	if runtimeDirectory != "" && !isSafelyShared(runtimeDirectory) {
		return runtimeDirectory
	}
	return filepath.Join(cmp.Or(runtimeDirectory, "/dev/shm"), fmt.Sprintf("quorate-%d", os.Geteuid()))
}

// isSafelyShared reports whether other users can write to directory, but cannot rename this user's entries.
// A user who could would be able to hide a marker from one process, and to put it back for an old copy of the data.
func isSafelyShared(directory string) bool {
	var status unix.Stat_t
	return unix.Stat(directory, &status) == nil && status.Mode&0o022 != 0 && status.Mode&unix.S_ISVTX != 0 &&
		(status.Uid == 0 || int(status.Uid) == os.Geteuid())
}

// GetPath depends on neither the config's path nor the data directory, so that every copy of a node uses one marker.
func GetPath(directory, clusterID string, nodeID group.NodeID) string {
	clusterHash := sha256.Sum256([]byte(clusterID))
	return filepath.Join(directory, fmt.Sprintf("%x-%s%s", clusterHash[:8], nodeID, fileSuffix))
}

// File is an open marker file.
type File struct {
	Marker *restartmarker.Marker

	file *os.File
	// mapping has the greatest size of a marker. Only the pages that the file has may be accessed.
	mapping      []byte
	stopTouching chan struct{}
	toucher      sync.WaitGroup
}

// Open locks and maps the file at path. Until Close, a panic or a fatal error of the Go runtime invalidates the marker.
func Open(path, bootID string, partitionCount int) (*File, error) {
	if err := prepareDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	deleteOldFiles(filepath.Dir(path))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, stopTouching: make(chan struct{})}
	region, err := f.mapRegion(restartmarker.GetSize(partitionCount), restartmarker.GetGrownSize(partitionCount, config.MaxTotalPartitionCount))
	if err != nil {
		// This process will change the node's state without a marker, so no later one may trust the file.
		_, writeErr := file.WriteAt(make([]byte, restartmarker.HeaderBytes), 0)
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), writeErr, file.Close())
	}
	f.Marker = restartmarker.OpenGrowing(region, bootID+"\n"+filepath.Base(path), partitionCount, func(size int) []byte {
		if f.resizeFile(size) != nil {
			return nil
		}
		return f.mapping[:size]
	})
	f.touchFile()
	f.toucher.Go(f.touchPeriodically)
	return f, nil
}

// prepareDirectory requires a directory in memory that only this user can write to.
func prepareDirectory(directory string) error {
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var status unix.Stat_t
	if err := unix.Lstat(directory, &status); err != nil {
		return fmt.Errorf("inspect %s: %w", directory, err)
	}
	if status.Mode&unix.S_IFMT != unix.S_IFDIR || int(status.Uid) != os.Geteuid() || status.Mode&0o022 != 0 {
		return fmt.Errorf("%s has owner %d and mode %o, expected a directory that only user %d can write to",
			directory, status.Uid, status.Mode, os.Geteuid())
	}
	return checkMemoryFileSystem(directory)
}

// deleteOldFiles ignores errors: the next Open tries again. The loss of a marker is always safe.
func deleteOldFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && strings.HasSuffix(entry.Name(), fileSuffix) && time.Since(info.ModTime()).Abs() > maxFileAge {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}

// mapRegion returns the whole file, with minSize to maxSize bytes.
func (f *File) mapRegion(minSize, maxSize int) (region []byte, err error) {
	if err := unix.Flock(int(f.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, ErrLocked
	} else if err != nil {
		return nil, fmt.Errorf("lock: %w", err)
	}
	info, err := f.file.Stat()
	if err != nil {
		return nil, err
	}
	size := min(max(int(info.Size()), minSize), maxSize)
	if err := f.resizeFile(size); err != nil {
		return nil, fmt.Errorf("allocate %d bytes: %w", size, err)
	}
	// The runtime writes its crash report at the file's offset, 0, and so overwrites the header.
	if err := debug.SetCrashOutput(f.file, debug.CrashOptions{}); err != nil {
		return nil, err
	}
	if f.mapping, err = mapFile(f.file, maxSize); err != nil {
		return nil, errors.Join(fmt.Errorf("map %d bytes: %w", maxSize, err), debug.SetCrashOutput(nil, debug.CrashOptions{}))
	}
	return f.mapping[:size], nil
}

// resizeFile allocates first: a store to a page that a full tmpfs cannot allocate would raise SIGBUS.
func (f *File) resizeFile(size int) error {
	if err := allocateFile(int(f.file.Fd()), size); err != nil {
		return err
	}
	return f.file.Truncate(int64(size))
}

// mapFile opens locked again. A mapping keeps the lock of its descriptor, and the
// kernel may remove it only after the parent has seen the process end.
func mapFile(locked *os.File, size int) ([]byte, error) {
	file, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", locked.Fd()), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (f *File) touchFile() {
	now := time.Now()
	_ = os.Chtimes(f.file.Name(), now, now) // Fails only if the file has been deleted.
}

func (f *File) touchPeriodically() {
	ticker := time.NewTicker(touchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			f.touchFile()
		case <-f.stopTouching:
			return
		}
	}
}

// Close keeps the file for the next process. Call it only once the node can send nothing.
func (f *File) Close() error {
	close(f.stopTouching)
	f.toucher.Wait()
	f.Marker.Close()
	return errors.Join(debug.SetCrashOutput(nil, debug.CrashOptions{}), unix.Munmap(f.mapping), f.file.Close())
}
