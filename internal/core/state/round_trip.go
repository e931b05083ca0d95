package state

import "github.com/nivara-health/quorate/internal/core/corepb"

const (
	// RoundTripsPerAttempt are the home's entry, the decider's, and the way between the two.
	RoundTripsPerAttempt = 3
	// MaxRoundTripNanos bounds Entry.round_trip_millis.
	MaxRoundTripNanos = 300 * NanosPerMillisecond
)

// GetAttemptDelayNanos returns what distance adds at most to the time of an attempt over two partitions.
func GetAttemptDelayNanos(metadata *corepb.Metadata) int64 {
	return RoundTripsPerAttempt * int64(metadata.RoundTripMillis) * NanosPerMillisecond
}
