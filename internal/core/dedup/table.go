// Package dedup remembers the answer to each request for the retention, so that a retry runs nothing again.
package dedup

import (
	"bytes"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/inplace"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

var (
	stepReplay      = probe.NewStep("core.replay_receipt")
	stepJoinAttempt = probe.NewStep("core.join_attempt")
	stepBelowFloor  = probe.NewStep("core.refuse_below_floor")
	stepBeforeFence = probe.NewStep("core.refuse_before_fence")
)

// Table stores the answer to each request, and refuses the IDs below the floor or before the fence.
type Table struct {
	// added is nil until the current entry adds a record. The records await its root before they are stored.
	added *recordList
	// addedIDs has the IDs in added until they are stored.
	addedIDs state.IDFilter

	metadata *corepb.Metadata
	buffers  *state.BufferSlot
	store    *state.Store
	holds    *holds.Table
}

// NewTable returns the Table of a partition, whose undecided attempts are in pending.
func NewTable(base state.Base, pending *holds.Table) Table {
	return Table{metadata: base.Metadata, buffers: base.Buffers, store: base.Store, holds: pending}
}

// FindEarlierResult returns the answer to a request that must not run, and whether there is one.
func (d *Table) FindEarlierResult(identity state.RequestIdentity) (state.Result, bool) {
	id := identity.ID
	if len(id) != state.CommandIDBytes || id[6]>>4 != 7 {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "command ID is not a UUIDv7"), true
	}
	// Pending attempts come first: the floor may have passed them.
	if pending := d.holds.FindHomeHold(&identity.DedupKey); pending != nil {
		if pending.Identity.RequestHash != identity.RequestHash {
			refusal := refuseIDConflict()
			refusal.IsUndecided = true
			return refusal, true
		}
		stepJoinAttempt.Record()
		return state.Result{PendingAttempt: pending.Attempt.Number, Replayed: true}, true
	}
	if state.IsStampedBefore(id, d.metadata.FloorUnixNanos) {
		stepBelowFloor.Record()
		return state.NewRefusal(wire.Code_CODE_TOO_OLD, "command ID is older than the dedup retention"), true
	}
	if record := d.readDedupRecord(&identity.DedupKey); record != nil {
		isSameRequest := bytes.Equal(record.RequestHash, identity.RequestHash[:])
		switch {
		case record.Receipt == nil && (isSameRequest || version.FencedIDs.AppliesAt(d.metadata.Version)):
			return RefuseBeforeFence(), true
		case !isSameRequest:
			refusal := refuseIDConflict()
			refusal.IsFenced = record.Receipt == nil
			return refusal, true
		}
		stepReplay.Record()
		return state.Result{Record: record, RequestID: [state.CommandIDBytes]byte(id), Replayed: true}, true
	}
	if d.IsBeforeFence(id) {
		return RefuseBeforeFence(), true
	}
	aheadMillis := state.GetIDMillis(id) - d.metadata.LogUnixNanos/state.NanosPerMillisecond
	if aheadMillis > state.IDToleranceNanos/state.NanosPerMillisecond {
		return state.NewRefusal(wire.Code_CODE_CLOCK_SKEW,
			"command ID is stamped %d ms ahead of the leader's clock", aheadMillis), true
	}
	return state.Result{}, false
}

// IsBeforeFence reports whether a command with id may have run in history that this partition has lost.
// A sent command must run in the history that remains.
func (d *Table) IsBeforeFence(id []byte) bool {
	return state.IsStampedBefore(id, d.metadata.FenceUnixNanos) && !state.IsSent(id)
}

func refuseIDConflict() state.Result {
	return state.NewRefusal(wire.Code_CODE_ID_CONFLICT, "command ID was used with a different request")
}

// RefuseBeforeFence answers a command for which IsBeforeFence is true here or on another partition.
func RefuseBeforeFence() state.Result {
	stepBeforeFence.Record()
	return state.NewRefusal(wire.Code_CODE_TOO_OLD,
		"command ID is older than the last cold start of a partition that it needs")
}

