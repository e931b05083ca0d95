package sendqueue

// A retry that is in an attempt cannot be stopped, since its decider may have committed.
// From protocol 3, a discard therefore succeeds only once none of its sends is in one.

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// listDiscardTargets returns the target of all sends to the handler of command, and that of command alone.
func listDiscardTargets(command *wire.Command) []string {
	target := command.GetModule() + "/" + command.GetHandler()
	return []string{target, target + "/" + hex.EncodeToString(command.GetId())}
}

// IsJobTimer reports whether send begins a job's next run. Only the job's cancellation ends it, so no discard or list of sends has it.
func IsJobTimer(send *corepb.Send) bool {
	return send.JobControl != nil && send.JobControl.Start == nil && !send.JobControl.IsCancellation
}

func makeDiscardKey(target string) []byte { return append([]byte{state.DiscardPrefix}, target...) }

// DiscardSends marks the sends to target that are blocked or have failed by now. Each is dropped
// when it is next due, so no entry has to scan the queue. The target is "module/handler", and
// "module/handler/ID" with a hexadecimal command ID selects one send.
func (q *Queue) DiscardSends(target string) state.Result {
	if refusal := q.checkDiscard(target); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	module, rest, _ := strings.Cut(target, "/")
	unixNanos := q.metadata.LogUnixNanos
	if version.DiscardByFailureTime.AppliesAt(q.metadata.Version) {
		handler, _, _ := strings.Cut(rest, "/")
		unixNanos = q.getFailureTime(module, handler) + 1
	}
	q.store.Set(makeDiscardKey(target), binary.BigEndian.AppendUint64(nil, uint64(unixNanos)))
	ExpediteRetries(q.metadata, module)
	return state.Result{}
}

// GetDiscardTime returns the time of the last discard of target, or 0. Check Err afterwards.
func (q *Queue) GetDiscardTime(target string) int64 {
	return decodeDiscardTime(q.store.Get(makeDiscardKey(target)))
}

func decodeDiscardTime(stored []byte) int64 {
	if len(stored) == 8 {
		return int64(binary.BigEndian.Uint64(stored))
	}
	return 0
}

// getFailureTime returns the time of a failure of handler in this entry. Entries can share a log time, so from
// protocol 3 each discard advances it by 1 ns.
func (q *Queue) getFailureTime(module, handler string) int64 {
	if !version.DiscardByFailureTime.AppliesAt(q.metadata.Version) {
		return q.metadata.LogUnixNanos
	}
	return max(q.metadata.LogUnixNanos, q.GetDiscardTime(module+"/"+handler))
}

// IsDiscarded reports whether an operator has discarded the sends like command at or after sinceUnixNanos.
func (q *Queue) IsDiscarded(command *wire.Command, sinceUnixNanos int64) bool {
	targets := listDiscardTargets(command)
	if !HasSubqueues(q.metadata) {
		targets = targets[:1]
	}
	return slices.ContainsFunc(targets, func(marked string) bool {
		unixNanos := q.GetDiscardTime(marked)
		return unixNanos != 0 && sinceUnixNanos <= unixNanos
	})
}

// checkDiscard returns the refusal of a discard of target, or the zero Result.
func (q *Queue) checkDiscard(target string) state.Result {
	segments := strings.Split(target, "/")
	switch queue := q.metadata.Sends; {
	case !version.DiscardByFailureTime.AppliesAt(q.metadata.Version):
		if queue.GetBlockedCount()+queue.GetFailedCount() == 0 {
			return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "partition %d has no blocked or failed send", q.partition)
		}
	case len(segments) < 3: // Every partition needs the mark: a deployment may be moving a failed send to it.
	case len(q.listTargetRetries(target)) > 0:
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "a retry of the send is in flight, and may commit")
	default:
		if id, _ := hex.DecodeString(segments[2]); !q.hasFailedSend(segments[0], id, target) {
			return state.NewRefusal(wire.Code_CODE_NOT_FOUND,
				"partition %d has no such blocked or failed send; a retry may have committed it", q.partition)
		}
	}
	return state.Result{}
}

// hasFailedSend scans the keys of the blocked and failed sends to module for the one with id and target.
func (q *Queue) hasFailedSend(module string, id []byte, target string) (isFound bool) {
	prefix := append(append(makeSubqueueClassPrefix(true), module...), 0)
	q.store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		if bytes.Equal(key[len(key)-state.CommandIDBytes:], id) {
			send := &corepb.Send{}
			q.store.DecodeRecord(key, value, send)
			isFound = !IsJobTimer(send) && slices.Contains(listDiscardTargets(send.Command), target)
		}
		return !isFound
	})
	return isFound
}

func (q *Queue) listTargetRetries(target string) []*corepb.Attempt {
	return slices.DeleteFunc(q.ListRetriesInFlight(), func(attempt *corepb.Attempt) bool {
		return !slices.Contains(listDiscardTargets(attempt.Command), target)
	})
}

// ConfirmDiscard withholds the receipt in result while a send that a discard of target has marked may still commit.
func (q *Queue) ConfirmDiscard(target string, result state.Result) state.Result {
	markedCount := 0
	for _, attempt := range q.listTargetRetries(target) {
		if q.IsDiscarded(attempt.Command, attempt.Send.Failure.FirstUnixNanos+1) {
			markedCount++
		}
	}
	if result.Record == nil || markedCount == 0 {
		return result
	}
	return state.NewRefusal(wire.Code_CODE_OUTCOME_UNKNOWN,
		"partition %d has recorded the discard, but %d retries are in flight, and may commit", q.partition, markedCount)
}
