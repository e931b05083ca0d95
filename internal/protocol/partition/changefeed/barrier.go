package changefeed

// A home acknowledges a command once it is decided, which may be before the home or another participant has logged the outcome.
// That partition then still has the command's hold, so its feed ends only after the holds that a request has found.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// feedBarrier delays one request.
type feedBarrier struct {
	request *request.Request
	read    func()
	// holds is nil once they have ended, which was no later than the entry at logIndex.
	holds    *holds.ParticipantHolds
	logIndex uint64
}

// runAfterOutcomes runs on a current leader. It calls read once this partition has committed its share of
// every command that was acknowledged before r arrived, or has released a record that r asks for.
func (f *Reader) runAfterOutcomes(r *request.Request, read func()) {
	barrier := &feedBarrier{request: r, read: read, holds: f.GetMachine().GetHolds().ListParticipantHolds()}
	f.barriers = slices.DeleteFunc(f.barriers, func(b *feedBarrier) bool { return b.request.IsAnswered() })
	switch {
	case f.advanceBarrier(barrier):
		read()
	case len(f.barriers) == maxFeedWaiterCount:
		f.Requests.Refuse(r, wire.Code_CODE_OVERLOADED,
			"%d requests for the change feed of partition %d wait for undecided transactions", maxFeedWaiterCount, f.ID)
	default:
		f.barriers = append(f.barriers, barrier)
	}
}

// advanceBarrier reports whether the request of b may proceed.
func (f *Reader) advanceBarrier(b *feedBarrier) bool {
	released := f.GetReleased()
	if read := b.request.GetFeed().GetRead(); read != nil && read.After.LeafIndex < released.TreeSize {
		return true
	}
	if b.holds != nil && b.holds.HaveEnded(f.GetMachine().GetHolds()) {
		b.holds = nil
		// Outcomes arrive on channels, and the machine has executed entries that are not committed yet.
		b.logIndex = f.FindLastChannelIndex()
	}
	return b.holds == nil && b.logIndex <= released.Position.Index
}

// wakeBarriers follows a release.
func (f *Reader) wakeBarriers() {
	releasedOfTerm := f.GetReleased()
	f.barriers = slices.DeleteFunc(f.barriers, func(b *feedBarrier) bool {
		if b.request.IsAnswered() || !f.advanceBarrier(b) {
			return b.request.IsAnswered()
		}
		f.Loop.Post(func() {
			if f.GetReleased() != releasedOfTerm {
				f.Requests.Redirect(b.request)
			} else if !b.request.IsAnswered() {
				f.runIfReadable(b.request, b.read)
			}
		})
		return true
	})
}
