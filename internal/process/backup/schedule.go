package backup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"
)

// minRetryDelay doubles with each failure, up to the interval. A failed backup leaves parts that only Prune deletes.
const minRetryDelay = 5 * time.Second

// Scheduler starts the nodes' backups. Each node has one, and calls RunIfDue while it leads the control group.
// The nodes remember the last backup, so a new leader neither repeats nor skips one.
type Scheduler struct {
	Interval time.Duration
	// Create makes one attempt with CreateOptions.IsScheduled.
	Create       func(context.Context) (*Manifest, error)
	GetUnixNanos func() int64
	Logger       *slog.Logger
	// FailureCount may be read from any goroutine.
	FailureCount atomic.Uint64

	nextTime   time.Time
	retryDelay time.Duration
	epochIDs   []uint64
}

// RecordEpochs ends the wait for the next backup if a partition has begun an epoch. See CreateOptions.EpochIDs.
func (s *Scheduler) RecordEpochs(epochIDs []uint64) {
	if !slices.Equal(epochIDs, s.epochIDs) {
		s.epochIDs, s.nextTime, s.retryDelay = epochIDs, time.Time{}, 0
	}
}

// RunIfDue returns once the backup has ended.
func (s *Scheduler) RunIfDue(ctx context.Context) {
	// A wait of more than the interval means that the clock was set back.
	if wait := s.nextTime.Sub(convertTime(s.GetUnixNanos())); wait > 0 && wait <= s.Interval {
		return
	}
	manifest, err := s.Create(ctx)
	now := convertTime(s.GetUnixNanos())
	notDue, isNotDue := errors.AsType[*NotDueError](err)
	switch {
	case isNotDue && notDue.DueTime.IsZero():
		s.nextTime = now.Add(min(minRetryDelay, s.Interval))
	case isNotDue:
		s.nextTime = notDue.DueTime
	case err == nil:
		s.nextTime, s.retryDelay = manifest.GetCutTime().Add(s.Interval), 0
		s.Logger.Info("backup is complete", "name", manifest.Name, "parent", manifest.ParentName,
			"byte_count", manifest.GetByteCount(), "duration", now.Sub(manifest.GetCutTime()))
	case ctx.Err() == nil:
		s.FailureCount.Add(1)
		s.retryDelay = min(max(2*s.retryDelay, minRetryDelay), s.Interval)
		s.nextTime = now.Add(s.retryDelay)
		s.Logger.Error("backup has failed", "retry_delay", s.retryDelay, "error", err)
	}
}
