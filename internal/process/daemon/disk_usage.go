package daemon

import (
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// diskUsageInterval separates two walks of the data directory.
const diskUsageInterval = 10 * time.Second

type diskUsage struct {
	dataBytes, freeBytes uint64
	time                 time.Time
}

// newDiskUsageReader returns node.Config.ReadDiskUsage. It returns the last measurement, so that a slow disk blocks no loop.
// The retained logs count as free, since they give way to a lost region's replicas.
func newDiskUsageReader(directory string, getRetainedBytes func() uint64) func() (dataBytes, freeBytes uint64) {
	var last atomic.Pointer[diskUsage]
	var isMeasuring atomic.Bool
	last.Store(&diskUsage{})
	return func() (dataBytes, freeBytes uint64) {
		usage := last.Load()
		if time.Since(usage.time) > diskUsageInterval && !isMeasuring.Swap(true) {
			go func() {
				defer isMeasuring.Store(false)
				measured := measureDiskUsage(directory)
				measured.freeBytes += getRetainedBytes()
				last.Store(measured)
			}()
		}
		return usage.dataBytes, usage.freeBytes
	}
}

// measureDiskUsage returns no bytes if directory is unreadable. It skips the retained logs, and the files that are deleted meanwhile.
func measureDiskUsage(directory string) *diskUsage {
	usage := &diskUsage{time: time.Now()}
	var statistics unix.Statfs_t
	if unix.Statfs(directory, &statistics) != nil {
		return usage
	}
	usage.freeBytes = statistics.Bavail * uint64(statistics.Bsize)
	// The separator makes the walk follow directory if it is a symbolic link. The function returns no error.
	_ = filepath.WalkDir(directory+string(filepath.Separator), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !storage.IsRetainedFileName(entry.Name()) {
			if info, err := entry.Info(); err == nil {
				usage.dataBytes += uint64(info.Size())
			}
		}
		return nil
	})
	return usage
}
