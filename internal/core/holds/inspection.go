package holds

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
)

const maxListedLockHolders = 20

// HasAttempt reports whether the partition waits for the outcome of a command with commandID.
func (t *Table) HasAttempt(commandID []byte) bool {
	for _, held := range t.byAttempt {
		if slices.Equal(held.Attempt.GetCommand().GetId(), commandID) {
			return true
		}
	}
	return false
}

// ListLockHolders returns the oldest undecided attempts that lock an entity, and the count of all that do.
func (t *Table) ListLockHolders() (holders []*wire.LockHolder, holderCount int) {
	var locking []*Hold
	for _, held := range t.byAttempt {
		if len(held.LockedEntities) > 0 {
			locking = append(locking, held)
		}
	}
	slices.SortFunc(locking, func(a, b *Hold) int {
		return cmp.Or(
			cmp.Compare(a.Attempt.UnixNanos, b.Attempt.UnixNanos),
			cmp.Compare(a.LockedEntities[0], b.LockedEntities[0]),
		)
	})
	for _, held := range locking[:min(len(locking), maxListedLockHolders)] {
		attempt := held.Attempt
		holder := &wire.LockHolder{
			CommandId: attempt.Command.Id, Module: attempt.Command.Module, Handler: attempt.Command.Handler,
			Route: attempt.Route, UnixNanos: attempt.UnixNanos,
		}
		for _, entity := range held.LockedEntities {
			entityType, _ := placement.ParseEntity(entity)
			holder.EntityTypes = append(holder.EntityTypes, entityType)
		}
		holders = append(holders, holder.CloneVT())
	}
	return holders, len(locking)
}

// ParticipantHolds are holds of commands that may have been acknowledged already.
type ParticipantHolds struct{ ids []AttemptID }

// ListParticipantHolds returns the current ones.
func (t *Table) ListParticipantHolds() *ParticipantHolds {
	holds := &ParticipantHolds{}
	for id, held := range t.byAttempt {
		// A route without another partition is that of a change to the reference tables, which is acknowledged after its hold.
		attempt := held.Attempt
		if id.Home != t.partition && len(attempt.Command.Id) > 0 || attempt.HomeSequence != 0 && len(attempt.Route) > 1 {
			holds.ids = append(holds.ids, id)
		}
	}
	return holds
}

// isCommandHoldAt reports whether h may have been added by the entry at lastIndex, and may end with writes. It accepts nil.
func (h *Hold) isCommandHoldAt(lastIndex uint64) bool {
	return h != nil && h.addedIndex <= lastIndex && (len(h.Attempt.GetCommand().GetId()) > 0 || h.Attempt.Expiry != nil)
}

// IsLockedByCommand reports whether the attempt of a command, or of expiry, has held entity since the entry at lastIndex.
func (t *Table) IsLockedByCommand(entity string, lastIndex uint64) bool {
	return t.lockedEntities[entity].isCommandHoldAt(lastIndex)
}

// ListCommandHolds returns those of IsLockedByCommand, for all entities whose name has prefix.
func (t *Table) ListCommandHolds(prefix string, lastIndex uint64) *ParticipantHolds {
	holds := &ParticipantHolds{}
	for entity, held := range t.lockedEntities {
		if held.isCommandHoldAt(lastIndex) && strings.HasPrefix(entity, prefix) {
			holds.ids = append(holds.ids, getAttemptID(held.Attempt))
		}
	}
	return holds
}

// HaveEnded reports whether table has none of the holds.
func (h *ParticipantHolds) HaveEnded(table *Table) bool {
	return !slices.ContainsFunc(h.ids, func(id AttemptID) bool { return table.byAttempt[id] != nil })
}

// HasAttemptBefore reports whether table still has one of the holds whose attempt precedes unixNanos.
func (h *ParticipantHolds) HasAttemptBefore(table *Table, unixNanos int64) bool {
	return slices.ContainsFunc(h.ids, func(id AttemptID) bool {
		held := table.byAttempt[id]
		return held != nil && held.Attempt.UnixNanos < unixNanos
	})
}

// DescribeLocks sets the fields of status that describe locks and attempts.
func (t *Table) DescribeLocks(status *wire.PartitionStatus) {
	entities := slices.Sorted(maps.Keys(t.lockedEntities))
	status.LockCount, status.PendingAttemptCount = uint64(len(entities)), uint64(t.homeCount)
	for _, entity := range entities[:min(len(entities), maxListedLocks)] {
		entityType, _ := placement.ParseEntity(entity)
		status.LockedEntityTypes = append(status.LockedEntityTypes, entityType)
	}
}
