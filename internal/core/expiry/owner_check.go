package expiry

// A write of a checked dependent may be an update, or a new row of another owner. So it lasts as long as a row with the time
// of that write, unless an owner that names it after the write is deleted first.
//
// The new owner may have reused the deleted one's key, and outlast that time. So a written dependent is deleted only if that
// key has no row, and its entity no lock, at some time after the last write. A transaction that writes both rows locks the
// owner's entity, or has written its row, before it writes the dependent.

import (
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

func (d *deletion) isWrittenAboveFloor(mark *corepb.DependentMark) bool {
	return mark.WrittenUnixSeconds >= d.expiry.Status.FloorUnixNanos/state.NanosPerSecond
}

// isOwnerAbsent takes a mark whose owner is local.
func (d *deletion) isOwnerAbsent(mark *corepb.DependentMark) bool {
	return !d.Holds.IsLocked(state.GetRowEntity(mark.OwnerKey)) && d.base.Store.Get(mark.OwnerKey) == nil
}

// checkOwner reports whether the row of mark is known to have no new owner. It asks the partition of a remote one.
func (d *deletion) checkOwner(mark *corepb.DependentMark) bool {
	if mark.WriteCount == 0 || len(mark.OwnerKey) == 0 || d.isOwnerCheckAnswered {
		return true
	}
	partition := d.base.Locator.GetPartition(state.GetRowEntity(mark.OwnerKey))
	if partition == d.base.Partition {
		return d.isOwnerAbsent(mark)
	}
	if !slices.Contains(d.base.Entry.OverduePeers, uint32(partition)) {
		if d.ownerChecks == nil {
			d.ownerChecks = map[group.ID][]*corepb.DependentMark{}
		}
		d.ownerChecks[partition] = append(d.ownerChecks[partition], mark.CloneVT())
	}
	return false
}

func (d *deletion) sendOwnerChecks() {
	for _, partition := range slices.Sorted(maps.Keys(d.ownerChecks)) {
		d.sendOwnerCheck(partition, &corepb.ExpiryOwnerCheck{Marks: d.ownerChecks[partition]})
	}
}

func (d *deletion) sendOwnerCheck(partition group.ID, check *corepb.ExpiryOwnerCheck) {
	check.Floor = describeFloor(d.expiry)
	d.Channels.SendMessage(partition, &corepb.ChannelMessage{Body: &corepb.ChannelMessage_ExpiryOwnerCheck{ExpiryOwnerCheck: check}})
}

func (d *deletion) applyOwnerCheck(check *corepb.ExpiryOwnerCheck) {
	if !check.IsAnswer {
		if marks := slices.DeleteFunc(check.Marks, func(mark *corepb.DependentMark) bool { return !d.isOwnerAbsent(mark) }); len(marks) > 0 {
			d.sendOwnerCheck(d.base.Locator.GetPartition(marks[0].Row.Entity), &corepb.ExpiryOwnerCheck{Marks: marks, IsAnswer: true})
		}
		return
	}
	d.isOwnerCheckAnswered = true
	for _, asked := range check.Marks {
		mark := d.readMark(d.expiry, makeRowKey(asked.Row))
		if mark.GetSerial() == asked.Serial && mark.WriteCount == asked.WriteCount && slices.Equal(mark.OwnerKey, asked.OwnerKey) &&
			!d.tryDeleteDependent(mark) {
			d.storeMark(mark)
		}
	}
	d.commitDeletions()
}
