package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// changeLeader makes the leader hand over, as a stalling one does.
func (c *testCluster) changeLeader() {
	c.waitForCommit()
	former := c.getLeader()
	former.replica.SetLeaderEligible(false)
	c.waitUntil("another leader", func() bool { return c.getLeader() != nil && c.getLeader() != former })
	former.replica.SetLeaderEligible(true)
}

// slowTransfer is the rebuild of an empty replica that receives one chunk in each chunkInterval.
type slowTransfer struct {
	*testCluster
	receiver      *machine
	chunkInterval time.Duration
	// transfers has the term and ID of each transfer that has begun at the first row.
	transfers map[[2]uint64]bool
	// hasResumed is true once a transfer has begun after the first row.
	hasResumed bool
}

// startSlowTransfer begins a transfer of about 30 s, in which the replicas write several times their logs' limit.
func startSlowTransfer(t *testing.T) *slowTransfer { return startSlowTransferAmong(t, 5) }

func startSlowTransferAmong(t *testing.T, machineCount int) *slowTransfer {
	c := &slowTransfer{testCluster: startCluster(t, machineCount), chunkInterval: 2 * time.Second, transfers: map[[2]uint64]bool{}}
	c.receiver = c.machines[machineCount-1]
	c.RunFor(10 * time.Second)
	c.receiver.replaceDisk(nil)
	c.receiver.startProcess()
	var nextChunkTime time.Duration
	isResumed := map[[2]uint64]bool{}
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		chunk := envelope.SnapshotChunk
		id := [2]uint64{chunk.GetTerm(), chunk.GetTransferId()}
		if chunk.GetSequence() == 0 {
			isResumed[id] = chunk.GetResumePoint() != nil
			c.hasResumed = c.hasResumed || isResumed[id]
			return false
		}
		if !isResumed[id] {
			c.transfers[id] = true
		}
		if c.GetElapsed() < nextChunkTime {
			return true
		}
		nextChunkTime = c.GetElapsed() + c.chunkInterval
		return false
	}
	c.waitUntil("the first chunk", func() bool { return len(c.transfers) > 0 })
	return c
}

func TestTransferFinishesWhileLeadersChange(t *testing.T) {
	for _, changeInterval := range []time.Duration{300 * time.Millisecond, 3 * time.Second, 15 * time.Second} {
		t.Run(changeInterval.String(), func(t *testing.T) {
			c := startSlowTransfer(t)
			deadline := c.GetElapsed() + recoveryTimeout
			for !c.RunUntil(changeInterval, func() bool { return c.receiver.getStatus().CaughtUp }) {
				require.Less(t, c.GetElapsed(), deadline, "%d transfers have begun", len(c.transfers))
				c.changeLeader()
			}
			c.waitUntilHealthy()
			require.Len(t, c.transfers, 1)
			require.False(t, c.hasResumed)
		})
	}
}

func TestNewLeaderHasTheLogAfterAFormerLeadersSnapshot(t *testing.T) {
	c := startSlowTransfer(t)
	c.RunFor(20 * time.Second)
	require.False(t, c.receiver.getStatus().CaughtUp)
	c.getLeader().replica.SetLeaderEligible(false)
	c.waitUntilHealthy()
	require.Len(t, c.transfers, 1)
	require.False(t, c.hasResumed)

	caughtUpIndex := c.history.lastIndex
	c.RunFor(20 * time.Second)
	for _, m := range c.machines {
		require.Greater(t, m.replica.GetDetails().FirstIndex, caughtUpIndex, "%v still retains its log", m.id)
	}
}

func TestNewLeaderReplacesTheTransferOfADeadFormerLeader(t *testing.T) {
	c := startSlowTransfer(t)
	former := c.getLeader()
	c.changeLeader()
	c.RunFor(time.Second)
	former.killProcess()
	c.chunkInterval = 0
	require.Less(t, c.waitUntilHealthy(), 5*time.Second)
}

func TestRetainedLogIsBounded(t *testing.T) {
	const maxRetainedBytes = 16 << 10
	c := startSlowTransfer(t)
	for _, m := range c.machines {
		m.replica.snapshotConfig.MaxRetainedBytes = maxRetainedBytes
	}
	restoreCount := c.receiver.application.restoreCount
	for range 60 {
		c.RunFor(time.Second)
		for _, m := range c.machines {
			require.Less(t, m.replica.config.Log.GetRetainedBytes(0), uint64(3*maxRetainedBytes))
		}
	}
	require.Greater(t, len(c.transfers), 1)
	require.Equal(t, restoreCount, c.receiver.application.restoreCount, "the sender must abandon a snapshot whose log is released")
	c.chunkInterval = 0
	c.waitUntilHealthy()
}

func TestFollowerBoundsItsOwnRetainedLog(t *testing.T) {
	const maxRetainedBytes = 16 << 10
	c := startSlowTransfer(t)
	follower := c.machines[2].replica
	follower.snapshotConfig.MaxRetainedBytes = maxRetainedBytes
	c.waitUntil("the rebuild", func() bool {
		require.Less(t, follower.config.Log.GetRetainedBytes(0), uint64(3*maxRetainedBytes))
		return c.receiver.getStatus().CaughtUp
	})
	require.Len(t, c.transfers, 1)
	require.False(t, c.hasResumed)
}
