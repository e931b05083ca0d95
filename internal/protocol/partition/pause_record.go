package partition

// A pause must not wait for the archive, so unlike a resolution it is recorded after its commit. Only its answer
// waits for the record. Each leader records an outbox's last change again, because its predecessor may not have finished.

import (
	"context"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

const (
	pauseRecordTimeout    = 30 * time.Second
	pauseRecordRetryDelay = time.Second
	// pauseAnswerTimeout is below requestTimeout, so that the answer names the archive as its cause.
	pauseAnswerTimeout = time.Second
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
		l.answerRecordedPauses()
	}
}

// holdPauseAnswer reports whether response confirms a pause, and then keeps it until the archive has that pause.
// The release of the pause's entry, or of the term's first one, follows.
func (p *Partition) holdPauseAnswer(r *request, response *wire.Response) bool {
	if p.config.Archive == nil || response.Code != wire.Code_CODE_OK ||
		r.GetEffectOperation().GetAction() != wire.EffectAction_EFFECT_ACTION_PAUSE {
		return false
	}
	if p.leader != nil {
		p.leader.pauseAnswers = append(p.leader.pauseAnswers, heldAnswer{request: r, response: response})
	}
	p.loop.PostAfter(pauseAnswerTimeout, func() {
		p.requests.refuse(r, wire.Code_CODE_OUTCOME_UNKNOWN, "the pause has committed, but the archive has not recorded it yet, "+
			"so a loss of history would undo it; repeat it until it succeeds")
	})
	return true
}

// answerRecordedPauses also answers a pause that a resume has followed, and one that has no time, as before protocol 3.
func (l *leader) answerRecordedPauses() {
	l.pauseAnswers = slices.DeleteFunc(l.pauseAnswers, func(held heldAnswer) bool {
		if !held.request.IsAnswered() && !l.hasUnrecordedPause(held.request.GetEffectOperation().Gateway) {
			l.requests.answer(held.request, held.response)
		}
		return held.request.IsAnswered()
	})
}

func (l *leader) hasUnrecordedPause(gateway string) bool {
	return slices.ContainsFunc(l.releasedOutboxes, func(outbox *wire.OutboxState) bool {
		return outbox.Gateway == gateway && outbox.Paused && outbox.PauseChangedUnixNanos != 0 &&
			l.pauseRecords[gateway] != pauseRecord{unixNanos: outbox.PauseChangedUnixNanos, isWritten: true}
	})
}
