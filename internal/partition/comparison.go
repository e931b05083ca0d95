package partition

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/core/corepb"
)

// maxListedPeers bounds the partitions that a message names.
const maxListedPeers = 8

// getUnreadableReason says why the state may hold half of a transaction, or is empty.
func (p *Partition) getUnreadableReason() string {
	if peers := p.machine.ListUnconfirmedPeers(); len(peers) > 0 && !p.machine.IsHalted() {
		return fmt.Sprintf("the partition has had a cold start and waits for %d partitions, including %v, to confirm that no transaction was lost",
			len(peers), peers[:min(len(peers), maxListedPeers)])
	}
	return p.machine.GetHaltReason()
}

// proposeComparison logs the cursors of batch if either end waits for that after a cold start.
func (l *leader) proposeComparison(channel *peerChannel, batch *corepb.ChannelBatch) {
	loggedEpoch := max(channel.proposedEpoch, l.machine.GetChannel(channel.peer).GetPeerEpoch())
	stage := l.machine.GetBatchStage(batch)
	if stage <= max(channel.proposedStage, l.machine.GetComparisonStage(channel.peer)) && (!batch.ComparisonRequested || batch.SenderEpoch <= loggedEpoch) {
		return
	}
	channel.proposedEpoch = batch.SenderEpoch
	channel.proposedStage = max(channel.proposedStage, stage)
	cursors := batch.CloneVT()
	cursors.Messages, cursors.Positions = nil, nil
	l.addChannelBatch(cursors)
}
