package core

// From protocol 4, the executor's results reach the log in batches. Their intents, and then the rows of their
// callbacks, are read together, so that the cache misses overlap (journal/payout-results.md).

import (
	"bytes"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/kv"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
)

const (
	// maxMeanSequenceGap between the results of a batch bounds the intents that its scan passes over.
	maxMeanSequenceGap = 16
	// The newest recentIntentCount intents of an outbox are likely to be in memory.
	recentIntentCount = 2048
)

// resultBatch is reused memory. Its results alias the entry, and its intents stored values.
type resultBatch struct {
	// isOpen is true during applyResultBatch.
	isOpen  bool
	results [wire.MaxBatchResultCount]wire.EffectResult
	// intents has an element for each result, which is empty if it has no intent.
	intents [wire.MaxBatchResultCount]wire.Intent
	// keys are slices of keyBuffer.
	keys      [][]byte
	keyBuffer []byte
	// scanned holds the values that a scan has read.
	scanned []byte
}

func (b *resultBatch) resetKeys() { b.keys, b.keyBuffer = b.keys[:0], state.ResetBuffer(b.keyBuffer) }

// addKey takes keyBuffer with one more key.
func (b *resultBatch) addKey(extended []byte) {
	b.keys, b.keyBuffer = append(b.keys, extended[len(b.keyBuffer):]), extended
}

// applyResultBatch applies Item.effect_results. An intent stays pending until its own result, which is the only one in the batch.
func (c *callbackRunner) applyResultBatch(encoded []byte) {
	batch := &c.scratch.callback.batch
	results, err := wire.DecodeResultBatch(encoded, &batch.results)
	if err != nil {
		c.store.RecordFault(fmt.Errorf("entry %d: %w", c.entry.Index, err))
		return
	}
	batch.isOpen, c.scratch.callback.target = true, callbackTarget{}
	batch.readIntents(c.outboxes, results)
	c.prefetchCallbackRows(batch.intents[:len(results)])
	for index := range results {
		c.applyResultToIntent(&results[index], &batch.intents[index])
	}
	c.committer.ledger.FinishSharedLeaf()
	batch.isOpen = false
}

func (b *resultBatch) readIntents(o *outbox.Table, results []wire.EffectResult) {
	b.resetKeys()
	clear(b.intents[:len(results)])
	gateway, first, last := results[0].Gateway, results[0].Sequence, results[len(results)-1].Sequence
	for index := range results {
		b.addKey(state.AppendIntentKey(b.keyBuffer, state.PendingPrefix, gateway, results[index].Sequence))
	}
	isDense := len(results) > 1 && last-first <= maxMeanSequenceGap*uint64(len(results))
	if isDense && o.FindOutbox(gateway).GetLastSequence() > last+recentIntentCount {
		b.scanIntents(o)
		return
	}
	o.Store.PrefetchKeys(b.keys)
	for index, key := range b.keys {
		o.Store.ReadAliasedRecord(key, &b.intents[index])
	}
}

// scanIntents reads the intents of a backlog. They are on disk, where a scan costs less than point reads.
func (b *resultBatch) scanIntents(o *outbox.Table) {
	b.addKey(append(append(b.keyBuffer, b.keys[len(b.keys)-1]...), 0))
	b.scanned = state.ResetBuffer(b.scanned)
	index := 0
	o.Store.Scan(b.keys[0], b.keys[len(b.keys)-1], func(key, value []byte) bool {
		for bytes.Compare(b.keys[index], key) < 0 {
			index++
		}
		if bytes.Equal(b.keys[index], key) {
			b.scanned = append(b.scanned, value...)
			o.Store.CheckDecoded(key, &b.intents[index], b.intents[index].UnmarshalVTUnsafe(b.scanned[len(b.scanned)-len(value):]))
		}
		return true
	})
}

// prefetchCallbackRows prefetches the rows of each intent's declared update, or else the records of its entity.
func (c *callbackRunner) prefetchCallbackRows(intents []wire.Intent) {
	batch := &c.scratch.callback.batch
	batch.resetKeys()
	for index := range intents {
		intent := &intents[index]
		switch target := c.findTarget(intent); {
		case target.update != nil:
			for rowIndex := range target.update.GetRowCount() {
				batch.addKey(appendUpdatedRowKey(batch.keyBuffer, target.update, rowIndex, intent))
			}
		case target.handler != nil:
			batch.addRecordKeys(target.version.Manifest, intent.Entity)
		}
	}
	c.store.PrefetchKeys(batch.keys)
}

func (b *resultBatch) addRecordKeys(manifest *wire.Manifest, entity string) {
	entityType, _ := placement.ParseEntity(entity)
	for _, declared := range manifest.EntityTypes {
		if declared.Name != entityType {
			continue
		}
		for _, table := range declared.Tables {
			if table.Kind == wire.TableKind_TABLE_KIND_RECORD {
				b.addKey(kv.AppendRowKey(b.keyBuffer, entity, table.Name, ""))
			}
		}
	}
}
