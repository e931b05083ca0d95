// Package outbox stores the intents of each gateway, from their commit until their callback has run.
package outbox

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Table holds the outbox of each gateway, and stores their intents.
type Table struct {
	// States is sorted by gateway.
	States []*wire.OutboxState
	// isChanged is true if the current entry has changed states.
	isChanged bool
	// finishedKeys is the value that StoreFinishedKeys writes. It is empty between entries.
	finishedKeys []byte

	metadata *corepb.Metadata
	buffers  *state.BufferSlot
	Store    *state.Store
	modules  *modules.Table
}

// NewTable returns a Table that has not read the store.
func NewTable(base state.Base, versions *modules.Table) Table {
	return Table{
		metadata: base.Metadata, buffers: base.Buffers, Store: base.Store, modules: versions,
	}
}

// MarkChanged makes the current entry store and report the outboxes.
func (o *Table) MarkChanged() { o.isChanged = true }

// LoadOutboxes reads the outbox of each gateway.
func (o *Table) LoadOutboxes() {
	o.States = state.ReadAll[wire.OutboxState](o.Store, state.OutboxPrefix)
}

// StoreOutboxes reports whether the current entry has changed an outbox, and then stores them all.
func (o *Table) StoreOutboxes() bool {
	if !o.isChanged {
		return false
	}
	for _, outbox := range o.States {
		o.Store.WriteRecord(o.buffers.BuildKey(state.OutboxPrefix, outbox.Gateway), outbox)
	}
	o.isChanged = false
	return true
}

// ChangeOutbox returns the outbox of gateway, which is stored at the end of the entry.
func (o *Table) ChangeOutbox(gateway string) *wire.OutboxState {
	o.isChanged = true
	index, found := slices.BinarySearchFunc(o.States, gateway, func(outbox *wire.OutboxState, name string) int {
		return strings.Compare(outbox.Gateway, name)
	})
	if !found {
		created := &wire.OutboxState{
			Gateway: strings.Clone(gateway), ReconcileSinceUnixNanos: o.metadata.ReconcileSinceUnixNanos,
			Paused: o.pausesLaterGateways(),
		}
		if o.HasKeyScopes() {
			created.KeyScope = wire.ScopeUnused
		}
		o.States = slices.Insert(o.States, index, created)
	}
	return o.States[index]
}

// HasKeyScopes reports whether the partition's protocol version has key scopes, response bodies and resending.
func (o *Table) HasKeyScopes() bool { return version.KeyScopes.AppliesAt(o.metadata.Version) }

