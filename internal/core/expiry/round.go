package expiry

// An owner with dependents on other partitions is deleted in a round of three moves:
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

func (d *deletion) listRemotePartitions(owner *corepb.ExpiringOwner) (partitions []uint32) {
	for _, mark := range owner.Dependents {
		if partition := d.base.Locator.GetPartition(mark.Row.Entity); partition != d.base.Partition {
			partitions = append(partitions, uint32(partition))
		}
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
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

// sendMessages begins the rounds of a step.
func (d *deletion) sendMessages() {
	for _, round := range d.rounds {
		d.forwardRound(round)
	}
}

func (d *deletion) forwardRound(round *corepb.ExpiryRound) {
	next := group.ID(round.RemainingRoute[0])
	round.RemainingRoute = round.RemainingRoute[1:]
	d.Channels.SendMessage(next, &corepb.ChannelMessage{Body: &corepb.ChannelMessage_ExpiryRound{ExpiryRound: round}})
}

func (d *deletion) markDependents(round *corepb.ExpiryRound) {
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
	// A cold start of any partition begins a payment hold, during which no row is deleted.
	mayDelete := !round.IsCancelled && d.version != nil && d.expiry.Status.RetentionNanos > 0 &&
		round.Epoch == d.Lineage.GetEpoch() && round.PeerFenceUnixNanos == d.base.Metadata.PeerFenceUnixNanos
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
		round.RemainingRoute = []uint32{d.listRemotePartitions(lockedOwners[0])[0], uint32(d.base.Partition)}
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
