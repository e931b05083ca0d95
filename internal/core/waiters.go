package core

// From protocol 3, conflicts between attempts are resolved by wait-die. An attempt that meets the lock of a younger
// one waits for it, and any other ends. Waits therefore form no cycle, and the oldest attempt always proceeds.
// Aborting the holder instead (wound-wait) is impossible, since its decider may have committed.
//
// A waiter is only a channel message that is stored and applied again later, with every check of its first
// application. To the protocol it is a message that was slow, so safety does not depend on the order.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// Nothing waits for a lock older than maxAwaitedLockAgeNanos, so that a dead partition strands no further locks.
	maxAwaitedLockAgeNanos = 1000 * state.NanosPerMillisecond
	maxWaiterCount         = 256
	maxWaiterBytes         = 2 * maxAttemptBytes
	// A client's command is as old as its ID, so it gains priority with each retry. The age of a send is
	// bounded, so that a backlog does not outrank clients. A query has no ID, and is as old as the wait in its Item.
	maxSendAgeNanos = 250 * state.NanosPerMillisecond
	idStampBytes    = 6
)

var (
	stepAddWaiter    = probe.NewStep("core.add_waiter")
	stepExpireWaiter = probe.NewStep("core.expire_waiter")
)

// getInitialQueryAgeNanos exceeds maxSendAgeNanos under protocol 3, where each new query therefore outranks every send.
func getInitialQueryAgeNanos(protocolVersion uint32) int64 {
	if version.QueriesStartAtAgeZero.AppliesAt(protocolVersion) {
		return 0
	}
	return 500 * state.NanosPerMillisecond
}

// makePriority returns the Attempt.priority of a first attempt, or nil below protocol 3.
func (m *Machine) makePriority(attempt *corepb.Attempt, queryWaitNanos int64) []byte {
	if !version.LockPriorities.AppliesAt(m.metadata.Version) {
		return nil
	}
	id, unixNanos := attempt.Command.Id, m.metadata.LogUnixNanos-getInitialQueryAgeNanos(m.metadata.Version)-queryWaitNanos
	if len(id) > 0 {
		unixNanos = state.GetIDMillis(id) * state.NanosPerMillisecond
	}
	if state.IsSent(id) {
		unixNanos = max(unixNanos, m.metadata.LogUnixNanos-maxSendAgeNanos)
	}
	priority := binary.BigEndian.AppendUint64(make([]byte, 0, 28), uint64(unixNanos))
	priority = append(priority, id[min(len(id), idStampBytes):]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(priority, uint16(m.partition)), attempt.Number)
}

// waiter is a stored Waiter without its message.
type waiter struct {
	*corepb.Waiter
	byteCount int
}

// waiterTable indexes the stored waiters.
type waiterTable struct {
	// waiters has the oldest attempt first.
	waiters   []waiter
	byteCount int

	metadata *corepb.Metadata
	scratch  *scratchSlot
	store    *state.Store
	holds    *HoldTable
}

func (t *waiterTable) loadWaiters() {
	for _, stored := range state.ReadAll[corepb.Waiter](t.store, state.WaiterPrefix) {
		t.indexWaiter(stored)
	}
}

func (t *waiterTable) indexWaiter(stored *corepb.Waiter) {
	added := waiter{stored, stored.SizeVT()}
	stored.Message = nil
	index, _ := slices.BinarySearchFunc(t.waiters, added, func(a, b waiter) int {
		return cmp.Or(bytes.Compare(a.Priority, b.Priority), cmp.Compare(a.Number, b.Number))
	})
	t.waiters, t.byteCount = slices.Insert(t.waiters, index, added), t.byteCount+added.byteCount
}

func (t *waiterTable) buildKey(stored *corepb.Waiter) []byte {
	return t.scratch.BuildSequenceKey(state.WaiterPrefix, group.ID(stored.Home), stored.Number)
}

// findYoungerHolder returns the hold on entity if an attempt with priority may wait for it, and otherwise nil.
// One of equal priority is of an earlier attempt of the same request, whose outcome is on its way.
func (t *waiterTable) findYoungerHolder(entity string, priority []byte) *hold {
	holder := t.holds.lockedEntities[entity]
	if holder == nil || len(priority) == 0 || bytes.Compare(priority, holder.Attempt.Priority) > 0 {
		return nil
	}
	if holder.ExpiryUnixNanos != 0 && bytes.Equal(priority, holder.Attempt.Priority) {
		return nil // That outcome has arrived, and has left the lock to this attempt.
	}
	return holder
}

