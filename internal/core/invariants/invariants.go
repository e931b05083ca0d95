// Package invariants compares what a state machine counts and indexes with what it has stored.
//
// A replica's output digest shows only that replicas agree. A mistake in the state machine is the same on all of them,
// and a wrong counter or a lost lock may change no answer until much later. Check finds it in the entry that makes it.
// It reads every record, so only tests and the simulator call it.
package invariants

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// Memory is what a machine holds in memory after an entry.
type Memory struct {
	Status   *wire.PartitionStatus
	IsLocked func(entity string) bool
	// IsLocal may be nil, which omits the visit of every key.
	IsLocal func(entity string) bool
	// MayHaveCorruptRows is true while a test has damaged the modules' rows. No invariant then reads them.
	MayHaveCorruptRows bool
}

type checker struct {
	Memory
	store      state.Store
	metadata   corepb.Metadata
	violations []error
}

// Check returns every violation in store, which is the machine's own. It returns nil if the store has failed.
func Check(store kv.Store, memory Memory) error {
	c := &checker{Memory: memory}
	c.store.Init(store, &state.BufferSlot{Buffers: &state.Buffers{}})
	c.store.ReadRecord([]byte{state.MetadataKey}, &c.metadata)
	c.requireEqual("stored tree size", c.metadata.TreeSize, memory.Status.TreeSize)
	c.checkOwners()
	c.checkDedupRecords()
	c.checkLocks()
	c.checkChannels()
	c.checkOutboxes()
	c.checkSendQueue()
	c.checkJobRuns()
	c.checkIndexes()
	c.checkMarks()
	c.checkAwaitedTimes()
	if store.Err() != nil {
		return nil //nolint:nilerr // The machine reports that fault itself.
	}
	return errors.Join(append(c.violations, c.store.Err())...)
}

func (c *checker) require(condition bool, format string, arguments ...any) {
	if !condition {
		c.violations = append(c.violations, fmt.Errorf(format, arguments...))
	}
}

func (c *checker) requireEqual(name string, actual, expected uint64) {
	if actual != expected {
		c.require(false, "%s is %d, expected %d", name, actual, expected)
	}
}

func (c *checker) scanPrefix(prefix []byte, visit func(key, value []byte)) {
	c.store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}

// checkDedupRecords allows the records that a collection has subtracted already, and not deleted yet.
func (c *checker) checkDedupRecords() {
	collection, collectedUnixNanos, recordCount := c.metadata.DedupCollection, c.metadata.CollectedUnixNanos, uint64(0)
	if collection != nil {
		collectedUnixNanos = collection.StartUnixNanos
	}
	c.scanPrefix([]byte{state.DedupPrefix}, func(key, _ []byte) {
		if state.IsStampedBefore(key[1:], collectedUnixNanos) {
			c.require(false, "dedup record %x is in a collected interval", key[1:1+state.CommandIDBytes])
		}
		if bytes.Compare(key, collection.GetCursor()) >= 0 {
			recordCount++
		}
	})
	// The count of an ended period stays until the last of its records has expired.
	periodRecordCount, counted := uint64(0), c.Status.DedupRecordCount
	c.scanPrefix([]byte{state.DedupPeriodPrefix}, func(_, value []byte) {
		storedCount, _ := binary.Uvarint(value)
		periodRecordCount += storedCount
	})
	c.requireEqual("period_dedup_record_count", c.metadata.PeriodDedupRecordCount, periodRecordCount)
	c.require(recordCount <= counted && counted <= recordCount+periodRecordCount,
		"dedup_record_count is %d, expected %d to %d", counted, recordCount, recordCount+periodRecordCount)
	c.require(c.metadata.CollectedUnixNanos <= c.metadata.FloorUnixNanos, "dedup records above the floor have been collected")
}

func (c *checker) checkLocks() {
	isLocked, homeCount := map[string]bool{}, uint64(0)
	for _, hold := range state.ReadAll[corepb.Hold](&c.store, state.HoldPrefix) {
		for _, entity := range hold.LockedEntities {
			c.require(!isLocked[entity], "two holds lock %s", entity)
			c.require(c.IsLocked(entity), "a stored hold locks %s, which the machine takes for unlocked", entity)
			isLocked[entity] = true
		}
		if route := hold.Attempt.GetRoute(); len(route) > 0 && route[0] == c.Status.Partition && hold.ExpiryUnixNanos == 0 {
			homeCount++
			c.require(hold.Attempt.Number <= c.metadata.LastAttemptNumber, "the number of attempt %d would be used again", hold.Attempt.Number)
		}
	}
	c.requireEqual("lock_count", c.Status.LockCount, uint64(len(isLocked)))
	c.requireEqual("pending_attempt_count", c.Status.PendingAttemptCount, homeCount)
}

