package state

import (
	"encoding/binary"
)

const (
	// CommandIDBytes is the length of a command ID, which is a UUID.
	CommandIDBytes = 16
	// SentIDVersion is the UUID version of the ID of a command that a module has sent. A client's has version 7.
	SentIDVersion = 8
	// NanosPerMillisecond converts the timestamp of an ID to log time.
	NanosPerMillisecond = 1_000_000
)

// GetIDMillis returns the timestamp of a UUIDv7.
func GetIDMillis(id []byte) int64 { return int64(binary.BigEndian.Uint64(id) >> 16) }

// IsStampedBefore reports whether the millisecond of id precedes that of unixNanos.
func IsStampedBefore(id []byte, unixNanos int64) bool {
	return GetIDMillis(id) < unixNanos/NanosPerMillisecond
}

// IsSent reports whether id is that of a command that a module has sent.
func IsSent(id []byte) bool { return len(id) == CommandIDBytes && id[6]>>4 == SentIDVersion }
