package expiry

// This file replays the deletions of protocol 4, which no leader of this build proposes. They name a dependent by its key
// alone, take a missing handler for consent, and delete every effect key (journal/checked-expiry.md).

import (
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// uncheckedDeletion is a deletion below version.CheckedExpiry.
type uncheckedDeletion struct {
	*deletion
	remoteRows map[group.ID][]*wire.DependentRow
}

func (d *deletion) beginUnchecked() uncheckedDeletion {
	return uncheckedDeletion{d, map[group.ID][]*wire.DependentRow{}}
}

func (d uncheckedDeletion) newKeyFilter() func(stored []byte) bool {
	status := d.expiry.Status
	keyFloorUnixNanos := status.FloorUnixNanos - KeyGraceNanos
	// An undated key does not show whether its intent has finished.
	areUndatedKeysDue := status.UndatedUnixNanos < keyFloorUnixNanos && !d.Outboxes.HasIntentCreatedBy(status.UndatedUnixNanos)
	return func(stored []byte) bool {
		finishedUnixNanos, isDated := state.ParseKeyRow(stored)
		return isDated && finishedUnixNanos != 0 && finishedUnixNanos < keyFloorUnixNanos || !isDated && areUndatedKeysDue
	}
}

func (d uncheckedDeletion) tryDeleteStoredDependent(record *corepb.Row) bool {
	dependent := &wire.DependentRow{}
	d.base.Store.DecodeRecord(record.Key, record.Value, dependent)
	if !d.tryDeleteUnmarked(dependent) {
		return false
	}
	d.base.Store.Delete(record.Key)
	return true
}

func (d uncheckedDeletion) tryDeleteOwner(key, stored []byte) bool {
	if d.isDeletedAsDependent(key) {
		return true
	}
	if d.Holds.IsLocked(state.GetRowEntity(key)) {
		return false
	}
	decision := d.offerRow(key, stored)
	if decision == nil || slices.ContainsFunc(decision.Dependents, d.isUnreachable) {
		return false
	}
	d.deleteRow(key)
	for _, dependent := range decision.Dependents {
		if partition := d.base.Locator.GetPartition(dependent.Entity); partition == d.base.Partition {
			d.deleteOrDefer(dependent)
		} else {
			d.remoteRows[partition] = append(d.remoteRows[partition], dependent)
		}
	}
	return true
}

func (d uncheckedDeletion) deleteOrDefer(row *wire.DependentRow) {
	if !d.tryDeleteUnmarked(row) {
		d.storeUnmarked(row)
	}
}

func (d *deletion) storeUnmarked(row *wire.DependentRow) {
	d.base.Store.WriteRecord(makeDependentKey(d.expiry, unmarkedKind, makeRowKey(row)), row)
}

// isUnmarkedRecord takes a key of state.DependentPrefix.
func isUnmarkedRecord(expiry *corepb.ExpiryState, recordKey []byte) bool {
	return recordKey[1+len(expiry.Status.Module)] == unmarkedKind
}

func (d uncheckedDeletion) tryDeleteUnmarked(row *wire.DependentRow) bool {
	key := makeRowKey(row)
	if d.version == nil || d.Holds.IsLocked(row.Entity) {
		return false
	}
	if row.NeedsCheck {
		if d.consumedFuel >= 2*runner.ShortRunFuel {
			return false
		}
		if stored := d.base.Store.Get(key); stored != nil && d.findExpiry(key) != nil && !d.checkDependent(key, stored) {
			return false
		}
	}
	d.deleteDependent(key)
	return true
}

func (d uncheckedDeletion) finishStep() []*corepb.Attempt {
	status := d.expiry.Status
	for _, partition := range slices.Sorted(maps.Keys(d.remoteRows)) {
		d.Channels.SendMessage(partition, &corepb.ChannelMessage{Body: &corepb.ChannelMessage_ExpiredDependents{ExpiredDependents: &corepb.ExpiredDependents{
			Floor: &corepb.ExpiryFloor{Module: status.Module, UnixNanos: status.FloorUnixNanos}, Rows: d.remoteRows[partition],
		}}})
	}
	return nil
}

// applyDependents takes the message of a partition that has deleted their owners under protocol 4.
func (s *Sweeper) applyDependents(message *corepb.ExpiredDependents) {
	d := s.beginMessage(message.Floor)
	for _, dependent := range message.Rows {
		switch {
		case d.isAtomic:
			d.expiry.HasAdoptedDependents = false
			d.storeUnmarked(dependent)
		case d.isChecked:
			d.adoptUnmarked(dependent)
		default:
			d.beginUnchecked().deleteOrDefer(dependent)
		}
	}
	d.commitDeletions()
}

// adoptUnmarked takes a dependent of protocol 4 under protocol 5. Its key may have a newer row by now, so that stays unless a handler judges it.
func (d *deletion) adoptUnmarked(row *wire.DependentRow) (isFinished bool) {
	return !row.NeedsCheck || d.deleteOrMark(row)
}

// tryDropUnmarked takes a record of protocol 4 from protocol 6 on, and is false while its row exists. The record does not show
// whether a command has since written that row for a new owner, so it deletes nothing. It only keeps the row in the count of the
// kept ones, until the row is written or deleted.
func (d *deletion) tryDropUnmarked(recordKey []byte) bool {
	if d.base.Store.Get(recordKey[len(makeDependentKey(d.expiry, unmarkedKind, nil)):]) != nil {
		return false
	}
	d.base.Store.Delete(recordKey)
	return true
}

// mayHaveUnmarkedDependents is true from the upgrade until a pass has left no record of protocol 4.
func (s *Sweeper) mayHaveUnmarkedDependents(expiry *corepb.ExpiryState) bool {
	return !expiry.HasAdoptedDependents && version.CheckedExpiry.AppliesAt(s.base.Metadata.Version)
}

// removeUnmarked precedes a write of the row under rowKey, which the record must then no longer stand for.
func (s *Sweeper) removeUnmarked(expiry *corepb.ExpiryState, rowKey []byte) {
	if key := makeDependentKey(expiry, unmarkedKind, rowKey); s.base.Store.Get(key) != nil {
		s.base.Store.Delete(key)
	}
}

// finishAdoption follows a pass. One that has begun under protocol 4 can leave records.
func (s *Sweeper) finishAdoption(expiry *corepb.ExpiryState) {
	expiry.HasAdoptedDependents = true
	s.base.Store.Scan(makeDependentKey(expiry, unmarkedKind, nil), makeDependentKey(expiry, markKind, nil), func(_, _ []byte) bool {
		expiry.HasAdoptedDependents = false
		return false
	})
}
