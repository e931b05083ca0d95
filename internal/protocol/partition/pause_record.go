package partition

// A pause must not wait for the archive, so unlike a resolution it is recorded after its commit. Only its answer
// waits for the record. Each leader records an outbox's last change again, because its predecessor may not have finished.

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/process/ledger"
)

const (
	pauseRecordTimeout    = 30 * time.Second
	pauseRecordRetryDelay = time.Second
)

// pauseRecord is a pause or resume that a leader has begun to record.
type pauseRecord struct {
	unixNanos int64
	isWritten bool
}

// recordPauseChanges writes the released changes that this leader has not written yet.
func (l *leader) recordPauseChanges() {
	for _, outbox := range l.releasedOutboxes {
		if l.config.Archive == nil || outbox.PauseChangedUnixNanos == l.pauseRecords[outbox.Gateway].unixNanos {
			continue
		}
		l.pauseRecords[outbox.Gateway] = pauseRecord{unixNanos: outbox.PauseChangedUnixNanos}
		l.writePauseChange(ledger.PauseChange{
			Partition: l.config.ID, Gateway: outbox.Gateway, UnixNanos: outbox.PauseChangedUnixNanos, IsPaused: outbox.Paused,
		}, true)
	}
}

// writePauseChange retries until the write succeeds, a later change supersedes it, or the term ends.
func (l *leader) writePauseChange(change ledger.PauseChange, isFirstAttempt bool) {
	if l.isStopped() || l.pauseRecords[change.Gateway].unixNanos != change.UnixNanos {
		return
	}
	archive := l.config.Archive
	archive.RunTask(pauseRecordTimeout, func(ctx context.Context) {
		err := archive.Client.RecordPauseChange(ctx, l.config.Cluster, change)
		if err == nil {
			l.loop.Post(func() { l.finishPauseRecord(change) })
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

func (l *leader) finishPauseRecord(change ledger.PauseChange) {
	if !l.isStopped() && l.pauseRecords[change.Gateway].unixNanos == change.UnixNanos {
		l.pauseRecords[change.Gateway] = pauseRecord{unixNanos: change.UnixNanos, isWritten: true}
	}
}
