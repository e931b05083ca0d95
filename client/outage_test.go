package client

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCallsThatBeginAfterAnOutageWaitForItsBacklog(t *testing.T) {
	t.Parallel()
	for _, outageDuration := range []time.Duration{2 * time.Second, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			m := newModelCluster(t, 1, 25*time.Millisecond)
			m.leaderStartTime = outageDuration
			m.offerLoad(t, modelCapacity*8/10, []int{1}, 6*outageDuration)
			assert.Empty(t, m.errorCounts, outageDuration)
		})
	}
}

// Without a node, no answer releases the backlog that the burst has begun.
func TestBacklogRefusesNoCallWhileNoNodeIsReachable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newModelCluster(t, 1, 25*time.Millisecond)
		m.disconnectTime, m.leaderStartTime = 500*time.Millisecond, 5*time.Second
		m.partitions[0].processorIdleTime = new(time.Second) // A stall.
		m.offerLoad(t, modelCapacity/2, []int{1}, 15*time.Second)
		assert.Empty(t, m.errorCounts)
	})
}

func TestOverloadIsRefusedQuicklyAgainAfterAnOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = 2 * time.Second
		m := newModelCluster(t, 1, 25*time.Millisecond)
		m.leaderStartTime = outageDuration
		m.offerLoad(t, 2*modelCapacity, []int{1}, (1+drainDurationFactor)*outageDuration)
		assert.Less(t, m.maxErrorLatency, outageDuration+2*time.Second)
		m.maxErrorLatency = 0
		m.offerLoad(t, 2*modelCapacity, []int{1}, 5*time.Second)
		assert.Less(t, m.maxErrorLatency, 2*time.Second)
		assert.Equal(t, []Code{CodeOverloaded}, slices.Collect(maps.Keys(m.errorCounts)))
	})
}
