package jobs

// A step is the part of a run in one entry. It joins the entries that clients cause, so that a run at a given rate adds
// a little to each of them. Steps of their own, as expiry has, would be larger, and each would delay the commands behind it.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tablescan"
)

const (
	// MaxPendingVisitCount bounds the visits of one run that wait on one partition, for a lock, an outcome or a retry.
	MaxPendingVisitCount = 1024
	// A step visits at most maxStepVisitCount rows, and reads at most about maxStepKeyCount keys to find them.
	maxStepVisitCount = 512
	maxStepKeyCount   = 2048
	// These convert seeks, point reads and the bytes of values to the cost of keys.
	keysPerSeek      = 16
	keysPerPointRead = 7
	bytesPerKey      = 512
	// minStepIntervalNanos bounds the share of a partition's time that goes to keys which the job does not select.
	minStepIntervalNanos = 5 * state.NanosPerMillisecond
	// maxBurstNanos is how much of a delay a run makes up for. It exceeds the interval at which an idle leader proposes steps.
	maxBurstNanos = 50 * state.NanosPerMillisecond
)

// candidate is a row that the scan has reached at position.
type candidate struct{ position, rowKey []byte }

// candidateBatch has the candidates from a cursor up to next, which is nil at the end of the phase.
type candidateBatch struct {
	candidates []candidate
	next       []byte
	// maxCandidateCount and remainingKeyCount end the batch.
	maxCandidateCount, remainingKeyCount int
}

// tryRead reports whether the batch covers the key at position. Otherwise it ends there.
func (b *candidateBatch) tryRead(position []byte, extraKeyCount int) bool {
	if len(b.candidates) == b.maxCandidateCount || b.remainingKeyCount <= 0 {
		b.next = bytes.Clone(position)
		return false
	}
	b.remainingKeyCount -= 1 + extraKeyCount
	return true
}

func (r *Run) canSelectRows() bool {
	progress := r.progress
	return progress.Phase != corepb.JobPhase_JOB_PHASE_SELECTED && progress.PendingCount < MaxPendingVisitCount && r.CanVisit() &&
		r.checkSource(r.job, r.start.Specification) == nil && !slices.ContainsFunc(progress.AwaitedAttempts, r.isAttemptUndecided)
}

// RunStep passes the visit of each row that is due to dispatch, which must run or queue it. The step ends once that returns false.
func (r *Run) RunStep(dispatch func(*corepb.Send) (mayContinue bool)) {
	progress, now := r.progress, r.base.Metadata.LogUnixNanos
	if now < r.getNextStepTime() || !r.canSelectRows() {
		return
	}
	progress.NextVisitUnixNanos, progress.NextStepUnixNanos = max(progress.NextVisitUnixNanos, now-maxBurstNanos), now+minStepIntervalNanos
	progress.AwaitedAttempts, r.isChanged = nil, true
	intervalNanos, causePeriods := r.getVisitIntervalNanos(), r.listCausePeriods(r.start.CausePeriods, r.start.DueUnixNanos)
	remainingCount := int(min((now-progress.NextVisitUnixNanos)/intervalNanos+1, maxStepVisitCount))
	if now < progress.NextVisitUnixNanos {
		remainingCount = 0
	}
	batch := r.batch
	defer func() { r.replaceBatch(batch) }()
	for keyCount := maxStepKeyCount; keyCount > 0 && progress.Phase != corepb.JobPhase_JOB_PHASE_SELECTED && r.base.Store.Err() == nil; batch = nil {
		if batch == nil {
			// The candidate after the last visit shows whether the scan has ended.
			batch = r.readCandidates(remainingCount+1, keyCount-keysPerSeek)
			keyCount = batch.remainingKeyCount
		}
		for ; len(batch.candidates) > 0; batch.candidates = batch.candidates[1:] {
			reached := batch.candidates[0]
			if progress.Cursor = reached.position; !r.isSelectable(reached.rowKey) {
				continue
			}
			if progress.IsBeforeFirstRow = false; remainingCount == 0 || progress.PendingCount == MaxPendingVisitCount {
				return
			}
			remainingCount, progress.NextVisitUnixNanos = remainingCount-1, progress.NextVisitUnixNanos+intervalNanos
			progress.Cursor = append(slices.Clip(reached.position), 0)
			if !dispatch(r.selectRow(reached.rowKey, causePeriods)) {
				remainingCount = 0
			}
		}
		if progress.Cursor = batch.next; batch.next == nil {
			r.endPhase()
		}
	}
}

