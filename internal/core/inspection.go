package core

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
)

const maxListedLockHolders = 20

// HasAttempt reports whether the partition waits for the outcome of a command with commandID.
func (t *HoldTable) HasAttempt(commandID []byte) bool {
	for _, held := range t.byAttempt {
		if slices.Equal(held.Attempt.GetCommand().GetId(), commandID) {
			return true
		}
	}
	return false
}

// ListLockHolders returns the oldest undecided attempts that lock an entity, and the count of all that do.
func (t *HoldTable) ListLockHolders() (holders []*wire.LockHolder, holderCount int) {
	var locking []*hold
	for _, held := range t.byAttempt {
		if len(held.LockedEntities) > 0 {
			locking = append(locking, held)
		}
	}
	slices.SortFunc(locking, func(a, b *hold) int {
		return cmp.Or(
			cmp.Compare(a.Attempt.UnixNanos, b.Attempt.UnixNanos),
			cmp.Compare(a.LockedEntities[0], b.LockedEntities[0]),
		)
	})
	for _, held := range locking[:min(len(locking), maxListedLockHolders)] {
		attempt := held.Attempt
		holder := &wire.LockHolder{
			CommandId: attempt.Command.Id, Module: attempt.Command.Module, Handler: attempt.Command.Handler,
			Route: attempt.Route, UnixNanos: attempt.UnixNanos,
		}
		for _, entity := range held.LockedEntities {
			entityType, _ := placement.ParseEntity(entity)
			holder.EntityTypes = append(holder.EntityTypes, entityType)
		}
		holders = append(holders, holder.CloneVT())
	}
	return holders, len(locking)
}

// ListLeafIntents returns, without payloads, the intents in the outboxes that the leaf at leafIndex committed.
// Check Err afterwards.
func (o *OutboxTable) ListLeafIntents(leafIndex uint64) (intents []*wire.Intent) {
	for _, outbox := range o.states {
		for _, pending := range []bool{true, false} {
			firstSequence := o.findFirstSequence(outbox, pending, leafIndex)
			o.ScanIntents(outbox.Gateway, pending, firstSequence, func(intent *wire.Intent) bool {
				if intent.Payload = nil; intent.LeafIndex == leafIndex && intent.ResendLeafIndex == 0 {
					intents = append(intents, intent)
				}
				return getQueuingLeafIndex(intent) <= leafIndex
			})
		}
	}
	prefix := makeResentPrefix(leafIndex)
	var intentKeys [][]byte
	o.store.Scan(prefix, kv.GetPrefixEnd(prefix), func(_, intentKey []byte) bool {
		intentKeys = append(intentKeys, slices.Clone(intentKey))
		return true
	})
	for _, intentKey := range intentKeys {
		if intent := (&wire.Intent{}); o.store.ReadRecord(intentKey, intent) {
			intent.Payload, intents = nil, append(intents, intent)
		}
	}
	return intents
}

func makeResentPrefix(leafIndex uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{state.ResentPrefix}, leafIndex)
}

// getQueuingLeafIndex returns the leaf that gave intent its sequence.
func getQueuingLeafIndex(intent *wire.Intent) uint64 {
	return max(intent.LeafIndex, intent.ResendLeafIndex)
}

// findFirstSequence returns a sequence from which the pending, or else the other, intents of outbox
// were queued at leafIndex or later. It bisects, since that leaf never falls as Sequence rises.
func (o *OutboxTable) findFirstSequence(outbox *wire.OutboxState, pending bool, leafIndex uint64) uint64 {
	readNextIntent := func(firstSequence uint64) (next *wire.Intent) {
		o.ScanIntents(outbox.Gateway, pending, firstSequence, func(intent *wire.Intent) bool {
			next = intent
			return false
		})
		return next
	}
	// Starting from the oldest intent skips the tombstones of completed ones only once.
	oldest := readNextIntent(0)
	if oldest == nil {
		return outbox.LastSequence + 1
	}
	return oldest.Sequence + uint64(sort.Search(int(outbox.LastSequence-oldest.Sequence), func(offset int) bool {
		next := readNextIntent(oldest.Sequence + uint64(offset))
		return next == nil || getQueuingLeafIndex(next) >= leafIndex
	}))
}

// RecordReads calls read outside an entry, and returns its reads of the store.
// read must not use the ledger, which replicas move to the archive at different times.
func (m *Machine) RecordReads(read func()) *corepb.ReadSet {
	return m.store.RecordReads(read)
}
