package core

import (
	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
)

// applyEffectOperation performs an operator's action once, and audits it.
func (m *Machine) applyEffectOperation(operation *wire.EffectOperation) Result {
	identity := requestIdentity{
		id:       operation.OperationId,
		dedupKey: makeDedupKey(operation.OperationId, ""),
		requestHash: m.scratch.digester.AddUint64(uint64(operation.Action)).AddString(operation.Gateway).
			AddUint64(operation.Sequence).AddString(operation.Key).AddString(operation.Note).Sum(),
	}
	if operation.Matching != nil && m.metadata.Version >= version.Second {
		identity.requestHash = m.scratch.digester.AddBytes(identity.requestHash[:]).AddBytes(wire.Marshal(operation.Matching)).Sum()
	}
	if result, found := m.dedup.findEarlierResult(identity); found {
		return result
	}
	if operation.Action == wire.EffectAction_EFFECT_ACTION_MATCH && m.metadata.Version >= version.Second {
		return m.applyMatchingStep(identity, operation)
	}
	switch operation.Action {
	case wire.EffectAction_EFFECT_ACTION_PAUSE:
		m.outboxes.changeOutbox(operation.Gateway).Paused = true
	case wire.EffectAction_EFFECT_ACTION_RESUME:
		outbox := m.outboxes.changeOutbox(operation.Gateway)
		outbox.Paused, outbox.FirstPausedSequence = false, 0
	case wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION:
		m.outboxes.changeOutbox(operation.Gateway).ReconcileSinceUnixNanos = 0
	case wire.EffectAction_EFFECT_ACTION_RECORD:
	case wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS:
		if refusal := m.sends.discardSends(operation.Key); refusal.Code != wire.Code_CODE_OK {
			return refusal
		}
	default:
		if refusal := m.resolveParkedIntent(operation); refusal.Code != wire.Code_CODE_OK {
			return refusal
		}
	}
	return m.commitRequest(identity, &leafInput{
		kind: audit.KindOperation, codeHash: make([]byte, len(audit.Hash{})), seed: m.entry.deriveSeed(), unixNanos: m.metadata.LogUnixNanos,
	})
}

func (m *Machine) resolveParkedIntent(operation *wire.EffectOperation) Result {
	intent := m.outboxes.readIntent(makeIntentKey(parkedPrefix, operation.Gateway, operation.Sequence), operation.Key)
	if intent == nil {
		return newRefusal(wire.Code_CODE_NOT_FOUND, "no intent with sequence %d and that key awaits an operator", operation.Sequence)
	}
	needsReview := intent.State == wire.IntentState_INTENT_STATE_NEEDS_REVIEW
	switch {
	case needsReview && operation.Action == wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED:
		m.outboxes.removeIntent(intent)
		m.recordEffectOutcome(intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED, operation.Note)
	case needsReview && operation.Action == wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED:
		m.outboxes.removeIntent(intent)
		m.recordEffectOutcome(intent, wire.EffectOutcome_EFFECT_OUTCOME_DECLINED, operation.Note)
	case needsReview && operation.Action == wire.EffectAction_EFFECT_ACTION_RESEND && m.outboxes.HasKeyScopes():
		m.outboxes.removeIntent(intent)
		intent.State, intent.Outcome, intent.Detail = wire.IntentState_INTENT_STATE_PENDING, 0, ""
		m.outboxes.addIntent(intent, intent.CodeHash, intent.LeafIndex)
	case intent.State == wire.IntentState_INTENT_STATE_CALLBACK_FAILED && operation.Action == wire.EffectAction_EFFECT_ACTION_RETRY_CALLBACK:
		m.outboxes.removeIntent(intent)
		m.runCallback(intent)
	default:
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "action %s does not apply to an intent in state %s", operation.Action, intent.State)
	}
	return Result{}
}
