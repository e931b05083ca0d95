package core

import "github.com/nivara-health/quorate/internal/contract/wire"

// FindReceipt returns the answer to the command with id and home, without running
// anything. It has a PendingAttempt if the command is undecided. Check Err afterwards.
func (d *DedupTable) FindReceipt(id []byte, home string) Result {
	if len(id) != commandIDBytes {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST,
			"command ID has %d bytes, expected %d", len(id), commandIDBytes)
	}
	key := makeDedupKey(id, home)
	if pending := d.holds.byDedupKey[key]; pending != nil {
		return Result{PendingAttempt: pending.Attempt.Number}
	}
	if d.IsBelowFloor(id) {
		return newRefusal(wire.Code_CODE_TOO_OLD, "command ID is older than the dedup retention")
	}
	record := d.readDedupRecord(key)
	switch {
	case record.GetReceipt() != nil:
		return Result{Record: record}
	case record != nil || d.isBeforeFence(id):
		return refuseBeforeFence()
	}
	return newRefusal(wire.Code_CODE_NOT_FOUND, "no command with that ID and home entity has committed")
}

// IsBelowFloor reports whether the record of a command with the valid id may have been collected.
func (d *DedupTable) IsBelowFloor(id []byte) bool {
	return isStampedBefore(id, d.metadata.FloorUnixNanos)
}

// GetEarliestRunUnixNanos returns a time before that of any leaf of the command with id, and of the leaves around it.
func GetEarliestRunUnixNanos(id []byte) int64 {
	return getIDMillis(id)*nanosPerMillisecond - fenceMarginNanos
}
