package core

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Conflicts between attempts are resolved by their priority, as package holds describes.

const (
	// MaxIDAgeNanos bounds the age that its ID gives a request, so that neither a backlog of sends nor a client with a
	// slow clock outranks the others for longer. Beyond that, it is as old as the wait in its Item, or as its SendWait.
	// Below protocol 5, only a query has a wait, and a client's command is as old as its ID.
	MaxIDAgeNanos = 250 * state.NanosPerMillisecond
	idStampBytes  = 6
)

// getInitialQueryAgeNanos exceeds MaxIDAgeNanos under protocol 3, where each new query therefore outranks every send.
func getInitialQueryAgeNanos(protocolVersion uint32) int64 {
	if version.QueriesStartAtAgeZero.AppliesAt(protocolVersion) {
		return 0
	}
	return 500 * state.NanosPerMillisecond
}

// makePriority returns the Attempt.priority of a first attempt, or nil below protocol 3.
func (co *coordinator) makePriority(attempt *corepb.Attempt, waitNanos int64) []byte {
	if !version.LockPriorities.AppliesAt(co.metadata.Version) {
		return nil
	}
	id, now := attempt.Command.Id, co.metadata.LogUnixNanos
	var unixNanos int64
	switch {
	case len(id) == 0:
		unixNanos = now - getInitialQueryAgeNanos(co.metadata.Version) - waitNanos
	case version.LockWaitAges.AppliesAt(co.metadata.Version):
		unixNanos = min(max(state.GetIDMillis(id)*state.NanosPerMillisecond, now-MaxIDAgeNanos), now-max(waitNanos, co.sends.GetWaitNanos(id)))
	case state.IsSent(id):
		unixNanos = max(state.GetIDMillis(id)*state.NanosPerMillisecond, now-MaxIDAgeNanos)
	default:
		unixNanos = state.GetIDMillis(id) * state.NanosPerMillisecond
	}
	priority := binary.BigEndian.AppendUint64(co.scratch.priority[:0], uint64(unixNanos))
	priority = append(priority, id[min(len(id), idStampBytes):]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(priority, uint16(co.partition)), attempt.Number)
}

// findReservedEntity returns one of the unlocked entities that attempt must leave to an older send, or "".
// Each unlock could otherwise pass the entity on before the end of its entry, where sends run.
func (co *coordinator) findReservedEntity(attempt *corepb.Attempt, entities []string) string {
	if len(attempt.Priority) == 0 {
		return ""
	}
	return co.sends.FindReservedEntity(entities, int64(binary.BigEndian.Uint64(attempt.Priority)))
}

// resumeWaiters follows each message, so that no younger attempt takes a lock first, and the items of each entry.
// Like a message that arrives, a waiter is not applied before a cold start's comparison: lost history may have decided it.
func (co *coordinator) resumeWaiters() {
	if co.waiters.IsIdle() || co.channels.IsHalted() || len(co.channels.ListUnconfirmedPeers()) > 0 {
		return
	}
	co.expireRetainedLocks()
	for message := co.waiters.TakeReadyWaiter(); message != nil; message = co.waiters.TakeReadyWaiter() {
		co.applyAttemptMessage(message, co.findOverload())
	}
}
