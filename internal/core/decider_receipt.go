package core

// From protocol 4, a receipt names the leaf of the entry in which the handler ran, so a restore keeps or loses a
// command and its receipt together. The home's leaf of a transaction is in a later entry, which a restore may cut off
// while it keeps the decision. The home could then only answer with another receipt. models/receipt.pml checks both.
//
// The deciding leaf has the kind audit.KindCommand, and the home's that of a participant. A home that also decides
// appends both its leaves in one entry, and keeps the kinds of the earlier protocols.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

func hasDeciderReceipts(metadata *corepb.Metadata) bool {
	return version.DeciderReceipts.AppliesAt(metadata.Version)
}

// HasDeciderReceipts reports whether the receipt of a command of this home may name another partition.
func (m *Machine) HasDeciderReceipts() bool { return hasDeciderReceipts(m.metadata) }

// getHomeSequence returns Attempt.home_sequence for a command that this home commits in another entry than the deciding one.
// The home's leaf of the command lies above it, and those of the entity's earlier commands below.
func (co *coordinator) getHomeSequence() uint64 {
	if !hasDeciderReceipts(co.metadata) {
		return 0
	}
	return co.ledger.GetTree().GetSize()
}

// isDecisionTheReceipt runs on the decider. Partitions adopt an upgrade one by one, so it requires protocol 4 on the home and here.
func (co *coordinator) isDecisionTheReceipt(attempt *corepb.Attempt) bool {
	return attempt.HomeSequence != 0 && hasDeciderReceipts(co.metadata)
}

func (co *coordinator) getDecidingLeafKind(attempt *corepb.Attempt) audit.LeafKind {
	if co.isDecisionTheReceipt(attempt) {
		return audit.KindCommand
	}
	return audit.KindDecision
}

// completeDecisions adds the current entry to the outcomes that it has decided. It requires that the entry's root has been computed.
func (m *Machine) completeDecisions() {
	if !m.channels.HasDeferredMessages() && !m.references.NeedsDecidingEntry {
		return
	}
	entry := &m.scratch.decidingEntry
	*entry = corepb.DecidingEntry{
		Epoch: m.lineage.GetEpoch(), LogIndex: m.entry.Index, TreeSize: m.ledger.GetTree().GetSize(), AuditRoot: m.ledger.GetTree().GetRoot(),
	}
	m.channels.StoreDeferredMessages(entry)
	m.references.StoreDecidingEntry(entry)
}

// fillDeciderReceipt requires that outcome has a deciding entry.
func fillDeciderReceipt(receipt *wire.Receipt, outcome *corepb.Outcome, codeHash []byte) {
	entry := outcome.DecidingEntry
	*receipt = wire.Receipt{
		Partition: outcome.Decider, Epoch: entry.Epoch, LogIndex: entry.LogIndex, LeafIndex: outcome.DeciderLeafIndex,
		TreeSize: entry.TreeSize, AuditRoot: entry.AuditRoot, CodeHash: codeHash,
	}
}

// ListDecidedCompletions returns the completions that an entry with batch will report, and that batch alone fixes. They alias it.
// sender has what their session token needs: the decider has merged the positions of the prepares along the route.
func (m *Machine) ListDecidedCompletions(batch *corepb.ChannelBatch) (completions []state.Completion, sender Summary) {
	position := session.Position{Partition: group.ID(batch.Sender), Epoch: batch.SenderEpoch}
	sender = Summary{Position: position, TokenPosition: position, PeerPositions: batch.Positions}
	for _, encoded := range batch.Messages {
		message, err := m.scratch.messageDecoder.DecodeMessage(encoded)
		if err != nil || message.GetOutcome().GetDecidingEntry() == nil {
			continue
		}
		outcome := message.GetOutcome()
		held := m.holds.FindHold(holds.AttemptID{Home: group.ID(outcome.Home), Number: outcome.Number})
		if held == nil {
			continue
		}
		sender.RunUnixNanos = max(sender.RunUnixNanos, outcome.UnixNanos)
		record := &dedup.AddedRecord{}
		fillDeciderReceipt(record.AddReceipt(), outcome, held.Attempt.CodeHash)
		record.HomeSequence = held.Attempt.HomeSequence
		record.Result, record.Rejection = outcome.Result, outcome.Rejection
		result := state.Result{Record: &record.DedupRecord, RequestID: held.Identity.DedupKey.ID}
		completions = append(completions, state.Completion{Attempt: outcome.Number, Result: result})
	}
	return completions, sender
}
