package replica

import "github.com/nivara-health/quorate/internal/group"

var _ group.EpochLeaver = (*Replica)(nil)

// LeaveEpoch implements group.EpochLeaver.
func (r *Replica) LeaveEpoch(lostEpoch uint64) {
	r.post(func() {
		if r.member != nil && r.member.epoch < lostEpoch {
			r.metadata.PromisedBallot = max(r.metadata.PromisedBallot, lostEpoch<<epochShift)
			r.restartRecovery()
		}
	})
}
