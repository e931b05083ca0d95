package partition

// This file connects a leader to package flow.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

const maxOperationNoteBytes = 256

func getPriority(message *wire.Request) flow.Priority {
	switch {
	case message.GetEffectOperation().GetAction() == wire.EffectAction_EFFECT_ACTION_ANNOUNCE:
		return flow.PriorityBatch // A day's events come at once, and their gateway repeats a refused one.
	case message.GetCommand() == nil && message.GetQuery() == nil:
		return flow.PriorityOperator
	case message.BatchPriority:
		return flow.PriorityBatch
	case message.GetQuery().GetIndexInputs() != nil || message.GetQuery().GetIndexScan() != nil:
		// The query's first run was admitted, and one refusal of its requests to all partitions would waste the others.
		return flow.PriorityLaterRound
	}
	return flow.PriorityNormal
}

// admit queues r for the next entry, or refuses it.
func (l *leader) admit(r *request.Request) {
	if l.effects.RefuseOperation(r) || l.effects.DeferEscalation(r, l.enqueue) {
		return
	}
	if !l.adoptDeploymentProtocol(r) {
		return
	}
	if noteBytes := len(r.GetEffectOperation().GetNote()); noteBytes > maxOperationNoteBytes {
		l.requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST, "note has %d bytes, limit is %d", noteBytes, maxOperationNoteBytes)
		return
	}
	if stage := r.GetStageModule(); stage != nil && len(stage.CompressedArtifact) == 0 {
		l.requests.Refuse(r, wire.Code_CODE_NOT_FOUND, "version %x is not staged", stage.CodeHash)
		return
	}
	l.effects.AttachAppliedBody(r)
	l.effects.MarkRepeatedEvent(r)
	l.requests.Flow.Enqueue(r, getPriority(r.Request), l.loop.GetElapsed())
	l.triggerPropose()
}

// refuseQueuedIfUnavailable refuses the queued requests while none may be proposed.
func (l *leader) refuseQueuedIfUnavailable() {
	if _, queuedCount := l.requests.Flow.CountQueued(); queuedCount == 0 {
		return
	}
	if reason := l.readiness.GetUnavailableReason(); reason != "" {
		// Payouts continue while the archive's backlog is full, so an operator must be able to pause and resend them.
		// No action, not even a backup, is acknowledged without its record.
		admitsOperations := l.view.IsArchiveBacklogFull() && l.readiness.GetUnreadableReason() == ""
		var admitted []*request.Request
		for r, isFound := l.requests.Flow.Dequeue(); isFound; r, isFound = l.requests.Flow.Dequeue() {
			operation := r.GetEffectOperation()
			if admitsOperations && (operation.GetGateway() != "" || operation.GetAction() == wire.EffectAction_EFFECT_ACTION_RECORD) {
				admitted = append(admitted, r)
			} else {
				l.requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "partition %d: %s", l.config.ID, reason)
			}
		}
		for _, r := range admitted {
			l.requests.Flow.Enqueue(r, getPriority(r.Request), r.Arrival)
		}
	}
}

// redirectQueued sends every request that has not been proposed to the next leader.
func (l *leader) redirectQueued() {
	for r, isFound := l.requests.Flow.Dequeue(); isFound; r, isFound = l.requests.Flow.Dequeue() {
		l.requests.Redirect(r)
	}
}
