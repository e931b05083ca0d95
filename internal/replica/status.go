package replica

import (
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/replica/membership"
)

// statusPublisher tells the application and operators about the replica.
type statusPublisher struct {
	replica *Replica
	// status is the last one that was posted to the apply loop. It belongs to the raft loop.
	status group.Status
	// details is never nil. Any goroutine may read it.
	details atomic.Pointer[Details]
}

// reportStalledStatus lets the node route requests to the new leader while status waits
// for the apply loop. Call it before posting status, whose own report then follows this one.
func (p *statusPublisher) reportStalledStatus(status group.Status) {
	r := p.replica
	if r.health.IsApplyStalled() && !status.Leading && r.config.OnStatus != nil {
		status.CaughtUp = false
		r.config.OnStatus(status)
	}
}

// publishStatus posts a changed status to the apply loop, behind the entries dispatched so far.
func (p *statusPublisher) publishStatus() {
	r := p.replica
	var status group.Status
	if m := r.member; m != nil {
		status = group.Status{
			Leader: membership.GetNodeID(m.leaderID), Term: m.term,
			Voters: m.voterNodes, ReplacingVoter: m.isReplacingVoter,
		}
		if l := m.leadership; l != nil {
			status.Leading = r.dispatched.Term == m.term
			status.HandingOver = l.handover != nil
			status.CurrentNodes = l.currentNodes
		}
		m.isCaughtUp = m.isCaughtUp || status.Leading || m.hasRejoined(r.dispatched.Index)
		status.CaughtUp = m.isCaughtUp
	}
	if !isStatusEqual(status, p.status) {
		p.status = status
		p.reportStalledStatus(status)
		published := status
		r.config.ApplyLoop.Post(func() { r.applier.updateStatus(published) })
	}
}

func isStatusEqual(a, b group.Status) bool {
	return a.Leader == b.Leader && a.Term == b.Term && a.Leading == b.Leading &&
		a.CaughtUp == b.CaughtUp && a.HandingOver == b.HandingOver && a.ReplacingVoter == b.ReplacingVoter &&
		slices.Equal(a.Voters, b.Voters) && slices.Equal(a.CurrentNodes, b.CurrentNodes)
}

func (p *statusPublisher) getPhase() Phase {
	r := p.replica
	switch {
	case r.tasks.hasFailed:
		return PhaseFailed
	case r.member != nil:
		return PhaseMember
	case r.recovery.IsFrozen():
		return PhaseFrozen
	case r.recovery.IsRetired():
		return PhaseRetired
	}
	return PhaseRecovering
}

func (p *statusPublisher) publishDetails() {
	r := p.replica
	details := Details{
		Phase:        p.getPhase(),
		LastIndex:    r.config.Log.GetLastPosition().Index,
		CommitIndex:  r.dispatched.Index,
		AppliedIndex: r.applied.Index,
		Complete:     r.recovery.IsComplete(),
		Required:     r.recovery.IsRequired(),
	}
	if m := r.member; m != nil {
		details.Epoch, details.CommitIndex = m.epoch, max(m.commitIndex, r.dispatched.Index)
		details.FirstIndex, _ = r.config.Log.FirstIndex() // Never fails.
		details.HasAppliedBacklog = m.isCaughtUp && r.GetStatus().CaughtUp &&
			(m.isApplyCurrent || p.details.Load().HasAppliedBacklog)
	}
	if details != *p.details.Load() {
		changed := details
		p.details.Store(&changed)
	}
}
