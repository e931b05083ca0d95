package core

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
	// Each entry ends by taking the due sends from each subqueue, up to these bounds.
	maxSendsPerEntry     = 128
	maxSendBytesPerEntry = 1 << 20
	// A postponed send waits for an eighth to a quarter of its age, within these bounds.
	minConflictDelayNanos = 2 * state.NanosPerMillisecond
	maxConflictDelayNanos = 1000 * state.NanosPerMillisecond
	minBlockedDelayNanos  = 200 * state.NanosPerMillisecond
	maxBlockedDelayNanos  = 60_000 * state.NanosPerMillisecond
)

var (
	stepFireTimer    = probe.NewStep("core.fire_timer")
	stepDiscardTimer = probe.NewStep("core.discard_cancelled_timer")
	stepForwardSend  = probe.NewStep("core.forward_send")
	stepPostponeSend = probe.NewStep("core.postpone_send")
	stepExecuteSend  = probe.NewStep("core.execute_send")
)

// makeSendKey returns a key of the shared queue of protocol 1.
func makeSendKey(dueUnixNanos int64, id []byte) []byte {
	key := append(make([]byte, 0, 9+state.CommandIDBytes), state.SendPrefix)
	return append(binary.BigEndian.AppendUint64(key, uint64(dueUnixNanos)), id...)
}

// hasSubqueues is false under protocol 1, which has one queue and no budget, and commits a send's failure.
func hasSubqueues(metadata *corepb.Metadata) bool {
	return version.SendSubqueues.AppliesAt(metadata.Version)
}

// SendQueue stores the sends that wait for their due time or for a retry. It writes Metadata.sends.
type SendQueue struct {
	budget sendBudget

	partition group.ID
	metadata  *corepb.Metadata
	store     *state.Store
	locator   *state.Locator
	entry     *state.Entry
	modules   *modules.Table
	holds     *holds.Table
}

// GetNextSendTime returns the log time at which an entry would deliver a send, and whether any is queued.
func (q *SendQueue) GetNextSendTime() (unixNanos int64, isQueued bool) {
	queue := q.metadata.Sends
	unixNanos = queue.GetNextDueUnixNanos()
	for _, summary := range queue.GetSubqueues() {
		s := subqueue{summary}
		unixNanos = min(unixNanos, max(s.getDueTime(), findThrottle(queue, s.getBudgetKey()).GetEndUnixNanos()))
	}
	return unixNanos, queue.GetQueuedCount() > 0
}

