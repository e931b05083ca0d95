package core

import (
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
)

var (
	stepRunCallback     = probe.NewStep("core.run_callback")
	stepDeferCallback   = probe.NewStep("core.defer_callback")
	stepDuplicateResult = probe.NewStep("core.discard_duplicate_effect_result")
)

// callbackRunner applies the results of effects, and runs their callbacks.
type callbackRunner struct {
	metadata  *corepb.Metadata
	scratch   *scratchSlot
	store     *state.Store
	entry     *state.Entry
	modules   *modules.Table
	holds     *HoldTable
	outboxes  *OutboxTable
	sends     *SendQueue
	runner    *handlerRunner
	committer *committer
}

// applyEffectResult takes the intent that is pending under the sequence of result, or nil.
func (c *callbackRunner) applyEffectResult(result *wire.EffectResult, intent *wire.Intent) {
	if intent == nil || intent.Key != result.Key {
		if c.store.Err() == nil {
			stepDuplicateResult.Record()
		}
		return
	}
	c.outboxes.removeIntent(intent)
	if c.outboxes.HasKeyScopes() {
		intent.ResponseBody = result.ResponseBody
	}
	if c.outboxes.HasReviewReasons() {
		intent.ReviewReasons = result.ReviewReasons
	}
	detail := result.Detail
	if detail == "" && result.Outcome != wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW {
		detail = intent.ResendNote
	}
	c.recordEffectOutcome(intent, result.Outcome, detail)
}

// recordEffectOutcome continues with an intent that has been removed from the outbox.
func (c *callbackRunner) recordEffectOutcome(intent *wire.Intent, outcome wire.EffectOutcome, detail string) {
	intent.Outcome, intent.Detail = outcome, detail
	switch outcome {
	case wire.EffectOutcome_EFFECT_OUTCOME_APPLIED:
		c.outboxes.changeOutbox(intent.Gateway).AppliedCount++
	case wire.EffectOutcome_EFFECT_OUTCOME_DECLINED:
		c.outboxes.changeOutbox(intent.Gateway).DeclinedCount++
	default:
		intent.State = wire.IntentState_INTENT_STATE_NEEDS_REVIEW
		c.outboxes.insertIntent(intent)
		c.committer.commitOutcome(new(callbackRun).describeResult(c, intent))
		return
	}
	c.runCallback(intent)
}

// callbackRun is the memory for one result's leaf and callback. Nothing in it may be kept beyond that.
type callbackRun struct {
	id       [state.CommandIDBytes]byte
	leaf     leafInput
	call     call
	command  wire.Command
	declared [1]schema.Access
	request  []byte
}

// callbackRuns is shared by all Machines, as scratchPool is.
var callbackRuns = sync.Pool{New: func() any { return &callbackRun{} }}

// describeResult returns the leaf of a result without a callback run.
func (r *callbackRun) describeResult(c *callbackRunner, intent *wire.Intent) *leafInput {
	r.id = audit.MakeEffectResultID(intent)
	digester := c.scratch.Digester.AddString(intent.Key).AddUint64(uint64(intent.Outcome)).AddString(intent.Detail)
	if len(intent.ResponseBody) > 0 {
		digester = digester.AddBytes(intent.ResponseBody)
	}
	r.leaf = leafInput{
		kind:        audit.KindEffectResult,
		commandID:   r.id[:],
		codeHash:    intent.CodeHash,
		requestHash: digester.Sum(),
		seed:        c.entry.DeriveSeed(),
		unixNanos:   state.GetRunTime(c.metadata),
		intent:      intent,
	}
	return &r.leaf
}

// runCallback gives the outcome of a removed intent to the active version of
// its module. It returns the intent to the outbox unless the callback commits.
func (c *callbackRunner) runCallback(intent *wire.Intent) { c.tryCallback(intent, nil) }

