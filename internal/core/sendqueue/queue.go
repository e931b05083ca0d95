// Package sendqueue stores the sends and timers of a partition until they are due, with their retries, limits and fuel budgets.
package sendqueue

// A sent command is, at every log position, in exactly one of: a timer's row,
// a partition's send queue, a channel, or its home's undecided attempt. Each
// move is atomic with the log, and the last one commits the command. It
// therefore needs no dedup record, and neither the floor nor a fence applies:
// history that a cold start loses takes the command's run with it.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// MaxSendsPerEntry and maxSendBytesPerEntry bound the due sends that the end of an entry takes from each subqueue.
	MaxSendsPerEntry     = 128
	maxSendBytesPerEntry = 1 << 20
)

// A postponed send waits for an eighth to a quarter of its age, within these bounds.
const (
	MinConflictDelayNanos = 2 * state.NanosPerMillisecond
	MaxConflictDelayNanos = 1000 * state.NanosPerMillisecond
	minBlockedDelayNanos  = 200 * state.NanosPerMillisecond
	maxBlockedDelayNanos  = 60_000 * state.NanosPerMillisecond
)

var (
	stepFireTimer    = probe.NewStep("core.fire_timer")
	stepDiscardTimer = probe.NewStep("core.discard_cancelled_timer")
	stepPostponeSend = probe.NewStep("core.postpone_send")
	stepExecuteSend  = probe.NewStep("core.execute_send")
)

// makeSendKey returns a key of the shared queue of protocol 1.
func makeSendKey(dueUnixNanos int64, id []byte) []byte {
	key := append(make([]byte, 0, 9+state.CommandIDBytes), state.SendPrefix)
	return append(binary.BigEndian.AppendUint64(key, uint64(dueUnixNanos)), id...)
}

// HasSubqueues is false under protocol 1, which has one queue and no budget, and commits a send's failure.
func HasSubqueues(metadata *corepb.Metadata) bool {
	return version.SendSubqueues.AppliesAt(metadata.Version)
}

// Queue stores the sends that wait for their due time or for a retry. It writes Metadata.sends.
type Queue struct {
	Budget  sendBudget
	Callers CallerHolds

	partition group.ID
	metadata  *corepb.Metadata
	store     *state.Store
	locator   *state.Locator
	entry     *state.Entry
	modules   *modules.Table
	holds     *holds.Table
}

// New returns a Queue that has not read the store.
func New(base state.Base, versions *modules.Table, locks *holds.Table) Queue {
	return Queue{
		partition: base.Partition, metadata: base.Metadata, store: base.Store, locator: base.Locator, entry: base.Entry,
		modules: versions, holds: locks, Callers: CallerHolds{metadata: base.Metadata, store: base.Store},
	}
}

// GetNextSendTime returns the log time at which an entry would deliver a send, and whether any is queued.
func (q *Queue) GetNextSendTime() (unixNanos int64, isQueued bool) {
	queue := q.metadata.Sends
	unixNanos = queue.GetNextDueUnixNanos()
	for _, summary := range queue.GetSubqueues() {
		s := Subqueue{summary}
		unixNanos = min(unixNanos, max(s.GetDueTime(), FindThrottle(queue, s.GetBudgetKey()).GetEndUnixNanos()))
	}
	return unixNanos, queue.GetQueuedCount() > 0
}

// ChangeSendQueue returns Metadata.sends, which it creates if necessary.
func ChangeSendQueue(metadata *corepb.Metadata) *wire.SendQueueState {
	if metadata.Sends == nil {
		metadata.Sends = &wire.SendQueueState{NextDueUnixNanos: math.MaxInt64}
	}
	return metadata.Sends
}

// getFailureCounter returns the counter of queue that includes send besides QueuedCount, or nil.
func getFailureCounter(queue *wire.SendQueueState, send *corepb.Send) *uint64 {
	switch {
	case send.Blocked:
		return &queue.BlockedCount
	case send.Failure != nil && len(send.IntentKey) == 0:
		return &queue.FailedCount
	}
	return nil
}

