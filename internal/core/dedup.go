package core

import (
	"bytes"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/core/inplace"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var (
	stepReplay      = probe.NewStep("core.replay_receipt")
	stepJoinAttempt = probe.NewStep("core.join_attempt")
	stepBelowFloor  = probe.NewStep("core.refuse_below_floor")
	stepBeforeFence = probe.NewStep("core.refuse_before_fence")
)

// DedupTable stores the answer to each request, and refuses the IDs below the floor or before the fence.
type DedupTable struct {
	// added is nil until the current entry adds a record. The records await its root before they are stored.
	added *recordList
	// addedIDs has the IDs in added until they are stored.
	addedIDs state.IDFilter

	metadata *corepb.Metadata
	scratch  *scratchSlot
	store    *state.Store
	ledger   *Ledger
	holds    *holds.Table
}

// findEarlierResult returns the answer to a request that must not run, and whether there is one.
func (d *DedupTable) findEarlierResult(identity state.RequestIdentity) (state.Result, bool) {
	id := identity.ID
	if len(id) != state.CommandIDBytes || id[6]>>4 != 7 {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "command ID is not a UUIDv7"), true
	}
	// Pending attempts come first: the floor may have passed them.
	if pending := d.holds.FindHomeHold(&identity.DedupKey); pending != nil {
		if pending.Identity.RequestHash != identity.RequestHash {
			return refuseIDConflict(), true
		}
		stepJoinAttempt.Record()
		return state.Result{PendingAttempt: pending.Attempt.Number, Replayed: true}, true
	}
	if state.IsStampedBefore(id, d.metadata.FloorUnixNanos) {
		stepBelowFloor.Record()
		return state.NewRefusal(wire.Code_CODE_TOO_OLD, "command ID is older than the dedup retention"), true
	}
	if record := d.readDedupRecord(&identity.DedupKey); record != nil {
		switch {
		case !bytes.Equal(record.RequestHash, identity.RequestHash[:]):
			return refuseIDConflict(), true
		case record.Receipt == nil:
			return refuseBeforeFence(), true
		}
		stepReplay.Record()
		return state.Result{Record: record, RequestID: [state.CommandIDBytes]byte(id), Replayed: true}, true
	}
	if d.isBeforeFence(id) {
		return refuseBeforeFence(), true
	}
	aheadMillis := state.GetIDMillis(id) - d.metadata.LogUnixNanos/state.NanosPerMillisecond
	if aheadMillis > state.IDToleranceNanos/state.NanosPerMillisecond {
		return state.NewRefusal(wire.Code_CODE_CLOCK_SKEW,
			"command ID is stamped %d ms ahead of the leader's clock", aheadMillis), true
	}
	return state.Result{}, false
}

// isBeforeFence reports whether a command with id may have run in history that this partition has lost.
// A sent command must run in the history that remains.
func (d *DedupTable) isBeforeFence(id []byte) bool {
	return state.IsStampedBefore(id, d.metadata.FenceUnixNanos) && !state.IsSent(id)
}

func refuseIDConflict() state.Result {
	return state.NewRefusal(wire.Code_CODE_ID_CONFLICT, "command ID was used with a different request")
}

func refuseBeforeFence() state.Result {
	stepBeforeFence.Record()
	return state.NewRefusal(wire.Code_CODE_TOO_OLD,
		"command ID is older than the last cold start of a partition that it needs")
}

func (d *DedupTable) readDedupRecord(key *state.DedupKey) *corepb.DedupRecord {
	if d.addedIDs.MayContain(&key.ID) {
		for _, record := range slices.Backward(d.added.records) {
			if record.key == *key {
				return &record.DedupRecord
			}
		}
	}
	storeKey := d.scratch.BuildDedupKey(key)
	value := d.store.Get(storeKey)
	if value == nil {
		return nil
	}
	record := &corepb.DedupRecord{}
	d.store.DecodeRecord(storeKey, value, record)
	return record
}

// newRecord is a dedup record of the current entry, with the memory of its parts.
type newRecord struct {
	corepb.DedupRecord
	receipt     wire.Receipt
	key         state.DedupKey
	requestHash audit.Hash
	// shortResult spares most results an allocation.
	shortResult [96]byte
}

// recordList holds the records of one entry, and beyond their length unused ones.
type recordList struct{ records []*newRecord }

var recordListPool = sync.Pool{New: func() any { return &recordList{} }}

// addDedupRecord returns the record, still without a receipt, that answers identity from now on.
func (d *DedupTable) addDedupRecord(identity *state.RequestIdentity) *newRecord {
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
func (d *DedupTable) ReleaseRecords() {
	if d.added != nil {
		d.added.records = d.added.records[:0]
		recordListPool.Put(d.added)
		d.added = nil
	}
}

// discardRecords drops the records of the last entry without reusing them.
func (d *DedupTable) discardRecords() {
	if d.added != nil {
		clear(d.added.records)
		d.ReleaseRecords()
	}
}

// storeDedupRecords completes the entry's receipts with its root, and stores them.
func (d *DedupTable) storeDedupRecords() {
	if d.added == nil {
		return
	}
	d.addedIDs = state.IDFilter{}
	for _, record := range d.added.records {
		if record.Receipt != nil && record.Receipt.TreeSize == 0 { // A decider's receipt is complete.
			record.Receipt.TreeSize, record.Receipt.AuditRoot = d.ledger.tree.GetSize(), d.ledger.tree.GetRoot()
		}
		// A record below the floor would never be read or collected.
		if key := &record.key; !state.IsStampedBefore(key.ID[:], d.metadata.FloorUnixNanos) {
			d.store.WriteRecord(d.scratch.BuildDedupKey(key), &record.DedupRecord)
			d.metadata.DedupRecordCount++
		}
	}
}

// advanceFloor lets the floor follow log time, but by no more than
// elapsedNanos, so that a clock that jumps ahead cannot expire live IDs.
func (d *DedupTable) advanceFloor(elapsedNanos, retentionNanos int64) {
	metadata := d.metadata
	target := metadata.LogUnixNanos - retentionNanos
	if metadata.FloorUnixNanos == 0 {
		metadata.FloorUnixNanos = max(target, 1)
		metadata.CollectedUnixNanos = metadata.FloorUnixNanos
	}
	metadata.FloorUnixNanos = max(metadata.FloorUnixNanos, min(target, metadata.FloorUnixNanos+elapsedNanos))
	d.collectDedupRecords(retentionNanos)
}

// GetFenceUnixNanos returns the time before which new command IDs are too old.
func (d *DedupTable) GetFenceUnixNanos() int64 { return d.metadata.FenceUnixNanos }
