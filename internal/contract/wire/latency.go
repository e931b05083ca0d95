package wire

import (
	"math/bits"
	"time"
)

const (
	// LatencyBucketCount buckets, four for each doubling, reach about 4 s.
	LatencyBucketCount = 64
	latencyResolution  = 32 * time.Microsecond
)

// GetLatencyBucket returns the index of latency in PartitionActivity.LatencyCounts. The last bucket has no upper bound.
func GetLatencyBucket(latency time.Duration) int {
	units := uint64(max(latency, 0) / latencyResolution)
	shift := max(bits.Len64(units)-3, 0)
	return min(4*shift+int(units>>shift), LatencyBucketCount-1)
}

// GetLatencyBound returns the exclusive upper bound of a bucket.
func GetLatencyBound(bucket int) time.Duration {
	shift := max(bucket/4-1, 0)
	return time.Duration(bucket-4*shift+1) << shift * latencyResolution
}
