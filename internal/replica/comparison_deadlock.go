package replica

// If a quorum needs the receiver of a snapshot, nothing commits until the snapshot is
// confirmed. A running replica may in turn need a commit before it can confirm anything.

import (
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/replica/membership"
)

// deadlockTicks is how long a leader fails to commit before it looks for such a replica.
const deadlockTicks = 30

// commitStall counts the consecutive ticks at which a leader had uncommitted entries and the commit index index.
type commitStall struct {
	index     uint64
	tickCount int
}

func (r *Replica) resolveComparisonDeadlock() {
	m, stall := r.member, &r.commitStall
	if m == nil || m.leadership == nil {
		*stall = commitStall{}
		return
	}
	if stall.tickCount++; m.commitIndex != stall.index || m.commitIndex == r.config.Log.GetLastPosition().Index {
		*stall = commitStall{index: m.commitIndex}
	}
	if stall.tickCount < deadlockTicks || m.leadership.handover != nil {
		return
	}
	for _, receiver := range m.leadership.peers {
		if u := receiver.upload; u != nil && u.comparison.isOwned() && membership.HoldsVote(m.configuration, u.raftID) && !u.isForced && r.unblockWitness(m, u.comparison) {
			*stall = commitStall{}
			return
		}
	}
}

// unblockWitness reports whether it has acted for a replica that c needs and that cannot reach c.position.
func (r *Replica) unblockWitness(m *member, c *comparison) bool {
	l := m.leadership
	var restartedNode group.NodeID
	var aheadPeer *peer
	witnessCount := 0
	for _, node := range r.recovery.GetNodes() {
		switch report, isRecent := r.getReport(c, node); {
		case !isRecent || l.needsSnapshot(node):
		case node == r.config.NodeID || report.status == statusHashed || report.status == statusPending && membership.HasRaftID(m.configuration, report.raftID):
			witnessCount++
		case membership.IsVoter(m.configuration, report.raftID):
			aheadPeer = l.getPeer(node)
		default:
			restartedNode = node
		}
	}
	switch {
	case witnessCount >= r.getMajority():
		return false
	case aheadPeer != nil:
		// It has applied entries that this leader does not know to be committed. As leader it announces a later position.
		r.beginHandover(l, aheadPeer)
	case restartedNode != 0:
		// Its admission cannot commit. A cold start, which follows once a majority has left, gives it a vote.
		r.logger.Warn("leaving the epoch, so that a restarted replica can confirm a snapshot", "peer", restartedNode.String())
		r.recovery.Restart()
	default:
		return false
	}
	return true
}
