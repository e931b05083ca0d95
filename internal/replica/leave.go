package replica

import "github.com/nivara-health/quorate/internal/group"

var _ group.EpochLeaver = (*Replica)(nil)

// LeaveEpoch implements group.EpochLeaver.
func (r *Replica) LeaveEpoch(epoch uint64) {
	r.post(func() {
		if r.member != nil && r.member.epoch == epoch {
			r.restartRecovery()
		}
	})
}