// QueueSend stores and counts send until its due time.
func (q *Queue) QueueSend(send *corepb.Send) {
	queue, byteCount := ChangeSendQueue(q.metadata), send.SizeVT()
	queue.QueuedCount++
	queue.QueuedBytes += uint64(byteCount)
	if counter := getFailureCounter(queue, send); counter != nil {
		*counter++
	}
	if HasSubqueues(q.metadata) {
		q.store.WriteRecord(openSubqueue(queue, send).addSend(send, byteCount), send)
		return
	}
	queue.NextDueUnixNanos = min(queue.NextDueUnixNanos, send.DueUnixNanos)
	q.store.WriteRecord(makeSendKey(send.DueUnixNanos, send.Command.Id), send)
}

// DequeueSend reverses QueueSend for the send under key.
func (q *Queue) DequeueSend(key []byte, send QueuedSend) {
	queue := q.metadata.Sends
	q.store.Delete(key)
	queue.QueuedCount--
	queue.QueuedBytes -= uint64(send.byteCount)
	if counter := getFailureCounter(queue, send.Send); counter != nil {
		*counter--
	}
	if send.Blocked = false; queue.BlockedCount == 0 {
		queue.BlockedReason = ""
	}
}

// TakeDueSharedSends takes from the queue of protocol 1, which only drains after an upgrade.
func (q *Queue) TakeDueSharedSends() (due []QueuedSend) {
	queue, byteCount := q.metadata.Sends, 0
	// Starting at the first live key skips the deleted ones.
	start := makeSendKey(queue.NextDueUnixNanos, nil)
	queue.NextDueUnixNanos = math.MaxInt64
	q.store.Scan(start, []byte{state.SendPrefix + 1}, func(key, value []byte) bool {
		dueUnixNanos := int64(binary.BigEndian.Uint64(key[1:]))
		if dueUnixNanos > q.metadata.LogUnixNanos || len(due) == MaxSendsPerEntry || byteCount >= maxSendBytesPerEntry {
			queue.NextDueUnixNanos = dueUnixNanos
			return false
		}
		send := &corepb.Send{}
		q.store.DecodeRecord(key, value, send)
		due, byteCount = append(due, QueuedSend{Send: send, byteCount: len(value)}), byteCount+len(value)
		return true
	})
	for _, send := range due {
		q.DequeueSend(makeSendKey(send.DueUnixNanos, send.Command.GetId()), send)
	}
	return due
}

// FireTimer takes the send from the row that reference names. It returns nil
// if the timer has been cancelled or replaced, or if its entity is locked.
func (q *Queue) FireTimer(reference *corepb.Send) *corepb.Send {
	if q.holds.IsLocked(reference.Entity) {
		q.AwaitUnlock(reference, reference.Entity, MinConflictDelayNanos)
		return nil
	}
	send := &corepb.Send{}
	if stored := q.store.Get(reference.TimerRowKey); len(stored) > 0 {
		q.store.DecodeRecord(reference.TimerRowKey, stored[1:], send)
	}
	if !bytes.Equal(send.Command.GetId(), reference.Command.GetId()) {
		stepDiscardTimer.Record()
		q.EndWait(reference.Command.GetId())
		return nil
	}
	stepFireTimer.Record()
	q.store.Delete(reference.TimerRowKey)
	send.CausePeriods, send.Caller = reference.CausePeriods, reference.Caller
	return send
}

// BlockSend postpones a send that no version can take, or whose caller is held, because of cause.
func (q *Queue) BlockSend(send *corepb.Send, cause error) {
	command := send.Command
	// From protocol 3, only dispatchSend discards, by the time of the first failure: a send may be long overdue before that.
	if !version.DiscardByFailureTime.AppliesAt(q.metadata.Version) && q.IsDiscarded(command, state.GetIDMillis(command.Id)*state.NanosPerMillisecond) {
		q.metadata.Sends.DiscardedCount++
		return
	}
	q.metadata.Sends.BlockedReason = fmt.Sprintf("%s/%s: %v", command.Module, command.Handler, cause)
	if send.Blocked = true; HasSubqueues(q.metadata) {
		q.recordFailure(send, FailureBlocked, cause.Error())
	}
	q.PostponeSend(send, minBlockedDelayNanos, maxBlockedDelayNanos)
}

