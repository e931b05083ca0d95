package core

// A Machine may have executed entries that never commit. Whatever leaves the partition
// is therefore built from these copies, which are taken after an entry and never change.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/session"
)

// Summary describes a Machine after one entry.
type Summary struct {
	// Position has no term, so its Index is the log index of the entry.
	Position session.Position
	// TokenPosition identifies the same state in session tokens and cursors.
	TokenPosition session.Position
	OutputDigest  uint64
	TreeSize      uint64
	AuditRoot     []byte
	// RunUnixNanos is not before the time of any run whose result the state has.
	RunUnixNanos int64
	// HaltReason is empty unless the partition has halted.
	HaltReason string
	Archive    ArchiveProgress

	// peerPositions is a session token.
	peerPositions    []byte
	allChannelsAgree bool
}

// Summarize describes the Machine after its last entry.
func (m *Machine) Summarize() Summary {
	position := session.Position{Partition: m.partition, Epoch: m.lineage.GetEpoch(), Index: m.entry.Index}
	return Summary{
		Position:         position,
		TokenPosition:    m.lineage.GetTokenPosition(),
		OutputDigest:     m.metadata.OutputDigest,
		TreeSize:         m.ledger.tree.GetSize(),
		AuditRoot:        m.ledger.tree.GetRoot(),
		RunUnixNanos:     m.GetRunUnixNanos(),
		HaltReason:       m.channels.GetHaltReason(),
		Archive:          m.getArchiveProgress(),
		peerPositions:    m.channels.positions.GetToken(),
		allChannelsAgree: !m.channels.IsHalted() && !m.channels.comparison.hasUncomparedPeer,
	}
}

// EncodePositions returns a token with the partition's position, and every position of another that it has seen.
func (s Summary) EncodePositions() []byte {
	return session.AddNewestPositions(s.peerPositions, s.TokenPosition)
}

// EncodeSessionToken is EncodePositions with unixNanos as the session's time.
func (s Summary) EncodeSessionToken(unixNanos int64) []byte {
	return session.AddNewestPositions(s.peerPositions, s.TokenPosition, session.NewTimePosition(unixNanos))
}

// GetPositions is EncodePositions, decoded.
func (s Summary) GetPositions() session.Vector {
	positions, _ := session.Decode(s.EncodePositions()) // Encode has written the token.
	return positions
}

// BuildChannelBatch returns a batch for peer with the unacknowledged messages
// in (afterSequence, lastSequence], up to about maxBytes. Check Err afterwards.
func (m *Machine) BuildChannelBatch(
	peer group.ID, afterSequence, lastSequence uint64, maxBytes int,
) *corepb.ChannelBatch {
	summary, channel := m.Summarize(), m.channels.SummarizeChannel(peer)
	batch := m.channels.BuildEarlierBatch(&summary, channel, afterSequence, lastSequence, maxBytes)
	if len(batch.Messages) > 0 {
		batch.Positions = summary.EncodePositions()
	}
	return batch
}

// ChannelSummary describes one channel after one entry.
type ChannelSummary struct {
	Peer         group.ID
	SentSequence uint64
	Received     *corepb.ChannelCursor
	PeerEpoch    uint64
	Mismatch     bool
	Stage        ComparisonStage
}

// SummarizeChannel describes the channel with peer after the last entry.
func (t *ChannelTable) SummarizeChannel(peer group.ID) ChannelSummary {
	channel := t.GetChannel(peer)
	return ChannelSummary{
		Peer: peer, SentSequence: channel.GetSent().GetSequence(), Received: channel.GetReceived(),
		PeerEpoch: channel.GetPeerEpoch(), Mismatch: channel.GetMismatch(), Stage: t.GetComparisonStage(peer),
	}
}

// CopyOutboxes returns the outboxes after the last entry, sorted by gateway.
func (o *OutboxTable) CopyOutboxes() (outboxes []*wire.OutboxState) {
	for _, outbox := range o.states {
		outboxes = append(outboxes, outbox.CloneVT())
	}
	return outboxes
}

// GetRunUnixNanos returns the earliest time at which a handler can still run.
func (m *Machine) GetRunUnixNanos() int64 { return state.GetRunTime(m.metadata) }

// GetLogUnixNanos returns the latest timestamp of an applied entry, or 0.
func (m *Machine) GetLogUnixNanos() int64 { return m.metadata.LogUnixNanos }
