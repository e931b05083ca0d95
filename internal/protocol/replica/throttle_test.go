package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

func TestSnapshotOfABusyNodeIsSentAtTheFloorRate(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.isThrottled = true
	startMachines(c.machines...)
	c.waitUntilHealthy()
	c.waitUntil("the preferred leader", func() bool { return c.getLeader() == c.machines[0] })
	c.RunFor(time.Second)
	leader, receiver := c.machines[0], c.machines[3]
	// A chunk is then due once in a tick.
	leader.replica.snapshotConfig.ChunkBytes = int(floorBytesPerSecond * tickPeriod / time.Second)
	var startTimes []time.Duration
	recordStart := func() { startTimes = append(startTimes, c.GetElapsed()) }
	for range 3 {
		snapshotHost{leader.replica}.ScheduleChunk(leader.replica.config.SnapshotLoop, c.history.lastIndex, recordStart)
	}
	c.RunFor(time.Second)
	require.InDelta(t, 2*tickPeriod, startTimes[2]-startTimes[0], float64(5*time.Millisecond))

	chunkCount := 0
	leader.replica.snapshotConfig.ChunkBytes = 512
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		chunkCount += min(len(envelope.SnapshotChunk.GetData()), 1)
		return false
	}
	receiver.killProcess()
	receiver.replaceDisk(nil)
	receiver.startProcess()
	c.waitUntilHealthy()
	require.Positive(t, chunkCount)
}

func TestRetainedLogRaisesTheFloor(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.isThrottled = true
	startMachines(c.machines...)
	c.waitUntilHealthy()
	r, snapshotIndex := c.machines[0].replica, c.history.lastIndex
	r.config.Log.RetainEntriesAfter(snapshotIndex)
	c.RunFor(20 * time.Second)
	r.snapshotConfig.ChunkBytes = floorBytesPerSecond
	r.snapshotConfig.MaxRetainedBytes = r.config.Log.GetRetainedBytes(snapshotIndex)
	readCount := 0
	for range 20 {
		snapshotHost{r}.ScheduleChunk(r.config.DigestLoop, snapshotIndex, func() { readCount++ })
	}
	c.RunFor(time.Second - tickPeriod)
	require.Equal(t, 1+maxAddedSpeed, readCount)
}

func TestThrottleHalvesItsSpeedAndRestartsAtTheFloor(t *testing.T) {
	idleShare, isLoaded, now := 1.0, true, time.Minute
	throttle := &Throttle{IsLoaded: func() bool { return isLoaded }, ReadIdleShare: func() float64 { return idleShare }}
	sampleSpeeds := func(count int) (speeds []int) {
		for range count {
			now += speedInterval
			speeds = append(speeds, throttle.getSpeed(now))
		}
		return speeds
	}
	require.Equal(t, []int{1, 2, 3, 4, 5}, sampleSpeeds(5))
	idleShare = 0.1
	require.Equal(t, []int{2, 1, 1}, sampleSpeeds(3))
	idleShare = 1
	require.Equal(t, []int{2, 3}, sampleSpeeds(2))
	now += speedResetPeriod
	require.Equal(t, []int{1}, sampleSpeeds(1))
	isLoaded = false
	require.Equal(t, []int{0}, sampleSpeeds(1))
}

func TestRandomFaultsWithThrottledSnapshots(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newRandomCluster(t, seed, false)
		c.isThrottled = true
		runRandomFaultsOn(c)
	})
}
