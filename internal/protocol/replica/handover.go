package replica

// Leadership moves only to a peer that is current and says that it is healthy, so a
// fault that every machine shares moves nothing.

import (
	"time"

	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// drainTimeout bounds the wait for proposals in flight before a transfer.
	drainTimeout = 50 * time.Millisecond
)

var stepHandOver = probe.NewStep("replica.hand_over")

// handover is a transfer of leadership: first the application drains, then Raft transfers.
type handover struct {
	target *peer
	// isAnnounced is true once the application has seen Status.HandingOver.
	isAnnounced    bool
	isOverdue      bool
	isTransferring bool
}

func (r *Replica) isWillingToLead() bool { return !r.shutdown.isRequested && r.health.IsHealthy() }

func (r *Replica) acceptsLeadership(m *member) bool {
	return r.isWillingToLead() && m.isCaughtUp && m.isApplyCurrent && !r.health.IsApplyLate()
}

// chooseSuccessor returns the peer that should lead instead of this replica, or nil.
func (r *Replica) chooseSuccessor(m *member) *peer {
	peers := m.leadership.peers
	if isOutgoing := m.isOutgoing(); isOutgoing || !r.isWillingToLead() {
		var lastResort *peer
		for _, peer := range peers {
			if peer.acceptsLeadership && m.isCurrent(peer) {
				return peer
			} else if isOutgoing && m.isCurrent(peer) {
				lastResort = peer
			}
		}
		return lastResort
	}
	if preferred := r.findPreferredPeer(m); preferred != nil && r.health.PermitReturn(r.config.Group, preferred.raftID, preferred.readyTicks) {
		return preferred
	}
	return nil
}

func (r *Replica) advanceHandover(m *member) {
	l := m.leadership
	h := l.handover
	switch {
	case h == nil:
		if target := r.chooseSuccessor(m); target != nil {
			r.beginHandover(l, target)
		}
	case !h.isTransferring:
		isDrained := h.isAnnounced && len(l.proposals) == 0 && r.applied == r.config.Log.GetLastPosition()
		if isDrained || h.isOverdue {
			h.isTransferring = true
			m.node.TransferLeader(h.target.raftID)
		}
	case m.node.BasicStatus().LeadTransferee == 0:
		// The transfer timed out. Raft accepts the held proposals again.
		l.markSilent(h.target.node)
		l.handover = nil
		m.submitWork()
	}
}

func (r *Replica) beginHandover(l *leadership, target *peer) {
	stepHandOver.Record()
	r.health.ObserveHandover()
	if r.health.IsDiskSlow() {
		r.logger.Warn("handing over leadership because the disk is slow", "to", target.node)
	}
	h := &handover{target: target}
	l.handover = h
	r.publishStatus()
	r.config.ApplyLoop.Post(func() {
		r.tasks.post(func() {
			h.isAnnounced = true
			r.queueReady()
		})
	})
	r.tasks.postAfter(drainTimeout+r.config.RoundTrips.GetQuorumRoundTrip(r.member.voterNodes), func() {
		h.isOverdue = true
		r.queueReady()
	})
}
