package sendwindow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowFillsALinkWithoutALongQueue(t *testing.T) {
	const messageBytes, messageCount = 256 << 10, 20_000
	for _, roundTrip := range []time.Duration{25 * time.Millisecond, 65 * time.Millisecond, 300 * time.Millisecond} {
		for _, sendDuration := range []time.Duration{3 * time.Millisecond, 10 * time.Millisecond} {
			w := New(2*messageBytes, 256*messageBytes)
			var now, linkFreeTime, longestQueue time.Duration
			var ackTimes []time.Duration
			for ackedCount := range messageCount {
				for w.GetFreeBytes() > 0 {
					longestQueue = max(longestQueue, linkFreeTime-now)
					linkFreeTime = max(linkFreeTime, now) + sendDuration
					ackTimes = append(ackTimes, linkFreeTime+roundTrip)
					w.AddMessage(uint64(len(ackTimes)), messageBytes, now)
				}
				now = ackTimes[ackedCount]
				w.ObserveAck(uint64(ackedCount+1), now)
			}
			require.Less(t, now, messageCount*sendDuration*11/10, "round trip %v, %v a message", roundTrip, sendDuration)
			require.Less(t, longestQueue, 3*(roundTrip+sendDuration), "round trip %v, %v a message", roundTrip, sendDuration)
		}
	}
}
