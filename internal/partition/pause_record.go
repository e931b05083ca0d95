package partition

// A pause must not wait for the archive, so unlike a resolution it is recorded after its commit. Each leader
// records an outbox's last change again, because its predecessor may not have finished.

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/ledger"
)

const (
	pauseRecordTimeout    = 30 * time.Second
	pauseRecordRetryDelay = time.Second
)

// recordPauseChanges writes the released changes that this leader has not written yet.
func (l *leader) recordPauseChanges() {
	for _, outbox := range l.releasedOutboxes {
		if l.config.Archive == nil || outbox.PauseChangedUnixNanos == l.recordedPauseTimes[outbox.Gateway] {
			continue
		}
		l.recordedPauseTimes[outbox.Gateway] = outbox.PauseChangedUnixNanos
		l.writePauseChange(ledger.PauseChange{
			Partition: l.config.ID, Gateway: outbox.Gateway, UnixNanos: outbox.PauseChangedUnixNanos, IsPaused: outbox.Paused,
		}, true)
	}
}

// writePauseChange retries until the write succeeds, a later change supersedes it, or the term ends.
func (l *leader) writePauseChange(change ledger.PauseChange, isFirstAttempt bool) {
	if l.isStopped() || l.recordedPauseTimes[change.Gateway] != change.UnixNanos {
		return
	}
	archive := l.config.Archive
	archive.RunTask(pauseRecordTimeout, func(ctx context.Context) {
		err := archive.Client.RecordPauseChange(ctx, l.config.Cluster, change)
		if err == nil {
			return
		}
		l.loop.Post(func() {
			if isFirstAttempt {
				l.config.Logger.Error("cannot record a pause or resume in the archive yet", "partition", l.config.ID, "error", err)
			}
			l.loop.PostAfter(pauseRecordRetryDelay, func() { l.writePauseChange(change, false) })
		})
	})
}
