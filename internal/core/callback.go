package core

import (
	"slices"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/placement"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

var (
	stepRunCallback     = probe.NewStep("core.run_callback")
	stepDeferCallback   = probe.NewStep("core.defer_callback")
	stepDuplicateResult = probe.NewStep("core.discard_duplicate_effect_result")
)

func (m *Machine) applyEffectResult(result *wire.EffectResult) {
	intent := m.readIntent(makeIntentKey(pendingPrefix, result.Gateway, result.Sequence), result.Key)
	if intent == nil {
		if m.Err() == nil {
			stepDuplicateResult.Record()
		}
		return
	}
	m.removeIntent(intent)
	if m.HasKeyScopes() {
		intent.ResponseBody = result.ResponseBody
	}
	m.recordEffectOutcome(intent, result.Outcome, result.Detail)
}

// recordEffectOutcome continues with an intent that has been removed from the outbox.
func (m *Machine) recordEffectOutcome(intent *wire.Intent, outcome wire.EffectOutcome, detail string) {
	intent.Outcome, intent.Detail = outcome, detail
	switch outcome {
	case wire.EffectOutcome_EFFECT_OUTCOME_APPLIED:
		m.changeOutbox(intent.Gateway).AppliedCount++
	case wire.EffectOutcome_EFFECT_OUTCOME_DECLINED:
		m.changeOutbox(intent.Gateway).DeclinedCount++
	default:
		intent.State = wire.IntentState_INTENT_STATE_NEEDS_REVIEW
		m.insertIntent(intent)
		m.commitOutcome(m.describeEffectResult(intent))
		return
	}
	m.runCallback(intent)
}

// describeEffectResult returns the leaf of a result without a callback run.
func (m *Machine) describeEffectResult(intent *wire.Intent) *leafInput {
	id := audit.MakeEffectResultID(intent)
	digester := m.digester.AddString(intent.Key).AddUint64(uint64(intent.Outcome)).AddString(intent.Detail)
	if len(intent.ResponseBody) > 0 {
		digester = digester.AddBytes(intent.ResponseBody)
	}
	return &leafInput{
		kind:        audit.KindEffectResult,
		commandID:   id[:],
		codeHash:    intent.CodeHash,
		requestHash: digester.Sum(),
		seed:        m.deriveSeed(),
		unixNanos:   m.metadata.LogUnixNanos,
	}
}

// runCallback gives the outcome of a removed intent to the active version of
// its module. It returns the intent to the outbox unless the callback commits.
func (m *Machine) runCallback(intent *wire.Intent) { m.tryCallback(intent, nil) }

// tryCallback is runCallback after the failed tries that failure, which may be nil, describes.
func (m *Machine) tryCallback(intent *wire.Intent, failure *wire.SendFailure) {
	leaf := m.describeEffectResult(intent)
	callback := m.resolveCallback(intent)
	switch {
	case callback == nil:
	case m.IsLocked(intent.Entity):
		stepDeferCallback.Record()
		intent.State = wire.IntentState_INTENT_STATE_CALLBACK_PENDING
		m.insertIntent(intent)
		m.store.Set(append(makeCallbackPrefix(intent.Entity), getIntentKey(intent)...), getIntentKey(intent))
	case m.deferThrottledCallback(intent, callback, failure):
	default:
		stepRunCallback.Record()
		callback.command.Id, leaf.codeHash = leaf.commandID, callback.version.codeHash[:]
		leaf.outcome = m.execute(callback, nil, leaf.unixNanos, leaf.seed)
		if leaf.outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || leaf.outcome.Rejection != nil {
			intent.State, intent.CallbackError = wire.IntentState_INTENT_STATE_CALLBACK_FAILED, leaf.outcome.Rejection.GetCode()
			m.insertIntent(intent)
		}
		m.settleCallback(intent, callback, failure, leaf.outcome.Rejection)
	}
	m.commitOutcome(leaf)
}

// resolveCallback returns nil if the effect has no callback.
func (m *Machine) resolveCallback(intent *wire.Intent) *call {
	emitter := m.getVersion(intent.CodeHash)
	if emitter == nil {
		return nil
	}
	// The emitting version serves where the active one lacks the effect: after a
	// rollback, or on a partition that a deployment has not reached yet.
	version := m.getActiveVersion(emitter.Manifest.Module)
	if version == nil || version.GetEffect(intent.Effect).GetCallback() == "" {
		version = emitter
	}
	handler := version.GetHandler(version.GetEffect(intent.Effect).GetCallback())
	if handler == nil {
		return nil
	}
	_, entityID := placement.ParseEntity(intent.Entity)
	request := &wire.CallbackRequest{
		Payload:  intent.Payload,
		Key:      intent.Key,
		Applied:  intent.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_APPLIED,
		Detail:   intent.Detail,
		EntityId: entityID,
		Body:     intent.ResponseBody,
	}
	command := &wire.Command{Payload: wire.Marshal(request), Home: intent.Entity}
	return &call{command: command, version: version, handler: handler, declared: []schema.Access{{Entity: intent.Entity}}, isAllLocal: true}
}

func makeCallbackPrefix(entity string) []byte {
	return append(append([]byte{callbackPrefix}, entity...), 0)
}

// runPendingCallbacks runs the callbacks that waited for a lock on entity.
func (m *Machine) runPendingCallbacks(entity string) {
	if m.IsLocked(entity) || !slices.ContainsFunc(m.outboxes, func(outbox *wire.OutboxState) bool { return outbox.CallbackPendingCount > 0 }) {
		return
	}
	prefix := makeCallbackPrefix(entity)
	var intentKeys [][]byte
	m.store.Scan(prefix, kv.GetPrefixEnd(prefix), func(_, intentKey []byte) bool {
		intentKeys = append(intentKeys, slices.Clone(intentKey))
		return true
	})
	for _, intentKey := range intentKeys {
		m.store.Delete(slices.Concat(prefix, intentKey))
		if intent := (&wire.Intent{}); m.readRecord(intentKey, intent) {
			m.removeIntent(intent)
			m.runCallback(intent)
		}
	}
}
