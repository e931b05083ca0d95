package channels

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Summary describes one channel after one entry.
type Summary struct {
	SentSequence uint64
	Received     *corepb.ChannelCursor
	PeerEpoch    uint64
	Peer         group.ID
	Mismatch     bool
	Stage        ComparisonStage
}

// SummarizeChannel describes the channel with peer after the last entry.
func (t *Table) SummarizeChannel(peer group.ID) Summary {
	channel := t.GetChannel(peer)
	return Summary{
		Peer: peer, SentSequence: channel.GetSent().GetSequence(), Received: copyCursor(channel.GetReceived()),
		PeerEpoch: channel.GetPeerEpoch(), Mismatch: channel.GetMismatch(), Stage: t.GetComparisonStage(peer),
	}
}

// recordPeerEntry keeps the evidence with which a replica of the sender can archive without a leader.
// It precedes the update of channel.PeerEpoch.
func (t *Table) recordPeerEntry(channel *corepb.Channel, batch *corepb.ChannelBatch) {
	if version.OutputCommit.AppliesAt(t.metadata.Version) && (batch.SenderEpoch > channel.PeerEpoch || batch.SenderIndex > channel.PeerIndex) {
		channel.PeerIndex, channel.PeerRootPrefix = batch.SenderIndex, batch.SenderRootPrefix
	}
}

// GetPeerPosition returns the last entry of peer from which a logged batch was built. Its Index is 0 if that is unknown.
func (t *Table) GetPeerPosition(peer group.ID) session.Position {
	channel := t.GetChannel(peer)
	return session.Position{Partition: peer, Epoch: channel.GetPeerEpoch(), Index: channel.GetPeerIndex()}
}

// MayPrecedePeerFence reports whether id may be before the fence of another partition. The result may differ between replicas.
func (t *Table) MayPrecedePeerFence(id []byte) bool {
	return state.IsIDBefore(id, max(t.maxPeerFenceUnixNanos, t.metadata.PeerFenceUnixNanos))
}

// estimatePeerFence takes a batch before channel records its epoch. That epoch began before the current entry.
func (t *Table) estimatePeerFence(channel *corepb.Channel, batch *corepb.ChannelBatch) {
	if batch.SenderEpoch > channel.PeerEpoch && batch.ComparisonRequested {
		t.maxPeerFenceUnixNanos = t.metadata.LogUnixNanos + state.MaxClockSkewNanos + state.FenceMarginNanos
		if version.FenceCorrection.AppliesAt(t.metadata.Version) {
			t.metadata.PeerFenceUnixNanos = t.maxPeerFenceUnixNanos
		}
	}
}