func (d *Table) readDedupRecord(key *state.DedupKey) *corepb.DedupRecord {
	if d.addedIDs.MayContain(&key.ID) {
		for _, record := range slices.Backward(d.added.records) {
			if record.key == *key {
				return &record.DedupRecord
			}
		}
	}
	storeKey := d.buffers.BuildDedupKey(key)
	value := d.store.Get(storeKey)
	if value == nil {
		return nil
	}
	record := &corepb.DedupRecord{}
	d.store.DecodeRecord(storeKey, value, record)
	return record
}

// AddedRecord is a dedup record of the current entry, with the memory of its parts.
type AddedRecord struct {
	corepb.DedupRecord
	receipt     wire.Receipt
	key         state.DedupKey
	requestHash audit.Hash
	// shortResult spares most results an allocation.
	shortResult [96]byte
}

// AddReceipt returns the record's receipt, which the caller must overwrite.
func (r *AddedRecord) AddReceipt() *wire.Receipt {
	r.Receipt = &r.receipt
	return r.Receipt
}

// CopyResult sets Result to a copy of result.
func (r *AddedRecord) CopyResult(result []byte) {
	if result != nil {
		r.Result = append(r.shortResult[:0], result...)
	}
}

// recordList holds the records of one entry, and beyond their length unused ones.
type recordList struct{ records []*AddedRecord }

var recordListPool = sync.Pool{New: func() any { return &recordList{} }}

// AddRecord returns the record, still without a receipt, that answers identity from now on.
func (d *Table) AddRecord(identity *state.RequestIdentity) *AddedRecord {
	if d.added == nil {
		d.added = recordListPool.Get().(*recordList)
	}
	record := inplace.ExtendList(&d.added.records)
	record.DedupRecord, record.key, record.requestHash = corepb.DedupRecord{}, identity.DedupKey, identity.RequestHash
	record.RequestHash = record.requestHash[:]
	d.addedIDs.AddID(&record.key.ID)
	return record
}

// ReleaseRecords lets later entries reuse the records in the last Applied. It is optional.
func (d *Table) ReleaseRecords() {
	if d.added != nil {
		d.added.records = d.added.records[:0]
		recordListPool.Put(d.added)
		d.added = nil
	}
}

// DiscardRecords drops the records of the last entry without reusing them.
func (d *Table) DiscardRecords() {
	if d.added != nil {
		clear(d.added.records)
		d.ReleaseRecords()
	}
}

// StoreRecords completes the entry's receipts with its root, and stores them.
func (d *Table) StoreRecords(treeSize uint64, root []byte) {
	if d.added == nil {
		return
	}
	d.addedIDs = state.IDFilter{}
	for _, record := range d.added.records {
		if record.Receipt != nil && record.Receipt.TreeSize == 0 { // A decider's receipt is complete.
			record.Receipt.TreeSize, record.Receipt.AuditRoot = treeSize, root
		}
		// A record below the floor would never be read or collected.
		if key := &record.key; !state.IsStampedBefore(key.ID[:], d.metadata.FloorUnixNanos) {
			d.store.WriteRecord(d.buffers.BuildDedupKey(key), &record.DedupRecord)
			d.countRecord(key.ID[:])
		}
	}
}

// AdvanceFloor lets the floor follow log time, but by no more than
// elapsedNanos, so that a clock that jumps ahead cannot expire live IDs.
func (d *Table) AdvanceFloor(elapsedNanos, retentionNanos int64) {
	metadata := d.metadata
	target := metadata.LogUnixNanos - retentionNanos
	if metadata.FloorUnixNanos == 0 {
		metadata.FloorUnixNanos = max(target, 1)
		metadata.CollectedUnixNanos = metadata.FloorUnixNanos
	}
	metadata.FloorUnixNanos = max(metadata.FloorUnixNanos, min(target, metadata.FloorUnixNanos+elapsedNanos))
	d.collectDedupRecords(elapsedNanos, retentionNanos)
}

// GetFenceUnixNanos returns the time before which new command IDs are too old.
func (d *Table) GetFenceUnixNanos() int64 { return d.metadata.FenceUnixNanos }