// addWaiter stores message, which continues attempt, if that may wait for the lock on entity. It reports whether it has.
func (t *waiterTable) addWaiter(message *corepb.ChannelMessage, attempt *corepb.Attempt, entity string) bool {
	holder, now := t.findYoungerHolder(entity, attempt.Priority), t.metadata.LogUnixNanos
	if holder == nil || !version.LockPriorities.AppliesAt(t.metadata.Version) || getAttemptID(holder.Attempt) == getAttemptID(attempt) {
		return false
	}
	stored := newWaiter(message, attempt, min(holder.Attempt.UnixNanos, now)+maxAwaitedLockAgeNanos)
	stored.Entity = strings.Clone(entity)
	return stored.DeadlineUnixNanos > now && t.storeWaiter(stored)
}

func newWaiter(message *corepb.ChannelMessage, attempt *corepb.Attempt, deadlineUnixNanos int64) *corepb.Waiter {
	return &corepb.Waiter{
		Home: attempt.Route[0], Number: attempt.Number, Priority: bytes.Clone(attempt.Priority),
		Message: message, DeadlineUnixNanos: deadlineUnixNanos,
	}
}

// storeWaiter reports whether the limits admit stored.
func (t *waiterTable) storeWaiter(stored *corepb.Waiter) bool {
	if len(t.waiters) == maxWaiterCount || t.byteCount+stored.SizeVT() > maxWaiterBytes {
		return false
	}
	stepAddWaiter.Record()
	t.store.WriteRecord(t.buildKey(stored), stored)
	t.indexWaiter(stored)
	return true
}

func (t *waiterTable) hasWaiterFor(holder *hold) bool {
	return slices.ContainsFunc(t.waiters, func(pending waiter) bool { return t.holds.lockedEntities[pending.Entity] == holder })
}

// takeReadyWaiter removes the oldest waiter that may no longer wait, and returns its message, or nil.
func (t *waiterTable) takeReadyWaiter() *corepb.ChannelMessage {
	for index, candidate := range t.waiters {
		if candidate.isScheduled() && candidate.DeadlineUnixNanos > state.GetRunTime(t.metadata) {
			continue
		}
		if t.findYoungerHolder(candidate.Entity, candidate.Priority) != nil {
			if candidate.DeadlineUnixNanos > t.metadata.LogUnixNanos {
				continue
			}
			stepExpireWaiter.Record()
		}
		stored := &corepb.Waiter{}
		if !t.store.ReadRecord(t.buildKey(candidate.Waiter), stored) {
			t.store.RecordFault(fmt.Errorf("the waiter for attempt %d of partition %d is missing", candidate.Number, candidate.Home))
		}
		t.store.Delete(t.buildKey(candidate.Waiter))
		t.waiters, t.byteCount = slices.Delete(t.waiters, index, index+1), t.byteCount-candidate.byteCount
		return stored.Message
	}
	return nil
}

// resumeWaiters follows each message, so that no younger attempt takes a lock first, and the items of each entry.
// Like a message that arrives, a waiter is not applied before a cold start's comparison: lost history may have decided it.
func (m *Machine) resumeWaiters() {
	if m.channels.IsHalted() || len(m.channels.ListUnconfirmedPeers()) > 0 {
		return
	}
	m.expireRetainedLocks()
	for message := m.waiters.takeReadyWaiter(); message != nil; message = m.waiters.takeReadyWaiter() {
		m.applyAttemptMessage(message, m.findOverload())
	}
}

// GetNextDueTime returns the log time at which an entry would deliver a send, or end a wait or a retained lock, and whether there is one.
func (m *Machine) GetNextDueTime() (unixNanos int64, isPending bool) {
	if unixNanos, isPending = m.sends.GetNextSendTime(); !isPending {
		unixNanos = math.MaxInt64
	}
	for _, pending := range m.waiters.waiters {
		unixNanos, isPending = min(unixNanos, pending.DeadlineUnixNanos), true
	}
	for _, retained := range m.holds.retained {
		unixNanos, isPending = min(unixNanos, retained.ExpiryUnixNanos), true
	}
	return unixNanos, isPending
}