// ApplyScopeChange records the key scope and the settings with which leaders call a gateway.
func (o *Table) ApplyScopeChange(change *wire.ScopeChange) {
	outbox := o.ChangeOutbox(change.Gateway)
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

func (o *Table) pausesLaterGateways() bool {
	return slices.ContainsFunc(o.States, (*wire.OutboxState).GetPausesLaterGateways)
}

// PauseAddedGateways precedes a resume. It gives each of knownGateways that a pause of all has covered an outbox, which keeps that pause.
func (o *Table) PauseAddedGateways(knownGateways []string) {
	if o.pausesLaterGateways() {
		for _, gateway := range knownGateways {
			o.ChangeOutbox(gateway)
		}
	}
}

// SetPaused applies a pause or a resume.
func (o *Table) SetPaused(gateway string, isPaused bool) {
	outbox := o.ChangeOutbox(gateway)
	if outbox.Paused = isPaused; !isPaused {
		outbox.FirstPausedSequence = 0
		for _, other := range o.States {
			other.PausesLaterGateways = false
		}
	}
	if version.PauseTimes.AppliesAt(o.metadata.Version) {
		outbox.PauseChangedUnixNanos = max(outbox.PauseChangedUnixNanos+1, o.metadata.LogUnixNanos)
	}
}

// RestorePause applies a pause of pauseUnixNanos that lost history has committed, unless a pause or resume has followed.
func (o *Table) RestorePause(gateway string, pauseUnixNanos int64) {
	if outbox := o.ChangeOutbox(gateway); version.PauseTimes.AppliesAt(o.metadata.Version) && pauseUnixNanos > outbox.PauseChangedUnixNanos {
		outbox.PauseChangedUnixNanos = pauseUnixNanos
		o.SetPaused(gateway, true)
	}
}

// ApplyReservation raises the gateway's reserved sequence.
func (o *Table) ApplyReservation(gateway string, sequence uint64) {
	outbox := o.ChangeOutbox(gateway)
	outbox.ReservedSequence = max(outbox.ReservedSequence, sequence)
}

// BeginReconciliation records that commands after the present log time may have paid and then been lost.
func (o *Table) BeginReconciliation() {
	since := max(o.metadata.LogUnixNanos, 1)
	if o.metadata.ReconcileSinceUnixNanos == 0 {
		o.metadata.ReconcileSinceUnixNanos = since
	}
	for _, outbox := range o.States {
		if outbox.ReconcileSinceUnixNanos == 0 {
			outbox.ReconcileSinceUnixNanos, o.isChanged = since, true
		}
	}
}

// AddIntent gives intent the next sequence of its gateway, and stores it.
func (o *Table) AddIntent(intent *wire.Intent, codeHash []byte, leafIndex uint64) {
	outbox := o.ChangeOutbox(intent.Gateway)
	outbox.LastSequence++
	if outbox.Paused && outbox.FirstPausedSequence == 0 && o.HasKeyScopes() {
		outbox.FirstPausedSequence = outbox.LastSequence
	}
	intent.Sequence, intent.CodeHash, intent.LeafIndex = outbox.LastSequence, codeHash, leafIndex
	intent.CreatedUnixNanos = o.metadata.LogUnixNanos
	o.InsertIntent(intent)
}

// GetIntentKey returns the store key of intent in its current state.
func GetIntentKey(intent *wire.Intent) []byte { return appendKeyOfIntent(nil, intent) }

func appendKeyOfIntent(buffer []byte, intent *wire.Intent) []byte {
	if intent.State == wire.IntentState_INTENT_STATE_PENDING {
		return state.AppendIntentKey(buffer, state.PendingPrefix, intent.Gateway, intent.Sequence)
	}
	return state.AppendIntentKey(buffer, state.ParkedPrefix, intent.Gateway, intent.Sequence)
}

// getStateCount returns the counter of intent's gateway and state.
func (o *Table) getStateCount(intent *wire.Intent) *uint64 {
	outbox := o.ChangeOutbox(intent.Gateway)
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

// InsertIntent stores and counts intent in its current state.
func (o *Table) InsertIntent(intent *wire.Intent) {
	o.buffers.KeyBuffer = appendKeyOfIntent(o.buffers.KeyBuffer[:0], intent)
	o.Store.WriteRecord(o.buffers.KeyBuffer, intent)
	o.countAwaitedRows(o.buffers.KeyBuffer, intent, addAwaitedTime)
	*o.getStateCount(intent)++
	if intent.ResendLeafIndex != 0 {
		o.Store.Set(appendKeyOfIntent(makeResentPrefix(intent.LeafIndex), intent), GetIntentKey(intent))
	}
}

// RemoveIntent reverses InsertIntent. It precedes a change of the state.
func (o *Table) RemoveIntent(intent *wire.Intent) {
	o.buffers.KeyBuffer = appendKeyOfIntent(o.buffers.KeyBuffer[:0], intent)
	o.Store.Delete(o.buffers.KeyBuffer)
	o.countAwaitedRows(o.buffers.KeyBuffer, intent, removeAwaitedTime)
	*o.getStateCount(intent)--
	if intent.ResendLeafIndex != 0 {
		o.Store.Delete(appendKeyOfIntent(makeResentPrefix(intent.LeafIndex), intent))
	}
}

// ReadIntent returns nil unless the intent under storeKey has the idempotency key effectKey.
func (o *Table) ReadIntent(storeKey []byte, effectKey string) *wire.Intent {
	intent := &wire.Intent{}
	if !o.Store.ReadAliasedRecord(storeKey, intent) || intent.Key != effectKey {
		return nil
	}
	return intent
}

// FindIntent returns the intent of gateway, in any state, with sequence and key, or nil. Check Err afterwards.
func (o *Table) FindIntent(gateway string, sequence uint64, key string) *wire.Intent {
	if intent := o.ReadIntent(state.MakeIntentKey(state.PendingPrefix, gateway, sequence), key); intent != nil {
		return intent
	}
	return o.ReadIntent(state.MakeIntentKey(state.ParkedPrefix, gateway, sequence), key)
}

// ListOutboxes returns the outboxes, for reading, sorted by gateway.
func (o *Table) ListOutboxes() []*wire.OutboxState { return o.States }

// HasPendingCallbacks reports whether the callback of any intent waits for a lock or a budget.
func (o *Table) HasPendingCallbacks() bool {
	return slices.ContainsFunc(o.States, func(outbox *wire.OutboxState) bool { return outbox.CallbackPendingCount > 0 })
}

// FindOutbox returns nil if gateway has had no intent.
func (o *Table) FindOutbox(gateway string) *wire.OutboxState {
	for _, outbox := range o.States {
		if outbox.Gateway == gateway {
			return outbox
		}
	}
	return nil
}

// PointReadIntentCount is how many of the newest intents ScanIntents reads by
// key: they are in the store's cache, where that is cheaper than an ordered scan.
const PointReadIntentCount = 256

// ScanIntents visits, from firstSequence on, the intents of gateway that are
// pending, or else those that are not, until visit returns false or the host has a fault.
func (o *Table) ScanIntents(gateway string, pending bool, firstSequence uint64, visit func(*wire.Intent) bool) {
	o.scanStoredIntents(gateway, pending, firstSequence, func(key, value []byte) bool {
		intent := &wire.Intent{}
		o.Store.DecodeRecord(key, value, intent)
		return o.Store.Err() == nil && visit(intent)
	})
}

// ScanPendingInPlace is ScanIntents for pending intents, with one reused Intent. Its fields are valid only during visit.
func (o *Table) ScanPendingInPlace(gateway string, firstSequence uint64, visit func(*wire.Intent) bool) {
	intent := &wire.Intent{}
	o.scanStoredIntents(gateway, true, firstSequence, func(key, value []byte) bool {
		*intent = wire.Intent{}
		o.Store.CheckDecoded(key, intent, intent.UnmarshalVTUnsafe(value))
		return o.Store.Err() == nil && visit(intent)
	})
}

func (o *Table) scanStoredIntents(gateway string, pending bool, firstSequence uint64, visitRecord func(key, value []byte) bool) {
	outbox := o.FindOutbox(gateway)
	if outbox == nil {
		return
	}
	prefix := byte(state.ParkedPrefix)
	if pending {
		prefix = state.PendingPrefix
	}
	lastSequence := outbox.LastSequence
	if lastSequence > PointReadIntentCount && firstSequence < lastSequence-PointReadIntentCount {
		start := state.MakeIntentKey(prefix, gateway, firstSequence)
		o.Store.Scan(start, kv.GetPrefixEnd(start[:len(start)-8]), visitRecord)
		return
	}
	key := state.MakeIntentKey(prefix, gateway, 0)
	for sequence := firstSequence; sequence <= lastSequence; sequence++ {
		key = state.AppendIntentKey(key[:0], prefix, gateway, sequence)
		if value := o.Store.Get(key); value != nil && !visitRecord(key, value) {
			return
		}
	}
}

// EncodePayload returns the JSON body of intent. It uses the manifest of the
// version that emitted intent, so a deployment never changes the body.
func (o *Table) EncodePayload(intent *wire.Intent) ([]byte, error) {
	emitter := o.modules.GetVersion(intent.CodeHash)
	if emitter == nil || emitter.GetEffect(intent.Effect) == nil {
		return nil, fmt.Errorf("version %x with effect %s is not staged", intent.CodeHash, intent.Effect)
	}
	return schema.DecodeToJSON(emitter.GetEffect(intent.Effect).Payload, intent.Payload)
}

// HasLoggedSettings reports whether the partition's protocol version logs the settings of gateways.
func (o *Table) HasLoggedSettings() bool {
	return version.LoggedGatewaySettings.AppliesAt(o.metadata.Version)
}

// CopyOutboxes returns the outboxes after the last entry, sorted by gateway.
func (o *Table) CopyOutboxes() (outboxes []*wire.OutboxState) {
	for _, outbox := range o.States {
		outboxes = append(outboxes, outbox.CloneVT())
	}
	return outboxes
}
