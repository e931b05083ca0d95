package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/invariants"
	"github.com/nivara-health/quorate/internal/core/state"
)

func (p *testPartition) checkInvariants(store *kvtest.Store) error {
	return invariants.Check(store, invariants.Memory{Status: p.GetStatus(), IsLocked: p.GetHolds().IsLocked, IsLocal: p.locator.IsLocal})
}

// storeEditor changes a copy of a store, with valid checksums.
type storeEditor struct{ state.Store }

func (e *storeEditor) findFirst(prefix byte) (key, value []byte) {
	e.Scan([]byte{prefix}, []byte{prefix + 1}, func(firstKey, firstValue []byte) bool {
		key, value = append(key, firstKey...), append(value, firstValue...)
		return false
	})
	return key, value
}

func deleteFirst(prefix byte) func(*storeEditor) {
	return func(e *storeEditor) {
		key, _ := e.findFirst(prefix)
		e.Delete(key)
	}
}

// copyFirst stores the first record under prefix again, with one byte of its key replaced. A negative offset counts from the end.
func copyFirst(prefix byte, offset int, replacement byte) func(*storeEditor) {
	return func(e *storeEditor) {
		key, value := e.findFirst(prefix)
		key[(len(key)+offset)%len(key)] = replacement
		e.Set(key, value)
	}
}

func editFirst[T any, P interface {
	*T
	wire.Message
	UnmarshalVT([]byte) error
}](prefix byte, edit func(P)) func(*storeEditor) {
	return func(e *storeEditor) {
		key, value := e.findFirst(prefix)
		record := P(new(T))
		e.DecodeRecord(key, value, record)
		edit(record)
		e.WriteRecord(key, record)
	}
}

func TestEachInvariantCanFail(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.run("emit:a/1:claim timer:a/1:reminder:60000:add.a/1.a", "a/1")
	c.submit(c.newCommand("add:a/2:a add:b/2:a", "a/2", "b/2"))
	c.submit(c.newCommand("add:a/3:a add:b/3:a", "a/3", "b/3"))
	partition := c.partitions[0]
	require.NoError(t, partition.checkInvariants(partition.store))

	editMetadata := func(edit func(*corepb.Metadata)) func(*storeEditor) { return editFirst(state.MetadataKey, edit) }
	for expected, damage := range map[string]func(*storeEditor){
		"key prefix '?' has no family":    copyFirst(state.RowPrefix, 0, '?'),
		"account:b/1\" of another":        copyFirst(state.RowPrefix, len("raccount:"), 'b'),
		"stored tree size is":             editMetadata(func(m *corepb.Metadata) { m.TreeSize++ }),
		"dedup_record_count is 1":         deleteFirst(state.DedupPrefix),
		"period_dedup_record_count is":    editMetadata(func(m *corepb.Metadata) { m.PeriodDedupRecordCount++ }),
		"expected 2 to 2":                 copyFirst(state.DedupPrefix, -1, '9'),
		"is in a collected interval":      copyFirst(state.DedupPrefix, 1, 0),
		"above the floor have been":       editMetadata(func(m *corepb.Metadata) { m.FloorUnixNanos = 1 }),
		"two holds lock account:a/2":      copyFirst(state.HoldPrefix, -1, 9),
		"takes for unlocked":              editFirst(state.HoldPrefix, func(h *corepb.Hold) { h.LockedEntities = []string{"account:a/9"} }),
		"would be used again":             editMetadata(func(m *corepb.Metadata) { m.LastAttemptNumber = 1 }),
		"lock_count is 2, expected 1":     deleteFirst(state.HoldPrefix),
		"pending_attempt_count is 2":      editFirst(state.HoldPrefix, func(h *corepb.Hold) { h.Attempt.Route[0] = 1 }),
		"does not follow message 0":       deleteFirst(state.MessagePrefix),
		"and not in the sent cursor at 2": editFirst(state.ChannelPrefix, func(c *corepb.Channel) { c.Sent.Hash[0]++ }),
		"the count of stored outboxes":    deleteFirst(state.OutboxPrefix),
		"differs from the one in memory":  editFirst(state.OutboxPrefix, func(o *wire.OutboxState) { o.Paused = true }),
		"pending_count is 1, expected 0":  deleteFirst(state.PendingPrefix),
		"intent 9 of " + coretest.Gateway: copyFirst(state.PendingPrefix, -1, 9),
		"intent 1 of " + coretest.Gateway: copyFirst(state.PendingPrefix, 0, state.ParkedPrefix),
		"the count of parked intents":     copyFirst(state.PendingPrefix, 0, state.ParkedPrefix),
		"queued_count is 1, expected 0":   deleteFirst(state.SubqueuePrefix),
		"queued_bytes is":                 editMetadata(func(m *corepb.Metadata) { m.Sends.QueuedBytes++ }),
		"the subqueues' counts is 2":      editMetadata(func(m *corepb.Metadata) { m.Sends.Subqueues[0].QueuedCount++ }),
	} {
		store, editor := partition.store.Clone(), &storeEditor{}
		editor.Init(store, &state.BufferSlot{Buffers: &state.Buffers{}})
		editor.Checksums.IsEnabled = true
		damage(editor)
		require.ErrorContains(t, partition.checkInvariants(store), expected)
	}
}
