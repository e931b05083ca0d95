package expiry

// Only protocol 5 creates marks. Later passes delete the rows of those that are due, after which this file only replays.
//
// A dependent's key may have a new row as soon as its owner is gone. So a dependent that is not deleted in its owner's
// entry has a mark from before that entry, which stands for the row as it was then. A write of the row removes the mark, and
// only a marked row is deleted. That also holds for a checked dependent: an update and a new row of another owner can be the
// same write, and that owner names its dependents only when it expires.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// The byte after the module in a key of state.DependentPrefix.
const (
	unmarkedKind = 0 // -> wire.DependentRow of protocol 4
	markKind     = 1 // -> corepb.DependentMark
)

func makeDependentKey(expiry *corepb.ExpiryState, kind byte, rowKey []byte) []byte {
	return slices.Concat([]byte{state.DependentPrefix}, []byte(expiry.Status.Module), []byte{kind}, rowKey)
}

// readMark returns nil if the row under rowKey has none.
func (s *Sweeper) readMark(expiry *corepb.ExpiryState, rowKey []byte) *corepb.DependentMark {
	if expiry.MarkCount == 0 {
		return nil
	}
	mark := &corepb.DependentMark{}
	if !s.base.Store.ReadRecord(makeDependentKey(expiry, markKind, rowKey), mark) {
		return nil
	}
	return mark
}

func (s *Sweeper) removeMark(expiry *corepb.ExpiryState, rowKey []byte) {
	expiry.MarkCount--
	s.base.Store.Delete(makeDependentKey(expiry, markKind, rowKey))
}

// InvalidateMark precedes each write of a row.
func (s *Sweeper) InvalidateMark(write *corepb.Row) {
	for _, expiry := range s.base.Metadata.Expiries {
		if s.readMark(expiry, write.Key) != nil {
			s.removeMark(expiry, write.Key)
		}
		if s.mayHaveUnmarkedDependents(expiry) {
			s.removeUnmarked(expiry, write.Key)
		}
	}
}

// renewMark gives the present time to a checked dependent that is still in use, so that the payments of the present await it.
func (s *Sweeper) renewMark(mark *corepb.DependentMark) {
	mark.UnixSeconds = max(mark.UnixSeconds, s.base.Metadata.LogUnixNanos/state.NanosPerSecond)
}

// setMarkDue follows the deletion of the owner. A run may have paid for the dependent without accessing its older owner,
// so the mark takes the time of the floor, which every intent until now awaits.
func (d *deletion) setMarkDue(mark *corepb.DependentMark) {
	mark.IsDue, mark.UnixSeconds = true, max(mark.UnixSeconds, d.expiry.Status.FloorUnixNanos/state.NanosPerSecond)
}

// markRow adds named to the mark of its row, which must exist, and returns that mark.
func (d *deletion) markRow(named *corepb.DependentMark) *corepb.DependentMark {
	mark := d.readMark(d.expiry, makeRowKey(named.Row))
	if mark == nil {
		d.expiry.MarkCount, d.expiry.LastMarkSerial = d.expiry.MarkCount+1, d.expiry.LastMarkSerial+1
		mark = &corepb.DependentMark{Row: named.Row, Serial: d.expiry.LastMarkSerial, UnixSeconds: named.UnixSeconds}
	}
	mark.Row.NeedsCheck, mark.UnixSeconds = mark.Row.NeedsCheck || named.Row.NeedsCheck, max(mark.UnixSeconds, named.UnixSeconds)
	if mark.IsDue = mark.IsDue || named.IsDue; !named.IsDue {
		mark.RoundCount++
	}
	d.storeMark(mark)
	return mark
}

func (d *deletion) storeMark(mark *corepb.DependentMark) {
	d.base.Store.WriteRecord(makeDependentKey(d.expiry, markKind, makeRowKey(mark.Row)), mark)
}

// deleteOrMark takes a local dependent in the entry that deletes its owner, and reports whether it is gone.
func (d *deletion) deleteOrMark(row *wire.DependentRow) bool {
	mark := &corepb.DependentMark{Row: row}
	if d.setMarkDue(mark); d.tryDeleteDependent(mark) {
		return true
	}
	d.markRow(mark)
	return false
}

// tryDeleteStoredDependent takes a record of state.DependentPrefix, and is false if its row is due and stays.
func (d *deletion) tryDeleteStoredDependent(record *corepb.Row) bool {
	if isUnmarkedRecord(d.expiry, record.Key) {
		row := &wire.DependentRow{}
		d.base.Store.DecodeRecord(record.Key, record.Value, row)
		d.base.Store.Delete(record.Key)
		return d.adoptUnmarked(row)
	}
	mark := &corepb.DependentMark{}
	d.base.Store.DecodeRecord(record.Key, record.Value, mark)
	if !mark.IsDue || d.tryDeleteDependent(mark) {
		return true
	}
	d.storeMark(mark)
	return false
}

// isInUse reports whether a row of entity with the time unixSeconds must stay, whatever its handler says.
func (d *deletion) isInUse(entity string, unixSeconds int64) bool {
	return d.Holds.IsLocked(entity) || d.Outboxes.IsRowAwaited(entity, unixSeconds)
}

// tryDeleteDependent reports whether the row of mark, whose owner has been deleted, is gone. Otherwise it may change mark.
func (d *deletion) tryDeleteDependent(mark *corepb.DependentMark) bool {
	row, key := mark.Row, makeRowKey(mark.Row)
	stored := d.base.Store.Get(key)
	if stored == nil {
		return true
	}
	if !d.canExpireTable(row) || d.isBudgetSpent() || d.isInUse(row.Entity, mark.UnixSeconds) || row.NeedsCheck && !d.hasFuel() {
		return false
	}
	if row.NeedsCheck && !d.checkDependent(key, stored) {
		d.renewMark(mark)
		return false
	}
	d.deleteDependent(key)
	return true
}

// canExpireTable requires an expiry handler of the table of row, also if nothing calls it. Only that declaration bars the versions
// that rely on the table's rows.
func (d *deletion) canExpireTable(row *wire.DependentRow) bool {
	entityType, _ := placement.ParseEntity(row.Entity)
	if !d.hasTable(row) {
		return false
	}
	if d.version.FindExpiry(entityType, row.Table) == nil {
		d.expiry.FailedRowCount++
		return false
	}
	return slices.Contains(d.expiry.ExpiringNames, schema.FormatTableName(entityType, row.Table))
}

// checkDependent reports whether the handler of its own table lets the dependent under key expire.
func (d *deletion) checkDependent(key, stored []byte) bool {
	decision := d.offerRow(key, stored)
	if len(decision.GetDependents()) > 0 { // A chain could be of any length.
		d.expiry.FailedRowCount++
		return false
	}
	return decision != nil
}

// offerRow returns nil unless the handler of its table lets the row under key, whose value is stored, expire.
func (d *deletion) offerRow(key, stored []byte) *wire.ExpiryDecision {
	if d.findExpiry(key) == nil {
		return nil
	}
	decision := d.runHandler(key, stored)
	if decision == nil {
		d.expiry.FailedRowCount++
	} else if decision.Keep {
		return nil
	}
	return decision
}
