// Package limits holds the limits of one handler run. The runtime and package
// sdktest both enforce them. None depends on placement, so neither does a result.
package limits

// Counts.
const (
	MaxEntityCount = 16
	// MaxUndeclaredReadCount bounds the reads that could each cost another
	// attempt: those that are not declared and not on the last declared entity.
	MaxUndeclaredReadCount = 64
	MaxIntentCount         = 64
	// MaxSendCount bounds the commands sent and the timers set, together.
	MaxSendCount    = 64
	MaxScanRowCount = 1000
)

// Sizes.
const (
	MaxEntityIDBytes = 256
	// MaxKeyBytes bounds a row key, and a timer's name and key together.
	MaxKeyBytes = 512
	// MaxValueBytes bounds a row, an effect's payload and a sent request.
	MaxValueBytes   = 256 << 10
	MaxRequestBytes = 1 << 20
	MaxResultBytes  = 1 << 20
	MaxReadBytes    = 4 << 20
	MaxWrittenBytes = 4 << 20
)

// MaxTimerDelayNanos bounds how far ahead a timer may be set: about 100 years.
const MaxTimerDelayNanos int64 = 100 * 365 * 24 * 3600 * 1e9

// The bounds of each period of an sdk.Settlement: 1 second and 10 years.
const (
	MinSettlementNanos = 1_000_000_000
	MaxSettlementNanos = 3653 * 24 * 3600 * MinSettlementNanos
)
