package expiry

// This file replays protocol 5, and cancels the rounds that are in flight at the upgrade. Under that protocol, an owner
// with dependents on other partitions is deleted in a round of three moves:
//
//  1. The round visits those partitions. Each marks the dependents that it has.
//  2. It returns, and the owner is judged again. It is deleted if it is unchanged and its handler names the same dependents.
//     The command that has changed an owner may have written a dependent too, which has removed that mark.
//  3. A verdict makes each mark due, or releases it.
//
// No lock is held meanwhile, and the owner's partition stores nothing. One message after the deletion would be cheaper, but a
// command that has seen the owner's absence can overtake it, and write a new row under the dependent's key.

import (
	"hash/crc32"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// maxRoundRetryCount bounds the further trips of a round whose owners are locked. A step often shares the entry of a request, whose
// outcome then follows the round on the channel. Without another trip, such an owner would be locked at every return.
const maxRoundRetryCount = 3

// ApplyMessage reports whether message is one of expiry, and has then applied it.
func (s *Sweeper) ApplyMessage(message *corepb.ChannelMessage) bool {
	if budget := &s.base.Entry.Budget; message.GetExpiryRound() != nil || message.GetExpiryVerdict() != nil {
		defer func(class state.WorkClass) { budget.Class = class }(budget.Class)
		budget.Class = state.WorkMessages
	}
	switch round := message.GetExpiryRound(); {
	case len(round.GetRemainingRoute()) > 0:
		s.beginMessage(round.Floor).markDependents(round)
	case round != nil:
		s.beginMessage(round.Floor).finishRound(round)
	case message.GetExpiryVerdict() != nil:
		s.beginMessage(message.GetExpiryVerdict().Floor).applyVerdict(message.GetExpiryVerdict())
	case message.GetExpiredDependents() != nil:
		s.applyDependents(message.GetExpiredDependents())
	default:
		return false
	}
	return true
}

// isUnreachable keeps the channel to a partition that is down from growing by a message for each step.
func (d *deletion) isUnreachable(row *wire.DependentRow) bool {
	return slices.Contains(d.base.Entry.OverduePeers, uint32(d.base.Locator.GetPartition(row.Entity)))
}

// judgeOwner returns nil unless the row under key, which is below the floor, may be deleted now.
func (d *deletion) judgeOwner(key, stored []byte) *corepb.ExpiringOwner {
	unixSeconds := d.getRowTime(d.findExpiry(key), stored)
	if d.isInUse(state.GetRowEntity(key), unixSeconds) {
		return nil
	}
	decision := d.offerRow(key, stored)
	if decision == nil {
		return nil
	}
	owner := &corepb.ExpiringOwner{RowKey: key}
	for _, row := range decision.Dependents {
		owner.Dependents = append(owner.Dependents, &corepb.DependentMark{Row: row, UnixSeconds: unixSeconds})
	}
	return owner
}

// tryDeleteOwner reports whether a row that the step has found below the floor is gone, or has joined a round.
func (d *deletion) tryDeleteOwner(key, stored []byte) bool {
	if d.isDeletedAsDependent(key) {
		return true
	}
	owner := d.judgeOwner(key, stored)
	if owner == nil || slices.ContainsFunc(owner.Dependents, func(mark *corepb.DependentMark) bool { return d.isUnreachable(mark.Row) }) {
		return false
	}
	if route := d.listMarkPartitions(owner); len(route) > 0 {
		owner.RowChecksum = crc32.ChecksumIEEE(stored)
		d.addToRound(owner, route)
	} else {
		d.deleteOwner(owner)
	}
	return true
}

// deleteOwner also takes its local dependents.
func (d *deletion) deleteOwner(owner *corepb.ExpiringOwner) {
	d.deleteRow(owner.RowKey)
	for _, mark := range owner.Dependents {
		if d.base.Locator.IsLocal(mark.Row.Entity) {
			d.deleteOrMark(mark.Row)
		}
	}
}

func (d *deletion) listMarkPartitions(owner *corepb.ExpiringOwner) []uint32 {
	var rows []*wire.DependentRow
	for _, mark := range owner.Dependents {
		rows = append(rows, mark.Row)
	}
	return d.listRemotePartitions(rows)
}

func (d *deletion) addToRound(owner *corepb.ExpiringOwner, remotePartitions []uint32) {
	route := slices.Concat(remotePartitions, []uint32{uint32(d.base.Partition)})
	index := slices.IndexFunc(d.rounds, func(round *corepb.ExpiryRound) bool { return slices.Equal(round.RemainingRoute, route) })
	if index < 0 {
		index, d.rounds = len(d.rounds), append(d.rounds, &corepb.ExpiryRound{
			Floor: describeFloor(d.expiry), RemainingRoute: route, Epoch: d.Lineage.GetEpoch(), PeerFenceUnixNanos: d.base.Metadata.PeerFenceUnixNanos,
		})
	}
	d.rounds[index].Owners = append(d.rounds[index].Owners, owner)
}

// finishStep begins the rounds.
func (d *deletion) finishStep() []*corepb.Attempt {
	for _, round := range d.rounds {
		d.forwardRound(round)
	}
	return nil
}

func (d *deletion) forwardRound(round *corepb.ExpiryRound) {
	next := group.ID(round.RemainingRoute[0])
	round.RemainingRoute = round.RemainingRoute[1:]
	d.Channels.SendMessage(next, &corepb.ChannelMessage{Body: &corepb.ChannelMessage_ExpiryRound{ExpiryRound: round}})
}

func (d *deletion) markDependents(round *corepb.ExpiryRound) {
	if d.isAtomic {
		round.IsCancelled, round.RemainingRoute = true, round.RemainingRoute[len(round.RemainingRoute)-1:]
		d.forwardRound(round)
		return
	}
	for _, owner := range round.Owners {
		for _, mark := range owner.Dependents {
			if round.RetryCount == 0 && d.base.Locator.IsLocal(mark.Row.Entity) && d.base.Store.Get(makeRowKey(mark.Row)) != nil {
				mark.Serial = d.markRow(mark.CloneVT()).Serial
			}
		}
	}
	if route := round.RemainingRoute; len(route) > 1 && slices.Contains(d.base.Entry.OverduePeers, route[0]) {
		round.IsCancelled, round.RemainingRoute = true, route[len(route)-1:]
	}
	d.forwardRound(round)
}

func (d *deletion) finishRound(round *corepb.ExpiryRound) {
	mayDelete := !round.IsCancelled && !d.isAtomic && d.mayFinishDeletions(round.Epoch, round.PeerFenceUnixNanos)
	marksByPartition := map[group.ID][]*corepb.DependentMark{}
	var lockedOwners []*corepb.ExpiringOwner
	for _, owner := range round.Owners {
		if mayDelete && round.RetryCount < maxRoundRetryCount && d.Holds.IsLocked(state.GetRowEntity(owner.RowKey)) {
			lockedOwners = append(lockedOwners, owner)
			continue
		}
		isDeleted := mayDelete && d.tryDeleteMarkedOwner(owner)
		for _, mark := range owner.Dependents {
			if partition := d.base.Locator.GetPartition(mark.Row.Entity); mark.Serial != 0 {
				mark.IsDue = isDeleted
				marksByPartition[partition] = append(marksByPartition[partition], mark)
			}
		}
	}
	d.commitDeletions()
	for _, partition := range slices.Sorted(maps.Keys(marksByPartition)) {
		verdict := &corepb.ExpiryVerdict{Floor: describeFloor(d.expiry), Marks: marksByPartition[partition]}
		d.Channels.SendMessage(partition, &corepb.ChannelMessage{Body: &corepb.ChannelMessage_ExpiryVerdict{ExpiryVerdict: verdict}})
	}
	if len(lockedOwners) > 0 {
		round.Owners, round.RetryCount = lockedOwners, round.RetryCount+1
		round.RemainingRoute = []uint32{d.listMarkPartitions(lockedOwners[0])[0], uint32(d.base.Partition)}
		d.forwardRound(round)
	}
}

func (d *deletion) tryDeleteMarkedOwner(marked *corepb.ExpiringOwner) bool {
	stored := d.base.Store.Get(marked.RowKey)
	if stored == nil || crc32.ChecksumIEEE(stored) != marked.RowChecksum || !d.isBelowFloor(d.findExpiry(marked.RowKey), stored) || !d.hasFuel() {
		return false
	}
	owner := d.judgeOwner(slices.Clone(marked.RowKey), slices.Clone(stored))
	if owner == nil || !slices.EqualFunc(owner.Dependents, marked.Dependents, isSameDependent) {
		return false
	}
	d.deleteOwner(owner)
	return true
}

func isSameDependent(a, b *corepb.DependentMark) bool {
	return a.UnixSeconds == b.UnixSeconds && a.Row.NeedsCheck == b.Row.NeedsCheck && slices.Equal(makeRowKey(a.Row), makeRowKey(b.Row))
}

func (d *deletion) applyVerdict(verdict *corepb.ExpiryVerdict) {
	for _, named := range verdict.Marks {
		rowKey := makeRowKey(named.Row)
		mark := d.readMark(d.expiry, rowKey)
		if mark.GetSerial() != named.Serial {
			continue
		}
		if named.IsDue {
			d.setMarkDue(mark)
		}
		switch mark.RoundCount--; {
		case named.IsDue && d.tryDeleteDependent(mark): // The deletion has removed the mark.
		case mark.IsDue || mark.RoundCount > 0:
			d.storeMark(mark)
		default:
			d.removeMark(d.expiry, rowKey)
		}
	}
	d.commitDeletions()
}
