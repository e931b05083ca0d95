package state

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// NanosPerSecond converts the times of rows and of effect keys, which are in seconds.
const NanosPerSecond = 1000 * NanosPerMillisecond

// FindExpiry returns nil unless module has an expiry floor.
func FindExpiry(metadata *corepb.Metadata, module string) *corepb.ExpiryState {
	for _, expiry := range metadata.Expiries {
		if expiry.Status.Module == module {
			return expiry
		}
	}
	return nil
}

// ListExpiries returns copies without the cursors, which name entities.
func ListExpiries(metadata *corepb.Metadata) (statuses []*wire.ExpiryStatus) {
	for _, expiry := range metadata.Expiries {
		statuses = append(statuses, expiry.Status.CloneVT())
	}
	return statuses
}

// The row of an effect key is empty unless it can expire. It then has a varint: 0 until the intent has its result, and
// afterwards the log time of that result in seconds. From protocol 5, a second varint has the last second of the key's date.

// UnfinishedKeyRow is the row, without RowFormat, of a key that can expire, up to its date. Nobody modifies it.
var UnfinishedKeyRow = []byte{0}

// AppendFinishedKeyRow appends the stored row of a key whose intent has its result at unixNanos.
func AppendFinishedKeyRow(buffer []byte, unixNanos int64) []byte {
	return binary.AppendUvarint(append(buffer, RowFormat), uint64(unixNanos/NanosPerSecond+1))
}

// ParseKeyRow returns the time at which the intent of a stored key row had finished, or 0 if it has not.
func ParseKeyRow(stored []byte) (finishedUnixNanos int64, isDated bool) {
	unixSeconds, length := binary.Uvarint(stored[1:])
	return int64(unixSeconds) * NanosPerSecond, length > 0
}

// AppendKeyDate completes a key's row.
func AppendKeyDate(row []byte, endUnixSeconds int64) []byte {
	return binary.AppendVarint(row, endUnixSeconds)
}

// ParseKeyDate returns the last second of the date in a stored key row, and whether there is one. stored may be nil.
func ParseKeyDate(stored []byte) (endUnixSeconds int64, hasDate bool) {
	if len(stored) <= 1 {
		return 0, false
	}
	_, finishedBytes := binary.Uvarint(stored[1:])
	endUnixSeconds, dateBytes := binary.Varint(stored[1+max(finishedBytes, 0):])
	return endUnixSeconds, dateBytes > 0
}
