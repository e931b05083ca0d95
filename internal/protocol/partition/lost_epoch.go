package partition

// An epoch's ID follows the wall clock in whole seconds, or runs ahead of it. After a
// rollback, a peer may therefore have logged a lost epoch with a greater ID than the
// current one, whose batches it then ignores for good. Another cold start ends that.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

const lostEpochCheckInterval = 2 * time.Second

// checkLostEpoch follows a batch for a later epoch. If this replica still leads, that epoch was lost.
func (l *leader) checkLostEpoch(laterEpoch uint64) {
	if l.loop.GetElapsed() < l.nextLostEpochCheckTime {
		return
	}
	l.nextLostEpochCheckTime = l.loop.GetElapsed() + lostEpochCheckInterval
	l.config.Replica.ConfirmRead(func(isConfirmed bool) {
		if !isConfirmed || l.isStopped() {
			return
		}
		l.config.Logger.Warn("a peer or the archive has a lost epoch with a greater ID; beginning another epoch",
			"partition", l.config.ID, "epoch", l.machine.GetLineage().GetEpoch(), "lost_epoch", laterEpoch)
		for _, node := range l.status.Voters {
			if node != l.config.NodeID {
				l.view.SendReplicaMessage(node, &corepb.PeerMessage{EndedEpoch: laterEpoch})
			}
		}
		leaveEpoch(l.config.Replica, laterEpoch)
	})
}

func leaveEpoch(replica group.Replica, lostEpoch uint64) {
	if leaver, isSupported := replica.(group.EpochLeaver); isSupported {
		leaver.LeaveEpoch(lostEpoch)
	}
}
