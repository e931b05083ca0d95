package replica

// Leadership moves only to a peer that is current and says that it is fit, so a
// fault that every machine shares moves nothing.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/probe"
)

const (
	// slowWriteDelay is the least delay behind the quorum that makes a log write slow.
	slowWriteDelay = 50 * time.Millisecond
	// slowDiskScore is the evidence that marks a disk as slow. A tick with a slow write adds 2, any other subtracts 1.
	slowDiskScore = 8
	// slowDiskTicks is how long a disk stays marked. It doubles each time that it costs leadership.
	slowDiskTicks = 100
	// preferredReadyTicks is how long the preferred node must be ready before it gets leadership back.
	preferredReadyTicks = 20
	// maxBackoffShift bounds the doubling of slowDiskTicks and preferredReadyTicks.
	maxBackoffShift = 6
	// backoffResetTicks without a handover clear that doubling.
	backoffResetTicks = 9000
	// drainTimeout bounds the wait for proposals in flight before a transfer.
	drainTimeout = 50 * time.Millisecond
	// shutdownSearchTicks bounds a stopping leader's wait for a successor, and shutdownTicks the whole handover.
	shutdownSearchTicks = 3
	shutdownTicks       = 15
)

var (
	stepHandOver = probe.NewStep("replica.hand_over")
	stepSlowDisk = probe.NewStep("replica.slow_disk")
)

// fitness holds the reasons for which this replica should not lead.
type fitness struct {
	isIneligible bool

	diskScore         int
	diskSlowUntilTick int
	diskBackoffShift  int

	// returnBackoffShift counts the recent handovers to returnTargetID, the preferred node.
	returnBackoffShift int
	returnTargetID     uint64
	lastHandoverTick   int

	isStopping    bool
	wasLeading    bool
	stopTick      int
	stopCallbacks []func()
}

// handover is a transfer of leadership: first the application drains, then Raft transfers.
type handover struct {
	target *peer
	// isAnnounced is true once the application has seen Status.HandingOver.
	isAnnounced    bool
	isOverdue      bool
	isTransferring bool
}

func (r *Replica) isDiskSlow() bool { return r.tickCount < r.fitness.diskSlowUntilTick }

func (r *Replica) isFitToLead() bool {
	return !r.fitness.isStopping && !r.fitness.isIneligible && !r.isDiskSlow() && !r.isApplyStalled()
}

func (r *Replica) acceptsLeadership(m *member) bool {
	return r.isFitToLead() && m.isCaughtUp && m.isApplyCurrent && !r.isApplyLate()
}

// markCommittedWrites records the time at which unfinished writes were overtaken by commitIndex.
func (r *Replica) markCommittedWrites(commitIndex uint64) {
	for _, write := range slices.Backward(r.writes) {
		if write.commitTime != 0 {
			return
		}
		if write.lastIndex != 0 && write.lastIndex <= commitIndex {
			write.commitTime = r.config.RaftLoop.GetElapsed()
		}
	}
}

// isSlow reports whether the write has taken slowWriteDelay more than twice the quorum's time.
func (w *pendingWrite) isSlow(now time.Duration) bool {
	return w.commitTime != 0 && now-w.startTime > slowWriteDelay+2*(w.commitTime-w.startTime)
}

// checkDisk compares this disk with the quorum's, so that load on all of them is not a fault.
func (r *Replica) checkDisk() {
	f := &r.fitness
	if r.tickCount-f.lastHandoverTick > backoffResetTicks {
		f.diskBackoffShift, f.returnBackoffShift = 0, 0
	}
	if len(r.writes) == 0 || !r.writes[0].isSlow(r.config.RaftLoop.GetElapsed()) {
		f.diskScore = max(f.diskScore-1, 0)
		return
	}
	if f.diskScore = min(f.diskScore+2, slowDiskScore); f.diskScore == slowDiskScore {
		stepSlowDisk.Record()
		f.diskSlowUntilTick = r.tickCount + slowDiskTicks<<f.diskBackoffShift
	}
}

// chooseSuccessor returns the peer that should lead instead of this replica, or nil.
func (r *Replica) chooseSuccessor(m *member) *peer {
	f, peers := &r.fitness, m.leadership.peers
	if isOutgoing := r.isOutgoing(m); isOutgoing || !r.isFitToLead() {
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
	if len(r.recovery.GetTarget()) == 0 || r.recovery.GetTarget()[0] == r.config.NodeID {
		return nil
	}
	preferred := peers[0]
	if preferred.raftID != f.returnTargetID {
		f.returnTargetID, f.returnBackoffShift = preferred.raftID, 0
	}
	// The offset keeps the groups of one node from moving at the same moment.
	if preferred.readyTicks < preferredReadyTicks<<f.returnBackoffShift+int(r.config.Group)%preferredReadyTicks {
		return nil
	}
	f.returnBackoffShift = min(f.returnBackoffShift+1, maxBackoffShift)
	return preferred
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
		r.submitWork(m)
	}
}

func (r *Replica) beginHandover(l *leadership, target *peer) {
	stepHandOver.Record()
	f := &r.fitness
	f.lastHandoverTick = r.tickCount
	if r.isDiskSlow() {
		r.logger.Warn("handing over leadership because the disk is slow", "to", target.node)
		f.diskBackoffShift = min(f.diskBackoffShift+1, maxBackoffShift)
	}
	h := &handover{target: target}
	l.handover = h
	r.publishStatus()
	r.config.ApplyLoop.Post(func() {
		r.post(func() {
			h.isAnnounced = true
			r.queueReady()
		})
	})
	r.postAfter(drainTimeout, func() {
		h.isOverdue = true
		r.queueReady()
	})
}

// finishShutdown calls the callbacks of HandOver once waiting longer is of no use.
func (r *Replica) finishShutdown() {
	f, m := &r.fitness, r.member
	if len(f.stopCallbacks) == 0 {
		return
	}
	if elapsedTicks := r.tickCount - f.stopTick; f.wasLeading && m != nil && elapsedTicks < shutdownTicks {
		l := m.leadership
		isSearching := l != nil && len(l.peers) > 0 && elapsedTicks < shutdownSearchTicks
		if m.leaderID == 0 || isSearching || l != nil && l.handover != nil {
			return
		}
	}
	callbacks := f.stopCallbacks
	f.stopCallbacks = nil
	for _, done := range callbacks {
		done()
	}
}
