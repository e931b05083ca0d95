package core

// A leader bounds an entry's input, but only a run shows its fuel and its output. From protocol 3, an entry therefore
// has a budget of both, so that every replica can apply whatever is logged. Work that has begun always finishes: a
// request, message, send or callback is compared with the budget once, before its first run or fetch of rows.

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// budgetFuel is about 100 ms.
	budgetFuel  = 250_000_000
	budgetBytes = 16 << 20
)

// workClass selects a budget. Each has its own, so that none starves another.
type workClass int

const (
	workRequests workClass = iota
	workMessages
	workCallbacks
	workSends
	// workSpeculation limits the workers, under their mutex. It differs between replicas, and changes no result.
	workSpeculation
	workClassCount
)

type workUsage struct {
	fuel      uint64
	byteCount int
}

// entryBudget is renewed for each entry.
type entryBudget struct {
	isEnabled, isArchiveBacklogFull bool
	// class is that of the current work.
	class  workClass
	usages [workClassCount]workUsage
	// deferredMessage is the refused message whose attempt has the most restarts. It is applied after the
	// entry's items, so that overload cannot make every attempt start again before any has finished.
	deferredMessage      *corepb.ChannelMessage
	deferredRestartCount uint32
}

func newEntryBudget(protocolVersion uint32, entry *corepb.Entry) entryBudget {
	isEnabled := version.EntryBudgets.AppliesAt(protocolVersion)
	return entryBudget{isEnabled: isEnabled, isArchiveBacklogFull: isEnabled && entry.IsArchiveBacklogFull}
}

func (b *entryBudget) isSpent(class workClass) bool {
	return b.isEnabled && (b.usages[class].fuel >= budgetFuel || b.usages[class].byteCount >= budgetBytes)
}

func (b *entryBudget) chargeRun(class workClass, outcome *corepb.Outcome, consumedFuel uint64) {
	b.usages[class].fuel += consumedFuel
	b.chargeBytes(class, outcome.SizeVT())
}

func (b *entryBudget) chargeBytes(class workClass, byteCount int) {
	b.usages[class].byteCount += byteCount
}

// getCallbackClass puts a callback that has waited in the send queue with the sends.
func (b *entryBudget) getCallbackClass() workClass {
	if b.class == workSends {
		return workSends
	}
	return workCallbacks
}

// IsEntryBudgetSpent reports whether the last entry has spent its budget for requests or for messages.
func (m *Machine) IsEntryBudgetSpent() bool {
	return m.entry.budget.isSpent(workRequests) || m.entry.budget.isSpent(workMessages)
}

func (m *Machine) refuseOverBudget() Result {
	refusal := newRefusal(wire.Code_CODE_OVERLOADED,
		"earlier requests have spent the fuel or the output bytes of a log entry of partition %d", m.partition)
	refusal.IsAtCapacity = true
	return refusal
}

// findOverload returns why a message may not pass, decide or restart an attempt now, or nil.
func (m *Machine) findOverload() *wire.Rejection {
	switch budget := &m.entry.budget; {
	case budget.isArchiveBacklogFull:
		return &wire.Rejection{Message: fmt.Sprintf(
			"the ledger of partition %d that waits for the archive has reached archive.max_backlog_bytes", m.partition)}
	case budget.isSpent(workMessages):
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
	budget, overload := &m.entry.budget, m.findOverload()
	if overload != nil && !budget.isArchiveBacklogFull {
		if restartCount := m.getRestartCount(message); restartCount > budget.deferredRestartCount {
			message, budget.deferredMessage, budget.deferredRestartCount = budget.deferredMessage, message, restartCount
		}
	}
	m.applyAttemptMessage(message, overload)
}

// applyAttemptMessage ignores a nil message. Unless overload is nil, it begins no run and fetches no row.
func (m *Machine) applyAttemptMessage(message *corepb.ChannelMessage, overload *wire.Rejection) {
	m.entry.budget.class = workMessages
	if attempt := message.GetPrepare(); attempt != nil {
		m.applyPrepare(attempt, overload)
	} else if outcome := message.GetOutcome(); outcome != nil {
		m.applyOutcome(outcome, overload)
	}
	m.entry.budget.class = workRequests
}
