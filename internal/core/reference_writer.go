package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
)

// runReferenceWriter is runCall for a command that may write reference tables. One that changes no row commits at
// once: without a publication in progress, every partition's copy equals the master rows.
func (co *coordinator) runReferenceWriter(c *runner.Call, identity state.RequestIdentity) state.Result {
	if co.holds.IsLocked(state.ReferenceOwnerEntity) {
		runner.StepLockConflict.Record()
		return state.Result{Conflict: true, LockedEntity: state.ReferenceOwnerEntity}
	}
	seed := co.entry.DeriveSeed()
	outcome := co.runner.RunLocally(c, seed)
	changes, err := co.references.FindChanges(outcome.Writes)
	if err != nil {
		outcome.Result, outcome.Writes, outcome.Intents, outcome.Sends = nil, nil, nil, nil
		co.runner.DescribeInterruption(outcome, err)
	}
	outcome = co.sends.LimitSends(c, outcome, nil)
	if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || len(changes.Rows) == 0 {
		return co.finishCall(c, identity, outcome, seed, co.runner.GetLockedEntity())
	}

	co.metadata.LastAttemptNumber++
	attempt := &corepb.Attempt{
		Route: []uint32{uint32(co.partition)}, Number: co.metadata.LastAttemptNumber, Command: c.Command,
		CodeHash: c.Version.CodeHash[:], UnixNanos: outcome.UnixNanos, Send: c.Send, Caller: c.Caller,
	}
	if co.references.GetPeerCount() > 0 { // The publication then ends in a later entry.
		attempt.HomeSequence = co.getHomeSequence()
	}
	co.holds.AddHold(wire.Marshal(attempt), []string{state.ReferenceOwnerEntity}, &identity.RequestHash)
	outcome.ReferenceVersion = co.metadata.References.GetVersion() + 1
	decision := &auditlog.LeafInput{
		Kind: co.getDecidingLeafKind(attempt), CommandID: identity.ID, CodeHash: attempt.CodeHash, RequestHash: identity.RequestHash,
		Seed: seed, UnixNanos: outcome.UnixNanos, Outcome: outcome, Handler: c.Handler.Name, Home: c.Command.Home, Caller: c.Caller,
		Trace: c.Command.Trace,
	}
	leafIndex, leafHash := co.ledger.AppendLeaf(decision)
	outcome.Home, outcome.Number = uint32(co.partition), attempt.Number
	outcome.Decider, outcome.DeciderLeafIndex, outcome.DeciderLeafHash = uint32(co.partition), leafIndex, leafHash[:]
	co.references.BeginPublication(decision, changes)
	co.commitPublished(co.references.AdvancePublication())
	return state.Result{PendingAttempt: attempt.Number}
}

// commitPublished ends the attempt of a published outcome, which may be nil.
func (co *coordinator) commitPublished(outcome *corepb.Outcome) {
	if outcome != nil {
		co.applyOutcome(outcome, nil)
	}
}
