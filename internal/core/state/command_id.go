package state

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/library/audit"
)

const (
	// CommandIDBytes is the length of a command ID, which is a UUID.
	CommandIDBytes = 16
	// SentIDVersion is the UUID version of the ID of a command that a module has sent. A client's has version 7.
	SentIDVersion = 8
	// NanosPerMillisecond converts the timestamp of an ID to log time.
	NanosPerMillisecond = 1_000_000
	// IDToleranceNanos is how far a command ID may be ahead of log time.
	IDToleranceNanos = 1000 * NanosPerMillisecond
	// MaxClockSkewNanos is the permitted difference between two nodes' clocks.
	MaxClockSkewNanos = 250 * NanosPerMillisecond
	// FenceMarginNanos exceeds the lead of any accepted ID over any correct clock.
	FenceMarginNanos = IDToleranceNanos + 2*MaxClockSkewNanos + NanosPerMillisecond
)

// GetIDMillis returns the timestamp of a UUIDv7.
func GetIDMillis(id []byte) int64 { return int64(binary.BigEndian.Uint64(id) >> 16) }

// IsStampedBefore reports whether the millisecond of id precedes that of unixNanos.
func IsStampedBefore(id []byte, unixNanos int64) bool {
	return GetIDMillis(id) < unixNanos/NanosPerMillisecond
}

// IsSent reports whether id is that of a command that a module has sent.
func IsSent(id []byte) bool { return len(id) == CommandIDBytes && id[6]>>4 == SentIDVersion }

// MakeSentID returns a UUIDv8 with the layout of a UUIDv7, stamped with the due time. No client can submit it.
func MakeSentID(random audit.Hash, dueUnixNanos int64) []byte {
	id := random[:CommandIDBytes]
	stamp := uint64(dueUnixNanos/NanosPerMillisecond)<<16 | SentIDVersion<<12
	binary.BigEndian.PutUint64(id, stamp|binary.BigEndian.Uint64(id)&0xfff)
	id[8] = 0x80 | id[8]&0x3f
	return id
}

// IsIDBefore reports whether id has the length of a command ID, and is stamped before unixNanos.
func IsIDBefore(id []byte, unixNanos int64) bool {
	return len(id) == CommandIDBytes && IsStampedBefore(id, unixNanos)
}
