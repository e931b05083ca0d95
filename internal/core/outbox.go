package core

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
)

// changeOutbox returns the outbox of gateway, which is stored at the end of the entry.
func (m *Machine) changeOutbox(gateway string) *wire.OutboxState {
	m.entry.outboxesChanged = true
	index, found := slices.BinarySearchFunc(m.outboxes, gateway, func(outbox *wire.OutboxState, name string) int {
		return strings.Compare(outbox.Gateway, name)
	})
	if !found {
		created := &wire.OutboxState{Gateway: strings.Clone(gateway), ReconcileSinceUnixNanos: m.metadata.ReconcileSinceUnixNanos}
		if m.HasKeyScopes() {
			created.KeyScope = wire.ScopeUnused
		}
		m.outboxes = slices.Insert(m.outboxes, index, created)
	}
	return m.outboxes[index]
}

// HasKeyScopes reports whether the partition's protocol version has key scopes, response bodies and resending.
func (m *Machine) HasKeyScopes() bool { return m.metadata.Version >= version.Second }

func (m *Machine) applyScopeChange(change *wire.ScopeChange) {
	outbox := m.changeOutbox(change.Gateway)
	if outbox.KeyScope > wire.ScopeUnused && outbox.KeyScope != change.KeyScope {
		outbox.ScopeChangedUnixNanos = m.metadata.LogUnixNanos
	}
	outbox.KeyScope, outbox.ForeignSequence = change.KeyScope, max(outbox.ForeignSequence, change.ForeignSequence)
}

// beginReconciliation records that commands after the present log time may have paid and then been lost.
func (m *Machine) beginReconciliation() {
	since := max(m.metadata.LogUnixNanos, 1)
	if m.metadata.ReconcileSinceUnixNanos == 0 {
		m.metadata.ReconcileSinceUnixNanos = since
	}
	for _, outbox := range m.outboxes {
		if outbox.ReconcileSinceUnixNanos == 0 {
			outbox.ReconcileSinceUnixNanos, m.entry.outboxesChanged = since, true
		}
	}
}

func (m *Machine) addIntent(intent *wire.Intent, codeHash []byte, leafIndex uint64) {
	outbox := m.changeOutbox(intent.Gateway)
	outbox.LastSequence++
	if outbox.Paused && outbox.FirstPausedSequence == 0 && m.HasKeyScopes() {
		outbox.FirstPausedSequence = outbox.LastSequence
	}
	intent.Sequence, intent.CodeHash, intent.LeafIndex = outbox.LastSequence, codeHash, leafIndex
	intent.CreatedUnixNanos = m.metadata.LogUnixNanos
	m.insertIntent(intent)
}

func appendIntentKey(buffer []byte, prefix byte, gateway string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(append(buffer, prefix), gateway...), 0), sequence)
}

func getIntentKey(intent *wire.Intent) []byte { return appendKeyOfIntent(nil, intent) }

func appendKeyOfIntent(buffer []byte, intent *wire.Intent) []byte {
	if intent.State == wire.IntentState_INTENT_STATE_PENDING {
		return appendIntentKey(buffer, pendingPrefix, intent.Gateway, intent.Sequence)
	}
	return appendIntentKey(buffer, parkedPrefix, intent.Gateway, intent.Sequence)
}

// getStateCount returns the counter of intent's gateway and state.
func (m *Machine) getStateCount(intent *wire.Intent) *uint64 {
	outbox := m.changeOutbox(intent.Gateway)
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

func (m *Machine) insertIntent(intent *wire.Intent) {
	m.scratch.keyBuffer = appendKeyOfIntent(m.scratch.keyBuffer[:0], intent)
	m.store.writeRecord(m.scratch.keyBuffer, intent)
	*m.getStateCount(intent)++
}

func (m *Machine) removeIntent(intent *wire.Intent) {
	m.scratch.keyBuffer = appendKeyOfIntent(m.scratch.keyBuffer[:0], intent)
	m.store.Delete(m.scratch.keyBuffer)
	*m.getStateCount(intent)--
}

// readIntent returns nil unless the intent under storeKey has the idempotency key effectKey.
func (m *Machine) readIntent(storeKey []byte, effectKey string) *wire.Intent {
	intent := &wire.Intent{}
	if !m.store.readAliasedRecord(storeKey, intent) || intent.Key != effectKey {
		return nil
	}
	return intent
}

// ListOutboxes returns the outboxes, for reading, sorted by gateway.
func (m *Machine) ListOutboxes() []*wire.OutboxState { return m.outboxes }

// findOutbox returns nil if gateway has had no intent.
func (m *Machine) findOutbox(gateway string) *wire.OutboxState {
	for _, outbox := range m.outboxes {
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
func (m *Machine) ScanIntents(gateway string, pending bool, firstSequence uint64, visit func(*wire.Intent) bool) {
	outbox := m.findOutbox(gateway)
	if outbox == nil {
		return
	}
	prefix := byte(parkedPrefix)
	if pending {
		prefix = pendingPrefix
	}
	visitRecord := func(key, value []byte) bool {
		intent := &wire.Intent{}
		m.store.decodeRecord(key, value, intent)
		return m.Err() == nil && visit(intent)
	}
	lastSequence := outbox.LastSequence
	if lastSequence > pointReadIntentCount && firstSequence < lastSequence-pointReadIntentCount {
		start := makeIntentKey(prefix, gateway, firstSequence)
		m.store.Scan(start, kv.GetPrefixEnd(start[:len(start)-8]), visitRecord)
		return
	}
	key := makeIntentKey(prefix, gateway, 0)
	for sequence := firstSequence; sequence <= lastSequence; sequence++ {
		key = appendIntentKey(key[:0], prefix, gateway, sequence)
		if intent := (&wire.Intent{}); m.store.readAliasedRecord(key, intent) && (m.Err() != nil || !visit(intent)) {
			return
		}
	}
}

// EncodePayload returns the JSON body of intent. It uses the manifest of the
// version that emitted intent, so a deployment never changes the body.
func (m *Machine) EncodePayload(intent *wire.Intent) ([]byte, error) {
	emitter := m.modules.getVersion(intent.CodeHash)
	if emitter == nil || emitter.GetEffect(intent.Effect) == nil {
		return nil, fmt.Errorf("version %x with effect %s is not staged", intent.CodeHash, intent.Effect)
	}
	return schema.DecodeToJSON(emitter.GetEffect(intent.Effect).Payload, intent.Payload)
}