func (r *Run) endPhase() {
	if r.progress.Phase == corepb.JobPhase_JOB_PHASE_SCANNING && r.hasIndex() {
		r.progress.Phase = corepb.JobPhase_JOB_PHASE_MOVED_ROWS
	} else {
		r.progress.Phase = corepb.JobPhase_JOB_PHASE_SELECTED
	}
}

// readCandidates reads about keyCount keys of a table, and of an index only up to candidateCount.
func (r *Run) readCandidates(candidateCount, keyCount int) *candidateBatch {
	batch := &candidateBatch{maxCandidateCount: candidateCount, remainingKeyCount: keyCount}
	switch {
	case !r.hasIndex():
		batch.maxCandidateCount = maxStepKeyCount
		r.readTable(batch)
	case r.progress.Phase == corepb.JobPhase_JOB_PHASE_SCANNING:
		r.readIndex(batch)
	default:
		r.readMovedRows(batch)
	}
	return batch
}

// isSelectable spares the rate the rows of an index that a visit would skip. The scan of a table has checked its own.
func (r *Run) isSelectable(rowKey []byte) bool {
	return !r.hasIndex() || !r.isSelected(rowKey) && r.BuildRequest(&corepb.JobVisit{RowKey: rowKey}) != nil
}

func (r *Run) selectRow(rowKey []byte, causePeriods []*wire.CausePeriod) *corepb.Send {
	serial := r.progress.Directive.Serial
	if r.progress.PendingCount++; r.hasIndex() {
		r.base.Store.Set(makeRunKey(selectedKind, serial, rowKey), []byte{state.RowFormat})
	}
	send := r.newSend(r.key.Module, r.key.Name, r.base.Metadata.LogUnixNanos)
	send.Command.Home, send.Caller, send.CausePeriods = state.GetRowEntity(rowKey), r.start.Specification.Caller, causePeriods
	send.JobVisit = &corepb.JobVisit{Serial: serial, RowKey: rowKey}
	return send
}

// readTable reads the entities in key order. It seeks past the other tables of an entity once they prove to be long.
func (r *Run) readTable(batch *candidateBatch) {
	options, declaration := r.start.Specification.Options, r.start.Specification.Declaration
	prefix := append([]byte{state.RowPrefix}, declaration.EntityType+":"...)
	if options.EntityId != "" {
		prefix = append(prefix, options.EntityId+"\x00"...)
	}
	// These bound what follows an entity and its separator in a key.
	lowerSuffix, upperSuffix := append([]byte(declaration.Table+"\x00"), options.StartKey...), []byte(declaration.Table+"\x01")
	if len(options.EndKey) > 0 {
		upperSuffix = append([]byte(declaration.Table+"\x00"), options.EndKey...)
	}
	scanner := tablescan.Scanner{
		Scan: r.base.Store.Scan, EndsBefore: func(key, value []byte) bool { return !batch.tryRead(key, len(value)/bytesPerKey) },
	}
	start, end := tablescan.GetRemainingRange(prefix, r.progress.Cursor)
	skippedEntity, skippedCount := []byte(nil), 0
	scanner.ScanWithSeeks(start, end, func(key, value []byte) (seekKey []byte) {
		entity := key[:bytes.IndexByte(key, 0)+1]
		isBefore, isAfter := bytes.Compare(key[len(entity):], lowerSuffix) < 0, bytes.Compare(key[len(entity):], upperSuffix) >= 0
		if !isBefore && !isAfter {
			if entityID := entity[len(declaration.EntityType)+2 : len(entity)-1]; len(value) > 0 && r.job.BelongsTo(r.key.Tenant, entityID, value[1:]) {
				rowKey := bytes.Clone(key)
				batch.candidates = append(batch.candidates, candidate{rowKey, rowKey})
			}
			return nil
		}
		if skippedCount++; !bytes.Equal(entity, skippedEntity) {
			skippedEntity, skippedCount = append(skippedEntity[:0], entity...), 1
		}
		if skippedCount < keysPerSeek {
			return nil
		}
		if skippedCount, batch.remainingKeyCount = 0, batch.remainingKeyCount-keysPerSeek; isAfter {
			return kv.GetPrefixEnd(entity)
		}
		return slices.Concat(entity, lowerSuffix)
	})
}
