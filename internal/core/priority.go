package core

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Conflicts between attempts are resolved by their priority, as package holds describes.

const (
	// A client's command is as old as its ID, so it gains priority with each retry. The age of a send is
	// bounded, so that a backlog does not outrank clients. A query has no ID, and is as old as the wait in its Item.
	maxSendAgeNanos = 250 * state.NanosPerMillisecond
	idStampBytes    = 6
)

// getInitialQueryAgeNanos exceeds maxSendAgeNanos under protocol 3, where each new query therefore outranks every send.
func getInitialQueryAgeNanos(protocolVersion uint32) int64 {
	if version.QueriesStartAtAgeZero.AppliesAt(protocolVersion) {
		return 0
	}
	return 500 * state.NanosPerMillisecond
}

// makePriority returns the Attempt.priority of a first attempt, or nil below protocol 3.
func (co *coordinator) makePriority(attempt *corepb.Attempt, queryWaitNanos int64) []byte {
	if !version.LockPriorities.AppliesAt(co.metadata.Version) {
		return nil
	}
	id, unixNanos := attempt.Command.Id, co.metadata.LogUnixNanos-getInitialQueryAgeNanos(co.metadata.Version)-queryWaitNanos
	if len(id) > 0 {
		unixNanos = state.GetIDMillis(id) * state.NanosPerMillisecond
	}
	if state.IsSent(id) {
		unixNanos = max(unixNanos, co.metadata.LogUnixNanos-maxSendAgeNanos)
	}
	priority := binary.BigEndian.AppendUint64(co.scratch.priority[:0], uint64(unixNanos))
	priority = append(priority, id[min(len(id), idStampBytes):]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(priority, uint16(co.partition)), attempt.Number)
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
