package core

// A Machine may have executed entries that never commit. Whatever leaves the partition
// is therefore built from these copies, which are taken after an entry and never change.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/reference"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/session"
)

// Summary describes a Machine after one entry.
type Summary = state.Summary

// ArchiveProgress relates an entry to the archive.
type ArchiveProgress = state.ArchiveProgress

// Summarize describes the Machine after its last entry.
func (m *Machine) Summarize() Summary {
	position := session.Position{Partition: m.partition, Epoch: m.lineage.GetEpoch(), Index: m.entry.Index}
	return Summary{
		Position:         position,
		TokenPosition:    m.lineage.GetTokenPosition(),
		OutputDigest:     m.metadata.OutputDigest,
		TreeSize:         m.ledger.GetTree().GetSize(),
		AuditRoot:        m.ledger.GetTree().GetRoot(),
		RunUnixNanos:     m.GetRunUnixNanos(),
		HaltReason:       m.channels.GetHaltReason(),
		Archive:          getArchiveProgress(m.metadata, m.lineage.ListEpochs(), &m.channels),
		PeerPositions:    m.channels.GetPositions(),
		AllChannelsAgree: m.channels.DoAllChannelsAgree(),
		HasAcceptedLoss:  m.losses.IsLossUnreleased(m.metadata.AcceptedLossEpoch),

		DecidedReferenceVersion: m.references.GetDecidedVersion(),
	}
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

// AwaitsReferenceVersion reports whether a change of the reference tables may have a receipt and is not active here yet.
// Until it is, the leader must propose no command or query, and no replica may answer a query.
func (m *Machine) AwaitsReferenceVersion() bool { return reference.AwaitsVersion(m.metadata) }

// GetRunUnixNanos returns the earliest time at which a handler can still run.
func (m *Machine) GetRunUnixNanos() int64 { return state.GetRunTime(m.metadata) }

// GetLogUnixNanos returns the latest timestamp of an applied entry, or 0.
func (m *Machine) GetLogUnixNanos() int64 { return m.metadata.LogUnixNanos }
