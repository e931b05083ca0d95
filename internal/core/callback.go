package core

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/losthistory"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/rowindex"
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
	holds     *holds.Table
	outboxes  *outbox.Table
	payments  *outbox.Payments
	losses    *losthistory.Table
	sends     *sendqueue.Queue
	runner    *runner.Runner
	committer *committer
}

// callbackScratch is the memory for results and callbacks. Nothing in it may be kept beyond one item.
type callbackScratch struct {
	batch  resultBatch
	target callbackTarget
	update updateRun

	id       audit.ResultID
	call     runner.Call
	command  wire.Command
	declared [1]schema.Access
	request  []byte
}

// applyEffectResult applies a result that is in no batch.
func (c *callbackRunner) applyEffectResult(result *wire.EffectResult) {
	intent := &c.scratch.callback.batch.intents[0]
	*intent = wire.Intent{}
	c.scratch.KeyBuffer = state.AppendIntentKey(c.scratch.KeyBuffer[:0], state.PendingPrefix, result.Gateway, result.Sequence)
	c.store.ReadAliasedRecord(c.scratch.KeyBuffer, intent)
	c.applyResultToIntent(result, intent)
}

// applyResultToIntent takes the intent that is pending under the sequence of result, or an empty one.
func (c *callbackRunner) applyResultToIntent(result *wire.EffectResult, intent *wire.Intent) {
	if intent.Sequence == 0 || intent.Key != result.Key {
		if c.store.Err() == nil {
			stepDuplicateResult.Record()
		}
		return
	}
	c.outboxes.RemoveIntent(intent)
	if c.outboxes.HasKeyScopes() {
		intent.ResponseBody = result.ResponseBody
	}
	if c.losses.HasReviewReasons() {
		intent.ReviewReasons = result.ReviewReasons
	}
	detail := result.Detail
	if detail == "" && result.Outcome != wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW {
		detail = intent.ResendNote
	}
	if intent.IsTracked() && result.Outcome.IsAfter(wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED) {
		c.applyFirstAnswer(intent, result.Outcome, detail)
		return
	}
	c.recordEffectOutcome(intent, result.Outcome, detail)
}

// recordEffectOutcome continues with an intent that has been removed from the outbox.
func (c *callbackRunner) recordEffectOutcome(intent *wire.Intent, outcome wire.EffectOutcome, detail string) {
	intent.Outcome, intent.Detail = outcome, detail
	switch outcome {
	case wire.EffectOutcome_EFFECT_OUTCOME_APPLIED:
		c.outboxes.ChangeOutbox(intent.Gateway).AppliedCount++
	case wire.EffectOutcome_EFFECT_OUTCOME_DECLINED:
		c.outboxes.ChangeOutbox(intent.Gateway).DeclinedCount++
	case wire.EffectOutcome_EFFECT_OUTCOME_RETURNED:
		counts := c.outboxes.ChangeOutbox(intent.Gateway).Payments
		if counts.ReturnedCount++; intent.PreviousOutcome.IsPaid() && version.CountedReturns.AppliesAt(c.metadata.Version) {
			counts.ReturnedAfterAppliedCount++
		}
	case wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED, wire.EffectOutcome_EFFECT_OUTCOME_FINAL:
	default:
		intent.State = wire.IntentState_INTENT_STATE_NEEDS_REVIEW
		c.outboxes.InsertIntent(intent)
		leaf := c.describeResult(intent)
		c.commitOwnLeaf(&leaf)
		return
	}
	if !intent.IsLost {
		c.outboxes.RecordFinishedKey(intent)
	}
	c.runCallback(intent)
}

// describeResult returns the leaf of a result without a callback run. commitOwnLeaf completes it.
func (c *callbackRunner) describeResult(intent *wire.Intent) auditlog.LeafInput {
	leaf := auditlog.LeafInput{Kind: audit.KindEffectResult, CodeHash: intent.CodeHash, UnixNanos: state.GetRunTime(c.metadata), Intent: intent}
	if leaf.Caller = intent.Caller; !version.KeyedLeaves.AppliesAt(c.metadata.Version) {
		leaf.Seed = c.entry.DeriveSeed()
	}
	return leaf
}

