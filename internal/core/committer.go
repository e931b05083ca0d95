package core

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// committer gives each outcome its leaf, and passes its changes to the components that store them.
type committer struct {
	partition group.ID
	store     *state.Store
	entry     *state.Entry
	lineage   *lineage.Lineage
	ledger    *Ledger
	dedup     *dedup.Table
	outboxes  *OutboxTable
	sends     *SendQueue
}

// commitOutcome appends the leaf of input, applies its changes and returns the leaf's index.
func (c *committer) commitOutcome(input *leafInput) uint64 {
	leafIndex, _ := c.ledger.appendLeaf(input)
	c.applyChanges(input.outcome, input.codeHash, leafIndex)
	return leafIndex
}

// applyChanges requires that leafIndex is the last leaf.
func (c *committer) applyChanges(outcome *corepb.Outcome, codeHash []byte, leafIndex uint64) {
	if changes := &c.ledger.changes; changes.isRecording {
		changes.recordChanges(outcome)
	}
	for _, write := range outcome.GetWrites() {
		c.store.ApplyWrite(write)
	}
	for _, intent := range outcome.GetIntents() {
		if len(intent.CodeHash) == 0 { // Only the intent of a callee names its version.
			intent.CodeHash = codeHash
		}
		intent.KeyMask, c.entry.UnusedKeyMask = c.entry.UnusedKeyMask, 0
		c.outboxes.recordCause(intent, &c.entry.LastLeafCause)
		c.outboxes.addIntent(intent, intent.CodeHash, leafIndex)
	}
	for _, send := range outcome.GetSends() {
		c.sends.queueNewSend(send)
	}
}

// commitRequest commits a deduplicated request and returns its answer.
func (c *committer) commitRequest(identity state.RequestIdentity, input *leafInput) state.Result {
	input.commandID, input.requestHash = identity.ID, identity.RequestHash
	leafIndex := c.commitOutcome(input)
	added := c.dedup.AddRecord(&identity)
	*added.AddReceipt() = wire.Receipt{
		Partition: uint32(c.partition), Epoch: c.lineage.GetEpoch(), LogIndex: c.entry.Index, LeafIndex: leafIndex,
		CodeHash: input.codeHash,
	}
	added.CopyResult(input.outcome.GetResult())
	added.Rejection = input.outcome.GetRejection()
	return state.Result{Record: &added.DedupRecord, RequestID: [state.CommandIDBytes]byte(identity.ID)}
}

// commitDecidedRequest is commitRequest for an outcome that brings its receipt.
func (c *committer) commitDecidedRequest(identity state.RequestIdentity, input *leafInput, homeSequence uint64) state.Result {
	input.kind = audit.KindParticipant
	result := c.commitRequest(identity, input)
	fillDeciderReceipt(result.Record.Receipt, input.outcome, input.codeHash)
	result.Record.HomeSequence = homeSequence
	return result
}
