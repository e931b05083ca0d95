package core

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	nanosPerMillisecond = 1_000_000
	// idToleranceNanos is how far a command ID may be ahead of log time.
	idToleranceNanos = 1000 * nanosPerMillisecond
	commandIDBytes   = 16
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
	id   [commandIDBytes]byte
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
	return append(append(append(buffer, dedupPrefix), k.id[:]...), k.home...)
}

func (m *Machine) identifyCommand(command *wire.Command) requestIdentity {
	requestHash := m.digester.HashCommand(command.Module, command.Handler, command.Payload)
	return requestIdentity{command.Id, makeDedupKey(command.Id, command.Home), requestHash}
}

// getIDMillis returns the timestamp of a UUIDv7.
func getIDMillis(id []byte) int64 { return int64(binary.BigEndian.Uint64(id) >> 16) }

func isStampedBefore(id []byte, unixNanos int64) bool {
	return getIDMillis(id) < unixNanos/nanosPerMillisecond
}

// findEarlierResult returns the answer to a request that must not run, and whether there is one.
func (m *Machine) findEarlierResult(identity requestIdentity) (Result, bool) {
	id := identity.id
	if len(id) != commandIDBytes || id[6]>>4 != 7 {
		return refuse(wire.Code_CODE_INVALID_REQUEST, "command ID is not a UUIDv7"), true
	}
	// Pending attempts come first: the floor may have passed them.
	if pending := m.holds.byDedupKey[identity.dedupKey]; pending != nil {
		if pending.identity.requestHash != identity.requestHash {
			return refuseIDConflict(), true
		}
		stepJoinAttempt.Record()
		return Result{PendingAttempt: pending.Attempt.Number, Replayed: true}, true
	}
	if isStampedBefore(id, m.metadata.FloorUnixNanos) {
		stepBelowFloor.Record()
		return refuse(wire.Code_CODE_TOO_OLD, "command ID is older than the dedup retention"), true
	}
	if record := m.readDedupRecord(identity.dedupKey); record != nil {
		switch {
		case !bytes.Equal(record.RequestHash, identity.requestHash[:]):
			return refuseIDConflict(), true
		case record.Receipt == nil:
			return refuseBeforeFence(), true
		}
		stepReplay.Record()
		return Result{Record: record, RequestID: [commandIDBytes]byte(id), Replayed: true}, true
	}
	if m.isBeforeFence(id) {
		return refuseBeforeFence(), true
	}
	if aheadMillis := getIDMillis(id) - m.metadata.LogUnixNanos/nanosPerMillisecond; aheadMillis > idToleranceNanos/nanosPerMillisecond {
		return refuse(wire.Code_CODE_CLOCK_SKEW, "command ID is stamped %d ms ahead of the leader's clock", aheadMillis), true
	}
	return Result{}, false
}

// isBeforeFence reports whether a command with id may have run in history that this partition has lost.
// A sent command must run in the history that remains.
func (m *Machine) isBeforeFence(id []byte) bool {
	return isStampedBefore(id, m.metadata.FenceUnixNanos) && !isSent(id)
}

func refuseIDConflict() Result {
	return refuse(wire.Code_CODE_ID_CONFLICT, "command ID was used with a different request")
}

func refuseBeforeFence() Result {
	stepBeforeFence.Record()
	return refuse(wire.Code_CODE_TOO_OLD, "command ID is older than the last cold start of a partition that it needs")
}

func (m *Machine) readDedupRecord(key dedupKey) *corepb.DedupRecord {
	if record := m.recordsByKey[key]; record != nil {
		return record
	}
	storeKey := m.buildDedupKey(key)
	value := m.store.Get(storeKey)
	if value == nil {
		return nil
	}
	record := &corepb.DedupRecord{}
	m.decodeRecord(storeKey, value, record)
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
func (m *Machine) addDedupRecord(identity requestIdentity) *newRecord {
	record := recordPool.Get().(*newRecord)
	*record = newRecord{identity: identity}
	record.RequestHash = record.identity.requestHash[:]
	m.recordsByKey[identity.dedupKey] = &record.DedupRecord
	m.entry.records = append(m.entry.records, record)
	return record
}

// ReleaseRecords lets later entries reuse the records in the last Applied. It is optional.
func (m *Machine) ReleaseRecords() {
	for _, record := range m.entry.records {
		recordPool.Put(record)
	}
	m.entry.records = slices.Delete(m.entry.records, 0, len(m.entry.records))
}

// storeDedupRecords completes the entry's receipts with its root, and stores them.
func (m *Machine) storeDedupRecords() {
	clear(m.recordsByKey)
	for _, record := range m.entry.records {
		if record.Receipt != nil {
			record.Receipt.TreeSize, record.Receipt.AuditRoot = m.tree.GetSize(), m.tree.GetRoot()
		}
		// A record below the floor would never be read or collected.
		if key := &record.identity.dedupKey; !isStampedBefore(key.id[:], m.metadata.FloorUnixNanos) {
			m.writeRecord(m.buildDedupKey(*key), &record.DedupRecord)
			m.metadata.DedupRecordCount++
		}
	}
}

// advanceFloor lets the floor follow log time, but by no more than
// elapsedNanos, so that a clock that jumps ahead cannot expire live IDs.
func (m *Machine) advanceFloor(elapsedNanos, retentionNanos int64) {
	metadata := m.metadata
	target := metadata.LogUnixNanos - retentionNanos
	if metadata.FloorUnixNanos == 0 {
		metadata.FloorUnixNanos = max(target, 1)
		metadata.CollectedUnixNanos = metadata.FloorUnixNanos
	}
	metadata.FloorUnixNanos = max(metadata.FloorUnixNanos, min(target, metadata.FloorUnixNanos+elapsedNanos))
	m.collectDedupRecords(retentionNanos)
}