// commitOwnLeaf commits a result with a leaf of audit.KindEffectResult.
func (c *callbackRunner) commitOwnLeaf(leaf *auditlog.LeafInput) {
	c.committer.ledger.FinishSharedLeaf()
	intent := leaf.Intent
	digester := c.scratch.Digester.AddString(intent.Key).AddUint64(uint64(intent.Outcome)).AddString(intent.Detail)
	if len(intent.ResponseBody) > 0 {
		digester = digester.AddBytes(intent.ResponseBody)
	}
	c.scratch.callback.id = audit.MakeEffectResultID(intent)
	leaf.CommandID, leaf.RequestHash = c.scratch.callback.id[:], digester.Sum()
	c.committer.commitOutcome(leaf)
}

// runCallback gives the outcome of a removed intent to the active version of
// its module. It returns the intent to the outbox unless the callback commits.
func (c *callbackRunner) runCallback(intent *wire.Intent) { c.tryCallback(intent, nil) }

// tryCallback is runCallback after the failed tries that failure, which may be nil, describes.
func (c *callbackRunner) tryCallback(intent *wire.Intent, failure *wire.SendFailure) {
	leaf, target, isFinished := c.describeResult(intent), c.findTarget(intent), false
	switch {
	case target.handler == nil:
		isFinished = true
	case c.holds.IsLocked(intent.Entity):
		stepDeferCallback.Record()
		intent.State = wire.IntentState_INTENT_STATE_CALLBACK_PENDING
		c.outboxes.InsertIntent(intent)
		c.store.Set(append(makeCallbackPrefix(intent.Entity), outbox.GetIntentKey(intent)...), outbox.GetIntentKey(intent))
	case c.deferThrottledCallback(intent, target.version.Manifest.Module, failure):
	default:
		leaf.CodeHash, leaf.Handler = target.version.CodeHash[:], target.handler.Name
		isFinished = c.runDeclaredUpdate(&leaf, target) || c.runCallbackHandler(&leaf, target, failure)
	}
	if ledger := c.committer.ledger; isFinished && c.scratch.callback.batch.isOpen && ledger.CanShareLeaf(&leaf) {
		ledger.AddToSharedLeaf(&leaf)
		for _, write := range leaf.Outcome.GetWrites() {
			c.store.ApplyWrite(write)
		}
		return
	}
	c.commitOwnLeaf(&leaf)
}

// runDeclaredUpdate reports whether target has an update that applies, and then sets the outcome of leaf.
func (c *callbackRunner) runDeclaredUpdate(leaf *auditlog.LeafInput, target *callbackTarget) bool {
	if target.update == nil || !replacesCallback(target.update, c.metadata.Version) {
		return false
	}
	var checkedIndexes []*rowindex.Index
	if version.DefiningUpdates.AppliesAt(c.metadata.Version) {
		checkedIndexes = target.version.ListIndexes()
	}
	outcome, writtenBytes := c.scratch.callback.update.runUpdate(c.store, target.update, checkedIndexes, leaf.Intent)
	if outcome == nil {
		return false
	}
	if c.runner.HasCandidate() { // A replay compares the callbacks of the two versions, and commits neither run.
		c.runner.RunHandler(c.prepareCall(target, leaf.Intent), nil, leaf.UnixNanos, c.entry.ComputeSeed(c.entry.SeedNumber))
	}
	leaf.Outcome = outcome
	c.entry.Budget.ChargeBytes(c.entry.Budget.GetCallbackClass(), writtenBytes)
	return true
}

