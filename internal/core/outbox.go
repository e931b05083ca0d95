package core

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// OutboxTable holds the outbox of each gateway, and stores their intents.
type OutboxTable struct {
	// states is sorted by gateway.
	states []*wire.OutboxState
	// isChanged is true if the current entry has changed states.
	isChanged bool

	metadata *corepb.Metadata
	scratch  *scratchSlot
	store    *state.Store
	lineage  *lineage.Lineage
	modules  *modules.Table
}

func (o *OutboxTable) loadOutboxes() {
	o.states = state.ReadAll[wire.OutboxState](o.store, state.OutboxPrefix)
}

// storeOutboxes reports whether the current entry has changed an outbox, and then stores them all.
func (o *OutboxTable) storeOutboxes() bool {
	if !o.isChanged {
		return false
	}
	for _, outbox := range o.states {
		o.store.WriteRecord(o.scratch.BuildKey(state.OutboxPrefix, outbox.Gateway), outbox)
	}
	o.isChanged = false
	return true
}

// changeOutbox returns the outbox of gateway, which is stored at the end of the entry.
func (o *OutboxTable) changeOutbox(gateway string) *wire.OutboxState {
	o.isChanged = true
	index, found := slices.BinarySearchFunc(o.states, gateway, func(outbox *wire.OutboxState, name string) int {
		return strings.Compare(outbox.Gateway, name)
	})
	if !found {
		created := &wire.OutboxState{
			Gateway: strings.Clone(gateway), ReconcileSinceUnixNanos: o.metadata.ReconcileSinceUnixNanos,
		}
		if o.HasKeyScopes() {
			created.KeyScope = wire.ScopeUnused
		}
		o.states = slices.Insert(o.states, index, created)
	}
	return o.states[index]
}

// HasKeyScopes reports whether the partition's protocol version has key scopes, response bodies and resending.
func (o *OutboxTable) HasKeyScopes() bool { return version.KeyScopes.AppliesAt(o.metadata.Version) }

func (o *OutboxTable) applyScopeChange(change *wire.ScopeChange) {
	outbox := o.changeOutbox(change.Gateway)
	if outbox.KeyScope > wire.ScopeUnused && outbox.KeyScope != change.KeyScope {
		outbox.ScopeChangedUnixNanos = o.metadata.LogUnixNanos
	}
	outbox.KeyScope, outbox.ForeignSequence = change.KeyScope, max(outbox.ForeignSequence, change.ForeignSequence)
	if o.HasLoggedSettings() {
		changedUnixNanos := max(outbox.SettingsChangedUnixNanos+1, o.metadata.LogUnixNanos)
		outbox.LongestRequestTimeoutNanos = int64(outbox.GetLongestRequestTimeout(changedUnixNanos))
		outbox.KeyRetentionNanos, outbox.RequestTimeoutNanos = change.KeyRetentionNanos, change.RequestTimeoutNanos
		outbox.SettingsChangedUnixNanos = changedUnixNanos
	}
}

func (o *OutboxTable) setPaused(gateway string, isPaused bool) {
	outbox := o.changeOutbox(gateway)
	if outbox.Paused = isPaused; !isPaused {
		outbox.FirstPausedSequence = 0
	}
	if version.PauseTimes.AppliesAt(o.metadata.Version) {
		outbox.PauseChangedUnixNanos = max(outbox.PauseChangedUnixNanos+1, o.metadata.LogUnixNanos)
	}
}

// restorePause applies a pause of pauseUnixNanos that lost history has committed, unless a pause or resume has followed.
func (o *OutboxTable) restorePause(gateway string, pauseUnixNanos int64) {
	if outbox := o.changeOutbox(gateway); version.PauseTimes.AppliesAt(o.metadata.Version) && pauseUnixNanos > outbox.PauseChangedUnixNanos {
		outbox.PauseChangedUnixNanos = pauseUnixNanos
		o.setPaused(gateway, true)
	}
}

func (o *OutboxTable) applyReservation(gateway string, sequence uint64) {
	outbox := o.changeOutbox(gateway)
	outbox.ReservedSequence = max(outbox.ReservedSequence, sequence)
}

// beginReconciliation records that commands after the present log time may have paid and then been lost.
func (o *OutboxTable) beginReconciliation() {
	since := max(o.metadata.LogUnixNanos, 1)
	if o.metadata.ReconcileSinceUnixNanos == 0 {
		o.metadata.ReconcileSinceUnixNanos = since
	}
	for _, outbox := range o.states {
		if outbox.ReconcileSinceUnixNanos == 0 {
			outbox.ReconcileSinceUnixNanos, o.isChanged = since, true
		}
	}
}

func (o *OutboxTable) addIntent(intent *wire.Intent, codeHash []byte, leafIndex uint64) {
	outbox := o.changeOutbox(intent.Gateway)
	outbox.LastSequence++
	if outbox.Paused && outbox.FirstPausedSequence == 0 && o.HasKeyScopes() {
		outbox.FirstPausedSequence = outbox.LastSequence
	}
	intent.Sequence, intent.CodeHash, intent.LeafIndex = outbox.LastSequence, codeHash, leafIndex
	intent.CreatedUnixNanos = o.metadata.LogUnixNanos
	o.insertIntent(intent)
}

func getIntentKey(intent *wire.Intent) []byte { return appendKeyOfIntent(nil, intent) }

