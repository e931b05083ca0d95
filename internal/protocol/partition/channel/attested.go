package channel

// A prototype of direct acknowledgements, for measurement only. See attestation.go in package partition.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// BuildAttestedBatch returns the messages after afterSequence from the executed entry of summary, or nil.
func (t *Table) BuildAttestedBatch(summary *core.Summary, executed channels.Summary, afterSequence uint64) *corepb.PeerMessage {
	channel := t.peers[executed.Peer]
	if channel == nil || !channel.verified || executed.Stage != channels.StageConfirmed {
		return nil
	}
	batch := t.machine.GetChannels().BuildEarlierBatch(summary, executed, afterSequence, executed.SentSequence, maxChannelBatchBytes)
	origin := batchOrigin{summary.EncodePositions(), summary.TokenPosition.Index, core.GetRootPrefix(summary.AuditRoot)}
	origin.addToBatch(batch)
	return &corepb.PeerMessage{ChannelBatch: batch, ReceiverEpoch: channel.epoch}
}

// MarkSent keeps the release from repeating the messages from afterSequence to lastSequence. A timeout still resends them.
func (t *Table) MarkSent(peer group.ID, afterSequence, lastSequence uint64) {
	if channel := t.peers[peer]; channel.sentSequence == afterSequence {
		if afterSequence <= channel.getAcknowledgedSequence() {
			channel.progressTime = t.config.Loop.GetElapsed()
		}
		channel.sentSequence = lastSequence
	}
}
