package holds

// From protocol 3, conflicts between attempts are resolved by wait-die. An attempt that meets the lock of a younger
// one waits for it, and any other ends. Waits therefore form no cycle, and the oldest attempt always proceeds.
// Aborting the holder instead (wound-wait) is impossible, since its decider may have committed.
//
// A waiter is only a channel message that is stored and applied again later, with every check of its first
// application. To the protocol it is a message that was slow, so safety does not depend on the order.

import (
	"bytes"
	"cmp"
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
	// MaxAwaitedLockAgeNanos bounds the age of a lock that is waited for, so that a dead partition strands no further locks.
	MaxAwaitedLockAgeNanos = 1000 * state.NanosPerMillisecond
	// MaxWaiterCount bounds the waiters of a partition.
	MaxWaiterCount = 256
	maxWaiterBytes = 2 * MaxAttemptBytes
)

var (
	stepAddWaiter    = probe.NewStep("core.add_waiter")
	stepExpireWaiter = probe.NewStep("core.expire_waiter")
)

// waiter is a stored Waiter without its message.
type waiter struct {
	*corepb.Waiter
	byteCount int
}

// WaiterTable indexes the stored waiters.
type WaiterTable struct {
	// waiters has the oldest attempt first.
	waiters   []waiter
	byteCount int

	metadata *corepb.Metadata
	buffers  *state.BufferSlot
	store    *state.Store
	holds    *Table
}

// NewWaiterTable returns a table that has not read the store.
func NewWaiterTable(base state.Base, holds *Table) WaiterTable {
	return WaiterTable{metadata: base.Metadata, buffers: base.Buffers, store: base.Store, holds: holds}
}

// Load indexes the stored waiters.
func (t *WaiterTable) Load() {
	for _, stored := range state.ReadAll[corepb.Waiter](t.store, state.WaiterPrefix) {
		t.indexWaiter(stored)
	}
}

func (t *WaiterTable) indexWaiter(stored *corepb.Waiter) {
	added := waiter{stored, stored.SizeVT()}
	stored.Message = nil
	index, _ := slices.BinarySearchFunc(t.waiters, added, func(a, b waiter) int {
		return cmp.Or(bytes.Compare(a.Priority, b.Priority), cmp.Compare(a.Number, b.Number))
	})
	t.waiters, t.byteCount = slices.Insert(t.waiters, index, added), t.byteCount+added.byteCount
}

func (t *WaiterTable) buildKey(stored *corepb.Waiter) []byte {
	return t.buffers.BuildSequenceKey(state.WaiterPrefix, group.ID(stored.Home), stored.Number)
}

// findYoungerHolder returns the hold on entity if an attempt with priority may wait for it, and otherwise nil.
// One of equal priority is of an earlier attempt of the same request, whose outcome is on its way.
func (t *WaiterTable) findYoungerHolder(entity string, priority []byte) *Hold {
	holder := t.holds.lockedEntities[entity]
	if holder == nil || len(priority) == 0 || bytes.Compare(priority, holder.Attempt.Priority) > 0 {
		return nil
	}
	if holder.ExpiryUnixNanos != 0 && bytes.Equal(priority, holder.Attempt.Priority) {
		return nil // That outcome has arrived, and has left the lock to this attempt.
	}
	return holder
}

// AddWaiter stores message, which continues attempt, if that may wait for the lock on entity. It reports whether it has.
func (t *WaiterTable) AddWaiter(message *corepb.ChannelMessage, attempt *corepb.Attempt, entity string) bool {
	holder, now := t.findYoungerHolder(entity, attempt.Priority), t.metadata.LogUnixNanos
	if holder == nil || !version.LockPriorities.AppliesAt(t.metadata.Version) || getAttemptID(holder.Attempt) == getAttemptID(attempt) {
		return false
	}
	stored := NewWaiter(message, attempt, min(holder.Attempt.UnixNanos, now)+MaxAwaitedLockAgeNanos)
	stored.Entity = strings.Clone(entity)
	return stored.DeadlineUnixNanos > now && t.StoreWaiter(stored)
}

// NewWaiter returns the record of message, which continues attempt.
func NewWaiter(message *corepb.ChannelMessage, attempt *corepb.Attempt, deadlineUnixNanos int64) *corepb.Waiter {
	return &corepb.Waiter{
		Home: attempt.Route[0], Number: attempt.Number, Priority: bytes.Clone(attempt.Priority),
		Message: message, DeadlineUnixNanos: deadlineUnixNanos,
	}
}

// StoreWaiter reports whether the limits admit stored.
func (t *WaiterTable) StoreWaiter(stored *corepb.Waiter) bool {
	if len(t.waiters) == MaxWaiterCount || t.byteCount+stored.SizeVT() > maxWaiterBytes {
		return false
	}
	stepAddWaiter.Record()
	t.store.WriteRecord(t.buildKey(stored), stored)
	t.indexWaiter(stored)
	return true
}

// HasWaiterFor reports whether an attempt waits for a lock of holder.
func (t *WaiterTable) HasWaiterFor(holder *Hold) bool {
	return slices.ContainsFunc(t.waiters, func(pending waiter) bool { return t.holds.lockedEntities[pending.Entity] == holder })
}

// TakeReadyWaiter removes the oldest waiter that may no longer wait, and returns its message, or nil.
func (t *WaiterTable) TakeReadyWaiter() *corepb.ChannelMessage {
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

// FindNextDueTime returns the log time at which an entry would end a wait or a retained lock, and whether there is one.
func (t *WaiterTable) FindNextDueTime() (unixNanos int64, isPending bool) {
	unixNanos = math.MaxInt64
	for _, pending := range t.waiters {
		unixNanos = min(unixNanos, pending.DeadlineUnixNanos)
	}
	for _, retained := range t.holds.retained {
		unixNanos = min(unixNanos, retained.ExpiryUnixNanos)
	}
	return unixNanos, !t.IsIdle()
}

// IsIdle reports whether nothing waits, and no lock is retained.
func (t *WaiterTable) IsIdle() bool { return len(t.waiters)+len(t.holds.retained) == 0 }

// FindNextSchedule returns the earliest time of a scheduled run in (afterUnixNanos, lastUnixNanos], or else lastUnixNanos and false.
func (t *WaiterTable) FindNextSchedule(afterUnixNanos, lastUnixNanos int64) (unixNanos int64, isScheduled bool) {
	for _, pending := range t.waiters {
		if deadline := pending.DeadlineUnixNanos; pending.isScheduled() && afterUnixNanos < deadline && deadline <= lastUnixNanos {
			lastUnixNanos, isScheduled = deadline, true
		}
	}
	return lastUnixNanos, isScheduled
}

func (w waiter) isScheduled() bool { return w.Entity == "" }

// IsAnyEntityScheduled reports whether locking entities would make a run that is older than priority miss its time.
func (t *WaiterTable) IsAnyEntityScheduled(entities []string, priority []byte) bool {
	return slices.ContainsFunc(t.waiters, func(pending waiter) bool {
		return bytes.Compare(pending.Priority, priority) < 0 &&
			slices.ContainsFunc(pending.ScheduledEntities, func(entity string) bool { return slices.Contains(entities, entity) })
	})
}