// runCallbackHandler sets the outcome of leaf, and reports whether it commits. If not, the intent returns to the outbox.
func (c *callbackRunner) runCallbackHandler(leaf *auditlog.LeafInput, target *callbackTarget, failure *wire.SendFailure) bool {
	stepRunCallback.Record()
	intent := leaf.Intent
	if version.KeyedLeaves.AppliesAt(c.metadata.Version) {
		leaf.Seed = c.entry.DeriveSeed()
	}
	if target.fallbackErr != nil {
		c.runner.ResetConsumedFuel()
		leaf.Outcome = &corepb.Outcome{
			Status: corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED, UnixNanos: leaf.UnixNanos,
			Rejection: &wire.Rejection{Code: execution.RejectionHandlerError, Message: target.fallbackErr.Error()},
		}
	} else {
		leaf.Outcome = c.runner.RunHandler(c.prepareCall(target, intent), nil, leaf.UnixNanos, leaf.Seed)
	}
	leaf.Outcome = c.refuseHeldEffects(intent, leaf.Outcome)
	isCommitted := leaf.Outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED && leaf.Outcome.Rejection == nil
	if !isCommitted {
		intent.State = wire.IntentState_INTENT_STATE_CALLBACK_FAILED
		intent.CallbackError = leaf.Outcome.Rejection.GetCode()
		c.outboxes.InsertIntent(intent)
	}
	c.settleCallback(intent, target.version.Manifest.Module, failure, leaf.Outcome)
	return isCommitted
}

// callbackTarget is what receives the results of the intents of one effect and one emitting version.
type callbackTarget struct {
	emitter   *modules.Version
	effect    string
	isTracked bool
	// handler is nil if the effect has no callback. The other fields are then unset.
	handler *schema.Handler
	version *modules.Version
	// update, if not nil, names the rows that handler reads. See replacesCallback.
	update *schema.AppliedUpdate
	// fallbackErr says why version, which is not the active one, may not run.
	fallbackErr error
}

// findTarget returns a target that is valid until the next call. No version changes during a batch, so that reuses it.
func (c *callbackRunner) findTarget(intent *wire.Intent) *callbackTarget {
	target, emitter := &c.scratch.callback.target, c.modules.GetVersion(intent.CodeHash)
	if c.scratch.callback.batch.isOpen && target.emitter == emitter && target.effect == intent.Effect && target.isTracked == intent.IsTracked() {
		return target
	}
	if *target = (callbackTarget{emitter: emitter, effect: intent.Effect, isTracked: intent.IsTracked()}); emitter == nil {
		return target
	}
	// The emitting version serves where the active one lacks the effect: after a
	// rollback, or on a partition that a deployment has not reached yet. A plain callback would misread a status.
	selected := c.modules.GetActiveVersion(emitter.Manifest.Module)
	if selected == nil || selected.GetEffect(intent.Effect).GetCallback() == "" ||
		intent.IsTracked() && selected.GetEffect(intent.Effect).LookupAfterNanos <= 0 {
		selected = emitter
	}
	if target.handler = selected.GetHandler(selected.GetEffect(intent.Effect).GetCallback()); target.handler == nil {
		return target
	}
	target.version, target.fallbackErr = selected, c.modules.CheckFallback(selected)
	if target.fallbackErr == nil && version.DeclaredUpdates.AppliesAt(c.metadata.Version) {
		target.update = selected.GetAppliedUpdate(intent.Effect)
	}
	return target
}

// prepareCall returns a call that is valid until the next.
func (c *callbackRunner) prepareCall(target *callbackTarget, intent *wire.Intent) *runner.Call {
	_, entityID := placement.ParseEntity(intent.Entity)
	request := wire.CallbackRequest{
		Payload:  intent.Payload,
		Key:      intent.Key,
		Applied:  intent.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_APPLIED,
		Detail:   intent.Detail,
		EntityId: entityID,
		Body:     intent.ResponseBody,
	}
	if intent.IsTracked() {
		request.Status, request.PreviousStatus = intent.Outcome.FormatName(), intent.PreviousOutcome.FormatName()
	}
	r, size := &c.scratch.callback, request.SizeVT()
	r.id, r.request = audit.MakeEffectResultID(intent), slices.Grow(state.ResetBuffer(r.request), size)[:size]
	_, _ = request.MarshalToSizedBufferVT(r.request) // It has no nested message, so it cannot fail.
	r.command = wire.Command{Id: r.id[:], Payload: r.request, Home: intent.Entity}
	r.declared[0] = schema.Access{Entity: intent.Entity}
	r.call = runner.Call{Command: &r.command, Version: target.version, Handler: target.handler, Declared: r.declared[:], IsAllLocal: true, Caller: intent.Caller}
	return &r.call
}
