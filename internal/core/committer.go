package core

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/core/expiry"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// committer gives each outcome its leaf, and passes its changes to the components that store them.
type committer struct {
	partition group.ID
	store     *state.Store
	entry     *state.Entry
	lineage   *lineage.Lineage
	ledger    *auditlog.Ledger
	dedup     *dedup.Table
	floors    *expiry.Floors
	outboxes  *outbox.Table
	payments  *outbox.Payments
	sends     *sendqueue.Queue
}

// commitOutcome appends the leaf of input, applies its changes and returns the leaf's index.
func (c *committer) commitOutcome(input *auditlog.LeafInput) uint64 {
	leafIndex, _ := c.ledger.AppendLeaf(input)
	c.applyChanges(input.Outcome, input.CodeHash, leafIndex)
	return leafIndex
}

// applyChanges requires that leafIndex is the last leaf.
func (c *committer) applyChanges(outcome *corepb.Outcome, codeHash []byte, leafIndex uint64) {
	if changes := c.ledger.GetChangeLog(); changes.IsRecording {
		changes.RecordChanges(outcome)
	}
	for _, write := range outcome.GetWrites() {
		c.store.ApplyWrite(write)
	}
	c.entry.Applied.Load.RecordWrites(outcome.GetWrites())
	c.store.History.RecordDecision(outcome)
	for _, intent := range outcome.GetIntents() {
		if len(intent.CodeHash) == 0 { // Only the intent of a callee names its version.
			intent.CodeHash = codeHash
		}
		intent.KeyMask, c.entry.UnusedKeyMask = c.entry.UnusedKeyMask, 0
		c.floors.LimitAwaitedTime(intent)
		c.outboxes.RecordCause(intent, &c.entry.LastLeafCause)
		c.outboxes.AddIntent(intent, intent.CodeHash, leafIndex)
		if intent.IsTracked() {
			c.payments.AddPayment(intent)
		}
	}
	for _, send := range outcome.GetSends() {
		c.sends.QueueNewSend(send)
	}
}

// commitRequest commits a deduplicated request and returns its answer.
func (c *committer) commitRequest(identity state.RequestIdentity, input *auditlog.LeafInput) state.Result {
	input.CommandID, input.RequestHash = identity.ID, identity.RequestHash
	leafIndex := c.commitOutcome(input)
	added := c.dedup.AddRecord(&identity)
	*added.AddReceipt() = wire.Receipt{
		Partition: uint32(c.partition), Epoch: c.lineage.GetEpoch(), LogIndex: c.entry.Index, LeafIndex: leafIndex,
		CodeHash: input.CodeHash,
	}
	added.CopyResult(input.Outcome.GetResult())
	added.Rejection = input.Outcome.GetRejection()
	return state.Result{Record: &added.DedupRecord, RequestID: [state.CommandIDBytes]byte(identity.ID)}
}

// commitDecidedRequest is commitRequest for an outcome that brings its receipt.
func (c *committer) commitDecidedRequest(identity state.RequestIdentity, input *auditlog.LeafInput, homeSequence uint64) state.Result {
	input.Kind = audit.KindParticipant
	result := c.commitRequest(identity, input)
	fillDeciderReceipt(result.Record.Receipt, input.Outcome, input.CodeHash)
	result.Record.HomeSequence = homeSequence
	return result
}
