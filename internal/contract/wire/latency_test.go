package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyBoundSeparatesAdjacentBuckets(t *testing.T) {
	for bucket := range LatencyBucketCount - 1 {
		require.Equal(t, bucket, GetLatencyBucket(GetLatencyBound(bucket)-1))
		require.Equal(t, bucket+1, GetLatencyBucket(GetLatencyBound(bucket)))
	}
	require.Zero(t, GetLatencyBucket(-time.Second))
	require.Equal(t, LatencyBucketCount-1, GetLatencyBucket(time.Hour))
}
