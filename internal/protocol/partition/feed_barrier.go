package partition

// A home acknowledges a command once it is decided, which may be before the home or another participant has logged the outcome.
// That partition then still has the command's hold, so its feed ends only after the holds that a request has found.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
)

// feedBarrier delays one request.
type feedBarrier struct {
	request *request
	read    func()
	// holds is nil once they have ended, which was no later than the entry at logIndex.
	holds    *core.ParticipantHolds
	logIndex uint64
}

// runAfterOutcomes runs on a current leader. It calls read once this partition has committed its share of
// every command that was acknowledged before r arrived, or has released a record that r asks for.
func (f *feedReader) runAfterOutcomes(r *request, read func()) {
	p := f.partition
	barrier := &feedBarrier{request: r, read: read, holds: p.machine.GetHolds().ListParticipantHolds()}
	f.barriers = slices.DeleteFunc(f.barriers, func(b *feedBarrier) bool { return b.request.IsAnswered() })
	switch {
	case f.advanceBarrier(barrier):
		read()
	case len(f.barriers) == maxFeedWaiterCount:
		p.requests.refuse(r, wire.Code_CODE_OVERLOADED,
			"%d requests for the change feed of partition %d wait for undecided transactions", maxFeedWaiterCount, p.config.ID)
	default:
		f.barriers = append(f.barriers, barrier)
	}
}

// advanceBarrier reports whether the request of b may proceed.
func (f *feedReader) advanceBarrier(b *feedBarrier) bool {
	p, released := f.partition, &f.partition.leader.released
	if read := b.request.GetFeed().GetRead(); read != nil && read.After.LeafIndex < released.TreeSize {
		return true
	}
	if b.holds != nil && b.holds.HaveEnded(p.machine.GetHolds()) {
		b.holds = nil
		// Outcomes arrive on channels, and the machine has executed entries that are not committed yet.
		for _, entry := range p.outputs.uncommitted {
			if len(entry.channels) > 0 {
				b.logIndex = entry.Index
			}
		}
	}
	return b.holds == nil && b.logIndex <= released.Position.Index
}

// wakeBarriers follows a release.
func (f *feedReader) wakeBarriers() {
	p, releasingLeader := f.partition, f.partition.leader
	f.barriers = slices.DeleteFunc(f.barriers, func(b *feedBarrier) bool {
		if b.request.IsAnswered() || !f.advanceBarrier(b) {
			return b.request.IsAnswered()
		}
		p.loop.Post(func() {
			if p.leader != releasingLeader {
				p.requests.redirect(b.request)
			} else if !b.request.IsAnswered() {
				p.runIfReadable(b.request, b.read)
			}
		})
		return true
	})
}
