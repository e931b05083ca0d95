package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	// minFreeBytes lets a node that resumes write its next log segment and flush its state.
	minFreeBytes = 256 << 20
	// The delay before a node resumes doubles from minResumeDelay to maxResumeDelay while
	// the disk keeps filling, as under a quota that the free space does not show.
	minResumeDelay = time.Second
	maxResumeDelay = 30 * time.Second
)

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// spaceWaiter keeps a node with a full disk out of the cluster until it can write again.
type spaceWaiter struct {
	directory  string
	disk       disk.Disk
	logger     *slog.Logger
	delay      time.Duration
	resumeTime time.Time
}

// waitForSpace returns once directory has minFreeBytes, or ctx has ended. No store runs that could make its retained logs give way, so it removes them.
func (w *spaceWaiter) waitForSpace(ctx context.Context, cause error) error {
	if time.Since(w.resumeTime) > 2*maxResumeDelay {
		w.delay = 0
	}
	w.delay = min(max(2*w.delay, minResumeDelay), maxResumeDelay)
	w.logger.Error("the disk is full; the node serves nothing until it has free space again",
		"data_directory", w.directory, "required_free_bytes", minFreeBytes, "error", cause)
	if err := storage.RemoveRetainedFiles(w.disk); err != nil {
		w.logger.Warn("cannot remove the retained logs", "error", err)
	}
	for {
		if !delay.SleepFor(ctx, w.delay) {
			return nil
		}
		var statistics unix.Statfs_t
		if err := unix.Statfs(w.directory, &statistics); err != nil {
			return fmt.Errorf("read the free space of %s: %w", w.directory, err)
		}
		if statistics.Bavail*uint64(statistics.Bsize) >= minFreeBytes {
			w.resumeTime = time.Now()
			return nil
		}
	}
}
