package core

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// IsEntryBudgetSpent reports whether the last entry has spent its budget for requests or for messages.
func (m *Machine) IsEntryBudgetSpent() bool {
	return m.entry.Budget.IsSpent(state.WorkRequests) || m.entry.Budget.IsSpent(state.WorkMessages)
}

func (co *coordinator) refuseOverBudget() state.Result {
	refusal := state.NewRefusal(wire.Code_CODE_OVERLOADED,
		"earlier requests have spent the fuel or the output bytes of a log entry of partition %d", co.partition)
	refusal.IsAtCapacity = true
	return refusal
}

// findOverload returns why a message may not pass, decide or restart an attempt now, or nil.
func (co *coordinator) findOverload() *wire.Rejection {
	switch budget := &co.entry.Budget; {
	case budget.IsArchiveBacklogFull:
		return &wire.Rejection{Message: fmt.Sprintf(
			"the ledger of partition %d that waits for the archive has reached archive.max_backlog_bytes", co.partition)}
	case budget.IsSpent(state.WorkMessages):
		overload := &wire.Rejection{Message: co.refuseOverBudget().Message}
		if version.MarkedPeerOverload.AppliesAt(co.metadata.Version) {
			overload.Code = runner.ExcessLoadCode
		}
		return overload
	}
	return nil
}

// getRestartCount returns that of the attempt that a prepare continues, or that an outcome would begin. It is otherwise 0.
func (co *coordinator) getRestartCount(message *corepb.ChannelMessage) uint32 {
	outcome := message.GetOutcome()
	if outcome.GetStatus() == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ && group.ID(outcome.Home) == co.partition {
		if held := co.holds.FindHold(holds.AttemptID{Home: co.partition, Number: outcome.Number}); held != nil {
			return held.Attempt.RestartCount + 1
		}
	}
	return message.GetPrepare().GetRestartCount()
}

// applyWithinBudget takes a message with a prepare or an outcome, which it does not keep.
func (co *coordinator) applyWithinBudget(message *corepb.ChannelMessage) {
	budget, overload := &co.entry.Budget, co.findOverload()
	if overload != nil && !budget.IsArchiveBacklogFull {
		if restartCount := co.getRestartCount(message); restartCount > budget.DeferredRestartCount {
			message, budget.DeferredMessage, budget.DeferredRestartCount = budget.DeferredMessage, message.CloneVT(), restartCount
		}
	}
	co.applyAttemptMessage(message, overload)
}

// applyAttemptMessage ignores a nil message. Unless overload is nil, it begins no run and fetches no row.
func (co *coordinator) applyAttemptMessage(message *corepb.ChannelMessage, overload *wire.Rejection) {
	co.entry.Budget.Class = state.WorkMessages
	if attempt := message.GetPrepare(); attempt != nil {
		co.applyPrepare(attempt, overload)
	} else if outcome := message.GetOutcome(); outcome != nil {
		co.applyOutcome(outcome, overload)
	}
	co.entry.Budget.Class = state.WorkRequests
}
