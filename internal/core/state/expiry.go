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

// The row of an effect key is empty unless its module has a floor. It then has a varint: 0 until the intent has its
// result, and afterwards the log time of that result in seconds.

// UnfinishedKeyRow is the row, without RowFormat, of a key that is emitted under a floor. Nobody modifies it.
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