// checkChannels requires that the stored messages are exactly the unacknowledged ones, and end in the sent cursor.
func (c *checker) checkChannels() {
	// cursors has, for each peer, the cursor after its last visited message.
	channels, cursors := state.ReadAll[corepb.Channel](&c.store, state.ChannelPrefix), map[uint32]*corepb.ChannelCursor{}
	for _, channel := range channels {
		cursors[channel.Peer] = channel.Acknowledged
	}
	c.scanPrefix([]byte{state.MessagePrefix}, func(key, value []byte) {
		peer, sequence := uint32(binary.BigEndian.Uint16(key[1:])), binary.BigEndian.Uint64(key[3:])
		previous, hasChannel := cursors[peer]
		if !hasChannel || sequence != previous.GetSequence()+1 {
			c.require(false, "stored message %d to partition %d does not follow message %d of a channel", sequence, peer, previous.GetSequence())
		}
		stored := &corepb.StoredMessage{}
		c.store.DecodeRecord(key, value, stored)
		cursors[peer] = &corepb.ChannelCursor{Sequence: sequence, Hash: stored.Hash}
	})
	for _, channel := range channels {
		last := cursors[channel.Peer]
		c.require(last.GetSequence() == channel.Sent.GetSequence() && bytes.Equal(last.GetHash(), channel.Sent.GetHash()),
			"the messages to partition %d end at %d, and not in the sent cursor at %d", channel.Peer, last.GetSequence(), channel.Sent.GetSequence())
	}
}

func (c *checker) checkOutboxes() {
	stored := state.ReadAll[wire.OutboxState](&c.store, state.OutboxPrefix)
	c.requireEqual("the count of stored outboxes", uint64(len(stored)), uint64(len(c.Status.Outboxes)))
	for index, outbox := range c.Status.Outboxes {
		c.require(index >= len(stored) || bytes.Equal(wire.Marshal(stored[index]), wire.Marshal(outbox)),
			"the stored outbox of %s differs from the one in memory", outbox.Gateway)
		isStored := map[uint64]bool{}
		countIntents := func(prefix byte) (intentCount uint64) {
			c.scanPrefix(append(append([]byte{prefix}, outbox.Gateway...), 0), func(key, _ []byte) {
				sequence := binary.BigEndian.Uint64(key[len(key)-8:])
				if sequence > outbox.LastSequence || isStored[sequence] {
					c.require(false, "intent %d of %s is stored twice, or follows last_sequence %d", sequence, outbox.Gateway, outbox.LastSequence)
				}
				isStored[sequence] = true
				intentCount++
			})
			return intentCount
		}
		c.checkPayments(outbox)
		c.requireEqual("pending_count", outbox.PendingCount, countIntents(state.PendingPrefix))
		c.requireEqual("the count of parked intents",
			outbox.NeedsReviewCount+outbox.CallbackPendingCount+outbox.CallbackFailedCount, countIntents(state.ParkedPrefix))
	}
}

func (c *checker) checkSendQueue() {
	countSends := func(prefix byte) (sendCount, byteCount uint64) {
		c.scanPrefix([]byte{prefix}, func(_, value []byte) { sendCount, byteCount = sendCount+1, byteCount+uint64(len(value)) })
		return sendCount, byteCount
	}
	sharedCount, sharedBytes := countSends(state.SendPrefix)
	subqueueCount, subqueueBytes := countSends(state.SubqueuePrefix)
	queue, summaryCount := c.metadata.Sends, uint64(0)
	c.requireEqual("queued_count", queue.GetQueuedCount(), sharedCount+subqueueCount)
	c.requireEqual("queued_bytes", queue.GetQueuedBytes(), sharedBytes+subqueueBytes)
	for _, subqueue := range queue.GetSubqueues() {
		summaryCount += subqueue.QueuedCount
	}
	c.requireEqual("the sum of the subqueues' counts", summaryCount, subqueueCount)
}
