package storage

// A checkpoint is reduced to a sequence of changes, each of which takes one key from its value to another. The state
// hash, the verification pass and the histories follow from that one sequence. It is computed on the loop that writes
// the checkpoint, so a hot row is hashed twice for each checkpoint, and a short-lived one never.

import (
	"bytes"
	"cmp"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/yield"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

var stepSkipDeletedRows = probe.NewStep("storage.skip_deleted_rows")

// changeCollector applies the changes of one checkpoint to a summary. The engine must not have that checkpoint yet.
type changeCollector struct {
	store                *Store
	prefix               statePrefix
	checkpoint           *checkpoint
	summary              *summary
	files                segment.Difference
	redo, undo, transfer historyWriter
	// deletedBytes counts what range deletions have read.
	deletedBytes int
	// lastLedgerKeys caches the engine's last key of each kind of ledger record, by the key's second byte.
	lastLedgerKeys map[byte][]byte
	engineKey      []byte
	err            error
	pacer          yield.Pacer
}

// collectChanges visits the removals first, since a record may move from the tail or a file to another store.
func (c *changeCollector) collectChanges() error {
	c.summary.segments.VisitTail(func(key, value []byte) { c.addChange(key, value, nil) })
	c.files.VisitDeletedRanges(func(start, end []byte) {
		c.deleteRange(start, end, func(visit visitFunc) error { return c.files.ScanPrevious(start, end, c.scanRows, visit) })
		c.noteError(c.scanRows(start, end, func(key, value []byte) bool {
			c.addChange(key, nil, value)
			return true
		}))
	})
	for start, end := range c.checkpoint.rows.GetDeletedRanges() {
		c.deleteRange(start, end, func(visit visitFunc) error { return c.scanRows(start, end, visit) })
	}
	c.noteError(c.files.VisitAppended(func(key, value []byte) { c.addChange(key, nil, value) }))
	c.checkpoint.rows.VisitChanges(c, func(key, previous, value []byte) {
		if previous == nil {
			var err error
			previous, err = c.files.ReadHiddenValue(key)
			c.noteError(err)
		}
		c.addChange(key, previous, value)
	})
	// Most of a tail is deleted by the next checkpoint, so Changes takes only the last one, from its Snapshot.
	c.checkpoint.segments.VisitTail(func(key, value []byte) { c.replaceValue(key, nil, value) })
	return c.err
}

func (c *changeCollector) noteError(err error) { c.err = cmp.Or(c.err, err) }

func (c *changeCollector) addChange(key, previous, value []byte) {
	c.redo.addWrite(key, value)
	c.replaceValue(key, previous, value)
}

func (c *changeCollector) replaceValue(key, previous, value []byte) {
	c.pacer.RecordStep()
	c.undo.addWrite(key, previous)
	c.transfer.addWrite(key, previous)
	added, u := sumRow(key, value).subtractSum(sumRow(key, previous)), c.summary
	if u.sum = u.sum.addSum(added); len(u.pass.cursor) > 0 && bytes.Compare(key, u.pass.cursor) < 0 {
		u.pass.sum = u.pass.sum.addSum(added)
	}
}

// deleteRange reads the deleted rows up to Limits.DeletedBytes, or as far as an undo history can hold them. More would
// delay the checkpoints of all groups, so the hash then becomes unknown until all rows are next read, and nothing can be undone.
func (c *changeCollector) deleteRange(start, end []byte, scan func(visitFunc) error) {
	c.redo.addRangeDeletion(start, end)
	maxBytes := c.store.limits.DeletedBytes
	if len(c.summary.undo.marks) > 0 {
		maxBytes = max(maxBytes, c.store.limits.HistoryBytes)
	}
	c.noteError(scan(func(key, value []byte) bool {
		if c.deletedBytes += len(key) + len(value); c.deletedBytes <= maxBytes {
			c.replaceValue(key, value, nil)
			return true
		}
		stepSkipDeletedRows.Record()
		u := c.summary
		u.isSumKnown, u.pass, u.undo.marks, u.transfer.marks = false, verificationPass{}, nil, nil
		c.undo.discardBlocks()
		c.transfer.discardBlocks()
		u.revision++
		return false
	}))
}

func (c *changeCollector) scanRows(start, end []byte, visit visitFunc) error {
	return c.prefix.scanRows(c.store.engine, start, end, visit)
}

// PrefetchHashes implements rowtable.EngineReader.
func (c *changeCollector) PrefetchHashes(hashes []uint64) {
	for _, hash := range hashes {
		c.checkpoint.filter.PrefetchHash(hash)
	}
}

// MayHaveRow implements rowtable.EngineReader. Nearly all the keys that it gets are new.
func (c *changeCollector) MayHaveRow(key []byte, isInserted bool) bool {
	if c.engineKey = c.prefix.encodeKey(c.engineKey, key); isLedgerKey(key) {
		return !c.followsLastLedgerKey(key)
	}
	return !isInserted || c.checkpoint.filter.mayContainKey(c.engineKey)
}

// BeginReads implements rowtable.EngineReader.
func (c *changeCollector) BeginReads(keys [][]byte) (finishRead func(index int) []byte) {
	engineKeys := make([][]byte, len(keys))
	for index, key := range keys {
		engineKeys[index] = c.prefix.encodeKey(make([]byte, statePrefixBytes+len(key)), key)
	}
	reads := c.store.engine.BeginReads(engineKeys)
	return func(index int) []byte {
		value, err := reads.FinishRead(index)
		c.noteError(err)
		return value
	}
}

// followsLastLedgerKey takes the key of c.engineKey. No filter has the ledger, whose keys mostly ascend.
func (c *changeCollector) followsLastLedgerKey(key []byte) bool {
	if len(key) < 2 {
		return false
	}
	lastKey, isCached := c.lastLedgerKeys[key[1]]
	if !isCached {
		start := c.engineKey[:statePrefixBytes+2]
		var err error
		lastKey, err = c.store.engine.FindLastKey(start, kv.GetPrefixEnd(start))
		c.lastLedgerKeys[key[1]] = lastKey
		c.noteError(err)
	}
	return bytes.Compare(c.engineKey, lastKey) > 0
}
