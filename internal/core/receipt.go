package core

import "github.com/nivara-health/quorate/internal/wire"

// FindReceipt returns the answer to the command with id and home, without running
// anything. It has a PendingAttempt if the command is undecided. Check Err afterwards.
func (m *Machine) FindReceipt(id []byte, home string) Result {
	if len(id) != commandIDBytes {
		return refuse(wire.Code_CODE_INVALID_REQUEST, "command ID has %d bytes, expected %d", len(id), commandIDBytes)
	}
	key := makeDedupKey(id, home)
	if pending := m.holds.byDedupKey[key]; pending != nil {
		return Result{PendingAttempt: pending.Attempt.Number}
	}
	if isStampedBefore(id, m.metadata.FloorUnixNanos) {
		return refuse(wire.Code_CODE_TOO_OLD, "command ID is older than the dedup retention")
	}
	record := m.readDedupRecord(key)
	switch {
	case record.GetReceipt() != nil:
		return Result{Record: record}
	case record != nil || m.isBeforeFence(id):
		return refuseBeforeFence()
	}
	return refuse(wire.Code_CODE_NOT_FOUND, "no command with that ID and home entity has committed")
}

// GetEarliestRunUnixNanos returns a time before that of any leaf of the command with id, and of the leaves around it.
func GetEarliestRunUnixNanos(id []byte) int64 {
	return getIDMillis(id)*nanosPerMillisecond - fenceMarginNanos
}