// tryCallback is runCallback after the failed tries that failure, which may be nil, describes.
func (c *callbackRunner) tryCallback(intent *wire.Intent, failure *wire.SendFailure) {
	run, _ := callbackRuns.Get().(*callbackRun)
	defer callbackRuns.Put(run)
	leaf, callback := run.describeResult(c, intent), run.resolveCallback(c, intent)
	switch {
	case callback == nil:
	case c.holds.IsLocked(intent.Entity):
		stepDeferCallback.Record()
		intent.State = wire.IntentState_INTENT_STATE_CALLBACK_PENDING
		c.outboxes.insertIntent(intent)
		c.store.Set(append(makeCallbackPrefix(intent.Entity), getIntentKey(intent)...), getIntentKey(intent))
	case c.deferThrottledCallback(intent, callback, failure):
	default:
		stepRunCallback.Record()
		leaf.codeHash, leaf.handler = callback.version.CodeHash[:], callback.handler.Name
		if err := c.modules.CheckFallback(callback.version); err != nil {
			c.scratch.workspace.consumedFuel = 0
			leaf.outcome = &corepb.Outcome{
				Status: corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED, UnixNanos: leaf.unixNanos,
				Rejection: &wire.Rejection{Code: execution.RejectionHandlerError, Message: err.Error()},
			}
		} else {
			leaf.outcome = c.runner.runHandler(callback, nil, leaf.unixNanos, leaf.seed)
		}
		if leaf.outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || leaf.outcome.Rejection != nil {
			intent.State = wire.IntentState_INTENT_STATE_CALLBACK_FAILED
			intent.CallbackError = leaf.outcome.Rejection.GetCode()
			c.outboxes.insertIntent(intent)
		}
		c.settleCallback(intent, callback, failure, leaf.outcome)
	}
	c.committer.commitOutcome(leaf)
}

// resolveCallback returns nil if the effect has no callback.
func (r *callbackRun) resolveCallback(c *callbackRunner, intent *wire.Intent) *call {
	version := c.modules.GetVersion(intent.CodeHash)
	if version == nil {
		return nil
	}
	// The emitting version serves where the active one lacks the effect: after a
	// rollback, or on a partition that a deployment has not reached yet.
	if active := c.modules.GetActiveVersion(version.Manifest.Module); active != nil && active != version &&
		active.GetEffect(intent.Effect).GetCallback() != "" {
		version = active
	}
	handler := version.GetHandler(version.GetEffect(intent.Effect).GetCallback())
	if handler == nil {
		return nil
	}
	_, entityID := placement.ParseEntity(intent.Entity)
	request := wire.CallbackRequest{
		Payload:  intent.Payload,
		Key:      intent.Key,
		Applied:  intent.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_APPLIED,
		Detail:   intent.Detail,
		EntityId: entityID,
		Body:     intent.ResponseBody,
	}
	size := request.SizeVT()
	r.request = slices.Grow(state.ResetBuffer(r.request), size)[:size]
	_, _ = request.MarshalToSizedBufferVT(r.request) // It has no nested message, so it cannot fail.
	r.command = wire.Command{Id: r.id[:], Payload: r.request, Home: intent.Entity}
	r.declared[0] = schema.Access{Entity: intent.Entity}
	r.call = call{command: &r.command, version: version, handler: handler, declared: r.declared[:], isAllLocal: true}
	return &r.call
}

func makeCallbackPrefix(entity string) []byte {
	return append(append([]byte{state.CallbackPrefix}, entity...), 0)
}

// runPendingCallbacks runs the callbacks that waited for a lock on entity.
func (c *callbackRunner) runPendingCallbacks(entity string) {
	if c.holds.IsLocked(entity) || !c.outboxes.hasPendingCallbacks() {
		return
	}
	prefix := makeCallbackPrefix(entity)
	var intentKeys [][]byte
	c.store.Scan(prefix, kv.GetPrefixEnd(prefix), func(_, intentKey []byte) bool {
		intentKeys = append(intentKeys, slices.Clone(intentKey))
		return true
	})
	for _, intentKey := range intentKeys {
		c.store.Delete(slices.Concat(prefix, intentKey))
		if intent := (&wire.Intent{}); c.store.ReadRecord(intentKey, intent) {
			c.outboxes.removeIntent(intent)
			c.runCallback(intent)
		}
	}
}
