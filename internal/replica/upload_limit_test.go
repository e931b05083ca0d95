package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
	"github.com/nivara-health/quorate/internal/replica/snapshot"
)

// startLaggingReplica returns a cluster whose last machine needs a snapshot, and its leader's limit.
func startLaggingReplica(t *testing.T) (*testCluster, *machine, *snapshot.UploadLimit) {
	c, limit := startCluster(t, 5), &snapshot.UploadLimit{}
	receiver := c.machines[4]
	receiver.killProcess()
	c.RunFor(20 * time.Second)
	c.getLeader().replica.snapshotConfig.UploadLimit = limit
	receiver.startProcess()
	return c, receiver, limit
}

func TestUploadWaitsForThoseOfOtherGroups(t *testing.T) {
	c, receiver, limit := startLaggingReplica(t)
	limit.AddActive(snapshot.MaxActiveUploads)
	c.RunFor(10 * time.Second)
	require.False(t, receiver.getStatus().CaughtUp)
	limit.AddActive(-snapshot.MaxActiveUploads)
	c.waitUntilHealthy()
	require.Zero(t, limit.AddActive(0))
}

func TestUploadWithoutProgressBecomesInactive(t *testing.T) {
	c, receiver, limit := startLaggingReplica(t)
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		return envelope.SnapshotChunk.GetSequence() > 0
	}
	c.waitUntil("the upload", func() bool { return limit.AddActive(0) == 1 })
	c.RunFor((snapshot.ActiveUploadTicks + 2) * tickPeriod)
	_, isReading := c.getLeader().replica.member.leadership.sender.GetProgress(receiver.id)
	require.True(t, isReading)
	require.Zero(t, limit.AddActive(0))
}
