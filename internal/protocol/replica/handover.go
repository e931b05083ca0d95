package replica

// Leadership moves only to a peer that is current and says that it is healthy, so a
// fault that every machine shares moves nothing.

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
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

// takeover is a leader's MsgTimeoutNow at its successor. Raft drops that while a committed change of configuration is
// unapplied, and the leader would then refuse commands for a whole lease. To Raft, repeating it is only a duplicate message.
type takeover struct {
	order       *raftpb.Message
	arrivalTick int
}

func (r *Replica) isWillingToLead() bool { return !r.shutdown.isRequested && r.health.IsHealthy() }

func (r *Replica) acceptsLeadership(m *member) bool {
	return r.isWillingToLead() && m.isCaughtUp && m.isApplyCurrent && !r.health.IsApplyLate() &&
		!r.config.ReplayMonitor.isReplaying(r.config.RaftLoop.GetElapsed())
}

// chooseSuccessor returns the peer that should lead instead of this replica, or nil.
func (r *Replica) chooseSuccessor(m *member) *peer {
	if successor := m.leadership.commits.successor; successor != nil {
		return successor
	}
	peers := m.leadership.peers
	if isOutgoing := m.isOutgoing(); isOutgoing || r.shutdown.isRequested || r.health.ShouldHandOver(m.hasSpareVoter()) {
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
	// A drain would also wait for the entries of a change of configuration, without commands.
	if len(m.configuration.OutgoingVoters) > 0 || r.applied.Index < m.leadership.configurationChangeIndex {
		return nil
	}
	// Each new leader would contact every partition again.
	if (electionHost{r, m}).IsStarting() {
		return nil
	}
	if preferred := r.findPreferredPeer(m); preferred != nil && r.health.PermitReturn(r.config.Group, preferred.raftID, preferred.readyTicks) {
		return preferred
	}
	return nil
}

// hasSpareVoter reports whether a majority of the voters responds without this leader.
func (m *member) hasSpareVoter() bool {
	respondingCount := 0
	for _, peer := range m.leadership.peers {
		if peer.silentTicks < currentTicks && membership.IsVoter(m.configuration, peer.raftID) {
			respondingCount++
		}
	}
	return respondingCount > len(m.voterNodes)/2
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
			if l.commits.successor != nil {
				h.target = l.commits.successor
				l.commits.orderCampaign(r, m)
			}
			m.node.TransferLeader(h.target.raftID)
		}
	case m.node.BasicStatus().LeadTransferee == 0:
		// The transfer timed out. Raft accepts the held proposals again.
		l.markSilent(h.target.node)
		l.handover, l.commits.successor = nil, nil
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
	timeout := drainTimeout
	if l.commits.successor == nil {
		timeout += r.config.RoundTrips.GetQuorumRoundTrip(r.member.voterNodes)
	}
	r.tasks.postAfter(timeout, func() {
		h.isOverdue = true
		r.queueReady()
	})
}

// advanceTakeover steps the order until the member campaigns, or until the leader is about to give up the transfer.
func (r *Replica) advanceTakeover(m *member) {
	order := m.takeover.order
	if order == nil {
		return
	}
	if !r.canCampaign(m) || r.health.GetTickCount()-m.takeover.arrivalTick > health.ResponsiveTicks {
		m.takeover.order = nil
		return
	}
	_ = m.node.Step(order) // Fails only for a response.
	if status := m.node.BasicStatus(); status.RaftState != raft.StateFollower || status.GetTerm() != order.GetTerm() {
		m.takeover.order = nil
	}
}
