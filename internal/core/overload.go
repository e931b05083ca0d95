package core

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// IsEntryBudgetSpent reports whether the last entry has spent its budget for requests or for messages.
func (m *Machine) IsEntryBudgetSpent() bool {
	return m.entry.Budget.IsSpent(state.WorkRequests) || m.entry.Budget.IsSpent(state.WorkMessages)
}

func (m *Machine) refuseOverBudget() state.Result {
	refusal := state.NewRefusal(wire.Code_CODE_OVERLOADED,
		"earlier requests have spent the fuel or the output bytes of a log entry of partition %d", m.partition)
	refusal.IsAtCapacity = true
	return refusal
}

// findOverload returns why a message may not pass, decide or restart an attempt now, or nil.
func (m *Machine) findOverload() *wire.Rejection {
	switch budget := &m.entry.Budget; {
	case budget.IsArchiveBacklogFull:
		return &wire.Rejection{Message: fmt.Sprintf(
			"the ledger of partition %d that waits for the archive has reached archive.max_backlog_bytes", m.partition)}
	case budget.IsSpent(state.WorkMessages):
		return &wire.Rejection{Message: m.refuseOverBudget().Message}
	}
	return nil
}

// getRestartCount returns that of the attempt that a prepare continues, or that an outcome would begin. It is otherwise 0.
func (m *Machine) getRestartCount(message *corepb.ChannelMessage) uint32 {
	outcome := message.GetOutcome()
	if outcome.GetStatus() == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ && group.ID(outcome.Home) == m.partition {
		if held := m.holds.byAttempt[attemptID{m.partition, outcome.Number}]; held != nil {
			return held.Attempt.RestartCount + 1
		}
	}
	return message.GetPrepare().GetRestartCount()
}

// applyWithinBudget takes a message with a prepare or an outcome.
func (m *Machine) applyWithinBudget(message *corepb.ChannelMessage) {
	budget, overload := &m.entry.Budget, m.findOverload()
	if overload != nil && !budget.IsArchiveBacklogFull {
		if restartCount := m.getRestartCount(message); restartCount > budget.DeferredRestartCount {
			message, budget.DeferredMessage, budget.DeferredRestartCount = budget.DeferredMessage, message, restartCount
		}
	}
	m.applyAttemptMessage(message, overload)
}

// applyAttemptMessage ignores a nil message. Unless overload is nil, it begins no run and fetches no row.
func (m *Machine) applyAttemptMessage(message *corepb.ChannelMessage, overload *wire.Rejection) {
	m.entry.Budget.Class = state.WorkMessages
	if attempt := message.GetPrepare(); attempt != nil {
		m.applyPrepare(attempt, overload)
	} else if outcome := message.GetOutcome(); outcome != nil {
		m.applyOutcome(outcome, overload)
	}
	m.entry.Budget.Class = state.WorkRequests
}
