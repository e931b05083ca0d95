package core

import (
	"bytes"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// idToleranceNanos is how far a command ID may be ahead of log time.
	idToleranceNanos = 1000 * state.NanosPerMillisecond
)

var (
	stepReplay      = probe.NewStep("core.replay_receipt")
	stepJoinAttempt = probe.NewStep("core.join_attempt")
	stepBelowFloor  = probe.NewStep("core.refuse_below_floor")
	stepBeforeFence = probe.NewStep("core.refuse_before_fence")
)

// requestIdentity is what dedup knows of a request.
type requestIdentity struct {
	id          []byte
	dedupKey    dedupKey
	requestHash audit.Hash
}

// dedupKey names a request's record.
type dedupKey struct {
	id   [state.CommandIDBytes]byte
	home string
}

// makeDedupKey accepts an id of any length, but only the key of a valid one may be looked up.
func makeDedupKey(id []byte, home string) dedupKey {
	key := dedupKey{home: home}
	copy(key.id[:], id)
	return key
}

// appendTo appends the store key.
func (k *dedupKey) appendTo(buffer []byte) []byte {
	return append(append(append(buffer, state.DedupPrefix), k.id[:]...), k.home...)
}

func (s *scratchSlot) identifyCommand(command *wire.Command) requestIdentity {
	requestHash := s.Digester.HashCommand(command.Module, command.Handler, command.Payload)
	return requestIdentity{command.Id, makeDedupKey(command.Id, command.Home), requestHash}
}

// DedupTable stores the answer to each request, and refuses the IDs below the floor or before the fence.
type DedupTable struct {
	// records await the root of the current entry before they are stored.
	records []*newRecord

	metadata *corepb.Metadata
	scratch  *scratchSlot
	store    *state.Store
	ledger   *Ledger
	holds    *HoldTable
}

// findEarlierResult returns the answer to a request that must not run, and whether there is one.
func (d *DedupTable) findEarlierResult(identity requestIdentity) (state.Result, bool) {
	id := identity.id
	if len(id) != state.CommandIDBytes || id[6]>>4 != 7 {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "command ID is not a UUIDv7"), true
	}
	// Pending attempts come first: the floor may have passed them.
	if pending := d.holds.byDedupKey[identity.dedupKey]; pending != nil {
		if pending.identity.requestHash != identity.requestHash {
			return refuseIDConflict(), true
		}
		stepJoinAttempt.Record()
		return state.Result{PendingAttempt: pending.Attempt.Number, Replayed: true}, true
	}
	if state.IsStampedBefore(id, d.metadata.FloorUnixNanos) {
		stepBelowFloor.Record()
		return state.NewRefusal(wire.Code_CODE_TOO_OLD, "command ID is older than the dedup retention"), true
	}
	if record := d.readDedupRecord(identity.dedupKey); record != nil {
		switch {
		case !bytes.Equal(record.RequestHash, identity.requestHash[:]):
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
	if aheadMillis > idToleranceNanos/state.NanosPerMillisecond {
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

func (d *DedupTable) readDedupRecord(key dedupKey) *corepb.DedupRecord {
	if record := d.scratch.recordsByKey[key]; record != nil {
		return record
	}
	storeKey := d.scratch.buildDedupKey(key)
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
	receipt  wire.Receipt
	identity requestIdentity
}

var recordPool = sync.Pool{New: func() any { return &newRecord{} }}

// addDedupRecord returns the record, still without a receipt, that answers identity from now on.
func (d *DedupTable) addDedupRecord(identity requestIdentity) *newRecord {
	record := recordPool.Get().(*newRecord)
	*record = newRecord{identity: identity}
	record.RequestHash = record.identity.requestHash[:]
	d.scratch.recordsByKey[identity.dedupKey] = &record.DedupRecord
	d.records = append(d.records, record)
	return record
}

// ReleaseRecords lets later entries reuse the records in the last Applied. It is optional.
func (d *DedupTable) ReleaseRecords() {
	for _, record := range d.records {
		recordPool.Put(record)
	}
	d.discardRecords()
}

// discardRecords drops the records of the last entry without reusing them.
func (d *DedupTable) discardRecords() { d.records = slices.Delete(d.records, 0, len(d.records)) }

// storeDedupRecords completes the entry's receipts with its root, and stores them.
func (d *DedupTable) storeDedupRecords() {
	clear(d.scratch.recordsByKey)
	for _, record := range d.records {
		if record.Receipt != nil && record.Receipt.TreeSize == 0 { // A decider's receipt is complete.
			record.Receipt.TreeSize, record.Receipt.AuditRoot = d.ledger.tree.GetSize(), d.ledger.tree.GetRoot()
		}
		// A record below the floor would never be read or collected.
		if key := &record.identity.dedupKey; !state.IsStampedBefore(key.id[:], d.metadata.FloorUnixNanos) {
			d.store.WriteRecord(d.scratch.buildDedupKey(*key), &record.DedupRecord)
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

func (s *scratchSlot) buildDedupKey(key dedupKey) []byte {
	s.KeyBuffer = key.appendTo(s.KeyBuffer[:0])
	return s.KeyBuffer
}