// SettleSendAttempt is SettleSend for an attempt that has ended on its home with outcome and result.
func (q *Queue) SettleSendAttempt(attempt *corepb.Attempt, outcome *corepb.Outcome, result state.Result) {
	send := cmp.Or(attempt.Send.CloneVT(), &corepb.Send{})
	if send.Command, send.Caller = attempt.Command, attempt.Caller; len(send.AcceptingCodeHash) == 0 {
		send.AcceptingCodeHash = attempt.CodeHash
	}
	// A run that throttles its own module would otherwise never get beyond its first missing read.
	if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED && len(attempt.Discovered) > 0 {
		send.ThrottledAttempt = &corepb.Attempt{
			Discovered: attempt.Discovered, FirstRun: attempt.FirstRun, RestartCount: attempt.RestartCount,
		}
		if version.SendFallback.AppliesAt(q.metadata.Version) {
			send.ThrottledAttempt.CodeHash = attempt.CodeHash
		}
	}
	// A deployment during the attempt ends the decider's throttle.
	if module := send.Command.Module; bytes.Equal(send.ActiveCodeHash, q.modules.JoinActiveCodeHashes(module)) {
		adoptThrottle(q.metadata, GetBudgetKey(module, send), outcome.ThrottleNanos)
	}
	if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT && result.Conflict {
		q.retryAfterConflict(send, attempt.Route)
	} else {
		q.SettleSend(send, result)
	}
}

// SettleSend returns send to the queue unless result shows that it has committed, or that an attempt holds it.
func (q *Queue) SettleSend(send *corepb.Send, result state.Result) {
	switch {
	case result.Record != nil:
		stepExecuteSend.Record()
		q.EndWait(send.Command.Id)
		ChangeSendQueue(q.metadata).ExecutedCount++
		if rejection := result.Record.Rejection; rejection != nil {
			q.metadata.Sends.RejectedCount++
			q.notifySender(send, rejection)
		}
	case result.SendFailure != nil:
		q.EndWait(send.Command.Id)
		q.ScheduleRetry(send, result.SendFailure)
	case result.PendingAttempt != 0:
		q.releaseEntities(send.Command.Id)
	case result.LockedEntity != "":
		q.AwaitUnlock(send, result.LockedEntity, MinConflictDelayNanos)
	default:
		q.releaseEntities(send.Command.Id)
		q.PostponeSend(send, MinConflictDelayNanos, MaxConflictDelayNanos)
	}
}

// PostponeSend queues send again, after a random delay that grows with its age.
func (q *Queue) PostponeSend(send *corepb.Send, minDelayNanos, maxDelayNanos int64) {
	stepPostponeSend.Record()
	now, seed := q.metadata.LogUnixNanos, q.entry.DeriveSeed()
	delay := min(max((now-state.GetIDMillis(send.Command.Id)*state.NanosPerMillisecond)/4, minDelayNanos), maxDelayNanos)
	send.DueUnixNanos = now + delay - int64(binary.BigEndian.Uint64(seed[:])%uint64(delay/2))
	q.QueueSend(send)
}

// QueueNewSend queues a send that follows from the last leaf.
func (q *Queue) QueueNewSend(send *corepb.Send) {
	q.recordJobCancellation(send.JobControl)
	send.Caller = q.entry.LastLeafCause.Caller
	if trace := q.entry.LastLeafCause.Trace; trace != nil && len(send.TimerRowKey) == 0 { // The trace of a recurring timer would never end.
		send.Command.Trace = trace
	}
	if version.CausePeriods.AppliesAt(q.metadata.Version) {
		send.CausePeriods = q.entry.LastLeafCause.ListPeriods(q.metadata.LogUnixNanos)
	}
	q.QueueSend(send)
}

// NewCallbackReference returns a send that retries the callback of the intent under intentKey.
func (q *Queue) NewCallbackReference(intentKey []byte, module string, failure *wire.SendFailure) *corepb.Send {
	now := q.metadata.LogUnixNanos
	return &corepb.Send{
		DueUnixNanos: now, Command: &wire.Command{Id: state.MakeSentID(q.entry.DeriveSeed(), now)},
		SenderModule: module, ReceiverModule: module, IntentKey: intentKey, Failure: failure,
	}
}
