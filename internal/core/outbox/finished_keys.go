package outbox

// Matching asks whether the history has the keys that a gateway has paid in a recent period. A key's row is under its entity,
// which the key does not name, so that question would read every row. Each entry therefore also stores the keys that it has
// finished, under its log time. An index by key would cost each payment a random write, and a look-up on every partition.
//
// The list is only a shortcut: a key that it lacks may still have a row.

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// MinFinishedKeyRetentionNanos exceeds the two minutes before a loss that an ordinary hold asks for.
	MinFinishedKeyRetentionNanos = 180_000 * state.NanosPerMillisecond
	finishedKeyCollectionNanos   = 1000 * state.NanosPerMillisecond
)

// AppendFinishedKeysBound appends the least store key of the keys that were finished from unixNanos on.
func AppendFinishedKeysBound(buffer []byte, unixNanos int64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, state.FinishedKeysPrefix), uint64(max(unixNanos, 0)))
}

// RecordFinishedKey takes an intent that has been applied or declined.
func (o *Table) RecordFinishedKey(intent *wire.Intent) {
	if !version.FinishedKeys.AppliesAt(o.metadata.Version) {
		return
	}
	hash, isValid := audit.DecodeEffectKey(intent.Key)
	if !isValid {
		return
	}
	if len(o.finishedKeys) == 0 {
		o.finishedKeys = append(o.finishedKeys, state.RowFormat)
	}
	o.finishedKeys = append(o.finishedKeys, hash[:len(wire.FinishedKey{})]...)
	if len(o.metadata.Expiries) > 0 && state.FindExpiry(o.metadata, o.modules.GetModuleName(intent.CodeHash)) != nil {
		// The entity may be locked, but its attempt reads only that the row exists.
		o.buffers.KeyBuffer = append(kv.AppendRowKey(o.buffers.KeyBuffer[:0], intent.Entity, state.EffectKeyTable, ""), hash[:]...)
		o.buffers.ValueBuffer = state.AppendFinishedKeyRow(o.buffers.ValueBuffer[:0], o.metadata.LogUnixNanos)
		if version.CheckedExpiry.AppliesAt(o.metadata.Version) {
			endUnixSeconds, hasDate := state.ParseKeyDate(o.Store.Get(o.buffers.KeyBuffer))
			if !hasDate {
				return
			}
			o.buffers.ValueBuffer = state.AppendKeyDate(o.buffers.ValueBuffer, endUnixSeconds)
		}
		o.Store.Set(o.buffers.KeyBuffer, o.buffers.ValueBuffer)
	}
}

// StoreFinishedKeys ends the entry at index. The keys are kept for as long as dedup records, and for MinFinishedKeyRetentionNanos.
func (o *Table) StoreFinishedKeys(index uint64) {
	if len(o.finishedKeys) == 0 {
		return
	}
	metadata := o.metadata
	o.buffers.KeyBuffer = binary.BigEndian.AppendUint64(AppendFinishedKeysBound(o.buffers.KeyBuffer[:0], metadata.LogUnixNanos), index)
	o.Store.Set(o.buffers.KeyBuffer, o.finishedKeys)
	o.finishedKeys = state.ResetBuffer(o.finishedKeys)
	start, end := metadata.FinishedKeysUnixNanos, metadata.CollectedUnixNanos
	if version.RetainedFinishedKeys.AppliesAt(metadata.Version) {
		// The rounding keeps the deletions rare.
		end = min(end, metadata.LogUnixNanos-metadata.LogUnixNanos%finishedKeyCollectionNanos-MinFinishedKeyRetentionNanos)
	}
	if start < end {
		if metadata.FinishedKeysUnixNanos = end; start != 0 {
			o.Store.DeleteRange(AppendFinishedKeysBound(nil, start), AppendFinishedKeysBound(nil, end))
		}
	}
}

// HasIntentCreatedBy reports whether an intent that was created up to unixNanos is still in an outbox.
func (o *Table) HasIntentCreatedBy(unixNanos int64) (isFound bool) {
	checkOldest := func(oldest *wire.Intent) bool {
		isFound = isFound || oldest.CreatedUnixNanos <= unixNanos
		return false
	}
	for _, outbox := range o.States {
		if outbox.PendingCount > 0 {
			o.ScanIntents(outbox.Gateway, true, 0, checkOldest)
		}
		if outbox.NeedsReviewCount+outbox.CallbackPendingCount+outbox.CallbackFailedCount > 0 {
			o.ScanIntents(outbox.Gateway, false, 0, checkOldest)
		}
	}
	return isFound
}