func appendKeyOfIntent(buffer []byte, intent *wire.Intent) []byte {
	if intent.State == wire.IntentState_INTENT_STATE_PENDING {
		return state.AppendIntentKey(buffer, state.PendingPrefix, intent.Gateway, intent.Sequence)
	}
	return state.AppendIntentKey(buffer, state.ParkedPrefix, intent.Gateway, intent.Sequence)
}

// getStateCount returns the counter of intent's gateway and state.
func (o *OutboxTable) getStateCount(intent *wire.Intent) *uint64 {
	outbox := o.changeOutbox(intent.Gateway)
	switch intent.State {
	case wire.IntentState_INTENT_STATE_PENDING:
		return &outbox.PendingCount
	case wire.IntentState_INTENT_STATE_NEEDS_REVIEW:
		return &outbox.NeedsReviewCount
	case wire.IntentState_INTENT_STATE_CALLBACK_PENDING:
		return &outbox.CallbackPendingCount
	default:
		return &outbox.CallbackFailedCount
	}
}

func (o *OutboxTable) insertIntent(intent *wire.Intent) {
	o.scratch.KeyBuffer = appendKeyOfIntent(o.scratch.KeyBuffer[:0], intent)
	o.store.WriteRecord(o.scratch.KeyBuffer, intent)
	*o.getStateCount(intent)++
	if intent.ResendLeafIndex != 0 {
		o.store.Set(appendKeyOfIntent(makeResentPrefix(intent.LeafIndex), intent), getIntentKey(intent))
	}
}

func (o *OutboxTable) removeIntent(intent *wire.Intent) {
	o.scratch.KeyBuffer = appendKeyOfIntent(o.scratch.KeyBuffer[:0], intent)
	o.store.Delete(o.scratch.KeyBuffer)
	*o.getStateCount(intent)--
	if intent.ResendLeafIndex != 0 {
		o.store.Delete(appendKeyOfIntent(makeResentPrefix(intent.LeafIndex), intent))
	}
}

// readIntent returns nil unless the intent under storeKey has the idempotency key effectKey.
func (o *OutboxTable) readIntent(storeKey []byte, effectKey string) *wire.Intent {
	intent := &wire.Intent{}
	if !o.store.ReadAliasedRecord(storeKey, intent) || intent.Key != effectKey {
		return nil
	}
	return intent
}

// FindIntent returns the intent of gateway, in any state, with sequence and key, or nil. Check Err afterwards.
func (o *OutboxTable) FindIntent(gateway string, sequence uint64, key string) *wire.Intent {
	if intent := o.readIntent(state.MakeIntentKey(state.PendingPrefix, gateway, sequence), key); intent != nil {
		return intent
	}
	return o.readIntent(state.MakeIntentKey(state.ParkedPrefix, gateway, sequence), key)
}

// ListOutboxes returns the outboxes, for reading, sorted by gateway.
func (o *OutboxTable) ListOutboxes() []*wire.OutboxState { return o.states }

func (o *OutboxTable) hasPendingCallbacks() bool {
	return slices.ContainsFunc(o.states, func(outbox *wire.OutboxState) bool { return outbox.CallbackPendingCount > 0 })
}

// findOutbox returns nil if gateway has had no intent.
func (o *OutboxTable) findOutbox(gateway string) *wire.OutboxState {
	for _, outbox := range o.states {
		if outbox.Gateway == gateway {
			return outbox
		}
	}
	return nil
}

// pointReadIntentCount is how many of the newest intents ScanIntents reads by
// key: they are in the store's cache, where that is cheaper than an ordered scan.
const pointReadIntentCount = 256

// ScanIntents visits, from firstSequence on, the intents of gateway that are
// pending, or else those that are not, until visit returns false or the host has a fault.
func (o *OutboxTable) ScanIntents(gateway string, pending bool, firstSequence uint64, visit func(*wire.Intent) bool) {
	outbox := o.findOutbox(gateway)
	if outbox == nil {
		return
	}
	prefix := byte(state.ParkedPrefix)
	if pending {
		prefix = state.PendingPrefix
	}
	visitRecord := func(key, value []byte) bool {
		intent := &wire.Intent{}
		o.store.DecodeRecord(key, value, intent)
		return o.store.Err() == nil && visit(intent)
	}
	lastSequence := outbox.LastSequence
	if lastSequence > pointReadIntentCount && firstSequence < lastSequence-pointReadIntentCount {
		start := state.MakeIntentKey(prefix, gateway, firstSequence)
		o.store.Scan(start, kv.GetPrefixEnd(start[:len(start)-8]), visitRecord)
		return
	}
	key := state.MakeIntentKey(prefix, gateway, 0)
	for sequence := firstSequence; sequence <= lastSequence; sequence++ {
		key = state.AppendIntentKey(key[:0], prefix, gateway, sequence)
		intent := &wire.Intent{}
		if o.store.ReadAliasedRecord(key, intent) && (o.store.Err() != nil || !visit(intent)) {
			return
		}
	}
}

// EncodePayload returns the JSON body of intent. It uses the manifest of the
// version that emitted intent, so a deployment never changes the body.
func (o *OutboxTable) EncodePayload(intent *wire.Intent) ([]byte, error) {
	emitter := o.modules.GetVersion(intent.CodeHash)
	if emitter == nil || emitter.GetEffect(intent.Effect) == nil {
		return nil, fmt.Errorf("version %x with effect %s is not staged", intent.CodeHash, intent.Effect)
	}
	return schema.DecodeToJSON(emitter.GetEffect(intent.Effect).Payload, intent.Payload)
}
