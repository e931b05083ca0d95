package sendqueue

// From protocol 2, only the receiver's own result or rejection ends a send. Any other
// run commits nothing, and the send is retried until it commits or an operator discards it.

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// The delay before a retry doubles with each failure, within these bounds.
	minRetryDelayNanos = 1000 * state.NanosPerMillisecond
	maxRetryDelayNanos = 3600 * minRetryDelayNanos
	// MaxListedSends bounds the records that one page of ListFailedSends reads.
	MaxListedSends     = 1000
	maxListedSendBytes = 4 << 20

	// FailureBlocked is the failure code of a send that no version can take.
	FailureBlocked   = "blocked"
	failureQueueFull = "send_queue_full"
)

var stepRetrySend = probe.NewStep("core.retry_failed_send")

// recordFailure counts one more failed try of send.
func (q *Queue) recordFailure(send *corepb.Send, code, message string) {
	if send.Failure == nil {
		send.Failure = &wire.SendFailure{FirstUnixNanos: q.getFailureTime(send.Command.GetModule(), send.Command.GetHandler())}
	}
	if send.Failure.Code == FailureBlocked && code != FailureBlocked {
		send.Failure.TryCount = 0 // The backoff counts only runs.
	}
	send.Failure.Code, send.Failure.Message = code, message
	send.Failure.TryCount++
}

// ScheduleRetry queues a send whose run has failed with cause.
func (q *Queue) ScheduleRetry(send *corepb.Send, cause *wire.Rejection) {
	stepRetrySend.Record()
	q.recordFailure(send, cause.Code, cause.Message)
	delay := min(int64(minRetryDelayNanos)<<min(send.Failure.TryCount-1, 16), maxRetryDelayNanos)
	// A deployment during the attempt did not find this send in the queue.
	active := q.modules.JoinActiveCodeHashes(getReceiverModule(send))
	if len(send.ActiveCodeHash) > 0 && !slices.Equal(send.ActiveCodeHash, active) {
		delay = MinConflictDelayNanos
	}
	if version.RetriesForgetTheirAttempt.AppliesAt(q.metadata.Version) {
		send.ActiveCodeHash = nil // The next try may fail before it runs.
	}
	// The run of a visit waits for its first try from the deadline on.
	if now, deadline := q.metadata.LogUnixNanos, send.JobVisit.GetDeadlineUnixNanos(); now < deadline && deadline < now+delay {
		send.DueUnixNanos = deadline
		q.QueueSend(send)
		return
	}
	q.PostponeSend(send, delay, delay)
}

// CountRetryBytes returns the size of the queued sends to module that are blocked or have failed.
func (q *Queue) CountRetryBytes(module string) (byteCount uint64) {
	for _, summary := range q.metadata.Sends.GetSubqueues() {
		if summary.IsRetry && summary.ReceiverModule == module {
			byteCount += summary.QueuedBytes
		}
	}
	return byteCount
}

// ExpediteRetries makes every failed or blocked send to module due in the next entry, and ends its throttles.
func ExpediteRetries(metadata *corepb.Metadata, module string) {
	queue := metadata.Sends
	for _, throttle := range queue.GetThrottles() {
		if throttle.Module == module {
			throttle.EndUnixNanos = metadata.LogUnixNanos + 1
		}
	}
	for _, summary := range queue.GetSubqueues() {
		if summary.IsRetry && summary.ReceiverModule == module {
			summary.Generation++
			SetThrottleEnd(queue, BudgetKey{Module: module, IsRetry: true}, metadata.LogUnixNanos+1)
		}
	}
}

// notifySender queues the command, if the sender has declared one, that receives the rejection of send.
func (q *Queue) notifySender(send *corepb.Send, rejection *wire.Rejection) {
	notice := send.RejectionNotice
	if notice == nil {
		return
	}
	// These are the fields of sdk.RejectedSend in canonical form, which omits empty values.
	for index, value := range [][]byte{send.Command.Payload, []byte(rejection.Code), []byte(rejection.Message)} {
		if len(value) > 0 {
			payload := protowire.AppendTag(notice.Command.Payload, protowire.Number(index+1), protowire.BytesType)
			notice.Command.Payload = protowire.AppendBytes(payload, value)
		}
	}
	notice.DueUnixNanos, notice.SenderModule = q.metadata.LogUnixNanos, send.SenderModule
	notice.Command.Id = state.MakeSentID(q.entry.DeriveSeed(), notice.DueUnixNanos)
	q.QueueNewSend(notice)
}

// ListFailedSends returns a page, from cursor on, of the sends that are blocked or have failed. Check Err afterwards.
// A retry in flight has no key, so it is on every page that covers a part of its subqueue.
func (q *Queue) ListFailedSends(cursor []byte) *wire.FailedSendList {
	prefix, list := makeSubqueueClassPrefix(true), &wire.FailedSendList{}
	recordCount, byteCount := 0, 0
	q.store.Scan(slices.Concat(prefix, cursor), kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		if recordCount == MaxListedSends || byteCount >= maxListedSendBytes {
			list.NextCursor = slices.Clone(key[len(prefix):])
			return false
		}
		recordCount, byteCount = recordCount+1, byteCount+len(value)
		send := &corepb.Send{}
		// A failed callback is listed with its intent, and a held job with the jobs.
		if q.store.DecodeRecord(key, value, send); q.store.Err() == nil && len(send.IntentKey) == 0 && !IsJobTimer(send) {
			list.Sends = append(list.Sends, describeFailedSend(send, send.Command, send.DueUnixNanos))
		}
		return q.store.Err() == nil
	})
	for _, attempt := range q.ListRetriesInFlight() {
		start := []byte(attempt.Command.Module + "\x00" + attempt.Send.SenderModule + "\x00")
		if bytes.Compare(cursor, kv.GetPrefixEnd(start)) < 0 && (list.NextCursor == nil || bytes.Compare(start, list.NextCursor) < 0) {
			list.Sends = append(list.Sends, describeFailedSend(attempt.Send.CloneVT(), attempt.Command, attempt.UnixNanos))
		}
	}
	return list
}

func describeFailedSend(send *corepb.Send, command *wire.Command, dueUnixNanos int64) *wire.FailedSend {
	return &wire.FailedSend{
		CommandId: command.Id, SenderModule: send.SenderModule, Module: command.Module,
		Handler: command.Handler, Home: command.Home, Failure: send.Failure, DueUnixNanos: dueUnixNanos,
	}
}

// ListRetriesInFlight returns this home's attempts of failed sends, oldest first, and none below protocol 3, whose discard ignores them.
func (q *Queue) ListRetriesInFlight() (attempts []*corepb.Attempt) {
	if !version.DiscardByFailureTime.AppliesAt(q.metadata.Version) {
		return nil
	}
	for held := range q.holds.ListHomeCommands() {
		if held.Attempt.Send.GetFailure() != nil {
			attempts = append(attempts, held.Attempt)
		}
	}
	slices.SortFunc(attempts, func(a, b *corepb.Attempt) int { return cmp.Compare(a.Number, b.Number) })
	return attempts
}
