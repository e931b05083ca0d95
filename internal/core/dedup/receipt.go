package dedup

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
)

// FindReceipt returns the answer to the command with id and home, without running
// anything. It has a PendingAttempt if the command is undecided. Check Err afterwards.
func (d *Table) FindReceipt(id []byte, home string) state.Result {
	if len(id) != state.CommandIDBytes {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"command ID has %d bytes, expected %d", len(id), state.CommandIDBytes)
	}
	key := state.MakeDedupKey(id, home)
	if pending := d.holds.FindHomeHold(&key); pending != nil {
		return state.Result{PendingAttempt: pending.Attempt.Number}
	}
	if d.IsBelowFloor(id) {
		return state.NewRefusal(wire.Code_CODE_TOO_OLD, "command ID is older than the dedup retention")
	}
	record := d.readDedupRecord(&key)
	switch {
	case record.GetReceipt() != nil:
		return state.Result{Record: record}
	case record != nil || d.IsBeforeFence(id):
		return RefuseBeforeFence()
	}
	return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "no command with that ID and home entity has committed")
}

// IsBelowFloor reports whether the record of a command with the valid id may have been collected.
func (d *Table) IsBelowFloor(id []byte) bool {
	return state.IsStampedBefore(id, d.metadata.FloorUnixNanos)
}

// GetEarliestRunUnixNanos returns a time before that of any leaf of the command with id, and of the leaves around it.
func GetEarliestRunUnixNanos(id []byte) int64 {
	return state.GetIDMillis(id)*state.NanosPerMillisecond - state.FenceMarginNanos
}
