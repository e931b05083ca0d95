package core

// The executor proposes its results in batches: runs of items with one gateway and ascending sequences.
// Their intents and entities are read together, so that the cache misses overlap. Each result still has its
// own callback run and leaf, so the outputs never depend on the batching (journal/payout-results.md).

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
)

const (
	// maxSequenceGap between two results of a batch bounds the intents that its scan passes over.
	maxSequenceGap = 16
	// The newest recentIntentCount intents of an outbox are likely to be in memory.
	recentIntentCount = 2048
)

// resultBatch is reused memory. Its intents alias stored values.
type resultBatch struct {
	// intents has an element for each result, which is empty if it has no intent. Those
	// from nextIndex on are yet to be applied.
	intents   []*wire.Intent
	nextIndex int
	// keys are slices of KeyBuffer.
	keys      [][]byte
	keyBuffer []byte
}

func (b *resultBatch) resetKeys() { b.keys, b.keyBuffer = b.keys[:0], b.keyBuffer[:0] }

// addKey takes KeyBuffer with one more key.
func (b *resultBatch) addKey(extended []byte) {
	b.keys, b.keyBuffer = append(b.keys, extended[len(b.keyBuffer):]), extended
}

// takeIntent returns the intent that was pending under the sequence of items[0], an effect result, when its batch
// began, or nil. It is still pending, since a result removes only its own. Call it for each such item.
func (b *resultBatch) takeIntent(o *OutboxTable, items []*corepb.Item) *wire.Intent {
	if b.nextIndex == len(b.intents) {
		b.readIntents(o, items)
		b.prefetchRecords(o)
	}
	b.nextIndex++
	if intent := b.intents[b.nextIndex-1]; intent.Sequence != 0 {
		return intent
	}
	return nil
}

func (b *resultBatch) readIntents(o *OutboxTable, items []*corepb.Item) {
	b.resetKeys()
	b.intents, b.nextIndex = b.intents[:0], 0
	first := items[0].GetEffectResult()
	lastSequence := first.Sequence
	for index, item := range items {
		result := item.GetEffectResult()
		if index > 0 && (result == nil || result.Gateway != first.Gateway ||
			result.Sequence <= lastSequence || result.Sequence-lastSequence > maxSequenceGap) {
			break
		}
		b.addKey(state.AppendIntentKey(b.keyBuffer, state.PendingPrefix, result.Gateway, result.Sequence))
		*extendList(&b.intents), lastSequence = wire.Intent{}, result.Sequence
	}
	if len(b.keys) > 1 && o.findOutbox(first.Gateway).GetLastSequence() > lastSequence+recentIntentCount {
		b.scanIntents(o)
		return
	}
	o.store.PrefetchKeys(b.keys)
	for index, key := range b.keys {
		o.store.ReadAliasedRecord(key, b.intents[index])
	}
}

// scanIntents reads the intents of a backlog. They are on disk, where a scan costs less than point reads.
func (b *resultBatch) scanIntents(o *OutboxTable) {
	index, end := 0, append(bytes.Clone(b.keys[len(b.keys)-1]), 0)
	o.store.Scan(b.keys[0], end, func(key, value []byte) bool {
		for bytes.Compare(b.keys[index], key) < 0 {
			index++
		}
		if bytes.Equal(b.keys[index], key) {
			o.store.CheckDecoded(key, b.intents[index], b.intents[index].UnmarshalVTUnsafe(bytes.Clone(value)))
		}
		return true
	})
}

// prefetchRecords prefetches the single-row tables of the intents' entities, which most callbacks read.
func (b *resultBatch) prefetchRecords(o *OutboxTable) {
	b.resetKeys()
	for _, intent := range b.intents {
		emitter := o.modules.GetVersion(intent.CodeHash)
		if emitter == nil {
			continue
		}
		entityType, _ := placement.ParseEntity(intent.Entity)
		for _, declared := range emitter.Manifest.EntityTypes {
			if declared.Name != entityType {
				continue
			}
			for _, table := range declared.Tables {
				if table.Kind == wire.TableKind_TABLE_KIND_RECORD {
					b.addKey(state.AppendRowKey(b.keyBuffer, intent.Entity, table.Name, ""))
				}
			}
		}
	}
	o.store.PrefetchKeys(b.keys)
}