func changeSendQueue(metadata *corepb.Metadata) *wire.SendQueueState {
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

func (q *SendQueue) queueSend(send *corepb.Send) {
	queue, byteCount := changeSendQueue(q.metadata), send.SizeVT()
	queue.QueuedCount++
	queue.QueuedBytes += uint64(byteCount)
	if counter := getFailureCounter(queue, send); counter != nil {
		*counter++
	}
	if hasSubqueues(q.metadata) {
		q.store.WriteRecord(openSubqueue(queue, send).addSend(send, byteCount), send)
		return
	}
	queue.NextDueUnixNanos = min(queue.NextDueUnixNanos, send.DueUnixNanos)
	q.store.WriteRecord(makeSendKey(send.DueUnixNanos, send.Command.Id), send)
}

// dequeueSend reverses queueSend for the send under key.
func (q *SendQueue) dequeueSend(key []byte, send queuedSend) {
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

// takeDueSharedSends takes from the queue of protocol 1, which only drains after an upgrade.
func (q *SendQueue) takeDueSharedSends() (due []queuedSend) {
	queue, byteCount := q.metadata.Sends, 0
	// Starting at the first live key skips the deleted ones.
	start := makeSendKey(queue.NextDueUnixNanos, nil)
	queue.NextDueUnixNanos = math.MaxInt64
	q.store.Scan(start, []byte{state.SendPrefix + 1}, func(key, value []byte) bool {
		dueUnixNanos := int64(binary.BigEndian.Uint64(key[1:]))
		if dueUnixNanos > q.metadata.LogUnixNanos || len(due) == maxSendsPerEntry || byteCount >= maxSendBytesPerEntry {
			queue.NextDueUnixNanos = dueUnixNanos
			return false
		}
		send := &corepb.Send{}
		q.store.DecodeRecord(key, value, send)
		due, byteCount = append(due, queuedSend{Send: send, byteCount: len(value)}), byteCount+len(value)
		return true
	})
	for _, send := range due {
		q.dequeueSend(makeSendKey(send.DueUnixNanos, send.Command.GetId()), send)
	}
	return due
}

// fireTimer takes the send from the row that reference names. It returns nil
// if the timer has been cancelled or replaced, or if its entity is locked.
func (q *SendQueue) fireTimer(reference *corepb.Send) *corepb.Send {
	if q.holds.IsLocked(reference.Entity) {
		q.postponeSend(reference, minConflictDelayNanos, maxConflictDelayNanos)
		return nil
	}
	send := &corepb.Send{}
	if stored := q.store.Get(reference.TimerRowKey); len(stored) > 0 {
		q.store.DecodeRecord(reference.TimerRowKey, stored[1:], send)
	}
	if !bytes.Equal(send.Command.GetId(), reference.Command.GetId()) {
		stepDiscardTimer.Record()
		return nil
	}
	stepFireTimer.Record()
	q.store.Delete(reference.TimerRowKey)
	send.CausePeriods = reference.CausePeriods
	return send
}

// blockSend postpones a send that no version can take, because of cause.
func (q *SendQueue) blockSend(send *corepb.Send, cause error) {
	command := send.Command
	// From protocol 3, only dispatchSend discards, by the time of the first failure: a send may be long overdue before that.
	if !version.DiscardByFailureTime.AppliesAt(q.metadata.Version) && q.isDiscarded(command, state.GetIDMillis(command.Id)*state.NanosPerMillisecond) {
		q.metadata.Sends.DiscardedCount++
		return
	}
	q.metadata.Sends.BlockedReason = fmt.Sprintf("%s/%s: %v", command.Module, command.Handler, cause)
	if send.Blocked = true; hasSubqueues(q.metadata) {
		q.recordFailure(send, failureBlocked, cause.Error())
	}
	q.postponeSend(send, minBlockedDelayNanos, maxBlockedDelayNanos)
}

// settleSendAttempt is settleSend for an attempt that has ended on its home with outcome and result.
func (q *SendQueue) settleSendAttempt(attempt *corepb.Attempt, outcome *corepb.Outcome, result state.Result) {
	send := cmp.Or(attempt.Send.CloneVT(), &corepb.Send{})
	if send.Command = attempt.Command; len(send.AcceptingCodeHash) == 0 {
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
		adoptThrottle(q.metadata, getBudgetKey(module, send), outcome.ThrottleNanos)
	}
	q.settleSend(send, result)
}

// settleSend returns send to the queue unless result shows that it has committed, or that an attempt holds it.
func (q *SendQueue) settleSend(send *corepb.Send, result state.Result) {
	switch {
	case result.Record != nil:
		stepExecuteSend.Record()
		changeSendQueue(q.metadata).ExecutedCount++
		if rejection := result.Record.Rejection; rejection != nil {
			q.metadata.Sends.RejectedCount++
			q.notifySender(send, rejection)
		}
	case result.SendFailure != nil:
		q.scheduleRetry(send, result.SendFailure)
	case result.PendingAttempt == 0:
		q.postponeSend(send, minConflictDelayNanos, maxConflictDelayNanos)
	}
}

func (q *SendQueue) postponeSend(send *corepb.Send, minDelayNanos, maxDelayNanos int64) {
	stepPostponeSend.Record()
	now, seed := q.metadata.LogUnixNanos, q.entry.DeriveSeed()
	delay := min(max((now-state.GetIDMillis(send.Command.Id)*state.NanosPerMillisecond)/4, minDelayNanos), maxDelayNanos)
	send.DueUnixNanos = now + delay - int64(binary.BigEndian.Uint64(seed[:])%uint64(delay/2))
	q.queueSend(send)
}
