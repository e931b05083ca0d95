package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// isReferenceWriter reports whether c is a command whose home is a reference table.
func (c *call) isReferenceWriter(metadata *corepb.Metadata) bool {
	return schema.IsReferenceEntity(c.version.Module, c.command.Home) &&
		c.handler.Kind == wire.HandlerKind_HANDLER_KIND_COMMAND && version.ReferenceTables.AppliesAt(metadata.Version)
}

// runReferenceWriter is runCall for a command that may write reference tables. One that changes no row commits at
// once: without a publication in progress, every partition's copy equals the master rows.
func (m *Machine) runReferenceWriter(c *call, identity requestIdentity) state.Result {
	if m.holds.IsLocked(referenceOwnerEntity) {
		stepLockConflict.Record()
		return state.Result{Conflict: true, LockedEntity: referenceOwnerEntity}
	}
	seed := m.entry.DeriveSeed()
	outcome := m.runner.runInEntry(c, false, func() *corepb.Outcome {
		return m.runner.runHandler(c, nil, state.GetRunTime(m.metadata), seed)
	})
	changes, err := m.references.findChanges(outcome.Writes)
	if err != nil {
		outcome.Result, outcome.Writes, outcome.Intents, outcome.Sends = nil, nil, nil, nil
		m.runner.describeInterruption(outcome, err)
	}
	outcome = m.sends.limitSends(c, outcome, nil)
	if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || len(changes.rows) == 0 {
		return m.finishCall(c, identity, outcome, seed, m.scratch.workspace.lockedEntity)
	}

	m.metadata.LastAttemptNumber++
	attempt := &corepb.Attempt{
		Route: []uint32{uint32(m.partition)}, Number: m.metadata.LastAttemptNumber, Command: c.command.CloneVT(),
		CodeHash: c.version.CodeHash[:], UnixNanos: outcome.UnixNanos, Send: c.send,
	}
	if m.references.getPeerCount() > 0 { // The publication then ends in a later entry.
		attempt.HomeSequence = m.getHomeSequence()
	}
	m.holds.addHold(&hold{&corepb.Hold{Attempt: attempt, LockedEntities: []string{referenceOwnerEntity}}, identity})
	outcome.ReferenceVersion = m.metadata.References.GetVersion() + 1
	decision := &leafInput{
		kind: m.getDecidingLeafKind(attempt), commandID: identity.id, codeHash: attempt.CodeHash, requestHash: identity.requestHash,
		seed: seed, unixNanos: outcome.UnixNanos, outcome: outcome, handler: c.handler.Name, home: c.command.Home,
	}
	leafIndex, leafHash := m.ledger.appendLeaf(decision)
	outcome.Home, outcome.Number = uint32(m.partition), attempt.Number
	outcome.Decider, outcome.DeciderLeafIndex, outcome.DeciderLeafHash = uint32(m.partition), leafIndex, leafHash[:]
	m.references.beginPublication(decision, changes)
	m.commitPublished(m.references.advancePublication())
	return state.Result{PendingAttempt: attempt.Number}
}

// commitPublished ends the attempt of a published outcome, which may be nil.
func (m *Machine) commitPublished(outcome *corepb.Outcome) {
	if outcome != nil {
		m.applyOutcome(outcome, nil)
	}
}
