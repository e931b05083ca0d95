package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testRoundTrip = 25 * time.Millisecond

func TestSlowLinkDoesNotCloseTheWindowForSmallEntries(t *testing.T) {
	for _, linkDelay := range []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, 100 * time.Millisecond} {
		s := (&sharedProcessor{roundTrip: testRoundTrip, linkDelay: linkDelay}).offerLoad(4, capacity/3, 0)
		require.LessOrEqual(t, s.maxLatency, testRoundTrip+linkDelay+2*distantTickPeriod)
		require.Zero(t, s.refusalCount)
	}
}

func TestOverloadWithADistantQuorumKeepsGoodputAndBoundsLatency(t *testing.T) {
	for _, partitionCount := range []int{1, 8, 21, 64} {
		s := (&sharedProcessor{roundTrip: testRoundTrip}).offerLoad(partitionCount, 3*capacity, 0)
		require.Greater(t, s.receiptCount, 10*capacity*9/10, "%d partitions", partitionCount)
		require.Less(t, s.maxLatency, 1400*time.Millisecond, "%d partitions", partitionCount)
	}
}
