package partition

// The partitions of a busy node propose together, at the start of a slot of the wall clock. They
// then share one wake-up, one sync and one write to each peer, and so do their followers.
// See journal/colocated-partitions.md.

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

// MinSharingReplicas is the number of replicas on a node from which they share slots and workers.
// Fewer have large entries, so waiting for each other costs them latency and saves little.
const MinSharingReplicas = 32

// updateSlotSharing runs at each idle tick, because counting the replicas costs too much for each proposal.
func (p *Partition) updateSlotSharing() {
	p.isSharingSlots = p.config.CountReplicas != nil && p.config.CountReplicas() >= MinSharingReplicas
}

// waitForSlot reports whether the leader must wait for the pacer, and then schedules its next proposal.
// Items that have waited since an earlier slot, or that fill an entry, do not wait for other partitions.
func (l *leader) waitForSlot(itemCount int) bool {
	unixNanos := l.loop.GetUnixNanos()
	delay := l.config.Pacer.GetDelay(l.lastStampUnixNanos, unixNanos)
	if delay == 0 && itemCount < flow.MaxEntryItems && l.isSharingSlots {
		now := l.loop.GetElapsed()
		l.waitStartTime = cmp.Or(l.waitStartTime, now)
		delay = l.config.Pacer.GetDelay(unixNanos-int64(now-l.waitStartTime), unixNanos)
	}
	if delay > 0 && !l.isWaitingForSlot {
		l.isWaitingForSlot = true
		l.loop.PostAfter(delay, func() {
			l.isWaitingForSlot = false
			l.triggerPropose()
		})
	}
	return delay > 0
}
