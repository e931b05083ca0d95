package sendqueue

// A send counts as young in a conflict, so that a backlog does not outrank clients. Clients that queue for its entities
// would then starve it. From protocol 5, the oldest send that has met a lock on one entity, or on one route, therefore has a
// SendWait: it gains priority like one more client, and the entry that unlocks a local entity delivers it.
//
// The send stays in the queue with its backoff, so a SendWait only expedites it, and may be dropped at any time.

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// maxSendWaitCount and maxAwaitedEntityCount bound Metadata.send_waits, which each entry writes.
	maxSendWaitCount      = 32
	maxAwaitedEntityCount = 8
	// sendWaitLifetimeNanos covers a backoff and the next attempt.
	sendWaitLifetimeNanos = MaxConflictDelayNanos + 3*state.NanosPerSecond
)

var stepExpediteSend = probe.NewStep("core.deliver_send_at_unlock")

func (q *Queue) findWait(sendID []byte) *corepb.SendWait {
	for _, wait := range q.metadata.SendWaits {
		if bytes.Equal(wait.SendId, sendID) {
			return wait
		}
	}
	return nil
}

// GetWaitNanos returns for how long the send with sendID has had a SendWait, or 0.
func (q *Queue) GetWaitNanos(sendID []byte) int64 {
	if wait := q.findWait(sendID); wait != nil {
		return q.metadata.LogUnixNanos - wait.StartUnixNanos
	}
	return 0
}

// claimWait returns the SendWait of send, or nil if an older send has that of conflictKey or none is free.
func (q *Queue) claimWait(send *corepb.Send, conflictKey string) *corepb.SendWait {
	if !version.LockWaitAges.AppliesAt(q.metadata.Version) {
		return nil
	}
	id, waits := send.Command.Id, q.metadata.SendWaits
	wait := q.findWait(id)
	if wait == nil {
		switch index := slices.IndexFunc(waits, func(other *corepb.SendWait) bool { return string(other.ConflictKey) == conflictKey }); {
		case index >= 0 && state.GetIDMillis(id) < state.GetIDMillis(waits[index].SendId):
			wait = waits[index]
		case index < 0 && len(waits) < maxSendWaitCount:
			wait = &corepb.SendWait{ConflictKey: []byte(conflictKey), StartUnixNanos: q.metadata.LogUnixNanos}
			q.metadata.SendWaits = append(q.metadata.SendWaits, wait)
		default:
			return nil
		}
		wait.SendId, wait.Entities, wait.QueueKey = bytes.Clone(id), nil, nil
	}
	wait.ExpiryUnixNanos = q.metadata.LogUnixNanos + sendWaitLifetimeNanos
	return wait
}

// EndWait follows the last try of the send with sendID on this partition, or its failure.
func (q *Queue) EndWait(sendID []byte) {
	q.metadata.SendWaits = slices.DeleteFunc(q.metadata.SendWaits, func(wait *corepb.SendWait) bool { return bytes.Equal(wait.SendId, sendID) })
}

// releaseEntities ends the reservation of the entities for which the send with sendID has waited.
func (q *Queue) releaseEntities(sendID []byte) {
	if wait := q.findWait(sendID); wait != nil {
		wait.Entities, wait.QueueKey = nil, nil
	}
}

// AwaitUnlock postpones send, which has met the lock on a local entity, by at least minDelayNanos unless an unlock expedites it.
func (q *Queue) AwaitUnlock(send *corepb.Send, entity string, minDelayNanos int64) {
	q.PostponeSend(send, minDelayNanos, MaxConflictDelayNanos)
	if wait := q.claimWait(send, entity); wait != nil {
		wait.Entities = append(slices.DeleteFunc(wait.Entities, func(other string) bool { return other == entity }), strings.Clone(entity))
		wait.Entities = wait.Entities[max(len(wait.Entities)-maxAwaitedEntityCount, 0):]
		s := openSubqueue(q.metadata.Sends, send)
		wait.QueueKey = s.makeKey(s.Generation, send.DueUnixNanos, send.Command.Id)
	}
}

// retryAfterConflict queues a send whose attempt has met a lock along route. With a SendWait, its backoff follows that wait and not its age.
func (q *Queue) retryAfterConflict(send *corepb.Send, route []uint32) {
	maxDelayNanos := int64(MaxConflictDelayNanos)
	if wait := q.claimWait(send, "\x00"+holds.FormatRoute(route)); wait != nil {
		maxDelayNanos = min(max((q.metadata.LogUnixNanos-wait.StartUnixNanos)/4, MinConflictDelayNanos), maxDelayNanos)
	}
	q.PostponeSend(send, MinConflictDelayNanos, maxDelayNanos)
}

// IsEntityAwaited reports whether a send with a SendWait has met the lock on entity.
func (q *Queue) IsEntityAwaited(entity string) bool {
	return slices.ContainsFunc(q.metadata.SendWaits, func(wait *corepb.SendWait) bool { return slices.Contains(wait.Entities, entity) })
}

// FindReservedEntity returns one of entities for which a send has waited since before unixNanos, or "".
// A send reserves nothing while it waits for a stranded lock.
func (q *Queue) FindReservedEntity(entities []string, unixNanos int64) string {
	for _, wait := range q.metadata.SendWaits {
		if len(wait.Entities) == 0 || wait.StartUnixNanos >= unixNanos ||
			q.holds.GetLockAgeNanos(wait.Entities[len(wait.Entities)-1], q.metadata.LogUnixNanos) >= holds.MaxAwaitedLockAgeNanos {
			continue
		}
		for _, entity := range wait.Entities {
			if slices.Contains(entities, entity) {
				return entity
			}
		}
	}
	return ""
}

// DeliverUnlockedSends runs at the end of each entry. It drops the expired waits, and dequeues and dispatches
// each send whose entity is unlocked, if mayDeliver permits that. Any other then keeps its backoff and reserves nothing.
func (q *Queue) DeliverUnlockedSends(mayDeliver func(BudgetKey) bool, dispatch func(*corepb.Send)) {
	q.metadata.SendWaits = slices.DeleteFunc(q.metadata.SendWaits, func(wait *corepb.SendWait) bool {
		return wait.ExpiryUnixNanos <= q.metadata.LogUnixNanos
	})
	for _, wait := range slices.Clone(q.metadata.SendWaits) {
		if len(wait.Entities) == 0 || q.holds.IsLocked(wait.Entities[len(wait.Entities)-1]) {
			continue
		}
		key, send := wait.QueueKey, QueuedSend{Send: &corepb.Send{}}
		wait.QueueKey = nil
		if value := q.store.Get(key); value != nil {
			q.store.DecodeRecord(key, value, send.Send)
			send.Generation, send.byteCount = binary.BigEndian.Uint64(key[len(key)-subqueueSuffixBytes:]), len(value)
			if q.store.Err() != nil {
				return
			}
			if s := openSubqueue(q.metadata.Sends, send.Send); mayDeliver(s.GetBudgetKey()) {
				stepExpediteSend.Record()
				q.DequeueSend(s.RemoveSend(send), send)
				dispatch(send.Send)
				RequeueSubqueue(q.metadata.Sends, s)
			}
		}
		if wait.QueueKey == nil {
			wait.Entities = nil
		}
	}
}
