package partition

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
)

// copyOutputs adds what the leader may use once entry is released.
func (l *leader) copyOutputs(entry *release.Entry, peers []group.ID, areOutboxesChanged bool) {
	entry.OnRelease = l.onRelease
	entry.NeedsRelease, entry.Channels = true, make([]channels.Summary, len(peers))
	for index, peer := range peers {
		entry.Channels[index] = l.machine.GetChannels().SummarizeChannel(peer)
	}
	entry.PaymentHolds = l.paymentHolds.ListPaymentHolds()
	if areOutboxesChanged {
		entry.Outboxes = l.machine.GetOutboxes().CopyOutboxes()
	}
}

// releaseEntry lets channel messages, intents, checkpoints and archive segments leave.
func (l *leader) releaseEntry(entry *release.Entry) {
	if l.isStopped() {
		return
	}
	l.released = entry.Summary
	l.channels.Release(&entry.Summary, entry.Channels)
	l.effects.RecordRelease(entry.Outboxes, entry.PaymentHolds)
	l.collector.Release(entry.Summary.TreeSize, entry.Summary.AuditRoot)
	l.triggerPropose()
	l.archiving.UpdateArchive()
	l.feedReader.WakeWaiters(entry.Summary.TreeSize)
}
